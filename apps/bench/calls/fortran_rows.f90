! The rows of the Fortran module. rows.h explains the scene. A step sees its arrays as `source` and `local`.
module fortran_rows
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  private

  type, bind(c) :: scene
    type(c_ptr) :: source, local
    integer(c_size_t) :: count, row, rows, stride
    type(c_ptr) :: offsets, pieces
    type(ferry_address) :: at
    integer(c_int64_t) :: step, wrong
    integer(c_int) :: target, rank, ranks, ranks_per_node, reads
    character(kind=c_char) :: folder(1024)
  end type

  abstract interface
    subroutine step(s) bind(c)
      import :: scene
      type(scene), intent(inout) :: s
    end subroutine
  end interface
  procedure(step), bind(c) :: make_segment_to_save, make_save, read_save_back

  interface
    subroutine add_fortran_row(calls, work, timed, before, after, places) bind(c)
      import :: c_char, c_funptr, c_int
      character(kind=c_char), intent(in) :: calls(*), work(*)
      type(c_funptr), value :: timed, before, after
      integer(c_int), value :: places
    end subroutine
    type(ferry_segment) function segment_to_save() bind(c)
      import :: ferry_segment
    end function
  end interface

  integer, parameter :: near_unmirrored = 1, everywhere = 31
  real(c_double), pointer, contiguous :: source(:), local(:), source_rows(:, :), local_rows(:, :)
  real(c_double), allocatable :: wide(:, :)  ! Its first row is a section with gaps.
  type(ferry_piece), pointer, contiguous :: pieces(:)
  character(:), allocatable :: folder
  integer :: within(2)

