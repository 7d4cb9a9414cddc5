#!/bin/bash
# FERRY_TIMEOUT is set, and the machine of rank 2 loses power in a task. Nobody can know whether a call had failed there, so the
# pool fails if one could have been passed over. If none could, or if errors are held, the others finish it.
# With CONTROL=1 only the rank's node crashes, and its launcher gives its last word.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
cat >loop.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  ferry_address sum = {0};
  ferry_tasks pool;
  int64_t task, one = 1;
  if (ferry_init() || ferry_alloc(8, NULL, &sum.segment) || ferry_tasks_begin(4, &sum.segment, 1, &pool)) return 2;
  if (count > 1 && ferry_tasks_unwatch(pool)) return 2;
  while (ferry_rank() != 2 && access("dead", F_OK)) usleep(1000);
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    ferry_accumulate(sum, &one, 8, FERRY_INT64, NULL, NULL);
    if (ferry_rank() == 2) dprintf(1, "ready\n"), pause();
  }
  if (ferry_tasks_end(pool) == FERRY_ERR_TASK) dprintf(1, "the end says: %s\n", ferry_last_error());
  else if (ferry_get(&one, sum, 8, NULL) == FERRY_OK) dprintf(1, "the end says: the sum is %d\n", (int)one);
  ferry_finalize();
}
END
cat >loop.py <<'END'
import ctypes, os, signal, sys, time
import ferry

with ferry.session():
    total = ferry.zeros(1)
    pool = ferry.tasks(4, outputs=[total])
    while ferry.rank() != 2 and not os.path.exists("dead"):
        time.sleep(0.001)
    try:
        for task in pool:
            total.accumulate(slice(None), [1.0])
            if sys.argv[1:]:
                ctypes.CDLL(ferry._c.lib._name).ferry_flush(ferry.rank())
            if ferry.rank() == 2:
                print("ready", flush=True)
                signal.pause()
        print("the end says: the sum is", int(total[0]), flush=True)
    except ferry.TaskError as error:
        print("the end says:", error, flush=True)
END
cat >fortran_loop.f90 <<'END'
program loop
  use ferry
  use iso_fortran_env, only: int64, output_unit
  implicit none
  type(ferry_segment) :: total
  type(ferry_tasks) :: pool
  integer(int64) :: task, one(1) = 1
  logical :: is_dead = .false.
  call ferry_init()
  call ferry_alloc(8_int64, total)
  call ferry_tasks_begin(4_int64, [total], pool)
  do while (ferry_rank() /= 2 .and. .not. is_dead)
    call sleep(1)
    inquire (file='dead', exist=is_dead)
  end do
  do
    call ferry_tasks_next(pool, task)
    if (task < 0) exit
    call ferry_accumulate(ferry_at(total, 0, 0_int64), one)
    if (ferry_rank() == 2) call say('ready')
    if (ferry_rank() == 2) call sleep(1000)
  end do
  call ferry_tasks_end(pool)
  call ferry_get(one, ferry_at(total, 0, 0_int64))
  call say('the end says: the sum is '//achar(48 + one(1)))
contains
  subroutine say(text)
    character(*), intent(in) :: text
    print '(a)', text
    flush (output_unit)
  end subroutine
end program
END
compile loop
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran fortran_loop.f90 "${flags[@]}" -o fortran_loop || broken "no Fortran"
find_python numpy
machines 3
start_etcd data
export FERRY_TIMEOUT=30s FERRY_EXPEL=10min

# expect OUTCOME COMMAND...
expect() {
  rm -f dead log?
  ((++jobs))
  for m in 0 1 2; do
    ip netns exec "m$m" ferry run --job "job$jobs" --machine "$m" --machines 3 "${store[@]}" --interface eth0 --survive \
      -- "${@:2}" &>"log$m" </dev/null &
    disown
  done
  says 90 2 '^ready' || broken "the job has not begun"
  if ((CONTROL)); then
    ip netns pids m2 | xargs ps -o pid=,comm= | awk '$2 == "ferry-agent" { print "-" $1 }' | xargs kill -KILL --
    set -- "the sum is 4"
  else
    signal_machine STOP 2 # So that the launcher sees nothing. The closing connections spare the wait for FERRY_EXPEL.
    signal_machine KILL 2
  fi
  touch dead
  for m in 0 1; do
    says 90 "$m" '^the end says' || fail "the pool has not ended: $*"
    grep -q "^the end says: .*$1" "log$m" || fail "the end was to say: $*"
  done
  for m in 0 1 2; do signal_machine KILL "$m" || true; done
}
jobs=0
expect "node 2 has vanished" ./loop
expect "the sum is 4" ./loop unwatched
FERRY_GIVE_UP=5min expect "the sum is 4" ./loop
expect "the sum is 4" ./fortran_loop
expect "the sum is 4" "$python" loop.py
expect "node 2 has vanished" "$python" loop.py with-compiled-code
