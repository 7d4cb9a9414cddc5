! The calls that do not depend on an element's type.
module ferry_core
  use, intrinsic :: iso_fortran_env, only: error_unit
  use ferry_c_interface
  implicit none

  ! ferry_at(segment, rank [, offset]), with the offset in bytes and of either integer kind.
  interface ferry_at
    module procedure at_32, at_64
  end interface

contains

  ! Hands a status to the caller, or else stops on anything but the loss of the mirror.
  subroutine report(status, stat) bind(c, name='ferry_fortran_report')
    integer(c_int), value :: status
    integer(c_int), intent(out), optional :: stat
    logical, save :: warned = .false.
    character(:), allocatable :: name, message
    call c_insist(0)
    if (present(stat)) then
      stat = status
    else if (status == FERRY_ERR_UNPROTECTED) then
      call from_c(c_last_error(), message)
      if (.not. warned) write (error_unit, '(2a)') 'ferry: warning: ', message
      warned = .true.
    else if (status /= FERRY_OK) then
      call from_c(c_status_name(status), name)
      call from_c(c_last_error(), message)
      write (error_unit, '(4a)') 'ferry: ', name, ': ', message
      error stop
    end if
  end subroutine

  ! Comes before a call that may time out. Without `stat` it could only stop, so the library waits on until `report`.
  subroutine insist_without(stat) bind(c, name='ferry_fortran_insist_without')
    integer(c_int), optional :: stat
    if (.not. present(stat)) call c_insist(1)
  end subroutine

  ! No function, since gfortran would keep the length of its result in a variable that all threads share.
  subroutine from_c(text, string)
    type(c_ptr), intent(in) :: text
    character(:), allocatable, intent(out) :: string
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(text, letters, [c_strlen(text)])
    allocate (character(size(letters)) :: string)
    if (len(string) > 0) string = transfer(letters, string)
  end subroutine

  function ferry_status_name(status) result(name)
    integer, intent(in) :: status
    character(:), allocatable :: name
    call from_c(c_status_name(status), name)
  end function

  function ferry_last_error() result(message)
    character(:), allocatable :: message
    call from_c(c_last_error(), message)
  end function

  logical function ferry_is_far(from)
    type(ferry_address), intent(in) :: from
    ferry_is_far = c_is_far(from) /= 0
  end function

  logical function ferry_rank_failed(rank)
    integer, intent(in) :: rank
    ferry_rank_failed = c_rank_failed(rank) /= 0
  end function

  pure type(ferry_address) function at_32(segment, rank, offset) result(at)
    type(ferry_segment), intent(in) :: segment
    integer, intent(in) :: rank
    integer(c_int32_t), intent(in), optional :: offset
    at = ferry_address(segment, rank)
    if (present(offset)) at%offset = offset
  end function

  pure type(ferry_address) function at_64(segment, rank, offset) result(at)
    type(ferry_segment), intent(in) :: segment
    integer, intent(in) :: rank
    integer(c_int64_t), intent(in) :: offset
    at = ferry_address(segment, rank, offset)
  end function

  pure integer(c_int) function word_type(type)
    integer, intent(in), optional :: type
    word_type = FERRY_INT64
    if (present(type)) word_type = type
  end function

  subroutine ferry_init(stat)
    integer, intent(out), optional :: stat
    call report(c_init(), stat)
  end subroutine

  subroutine ferry_init_with(bootstrap, stat)
    type(ferry_bootstrap), intent(in) :: bootstrap
    integer, intent(out), optional :: stat
    call report(c_init_with(bootstrap), stat)
  end subroutine

  subroutine ferry_finalize(stat)
    integer, intent(out), optional :: stat
    call report(c_finalize(), stat)
  end subroutine

  ! Among all ranks, or those in `group`.
  subroutine ferry_alloc(bytes, segment, mirrored, sums, quantum, group, stat)
    integer(c_size_t), intent(in) :: bytes
    type(ferry_segment), intent(out) :: segment
    logical, intent(in), optional :: mirrored
    integer, intent(in), optional :: sums, group(:)
    real(c_double), intent(in), optional :: quantum
    integer, intent(out), optional :: stat
    type(alloc_options) :: options
    options%size = c_sizeof(options)
    if (present(mirrored)) options%unmirrored = merge(0, 1, mirrored)
    if (present(sums)) options%sums = sums
    if (present(quantum)) options%quantum = quantum
    if (present(group)) then
      call report(c_alloc_group(group, size(group), bytes, options, segment), stat)
    else
      call report(c_alloc(bytes, options, segment), stat)
    end if
  end subroutine

  subroutine ferry_free(segment, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(out), optional :: stat
    call report(c_free(segment), stat)
  end subroutine

  subroutine ferry_seal(segment, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(out), optional :: stat
    call report(c_seal(segment), stat)
  end subroutine

  subroutine ferry_seal_firmly(segment, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(out), optional :: stat
    call report(c_seal_firmly(segment), stat)
  end subroutine

  subroutine ferry_unseal(segment, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(out), optional :: stat
    call report(c_unseal(segment), stat)
  end subroutine

  subroutine ferry_save(segment, path, stat)
    type(ferry_segment), intent(in) :: segment
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call report(c_save(segment, trim(path)//c_null_char), stat)
  end subroutine

  subroutine ferry_restore(path, segment, stat)
    character(*), intent(in) :: path
    type(ferry_segment), intent(out) :: segment
    integer, intent(out), optional :: stat
    call report(c_restore(trim(path)//c_null_char, segment), stat)
  end subroutine

  subroutine ferry_accumulate_begin(segment, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(out), optional :: stat
    call report(c_accumulate_begin(segment), stat)
  end subroutine

  subroutine ferry_accumulate_end(segment, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(out), optional :: stat
    call report(c_accumulate_end(segment), stat)
  end subroutine

  ! A pool exists to outlive ranks. So without `stat`, failed ones are no error. The next save and entry point tell of
  ! them, since their other work may be half done.
  subroutine report_of_pool(status, while_away, stat)
    integer(c_int), value :: status, while_away
    integer, intent(out), optional :: stat
    if (status == FERRY_ERR_RANKS_FAILED .and. .not. present(stat)) status = c_pass_over(while_away)
    call report(status, stat)
  end subroutine

  subroutine ferry_tasks_begin(count, outputs, pool, stat)
    integer(c_int64_t), intent(in) :: count
    type(ferry_segment), intent(in) :: outputs(:)
    type(ferry_tasks), intent(out) :: pool
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report_of_pool(c_tasks_begin(count, outputs, size(outputs), pool), 0, stat)
  end subroutine

  subroutine ferry_tasks_next(pool, task, stat)
    type(ferry_tasks), intent(in) :: pool
    integer(c_int64_t), intent(out) :: task
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_tasks_next(pool, task), stat)
  end subroutine

  subroutine ferry_tasks_end(pool, stat)
    type(ferry_tasks), intent(in) :: pool
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report_of_pool(c_tasks_end(pool), 1, stat)
  end subroutine

  subroutine ferry_tasks_unwatch(pool, stat)
    type(ferry_tasks), intent(in) :: pool
    integer, intent(out), optional :: stat
    call report(c_tasks_unwatch(pool), stat)
  end subroutine

  subroutine ferry_tasks_run_ahead(pool, depth, stat)
    type(ferry_tasks), intent(in) :: pool
    integer, intent(in) :: depth
    integer, intent(out), optional :: stat
    call report(c_tasks_run_ahead(pool, depth), stat)
  end subroutine

  subroutine ferry_tasks_give_back(pool, stat)
    type(ferry_tasks), intent(in) :: pool
    integer, intent(out), optional :: stat
    call report(c_tasks_give_back(pool), stat)
  end subroutine

  subroutine ferry_tasks_stop(pool, stat)
    type(ferry_tasks), intent(in) :: pool
    integer, intent(out), optional :: stat
    call report(c_tasks_stop(pool), stat)
  end subroutine

  subroutine ferry_tasks_progress(pool, progress, stat)
    type(ferry_tasks), intent(in) :: pool
    type(ferry_tasks_report), intent(out) :: progress
    integer, intent(out), optional :: stat
    progress%size = c_sizeof(progress)
    call report(c_tasks_progress(pool, progress), stat)
  end subroutine

  subroutine ferry_segment_size(segment, rank, bytes, stat)
    type(ferry_segment), intent(in) :: segment
    integer, intent(in) :: rank
    integer(c_size_t), intent(out) :: bytes
    integer, intent(out), optional :: stat
    call report(c_segment_size(segment, rank, bytes), stat)
  end subroutine

  subroutine ferry_segment_name(segment, name, stat)
    type(ferry_segment), intent(in) :: segment
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    call report(c_segment_name(segment, trim(name)//c_null_char), stat)
  end subroutine

  subroutine ferry_put_vector(to, pieces, request, stat)
    type(ferry_address), intent(in) :: to
    type(ferry_piece), intent(in), target :: pieces(:)
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_put_vector(to, pieces, size(pieces, kind=c_size_t), request), stat)
  end subroutine

  subroutine ferry_get_vector(from, pieces, request, stat)
    type(ferry_address), intent(in) :: from
    type(ferry_piece), intent(in), target :: pieces(:)
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_get_vector(from, pieces, size(pieces, kind=c_size_t), request), stat)
  end subroutine

  ! Atomics work on a FERRY_INT64 unless `type` says FERRY_INT32.
  subroutine ferry_fetch_add(at, add, old, type, request, stat)
    type(ferry_address), intent(in) :: at
    integer(c_int64_t), intent(in) :: add
    integer(c_int64_t), intent(out), optional, target, asynchronous :: old
    integer, intent(in), optional :: type
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_fetch_add(at, word_type(type), add, old, request), stat)
  end subroutine

  subroutine ferry_swap(at, value, old, type, request, stat)
    type(ferry_address), intent(in) :: at
    integer(c_int64_t), intent(in) :: value
    integer(c_int64_t), intent(out), optional, target, asynchronous :: old
    integer, intent(in), optional :: type
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_swap(at, word_type(type), value, old, request), stat)
  end subroutine

  subroutine ferry_compare_swap(at, expected, value, old, type, request, stat)
    type(ferry_address), intent(in) :: at
    integer(c_int64_t), intent(in) :: expected, value
    integer(c_int64_t), intent(out), optional, target, asynchronous :: old
    integer, intent(in), optional :: type
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_compare_swap(at, word_type(type), expected, value, old, request), stat)
  end subroutine

  subroutine ferry_wait(request, stat)
    type(ferry_request), intent(inout) :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_wait(request), stat)
  end subroutine

  subroutine ferry_abandon(request, stat)
    type(ferry_request), intent(inout) :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_abandon(request), stat)
  end subroutine

  subroutine ferry_resume(request, stat)
    type(ferry_request), intent(inout) :: request
    integer, intent(out), optional :: stat
    call report(c_resume(request), stat)
  end subroutine

  subroutine ferry_test(request, done, stat)
    type(ferry_request), intent(inout) :: request
    logical, intent(out) :: done
    integer, intent(out), optional :: stat
    integer(c_int) :: flag
    flag = 0
    call insist_without(stat)
    call report(c_test(request, flag), stat)
    done = flag /= 0
  end subroutine

  subroutine ferry_flush(rank, stat)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_flush(rank), stat)
  end subroutine

  subroutine ferry_fence(stat)
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_fence(), stat)
  end subroutine

  subroutine ferry_lock(mutex, stat)
    type(ferry_address), intent(in) :: mutex
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_lock(mutex), stat)
  end subroutine

  subroutine ferry_unlock(mutex, stat)
    type(ferry_address), intent(in) :: mutex
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_unlock(mutex), stat)
  end subroutine

  subroutine ferry_node_counters(counters, stat)
    type(ferry_counters), intent(out) :: counters
    integer, intent(out), optional :: stat
    counters%size = c_sizeof(counters)
    call report(c_node_counters(counters), stat)
  end subroutine
end module
