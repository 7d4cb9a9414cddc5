#!/bin/bash
# Three machines in three zones have two nodes each. Every node holds four copies, and has room for one more. All copies of
# one node would fit on the others, but not in every order. `ferry drain` must finish, or be refused and change nothing.
# CONTROL=1: the nodes have more room, and it must finish.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >hold.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(2 << 20, NULL, &segment)) return 2;
  fputs("allocated\n", stderr);
  pause();
}
END
compile hold
export FERRY_MEMORY=$((CONTROL ? 15 : 11))MiB
for m in 0 1 2; do
  # shellcheck disable=SC2016  # The inner shell expands it.
  unshare --uts sh -c 'hostname "$0" && exec "$@"' "host$m" ferry run --job job --machine "$m" --machines 3 --zone "zone$m" \
    --nodes 2 --ranks-per-node 2 --meet-in folder --interface lo --survive -- ./hold &>>log </dev/null &
done
await 60 'grep -q allocated log' || broken "the job does not start"
ferry drain job 3 &>log-drain && exit 0
((!CONTROL)) && grep -q 'cannot be drained' log-drain || fail "the drain was neither refused nor finished"
