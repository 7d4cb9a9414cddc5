! ferry for Fortran. ferry.h says what each call guarantees; this module differs from it only in form:
!
!  - Calls are subroutines with an optional last argument `stat`. Without it, an error stops the program with a message.
!    But ferry_lock then waits through timeouts, since a holder may keep its mutex for longer than FERRY_TIMEOUT.
!    So do the calls of a pool of tasks, which also go on if ranks have failed. The next save then gives FERRY_ERR_NOT_SAVED,
!    so a program that is to survive passes `stat` to its saves, and repeats them.
!    While a pool is open, every call without `stat` waits through timeouts, in any thread.
!    Each of these waits says so at every timeout, and stops the program after FERRY_GIVE_UP.
!    A call with `stat` is as in C: if it fails while a pool is open, so does the pool, unless ferry_tasks_unwatch came first.
!  - Transfers take a scalar or an array of any rank, and learn its size and type from it. Any section will do:
!    a(8:1:-2, :), atoms%charge, or a pointer or an associate name for one, but for the faults below.
!    One that runs backwards takes memory for a list of its elements, as any with gaps does in a collective. If there
!    is none, a transfer gives FERRY_ERR_NO_MEMORY, and the collective FERRY_ERR_ARGUMENT on every rank.
!  - `within` makes a transfer strided: it is the shape of the remote array, and the local array lands on the section
!    of it that begins at the address.
!  - ferry_start_put, ferry_start_get and ferry_start_accumulate return a request. Their array must be a variable that
!    could be assigned to, and should be declared `asynchronous`.
!    gfortran passes a packed copy of components such as atoms%charge, so their request completes before it is returned.
!  - Five faults of gfortran 12 remain. It cannot compile z%im as the array of a call: use an associate name. A pointer
!    to components that was set in another procedure may arrive with a wrong address, so it gives FERRY_ERR_ARGUMENT:
!    pass the components themselves. So does the empty a(n + 2:n), which looks like an array of assumed size,
!    and an expression whose last axis is empty, such as 2*a(1:0): assign that to a variable first.
!    So does transpose(cells%charge), which arrives as the cells themselves: write (transpose(cells%charge)), a copy.
!    The fifth is silent: an associate name for such a pointer, or for a section of it, stands for the wrong elements, in
!    plain Fortran too. No call can tell, so it moves those. Never make such a name. The same goes for a name or a pointer
!    for a section of a name for components, and for components of a polymorphic array: pass the components themselves.
!  - As in C, ranks count from 0, and so do offsets, which are in bytes.
!  - A save's state is an array of bytes, and its segments count from 1, as in the array that was saved (saves.f90).
module ferry
  use ferry_allocation, only: ferry_alloc
  use ferry_core, only: ferry_segment, ferry_request, ferry_address, ferry_piece, ferry_bootstrap, ferry_counters, &
    FERRY_OK, FERRY_ERR_ARGUMENT, FERRY_ERR_BOUNDS, FERRY_ERR_STATE, FERRY_ERR_NO_MEMORY, FERRY_ERR_UNREACHABLE, &
    FERRY_ERR_TIMEOUT, FERRY_ERR_UNPROTECTED, FERRY_ERR_INEXACT, FERRY_ERR_RANKS_FAILED, FERRY_ERR_LOST, &
    FERRY_ERR_EXPELLED, FERRY_ERR_DISK, FERRY_ERR_TASK, FERRY_ERR_NOT_SAVED, &
    FERRY_INT32, FERRY_INT64, FERRY_SUM, FERRY_MIN, FERRY_MAX, FERRY_READ, FERRY_WRITE, &
    FERRY_SUMS_SERIAL, FERRY_SUMS_EXACT, FERRY_SUMS_RELAXED, &
    ferry_status_name, ferry_last_error, ferry_init, ferry_init_with, ferry_finalize, ferry_rank, ferry_size, &
    ferry_set_progress, &
    ferry_node_of, ferry_free, ferry_seal, ferry_seal_firmly, ferry_unseal, ferry_segment_size, &
    ferry_segment_name, ferry_at, ferry_is_far, &
    ferry_accumulate_begin, ferry_accumulate_end, ferry_save, ferry_restore, &
    ferry_tasks, ferry_tasks_report, ferry_tasks_begin, ferry_tasks_next, ferry_tasks_end, ferry_tasks_give_back, &
    ferry_tasks_stop, ferry_tasks_progress, ferry_tasks_unwatch, ferry_tasks_run_ahead, &
    ferry_put_vector, ferry_get_vector, ferry_fetch_add, ferry_swap, ferry_compare_swap, &
    ferry_wait, ferry_test, ferry_abandon, ferry_resume, ferry_flush, ferry_fence, ferry_rank_failed, &
    ferry_lock, ferry_unlock, ferry_node_counters
  use ferry_signals, only: ferry_put_signal, ferry_wait_until, ferry_wait_any, ferry_wait_all, ferry_try_lock, &
    ferry_rank_dead, FERRY_ERR_DEAD_RANK, FERRY_SIGNAL_SET, FERRY_SIGNAL_ADD, FERRY_ANY_RANK, &
    FERRY_EQ, FERRY_NE, FERRY_GT, FERRY_GE, FERRY_LT, FERRY_LE
  use ferry_collectives, only: ferry_barrier, ferry_allreduce, ferry_broadcast, ferry_allgather
  use ferry_saves, only: ferry_saved, ferry_save_all, ferry_saved_open, ferry_saved_restore, ferry_saved_size, &
    ferry_saved_close, ferry_declare_inputs, ferry_catch_up, ferry_admit, ferry_is_newcomer
  use ferry_of_int32
  use ferry_of_int64
  use ferry_of_float
  use ferry_of_double
  use ferry_of_complex_float
  use ferry_of_complex_double
  implicit none
end module
