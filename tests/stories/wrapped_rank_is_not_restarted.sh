#!/bin/bash
# Behind a wrapper that forks, a rank that a signal has killed is started again, and the job exits with 0, whatever the
# wrapper makes of its status. One that exits by itself is not started again, whatever its status, even if its
# wrapper has been killed. The same holds on an older Linux. With CONTROL=1 the wrapper uses `exec`.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >steps.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void end(const char* how) {
  const int number = atoi(strchr(how, ' '));
  const pid_t wrapper = getppid();
  if (how[0] == 'o' && strcmp(getenv("CONTROL"), "0") == 0 && kill(wrapper, SIGKILL) == 0)
    while (kill(wrapper, 0) == 0) usleep(10000);
  how[0] == 'k' ? raise(number) : how[0] == '_' ? _exit(number) : exit(number);
}

int main(void) {
  const ferry_saved* saved;
  if (getenv("FERRY_NEWCOMERS")[0] == '1' && unlink("early") == 0) end(getenv("END"));
  if (ferry_init() != FERRY_OK || ferry_catch_up(NULL, &saved) != FERRY_OK) return 9;
  for (int64_t stop = 0; !stop; usleep(50000)) {
    const ferry_status status = ferry_admit(NULL, 0, NULL, 0);
    if (!saved && ferry_rank() == 1) end(getenv("END"));
    if (saved && status == FERRY_OK) puts("came back"), fflush(stdout);
    stop = access("stop", F_OK) == 0;
    if (ferry_allreduce(&stop, 1, FERRY_INT64, FERRY_MAX) != FERRY_OK) stop = 0;
  }
  ferry_finalize();
}
END
compile steps
cc "$support/../portability/old_linux.c" -o old_linux || broken "old_linux does not compile"

# run WRAPPER END: the first process of rank 1 ends so, and the second before ferry_init if there is a file `early`.
run() {
  rm -f stop log
  if ((CONTROL)); then echo 'exec ./steps'; else echo "$1"; fi >wrapper.sh
  END=$2 "$kernel" ferry run --nodes 3 --survive --pid-file pids -- bash wrapper.sh &>log </dev/null &
  local launcher=$!
  if [[ $2 == *exit* ]]; then
    await_status 60 '.failed_ranks | length > 0' && await 60 "! kill -0 $(pid_of rank 1) 2>/dev/null" ||
      fail "rank 1 has not stayed away after $2 behind: $1"
  else
    await 60 'grep -q "came back" log' || fail "rank 1 was not started again behind: $1"
  fi
  touch stop
  wait "$launcher"
  status=$?
}

for kernel in env ./old_linux; do
  touch early
  for wrapper in './steps; exit $?' './steps; true' './steps | cat'; do
    run "$wrapper" 'kill 9'
    ((status == 0)) || fail "the job has ended with $status behind: $wrapper"
  done
  for end in 'exit 137' '_exit 3' 'exit 0' 'orphaned_exit 4'; do
    run './steps; exit $?' "$end"
    ((status == ${end#* })) && ! grep -q 'came back\|killed' log || fail "$end has counted as a death, with $status"
  done
  ((CONTROL)) || grep -q 'the wrapper of rank 1 has ended' log || fail "nothing is said of the wrapper's end"
done