contains

  subroutine add_rows() bind(c)
    call row('ferry_declare_inputs ferry_init ferry_catch_up ferry_finalize', 'start')
    call row('ferry_get', 'get', get)
    call row('ferry_put ferry_flush', 'put', put)
    call row('ferry_accumulate ferry_fence', 'accumulate', accumulate)
    call row('ferry_get (a section)', 'get', get_section, after=read_section)
    call row('ferry_accumulate (a section)', 'accumulate', accumulate_section)
    call row('ferry_fill', 'fill', fill)
    call row('ferry_get', 'get short rows', get_within)
    call row('ferry_put', 'put short rows', put_within)
    call row('ferry_accumulate', 'accumulate short rows', accumulate_within)
    call row('ferry_get', 'get a patch', get_within)
    call row('ferry_put', 'put a patch', put_within)
    call row('ferry_accumulate', 'accumulate a patch', accumulate_within)
    call row('ferry_combine', 'maximum', combine)
    call row('ferry_scatter', 'put scattered', scatter)
    call row('ferry_scatter_accumulate', 'histogram', histogram)
    call row('ferry_scatter_combine ferry_gather', 'hash table', hash_table)
    call row('ferry_get_vector', 'get scattered', get_vector)
    call row('ferry_put_vector', 'put scattered', put_vector)
    call row('ferry_accumulate_vector', 'accumulate scattered', accumulate_vector)
    call row('ferry_start_get ferry_test', 'get', start_get)
    call row('ferry_start_put ferry_abandon', 'put', start_put)
    call row('ferry_start_accumulate ferry_wait', 'accumulate', start_accumulate)
    call row('ferry_access_begin ferry_access_end', 'put', store_directly)
    call row('ferry_pointer', 'get', load_directly, places=near_unmirrored)
    call row('ferry_buffer_alloc ferry_buffer_free', 'local buffer', use_buffer)
    call row('ferry_round', 'local copy', copy_and_round)
    call row('ferry_fetch_add', 'atomic', fetch_add)
    call add_signal_rows()
    call row('ferry_swap', 'atomic', swap)
    call row('ferry_compare_swap', 'atomic', compare_swap)
    call row('ferry_lock ferry_unlock', 'locked increment', locked_increment)
    call row('ferry_barrier', 'barrier', barrier)
    call row('ferry_admit', 'barrier', admit)
    call row('ferry_allreduce', 'allreduce', allreduce)
    call row('ferry_broadcast', 'broadcast', broadcast)
    call row('ferry_allgather', 'allgather', allgather)
    call row('ferry_seal ferry_unseal', 'two barriers', seal)
    call row('ferry_seal_firmly', 'two barriers', seal_firmly)
    call row('ferry_accumulate_begin ferry_accumulate_end', 'two barriers', phase)
    call row('ferry_alloc ferry_free ferry_segment_size ferry_segment_name', 'allocate', alloc)
    call row('ferry_tasks_begin ferry_tasks_next ferry_tasks_end', 'pool', plain_pool)
    call row('ferry_tasks_progress ferry_tasks_stop ferry_tasks_give_back ferry_tasks_unwatch '// &
             'ferry_tasks_run_ahead', 'long pool', &
      steered_pool)
    call row('ferry_save', 'save', save, make_segment_to_save, read_save_back)
    call row('ferry_save_all', 'save', save_all, make_segment_to_save, read_save_back)
    call row('ferry_restore', 'restore', restore, make_save)
    call row('ferry_saved_open ferry_saved_restore ferry_saved_close', 'restore', saved_restore, make_save)
    call row('ferry_saved_read ferry_saved_size', 'read a save', saved_read, make_save)
    call row('ferry_rank ferry_size ferry_node_of ferry_rank_failed ferry_is_newcomer ferry_at ferry_is_far', 'ask', &
             ask_about_ranks)
    call row('ferry_status_name ferry_last_error', 'ask', ask_for_words)
    call row('ferry_node_counters', 'ask', ask_for_counters)
  end subroutine

  include 'fortran_signal_rows.inc'

  subroutine row(calls, work, timed, before, after, places)
    character(*), intent(in) :: calls, work
    procedure(step), optional :: timed, before, after
    integer, intent(in), optional :: places
    integer :: chosen
    chosen = everywhere
    if (present(places)) chosen = places
    call add_fortran_row(calls//c_null_char, work//c_null_char, address_of(timed), address_of(before), &
      address_of(after), chosen)
  end subroutine

  type(c_funptr) function address_of(procedure)
    procedure(step), optional :: procedure
    address_of = c_null_funptr
    if (present(procedure)) address_of = c_funloc(procedure)
  end function

  subroutine join_job() bind(c)
    type(ferry_saved) :: none
    logical :: found
    call ferry_declare_inputs()
    call ferry_init()
    call ferry_catch_up(none, found)
  end subroutine

  subroutine leave_job() bind(c)
    call ferry_finalize()
  end subroutine

  ! Each row's first step, which is not timed, names the arrays.
  subroutine enter(s)
    type(scene), intent(in) :: s
    if (s%step > 0) return
    call c_f_pointer(s%source, source, [s%count])
    call c_f_pointer(s%local, local, [s%count])
    call c_f_pointer(s%source, source_rows, [s%row, s%rows])
    call c_f_pointer(s%local, local_rows, [s%row, s%rows])
    call c_f_pointer(s%pieces, pieces, [s%count])
    wide = spread(source, 1, 2)
    within = int([s%stride, s%rows])
    folder = transfer(s%folder, repeat(' ', findloc(s%folder, c_null_char, 1) - 1))
  end subroutine

  subroutine expect(s, is_right)
    type(scene), intent(inout) :: s
    logical, intent(in) :: is_right
    if (.not. is_right) s%wrong = s%wrong + 1
  end subroutine

  ! Pointers may overlap, so assigning one to another would make a copy first.
  subroutine copy(from, to)
    real(c_double), contiguous, intent(in) :: from(:)
    real(c_double), contiguous, intent(out) :: to(:)
    to = from
  end subroutine

  ! Each task adds 1. A steered pool is not watched, rank 0 gives its first task back, and the last task stops its rank.
  subroutine run_pool(s, is_steered)
    type(scene), intent(inout) :: s
    logical, intent(in) :: is_steered
    type(ferry_tasks) :: pool
    type(ferry_tasks_report) :: report
    integer(c_int64_t) :: task
    call ferry_tasks_begin(s%count, [s%at%segment], pool)
    if (is_steered) call ferry_tasks_unwatch(pool)
    if (is_steered) call ferry_tasks_run_ahead(pool, 16)
    call ferry_tasks_next(pool, task)
    if (is_steered .and. s%rank == 0 .and. task >= 0) then
      call ferry_tasks_give_back(pool)
      call ferry_tasks_next(pool, task)
    end if
    do while (task >= 0)
      call ferry_accumulate(s%at, 1_c_int64_t)
      if (is_steered) then
        call ferry_tasks_progress(pool, report)
        call expect(s, report%claimed <= s%count)
        if (task == s%count - 1) call ferry_tasks_stop(pool)
      end if
      call ferry_tasks_next(pool, task)
    end do
    call ferry_tasks_end(pool)
  end subroutine

  subroutine get(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_get(local, s%at)
  end subroutine

  subroutine put(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_put(s%at, source)
    call ferry_flush(s%target)
  end subroutine

  subroutine accumulate(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_accumulate(s%at, source)
    call ferry_fence()
  end subroutine

  subroutine get_section(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_get(wide(1, :), s%at)
  end subroutine

  subroutine read_section(s) bind(c, name='')
    type(scene), intent(inout) :: s
    if (s%rank == 0) local = wide(1, :)
  end subroutine

  subroutine accumulate_section(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_accumulate(s%at, wide(1, :))
    call ferry_flush(s%target)
  end subroutine

  subroutine fill(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_fill(s%at, s%count, source(1))
    call ferry_flush(s%target)
  end subroutine

  subroutine get_within(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_get(local_rows, s%at, within=within)
  end subroutine

  subroutine put_within(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_put(s%at, source_rows, within=within)
    call ferry_flush(s%target)
  end subroutine

  subroutine accumulate_within(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_accumulate(s%at, source_rows, within=within)
    call ferry_flush(s%target)
  end subroutine

  subroutine combine(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_combine(s%at, source, FERRY_MAX)
    call ferry_fence()
  end subroutine

  subroutine scatter(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer, allocatable, save :: ranks(:)
    integer(c_size_t), allocatable, save :: offsets(:)
    call enter(s)
    if (s%step == 0) ranks = spread(s%target, 1, s%count)
    if (s%step == 0) offsets = pieces%offset
    call ferry_scatter(s%at%segment, ranks, offsets, source)
    call ferry_fence()
  end subroutine

  ! As Scene::bin_owner and Scene::bin.
  subroutine find_bins(s, ranks, offsets)
    type(scene), intent(in) :: s
    integer, intent(out) :: ranks(:)
    integer(c_size_t), intent(out) :: offsets(:)
    integer(c_size_t), pointer :: drawn(:)
    call c_f_pointer(s%offsets, drawn, [s%count])
    ranks = int(mod(drawn + s%rank, int(s%ranks, c_size_t)))
    offsets = 8*mod(drawn/s%ranks, s%count)
  end subroutine

  subroutine histogram(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer :: ranks(s%count)
    integer(c_size_t) :: offsets(s%count)
    call find_bins(s, ranks, offsets)
    call ferry_scatter_accumulate(s%at%segment, ranks, offsets, spread(1.0_c_double, 1, s%count))
    call ferry_fence()
  end subroutine

  subroutine hash_table(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer :: ranks(s%count)
    integer(c_size_t) :: offsets(s%count)
    real(c_double) :: found(s%count)
    call enter(s)
    call find_bins(s, ranks, offsets)
    call ferry_scatter_combine(s%at%segment, ranks, offsets, source, FERRY_MAX)
    call ferry_fence()
    call ferry_gather(found, s%at%segment, ranks, offsets)
    call expect(s, all(found >= source))
  end subroutine

  subroutine get_vector(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_get_vector(s%at, pieces)
  end subroutine

  subroutine put_vector(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_put_vector(s%at, pieces)
    call ferry_flush(s%target)
  end subroutine

  subroutine accumulate_vector(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_accumulate_vector(s%at, pieces, 1.0_c_double)
    call ferry_flush(s%target)
  end subroutine

  subroutine start_get(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_request) :: request
    logical :: done
    call enter(s)
    call ferry_start_get(local, s%at, request)
    done = .false.
    do while (.not. done)
      call ferry_test(request, done)
    end do
  end subroutine

  subroutine start_put(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_request) :: request
    call enter(s)
    call ferry_start_put(s%at, source, request)
    call ferry_abandon(request)
    call ferry_flush(s%target)
  end subroutine

  subroutine start_accumulate(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_request) :: request
    call enter(s)
    call ferry_start_accumulate(s%at, source, request)
    call ferry_wait(request)
    call ferry_flush(s%target)
  end subroutine

  subroutine store_directly(s) bind(c, name='')
    type(scene), intent(inout) :: s
    real(c_double), pointer, contiguous :: values(:)
    call enter(s)
    call ferry_access_begin(s%at, s%count, FERRY_WRITE, values)
    call copy(source, values)
    call ferry_access_end(values)
    call ferry_flush(s%target)
  end subroutine

  subroutine load_directly(s) bind(c, name='')
    type(scene), intent(inout) :: s
    real(c_double), pointer, contiguous :: values(:)
    call enter(s)
    call ferry_pointer(s%at, s%count, values)
    call copy(values, local)
  end subroutine

  subroutine copy_and_round(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call copy(source, local)
    call ferry_round(local, 2d0**(-20))
  end subroutine

  subroutine use_buffer(s) bind(c, name='')
    type(scene), intent(inout) :: s
    real(c_double), pointer, contiguous :: values(:)
    call enter(s)
    call ferry_buffer_alloc(s%count, values)
    call copy(source, values)
    call copy(values, local)
    call ferry_buffer_free(values)
  end subroutine

  subroutine fetch_add(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer(c_int64_t) :: old
    call ferry_fetch_add(s%at, 1_c_int64_t, old)
    call expect(s, old == s%step)
  end subroutine

  subroutine swap(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer(c_int64_t) :: old
    call ferry_swap(s%at, s%step + 1, old)
    call expect(s, old == s%step)
  end subroutine

  subroutine compare_swap(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer(c_int64_t) :: old
    call ferry_compare_swap(s%at, s%step, s%step + 1, old)
    call expect(s, old == s%step)
  end subroutine

  subroutine locked_increment(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer(c_int64_t) :: value
    call ferry_lock(ferry_at(s%at%segment, s%target, 8))
    call ferry_get(value, s%at)
    call ferry_put(s%at, value + 1)
    call ferry_unlock(ferry_at(s%at%segment, s%target, 8))
  end subroutine

  subroutine admit(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call ferry_admit([s%at%segment], transfer(s%step, [0_c_int8_t]))
  end subroutine

  subroutine barrier(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call ferry_barrier()
  end subroutine

  subroutine allreduce(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call copy(source, local)
    call ferry_allreduce(local, FERRY_SUM)
  end subroutine

  subroutine broadcast(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    if (s%rank == 0) call copy(source, local)
    call ferry_broadcast(local, 0)
  end subroutine

  ! As gather_shares in collective_rows.h.
  subroutine allgather(s) bind(c, name='')
    type(scene), intent(inout) :: s
    real(c_double), allocatable :: all(:, :)
    integer(c_size_t) :: share
    call enter(s)
    share = s%count/s%ranks
    if (share > 0) then
      local(share*s%ranks + 1:) = source(share*s%ranks + 1:)
      call ferry_allgather(source(share*s%rank + 1:share*(s%rank + 1)), local(:share*s%ranks))
    else
      allocate (all(s%count, s%ranks))
      call ferry_allgather(source, all)
      local = all(:, 1 + mod(s%rank + 1, s%ranks))
    end if
  end subroutine

  subroutine seal(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call ferry_seal(s%at%segment)
    call ferry_unseal(s%at%segment)
  end subroutine

  subroutine seal_firmly(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call ferry_seal_firmly(s%at%segment)
    call ferry_unseal(s%at%segment)
  end subroutine

  subroutine phase(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call ferry_accumulate_begin(s%at%segment)
    call ferry_accumulate_end(s%at%segment)
  end subroutine

  subroutine alloc(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_segment) :: segment
    integer(c_size_t) :: bytes
    call ferry_alloc(8*s%count, segment)
    call ferry_segment_name(segment, 'scene')
    call ferry_segment_size(segment, s%target, bytes)
    call expect(s, bytes == 8*s%count)
    call ferry_free(segment)
  end subroutine

  subroutine plain_pool(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call run_pool(s, .false.)
  end subroutine

  subroutine steered_pool(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call run_pool(s, .true.)
  end subroutine

  subroutine save(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_save(segment_to_save(), folder)
  end subroutine

  subroutine save_all(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call enter(s)
    call ferry_save_all([segment_to_save()], transfer(s%step, [0_c_int8_t]), folder)
  end subroutine

  subroutine restore(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_segment) :: segment
    call enter(s)
    call ferry_restore(folder, segment)
    call ferry_get(local, ferry_at(segment, s%rank))
    call ferry_free(segment)
  end subroutine

  subroutine saved_restore(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_segment) :: segment
    type(ferry_saved) :: saved
    call enter(s)
    call ferry_saved_open(folder, saved)
    call ferry_saved_restore(saved, 1, segment)
    call ferry_saved_close(saved)
    call ferry_get(local, ferry_at(segment, s%rank))
    call ferry_free(segment)
  end subroutine

  subroutine saved_read(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_saved) :: saved
    integer(c_size_t) :: bytes
    call enter(s)
    call ferry_saved_open(folder, saved, alone=.true.)
    call ferry_saved_size(saved, 1, 0, bytes)
    call expect(s, bytes == 8*s%count)
    call ferry_saved_read(saved, 1, 0, 0_c_size_t, local)
    call ferry_saved_close(saved)
  end subroutine

  subroutine ask_about_ranks(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_address) :: last
    last = ferry_at(s%at%segment, ferry_size() - 1)
    call expect(s, last%rank == s%target)
    call expect(s, ferry_node_of(ferry_rank()) == 0)
    call expect(s, .not. ferry_rank_failed(s%target))
    call expect(s, .not. ferry_is_newcomer())
    call expect(s, .not. ferry_is_far(ferry_at(last%segment, ferry_rank())))
  end subroutine

  subroutine ask_for_words(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call expect(s, index(ferry_status_name(FERRY_OK)//ferry_last_error(), 'FERRY_OK') == 1)
  end subroutine

  subroutine ask_for_counters(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_counters) :: counters
    call ferry_node_counters(counters)
    call expect(s, counters%agent_cpu_ns > 0)
  end subroutine
end module
