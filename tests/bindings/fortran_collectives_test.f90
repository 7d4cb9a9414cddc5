! Broadcast, allgather and groups in Fortran, on four ranks.
program collectives
  use, intrinsic :: iso_c_binding, only: c_size_t
  use ferry
  implicit none
  integer :: me, half(2), stat, word, table(2, 4), wide(3, 4), none(0)
  integer, allocatable :: unallocated(:)
  integer, pointer :: nowhere(:) => null()
  real :: other
  type(ferry_segment) :: segment
  complex(kind(1d0)) :: z(5)

  call ferry_init()
  me = ferry_rank()
  half = [mod(me, 2) + 2, mod(me, 2)]

  z = cmplx(me, [1, 2, 3, 4, 5], kind(1d0))
  call ferry_broadcast(z(5:1:-2), 3)
  if (any(nint(real(z)) /= [3, me, 3, me, 3]) .or. any(nint(aimag(z)) /= [1, 2, 3, 4, 5])) error stop 1
  wide = -1
  call ferry_allgather([me, 10*me], wide(1:3:2, :))
  if (any(wide /= reshape([0, -1, 0, 1, -1, 10, 2, -1, 20, 3, -1, 30], [3, 4]))) error stop 2

  call ferry_barrier(half)
  word = me
  call ferry_allreduce(word, FERRY_SUM, group=half)
  if (word /= sum(half)) error stop 3
  word = me
  call ferry_broadcast(word, half(1), half)
  if (word /= half(1)) error stop 4
  call ferry_allgather(me, table(:, 1), half)
  if (any(table(:, 1) /= half)) error stop 5

  ! One rank's mistake: another type, and too little room.
  word = me
  other = 0
  table = -1
  if (me == 1) call ferry_broadcast(other, 0, stat=stat)
  if (me /= 1) call ferry_broadcast(word, 0, stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT .or. word /= me) error stop 6
  call ferry_allgather([me, me], table(:, :merge(3, 4, me == 1)), stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT .or. any(table /= -1)) error stop 7
  call ferry_broadcast(word, 0, none, stat)
  if (stat /= FERRY_ERR_ARGUMENT .or. word /= me) error stop 8
  call ferry_broadcast(word, 0, [integer ::], stat)
  if (stat /= FERRY_ERR_ARGUMENT .or. word /= me) error stop 9
  call ferry_allgather(me, table(1, :), [integer ::], stat)
  if (stat /= FERRY_ERR_ARGUMENT .or. any(table /= -1)) error stop 10
  call ferry_alloc(8_c_size_t, segment, group=[integer ::], stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 11
  call ferry_alloc(8_c_size_t, segment, group=[(word, word=1, me - 4)], stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 12

  ! gfortran passes these as it does an empty group that has been handed on.
  call ferry_alloc(8_c_size_t, segment, group=unallocated, stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 13
  call ferry_alloc(8_c_size_t, segment, group=nowhere, stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 14
  unallocated = [0, 1, 2, 3]
  deallocate (unallocated)
  call ferry_alloc(8_c_size_t, segment, group=unallocated, stat=stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 15
  call ferry_alloc(8_c_size_t, segment)
  call ferry_put(ferry_at(segment, 3 - me), me)
  call ferry_finalize()
end program
