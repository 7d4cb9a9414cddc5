#!/bin/bash
# Under another launcher, rank 1 has another version of libferry. All versions begin by gathering a byte, and the first
# rank whose byte is not 0 then broadcasts 512 bytes of message. In that way both are told that their versions differ.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >main.c <<'END'
#include <ferry.h>
#include <stdio.h>

static int allgather(void* context, const void* mine, void* all, size_t size) {
  if (size != 1) return 1;
  ((char*)all)[0] = *(const char*)mine, ((char*)all)[1] = 0;
  return 0;
}
static int broadcast(void* context, void* data, size_t size, int root) {
  return size != 512 || root != 0 || printf("rank 1 hears: %s\n", (char*)data) < 0;
}
int main(void) {
  const ferry_bootstrap bootstrap = {sizeof bootstrap, 0, 2, NULL, allgather, broadcast};
  if (ferry_init_with(&bootstrap) != FERRY_OK) printf("rank 0 hears: %s\n", ferry_last_error());
}
END
compile main
./main &>log
(($(grep -c 'hears: .*another version' log) == 2)) || fail "not both ranks are told that the versions differ"
