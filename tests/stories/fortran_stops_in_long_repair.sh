#!/bin/bash
# One node of four crashes, and its repair fills a slow link for several timeouts. Fortran ranks that accumulate to all
# and fence, without `stat`, must outlast it. With CONTROL=1 the link is as slow, and no node crashes.
source "$(dirname "$0")/../support/scene.sh"
pkg-config --exists ferry-fortran || exit 77
in_own_namespaces "$@"
cat >test.f90 <<'END'
program test
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  interface
    subroutine usleep(time) bind(c)
      integer, value :: time
    end subroutine
  end interface
  integer(c_size_t), parameter :: n = 262144
  type(ferry_segment) :: s
  real(c_double) :: a(n)
  integer :: rank, stat
  logical :: over = .false.
  call ferry_init()
  call ferry_alloc(8*n, s)
  call random_number(a)
  call ferry_put(ferry_at(s, ferry_rank()), a)
  call ferry_barrier()
  if (ferry_rank() == ferry_size() - 1) call execute_command_line('ps -o pgid= -p $$ >group && mv group victim')
  do while (.not. over)
    do rank = 0, ferry_size() - 1
      call ferry_accumulate(ferry_at(s, rank), a(1:1))
    end do
    call ferry_fence()
    call usleep(200000)
    inquire (file='over', exist=over)
  end do
  print '(a)', 'finished'
  call ferry_finalize(stat)
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran test.f90 "${flags[@]}" -o test || broken "the program does not compile"
ip link set lo mtu 1500
FERRY_TIMEOUT=3s timeout -s KILL 55 ferry run --nodes 4 --ranks-per-node 6 --survive -- ./test >log 2>&1 </dev/null &
await 20 '[ -e victim ]' || broken "the job did not start"
tc qdisc add dev lo root tbf rate 12mbit burst 64k latency 50ms || exit 77
read -r node <victim
[[ $CONTROL == 1 ]] || kill -KILL -- "-$node"
await 25 'grep -q "^ferry: FERRY_ERR_" log'
tc qdisc del dev lo root
touch over
wait
sed -i '/still waits/d; /^#/d' log
! grep -E '^ferry: FERRY_ERR_(TIMEOUT|UNREACHABLE)' log || fail "a call without stat has stopped its rank in a repair"
grep -q finished log || broken "the job did not finish"
