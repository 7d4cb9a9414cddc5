#!/bin/bash
# A program opens its input with O_RDWR, as Fortran's plain OPEN does, and reads it in each step. An editor replaces the
# file, and a rank is killed. Its newcomer must be refused, since the others read the old file. CONTROL=1 uses O_RDONLY.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <fcntl.h>
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const int input = open(argv[1], atoi(getenv("CONTROL")) ? O_RDONLY : O_RDWR);
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  for (int64_t stop = 0; !stop; usleep(50000)) {
    const ferry_status status = ferry_admit(NULL, 0, NULL, 0);
    if (status && status != FERRY_ERR_RANKS_FAILED) return dprintf(1, "refused: %s\n", ferry_last_error()), 3;
    char text[16] = "";
    pread(input, text, 15, 0);
    int64_t most = atoi(text);
    ferry_allreduce(&most, 1, FERRY_INT64, FERRY_MAX);
    if (ferry_rank() == 0) dprintf(1, "value %ld\n", most);
    if (!saved && ferry_rank() == 1 && access("edited", F_OK) == 0) raise(SIGKILL);
    stop = access("stop", F_OK) == 0;
    ferry_allreduce(&stop, 1, FERRY_INT64, FERRY_MAX);
  }
  ferry_finalize();
}
END
compile steps
echo 1 >input
FERRY_INPUTS=input ferry run --nodes 3 --survive -- ./steps input &>log </dev/null &
await 90 'grep -qs "value 1" log' || broken "the job did not start"
sed -i s/1/777/ input && touch edited
await 90 'grep -qE "value 777|refused|not starting" log' || broken "no newcomer came"
! grep -q "value 777" log || fail "a newcomer computes with another input"
