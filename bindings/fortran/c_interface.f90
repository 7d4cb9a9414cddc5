! ferry.h, declaration by declaration, but for what sections.cpp calls.
! Pieces are `target` here and in the wrappers: otherwise gfortran assumes that a call leaves what they point to alone.
module ferry_c_interface
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: FERRY_OK = 0, FERRY_ERR_ARGUMENT, FERRY_ERR_BOUNDS, FERRY_ERR_STATE, FERRY_ERR_NO_MEMORY, &
      FERRY_ERR_UNREACHABLE, FERRY_ERR_TIMEOUT, FERRY_ERR_UNPROTECTED, FERRY_ERR_INEXACT, FERRY_ERR_RANKS_FAILED, &
      FERRY_ERR_LOST, FERRY_ERR_EXPELLED, FERRY_ERR_DISK, FERRY_ERR_TASK, FERRY_ERR_NOT_SAVED, FERRY_ERR_DEAD_RANK
    enumerator :: FERRY_INT32 = 0, FERRY_INT64, FERRY_FLOAT, FERRY_DOUBLE, FERRY_COMPLEX_FLOAT, FERRY_COMPLEX_DOUBLE
    enumerator :: FERRY_SUM = 0, FERRY_MIN, FERRY_MAX
    enumerator :: FERRY_READ = 0, FERRY_WRITE
    enumerator :: FERRY_SUMS_SERIAL = 0, FERRY_SUMS_EXACT, FERRY_SUMS_RELAXED
  end enum

  type, bind(c) :: ferry_segment
    integer(c_int64_t) :: id = 0
  end type
  type, bind(c) :: ferry_request
    integer(c_int64_t) :: id = 0
  end type
  type, bind(c) :: ferry_address
    type(ferry_segment) :: segment
    integer(c_int) :: rank
    integer(c_size_t) :: offset = 0
  end type
  type, bind(c) :: ferry_piece
    type(c_ptr) :: local
    integer(c_size_t) :: offset, bytes
  end type
  type, bind(c) :: ferry_bootstrap
    integer(c_size_t) :: size
    integer(c_int) :: rank, ranks
    type(c_ptr) :: context
    type(c_funptr) :: allgather, broadcast
  end type
  type, bind(c) :: ferry_counters
    integer(c_size_t) :: size
    integer(c_int64_t) :: agent_cpu_ns, requests_served, bytes_sent, cache_hits, cache_misses, merges, retries, &
      failovers, shards_at_risk, bytes_received
  end type
  type, bind(c) :: ferry_tasks
    integer(c_int64_t) :: id = 0
  end type
  type, bind(c) :: ferry_tasks_report
    integer(c_size_t) :: size
    integer(c_int64_t) :: claimed, repeated, waited_ns
  end type
  type, bind(c) :: alloc_options
    integer(c_size_t) :: size = 0
    integer(c_int) :: unmirrored = 0, sums = FERRY_SUMS_SERIAL
    real(c_double) :: quantum = 0
  end type

  interface
    type(c_ptr) function c_status_name(status) bind(c, name='ferry_status_name')
      import
      integer(c_int), value :: status
    end function
    type(c_ptr) function c_last_error() bind(c, name='ferry_last_error')
      import
    end function
    integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value :: text
    end function
    subroutine ferry_set_progress(progress) bind(c, name='ferry_set_progress')
      import
      type(c_funptr), value :: progress
    end subroutine
    integer(c_int) function ferry_rank() bind(c, name='ferry_rank')
      import
    end function
    integer(c_int) function ferry_size() bind(c, name='ferry_size')
      import
    end function
    integer(c_int) function ferry_node_of(rank) bind(c, name='ferry_node_of')
      import
      integer(c_int), value :: rank
    end function
    integer(c_int) function c_init() bind(c, name='ferry_init')
      import
    end function
    integer(c_int) function c_init_with(bootstrap) bind(c, name='ferry_init_with')
      import
      type(ferry_bootstrap), intent(in) :: bootstrap
    end function
    integer(c_int) function c_finalize() bind(c, name='ferry_finalize')
      import
    end function
    integer(c_int) function c_alloc(bytes, options, segment) bind(c, name='ferry_alloc')
      import
      integer(c_size_t), value :: bytes
      type(alloc_options), intent(in) :: options
      type(ferry_segment) :: segment
    end function
    integer(c_int) function c_alloc_group(ranks, count, bytes, options, segment) bind(c, name='ferry_alloc_group')
      import
      integer(c_int), intent(in) :: ranks(*)
      integer(c_int), value :: count
      integer(c_size_t), value :: bytes
      type(alloc_options), intent(in) :: options
      type(ferry_segment) :: segment
    end function
    integer(c_int) function c_free(segment) bind(c, name='ferry_free')
      import
      type(ferry_segment), value :: segment
    end function
    integer(c_int) function c_seal(segment) bind(c, name='ferry_seal')
      import
      type(ferry_segment), value :: segment
    end function
    integer(c_int) function c_seal_firmly(segment) bind(c, name='ferry_seal_firmly')
      import
      type(ferry_segment), value :: segment
    end function
    integer(c_int) function c_unseal(segment) bind(c, name='ferry_unseal')
      import
      type(ferry_segment), value :: segment
    end function
    integer(c_int) function c_save(segment, path) bind(c, name='ferry_save')
      import
      type(ferry_segment), value :: segment
      character(kind=c_char), intent(in) :: path(*)
    end function
    integer(c_int) function c_pass_over(while_away) bind(c, name='ferry_pass_over')
      import
      integer(c_int), value :: while_away
    end function
    integer(c_int) function c_restore(path, segment) bind(c, name='ferry_restore')
      import
      character(kind=c_char), intent(in) :: path(*)
      type(ferry_segment), intent(out) :: segment
    end function
    integer(c_int) function c_tasks_begin(count, outputs, output_count, pool) bind(c, name='ferry_tasks_begin')
      import
      integer(c_int64_t), value :: count
      type(ferry_segment), intent(in) :: outputs(*)
      integer(c_int), value :: output_count
      type(ferry_tasks), intent(out) :: pool
    end function
    integer(c_int) function c_tasks_next(pool, task) bind(c, name='ferry_tasks_next')
      import
      type(ferry_tasks), value :: pool
      integer(c_int64_t), intent(out) :: task
    end function
    integer(c_int) function c_tasks_end(pool) bind(c, name='ferry_tasks_end')
      import
      type(ferry_tasks), value :: pool
    end function
    subroutine c_insist(on) bind(c, name='ferry_insist')  ! From src/lib/api/for_bindings.h.
      import
      integer(c_int), value :: on
    end subroutine
    integer(c_int) function c_tasks_unwatch(pool) bind(c, name='ferry_tasks_unwatch')
      import
      type(ferry_tasks), value :: pool
    end function
    integer(c_int) function c_tasks_run_ahead(pool, depth) bind(c, name='ferry_tasks_run_ahead')
      import
      type(ferry_tasks), value :: pool
      integer(c_int), value :: depth
    end function
    integer(c_int) function c_tasks_give_back(pool) bind(c, name='ferry_tasks_give_back')
      import
      type(ferry_tasks), value :: pool
    end function
    integer(c_int) function c_tasks_stop(pool) bind(c, name='ferry_tasks_stop')
      import
      type(ferry_tasks), value :: pool
    end function
    integer(c_int) function c_tasks_progress(pool, progress) bind(c, name='ferry_tasks_progress')
      import
      type(ferry_tasks), value :: pool
      type(ferry_tasks_report), intent(inout) :: progress
    end function
    integer(c_int) function c_accumulate_begin(segment) bind(c, name='ferry_accumulate_begin')
      import
      type(ferry_segment), value :: segment
    end function
    integer(c_int) function c_accumulate_end(segment) bind(c, name='ferry_accumulate_end')
      import
      type(ferry_segment), value :: segment
    end function
    integer(c_int) function c_segment_size(segment, rank, bytes) bind(c, name='ferry_segment_size')
      import
      type(ferry_segment), value :: segment
      integer(c_int), value :: rank
      integer(c_size_t) :: bytes
    end function
    integer(c_int) function c_segment_name(segment, name) bind(c, name='ferry_segment_name')
      import
      type(ferry_segment), value :: segment
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function c_buffer_alloc(bytes, buffer) bind(c, name='ferry_buffer_alloc')
      import
      integer(c_size_t), value :: bytes
      type(c_ptr) :: buffer
    end function
    integer(c_int) function c_buffer_free(buffer) bind(c, name='ferry_buffer_free')
      import
      type(c_ptr), value :: buffer
    end function
    integer(c_int) function c_is_far(from) bind(c, name='ferry_is_far')
      import
      type(ferry_address), value :: from
    end function
    integer(c_int) function c_fill(to, bytes, type, element, request) bind(c, name='ferry_fill')
      import
      type(ferry_address), value :: to
      integer(c_size_t), value :: bytes
      integer(c_int), value :: type
      type(c_ptr), value :: element
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_put_vector(to, pieces, count, request) bind(c, name='ferry_put_vector')
      import
      type(ferry_address), value :: to
      type(ferry_piece), intent(in), target :: pieces(*)
      integer(c_size_t), value :: count
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_get_vector(from, pieces, count, request) bind(c, name='ferry_get_vector')
      import
      type(ferry_address), value :: from
      type(ferry_piece), intent(in), target :: pieces(*)
      integer(c_size_t), value :: count
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_accumulate_vector(to, pieces, count, type, scale, request) &
        bind(c, name='ferry_accumulate_vector')
      import
      type(ferry_address), value :: to
      type(ferry_piece), intent(in), target :: pieces(*)
      integer(c_size_t), value :: count
      integer(c_int), value :: type
      type(c_ptr), value :: scale
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_fetch_add(at, type, add, old, request) bind(c, name='ferry_fetch_add')
      import
      type(ferry_address), value :: at
      integer(c_int), value :: type
      integer(c_int64_t), value :: add
      integer(c_int64_t), optional, target :: old
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_swap(at, type, value, old, request) bind(c, name='ferry_swap')
      import
      type(ferry_address), value :: at
      integer(c_int), value :: type
      integer(c_int64_t), value :: value
      integer(c_int64_t), optional, target :: old
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_compare_swap(at, type, expected, value, old, request) bind(c, name='ferry_compare_swap')
      import
      type(ferry_address), value :: at
      integer(c_int), value :: type
      integer(c_int64_t), value :: expected, value
      integer(c_int64_t), optional, target :: old
      type(ferry_request), optional :: request
    end function
    integer(c_int) function c_wait(request) bind(c, name='ferry_wait')
      import
      type(ferry_request) :: request
    end function
    integer(c_int) function c_test(request, done) bind(c, name='ferry_test')
      import
      type(ferry_request) :: request
      integer(c_int) :: done
    end function
    integer(c_int) function c_abandon(request) bind(c, name='ferry_abandon')
      import
      type(ferry_request) :: request
    end function
    integer(c_int) function c_resume(request) bind(c, name='ferry_resume')
      import
      type(ferry_request) :: request
    end function
    integer(c_int) function c_flush(rank) bind(c, name='ferry_flush')
      import
      integer(c_int), value :: rank
    end function
    integer(c_int) function c_fence() bind(c, name='ferry_fence')
      import
    end function
    integer(c_int) function c_barrier() bind(c, name='ferry_barrier')
      import
    end function
    integer(c_int) function c_rank_failed(rank) bind(c, name='ferry_rank_failed')
      import
      integer(c_int), value :: rank
    end function
    integer(c_int) function c_access_begin(at, bytes, access, pointer) bind(c, name='ferry_access_begin')
      import
      type(ferry_address), value :: at
      integer(c_size_t), value :: bytes
      integer(c_int), value :: access
      type(c_ptr) :: pointer
    end function
    integer(c_int) function c_access_end(pointer) bind(c, name='ferry_access_end')
      import
      type(c_ptr), value :: pointer
    end function
    integer(c_int) function c_pointer(at, pointer) bind(c, name='ferry_pointer')
      import
      type(ferry_address), value :: at
      type(c_ptr) :: pointer
    end function
    integer(c_int) function c_lock(mutex) bind(c, name='ferry_lock')
      import
      type(ferry_address), value :: mutex
    end function
    integer(c_int) function c_unlock(mutex) bind(c, name='ferry_unlock')
      import
      type(ferry_address), value :: mutex
    end function
    integer(c_int) function c_node_counters(counters) bind(c, name='ferry_node_counters')
      import
      type(ferry_counters) :: counters
    end function
  end interface
end module
