! On two nodes of two ranks. Each rank writes to the next, so both paths are taken.
program fortran_test
  use, intrinsic :: iso_c_binding, only: c_loc
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use ferry
  implicit none
  type bare_cell
    real(real64) :: charge = 0
  end type
  type, extends(bare_cell) :: heavy_cell
    real(real64) :: mass = -1
  end type
  type(ferry_segment) :: segment
  type(ferry_address) :: there
  integer :: me, next

  call ferry_init()
  me = ferry_rank()
  next = mod(me + 1, ferry_size())
  call ferry_alloc(4096_int64, segment)
  there = ferry_at(segment, next)
  call job()
  call every_type()
  call fills()
  call patches()
  call components()
  call sections_of_pointers()
  call transposed_components()
  call sections()
  call ordinary_arrays()
  call requests()
  call vectors()
  call atomics()
  call direct_access()
  call pools()
  call checkpoints()
  call errors()
  call ferry_finalize()

contains

  subroutine expect(condition, what)
    logical, intent(in) :: condition
    character(*), intent(in) :: what
    if (.not. condition) error stop 'wrong: '//what
  end subroutine

  subroutine job()
    type(ferry_segment) :: pair
    type(ferry_counters) :: counters
    integer(int64) :: bytes
    integer :: highest(2), stat
    call expect(ferry_node_of(3) == 1 .and. .not. ferry_rank_failed(3), 'the job')
    highest = [me, -me]
    call ferry_allreduce(highest, FERRY_MAX)
    call expect(all(highest == [3, 0]), 'a reduction')
    call ferry_alloc(8_int64*me, pair, group=[mod(me, 2), mod(me, 2) + 2])
    call ferry_segment_size(pair, ieor(me, 2), bytes)
    call expect(bytes == 8*ieor(me, 2), 'a group')
    call ferry_segment_name(pair, repeat('n', 64)//'   ', stat)
    call expect(stat == FERRY_OK, 'a name with the blanks that pad it')
    call ferry_segment_name(pair, repeat('n', 65), stat)
    call expect(stat == FERRY_ERR_ARGUMENT, 'a name that is too long')
    call ferry_free(pair)
    call ferry_node_counters(counters)
    call expect(counters%failovers == 0, 'the counters')
  end subroutine

  subroutine fills()
    complex(real64) :: values(3)
    call ferry_fill(there, 3_int64, (1d0, 2d0))
    call ferry_fill(there, 2_int64, 0d0)
    call ferry_get(values, there)
    call expect(all(abs(values - [(0d0, 0d0), (1d0, 2d0), (1d0, 2d0)]) < 1d-300), 'a fill')
  end subroutine

  ! Task 0 is the first of the rank that claims it, which leaves it unfinished.
  subroutine pools()
    type(ferry_segment) :: sums
    type(ferry_tasks) :: pool
    type(ferry_tasks_report) :: progress
    integer(int64) :: task, total
    logical :: first
    call ferry_alloc(8_int64, sums)
    call ferry_tasks_begin(100_int64, [sums], pool)
    call ferry_tasks_next(pool, task)
    first = .true.
    do while (task >= 0)
      call ferry_accumulate(ferry_at(sums, 0), task)
      if (first .and. task == 0) call ferry_tasks_give_back(pool)
      first = .false.
      call ferry_tasks_next(pool, task)
    end do
    call ferry_tasks_stop(pool)
    call ferry_tasks_progress(pool, progress)
    call ferry_tasks_end(pool)
    call ferry_get(total, ferry_at(sums, 0))
    call expect(total == 4950 .and. progress%claimed == 100, 'a pool')
    call ferry_free(sums)
  end subroutine

  subroutine every_type()
    integer(int32) :: i4(2)
    integer(int64) :: i8
    real(real32) :: r4(2)
    real(real64) :: r8(2)
    complex(real32) :: c4
    complex(real64) :: c8
    call ferry_put(there, [1, 2])
    call ferry_accumulate(there, [3, 4], scale=2)
    call ferry_get(i4, there)
    call ferry_put(there, 2_int64**40)
    call ferry_accumulate(there, 1_int64)
    call ferry_get(i8, there)
    call ferry_put(there, [1.0, 2.0])
    call ferry_accumulate(there, [1.0, 2.0], scale=0.5)
    call ferry_get(r4, there)
    call ferry_put(there, [1d0, 2d0])
    call ferry_accumulate(there, [1d0, 2d0])
    call ferry_get(r8, there)
    call ferry_put(there, (1.0, 2.0))
    call ferry_accumulate(there, (1.0, 0.0), scale=(0.0, 1.0))
    call ferry_get(c4, there)
    call ferry_put(there, (1d0, 2d0))
    call ferry_accumulate(there, (0d0, 1d0), scale=(0d0, 1d0))
    call ferry_get(c8, there)
    call expect(all(i4 == [7, 10]) .and. i8 == 2_int64**40 + 1, 'integers')
    call expect(all(r4 == [1.5, 3.0]) .and. all(r8 == [2, 4]), 'reals')
    call expect(c4 == (1, 3) .and. c8 == (0, 2), 'complex numbers')
  end subroutine

  subroutine patches()
    integer :: model(5, 4, 3), copy(5, 4, 3), i
    model = reshape([(i, i=1, size(model))], shape(model))
    call ferry_put(there, model)
    call ferry_accumulate(ferry_at(segment, next, 4*6), model(1:5:2, 1:2, 2:3), within=shape(model))
    model(2:4, 2:3, 1:2) = model(2:4, 2:3, 1:2) + model(1:5:2, 1:2, 2:3)
    call ferry_get(copy, there)
    call expect(all(copy == model), 'accumulating a section')
    copy = 0
    call ferry_get(copy(4:5, :, 3), there, within=[5, 4])
    call expect(all(copy(4:5, :, 3) == model(1:2, :, 1)) .and. count(copy /= 0) == 8, 'getting a section')
  end subroutine

  ! An atom's 40 bytes are no multiple of its phase's 16.
  subroutine components()
    type atom
      real(real64) :: mass = -1, charge = -1
      complex(real64) :: phase = -1
      integer :: number = -1
    end type
    type(atom), target, asynchronous :: atoms(4)
    complex(real64), target, asynchronous :: z(4)
    real(real64), pointer, asynchronous :: charges(:)
    real(real64) :: found(8)
    type(ferry_request) :: request
    call ferry_put(there, [1d0, 2d0, 3d0, 4d0, 5d0, 6d0, 7d0, 8d0])
    call ferry_start_get(atoms%charge, there, request)
    call ferry_wait(request)
    call ferry_start_get(atoms(4:1:-1)%phase, there, request)
    call ferry_wait(request)
    call expect(all(atoms%charge == [1, 2, 3, 4]) .and. all(atoms%phase == [(7, 8), (5, 6), (3, 4), (1, 2)]), 'components')
    call expect(all(atoms%mass == -1) .and. all(atoms%number == -1), 'the other components')
    z = 0
    associate (parts => z%im)
      call ferry_start_get(parts, there, request)
      call ferry_wait(request)
    end associate
    call expect(all(z == [(0, 1), (0, 2), (0, 3), (0, 4)]), 'imaginary parts')

    charges => atoms%charge
    call ferry_start_put(there, charges, request)
    call ferry_wait(request)
    call ferry_get(found(:4), there)
    call expect(all(found(:4) == [1, 2, 3, 4]), 'a pointer to components')
    call ferry_put(there, charges(4:1:-1))
    associate (phases => atoms%phase)
      call ferry_start_accumulate(there, phases, request, scale=(10d0, 0d0))
      call ferry_wait(request)
    end associate
    call ferry_get(found, there)
    call expect(all(found == [74, 83, 52, 61, 35, 46, 17, 28]), 'a section of that, and a name for components')
    call ferry_get(charges(2:3), there)
    associate (phases => atoms(2:3)%phase, parts => z%re)
      call ferry_get(phases, there)
      call ferry_get(parts, there)
    end associate
    call expect(all(atoms%charge == [1, 74, 83, 4]) .and. all(z == [(74, 1), (83, 2), (52, 3), (61, 4)]) .and. &
      all(atoms%phase == [(7, 8), (74, 83), (52, 61), (1, 2)]), 'blocking gets into components')
    call ferry_allreduce(atoms%charge, FERRY_SUM)
    call expect(all(atoms%charge == 4*[1, 74, 83, 4]) .and. all(atoms%mass == -1), 'reducing components')
  end subroutine

  subroutine sections_of_pointers()
    type atom
      real(real64) :: mass = -1, charge = 0, place(3) = -1
    end type
    type(atom), target, asynchronous :: atoms(4)
    real(real64), target, asynchronous :: plain(0:7)
    real(real64), pointer, asynchronous :: charges(:)
    type(ferry_request) :: request
    call ferry_put(there, [1d0, 2d0])
    charges => atoms%charge
    call ferry_start_get(charges(2:3), there, request)
    call ferry_wait(request)
    call expect(all(atoms%charge == [0, 1, 2, 0]), 'a request for a section of a pointer to components')
    associate (named => atoms%charge)
      call ferry_start_put(there, named(3:2:-1), request)
      call ferry_wait(request)
      call ferry_start_accumulate(there, named(2:3), request, scale=10d0)
      call ferry_wait(request)
      call ferry_start_get(named(3:4), there, request)
      call ferry_wait(request)
    end associate
    call expect(all(atoms%charge == [0, 1, 12, 21]), 'requests for sections of a name for components')
    call through_pointer(charges, FERRY_ERR_ARGUMENT)
    call expect(all(atoms%mass == -1) .and. all(atoms(1)%place == -1), 'the neighbours of components')
    plain = 0
    call through_pointer_to(plain(::2))
    call expect(all(plain == [0, 0, 12, 0, 21, 0, 0, 0]), 'a section of a pointer with gaps')

    ! No other array pays for that: a get from another node is still under way when its call returns.
    call ferry_start_get(plain, ferry_at(segment, ieor(me, 2)), request)
    call expect(request%id /= 0, 'a request that does not block')
    call ferry_wait(request)
    call ferry_start_get(plain(::2), ferry_at(segment, ieor(me, 2)), request)
    call expect(request%id /= 0, 'a request with gaps that does not block')
    call ferry_wait(request)
  end subroutine

  subroutine transposed_components()
    type cell
      real(real64) :: mass = -1, charge = 0, place(3) = 0
    end type
    type(cell) :: cells(2, 3)
    type(heavy_cell) :: heavy_cells(2, 3)
    complex(real64) :: z(2, 3)
    real(real64) :: plain(2, 3)
    integer :: stat
    plain = reshape([1, 2, 3, 4, 5, 6], shape(plain))
    cells%charge = plain
    cells%place(2) = plain
    z = cmplx(-1, plain, real64)
    call ferry_fill(there, 6_int64, 0d0)
    call ferry_put(there, transpose(cells%charge), stat=stat)
    call expect_transposed_or_refused(stat)
    call ferry_accumulate(there, transpose(cells%place(2)), stat=stat)
    call expect_transposed_or_refused(stat)
    call ferry_put(there, transpose(z%im), stat=stat)
    call expect_transposed_or_refused(stat)
    call ferry_put(there, (transpose(cells%charge)))
    call expect_transposed_or_refused(FERRY_OK)
    call ferry_accumulate(there, transpose(plain))
    call expect_transposed_or_refused(FERRY_OK)
    heavy_cells%charge = plain
    call transposed_polymorphic(heavy_cells)
    call only_component()
  end subroutine

  ! The declared type is as large as its only component, so only the descriptor's type shows that these are the cells.
  subroutine transposed_polymorphic(cells)
    class(bare_cell), intent(in) :: cells(:, :)
    integer :: stat
    call ferry_put(there, transpose(cells%charge), stat=stat)
    call expect_transposed_or_refused(stat)
    call ferry_accumulate(there, transpose(cells%charge), stat=stat)
    call expect_transposed_or_refused(stat)
    call ferry_put(there, (transpose(cells%charge)))
    call expect_transposed_or_refused(FERRY_OK)
  end subroutine

  ! These have no gaps, and must not be taken for the cells themselves.
  subroutine only_component()
    type(bare_cell), target :: cells(3, 2)
    real(real64), pointer :: charges(:, :)
    cells%charge = reshape([1, 3, 5, 2, 4, 6], shape(cells))
    call ferry_put(there, cells%charge)
    call expect_transposed_or_refused(FERRY_OK)
    charges => cells%charge
    call ferry_put(there, charges)
    call expect_transposed_or_refused(FERRY_OK)
    associate (name => cells%charge)
      call ferry_put(there, name)
    end associate
    call expect_transposed_or_refused(FERRY_OK)
  end subroutine

  subroutine expect_transposed_or_refused(stat)
    integer, intent(in) :: stat
    real(real64) :: found(6)
    call ferry_get(found, there)
    call expect(stat == FERRY_OK .or. stat == FERRY_ERR_ARGUMENT, 'the status of a transpose')
    call expect(all(found == merge([1, 3, 5, 2, 4, 6], 0, stat == FERRY_OK)), 'a transpose')
    call ferry_fill(there, 6_int64, 0d0)
  end subroutine

  subroutine through_pointer_to(values)
    real(real64), target, asynchronous :: values(:)
    call through_pointer(values, FERRY_OK)
  end subroutine

  ! Here the compiler cannot see what the pointer points to.
  subroutine through_pointer(values, expected)
    real(real64), pointer, intent(in), asynchronous :: values(:)
    integer, intent(in) :: expected
    type(ferry_request) :: request
    integer :: stat(3)
    call ferry_get(values(2:3), there, stat=stat(1))
    call ferry_put(there, values(2:3), stat=stat(2))
    call ferry_start_get(values(2:3), there, request, stat=stat(3))
    call ferry_wait(request)
    call expect(all(stat == expected), 'a section of a pointer from elsewhere')
  end subroutine

  subroutine sections()
    integer, parameter :: steps(*) = [1, 2, 5, -1, -3]
    integer :: deep(3, 3, 3, 3, 3, 3, 3, 3, 3), flat(512), i, j, first
    do i = 1, size(steps)
      do j = 1, size(steps)
        do first = 1, 6
          call one_section(first - merge(0, 1, steps(i) > 0), merge(5, 1, steps(i) > 0), steps(i), &
            merge(1, 4, steps(j) > 0), merge(4, 1, steps(j) > 0), steps(j))
        end do
      end do
    end do
    deep = reshape([(i, i=1, size(deep))], shape(deep))
    associate (corners => deep(::2, ::2, ::2, ::2, ::2, ::2, ::2, ::2, ::2))
      call ferry_put(there, corners)
      call ferry_get(flat, there)
      call expect(all(flat == pack(corners, .true.)), 'more axes than a ferry_shape has')
    end associate
    call ferry_put(there, flat([3, 1, 2]))
    call ferry_accumulate(there, transpose(reshape([10, 20, 30, 40], [2, 2])))
    call ferry_get(flat(:3), there)
    call expect(all(flat(:3) == [17, 31, 23]), 'a vector subscript, and an expression')
    call assumed_size(flat)
    call assumed_size_from(0, flat)
    call assumed_size_from(-3, flat)
    call assumed_size_from(5, flat)
    call empty_sections(flat, 1)
  end subroutine

  ! None of these may be taken for a pointer to components, however its descriptor came about.
  subroutine ordinary_arrays()
    type holder
      integer :: tag = 0
      integer, allocatable :: grown(:, :)
      integer :: fixed(4) = [1, 2, 3, 4]
    end type
    type(holder), target :: held(2), copied
    integer, allocatable, target :: assigned(:, :), moved(:, :), sourced(:, :)
    integer, pointer :: flat(:), square(:, :)
    assigned = reshape([1, 2, 3, 4], [2, 2])
    call round_trip(assigned)
    allocate (sourced, source=assigned)
    call round_trip(sourced)
    call move_alloc(sourced, moved)
    call round_trip(moved)
    held(2)%grown = matmul(assigned, reshape([1, 0, 0, 1], [2, 2]))
    call round_trip(held(2)%grown)
    copied = held(2)
    call round_trip(copied%grown)
    call round_trip(held(2)%fixed)
    flat => held(2)%fixed
    call round_trip(flat)
    square(0:1, 0:1) => held(2)%fixed
    call round_trip(square)
    call round_trip(pack(assigned, .true.))
    call round_trip(cshift(assigned, 2))
    call round_trip(sum(spread(assigned, 3, 1), 3))
    call round_trip(transfer(assigned, [0]))
    call round_trip(abs(-assigned))
  end subroutine

  subroutine round_trip(values)
    integer, intent(in) :: values(..)
    integer :: found(4)
    call ferry_fill(there, 4_int64, 0)
    call ferry_put(there, values)
    call ferry_get(found, there)
    call expect(all(found == [1, 2, 3, 4]), 'an ordinary array')
  end subroutine

  subroutine assumed_size(values)
    integer :: values(*), stat
    call ferry_put(there, values, stat=stat)
    call expect(stat == FERRY_ERR_ARGUMENT, 'an array of unknown size')
  end subroutine

  subroutine assumed_size_from(first, values)
    integer :: first, values(2, first:*), stat(4)
    call ferry_put(there, values, stat=stat(1))
    call ferry_get(values, there, stat=stat(2))
    call ferry_accumulate(there, values, stat=stat(3))
    call ferry_allreduce(values, FERRY_SUM, stat(4))
    call expect(all(stat == FERRY_ERR_ARGUMENT), 'an array of unknown size, with a lower bound')
  end subroutine

  ! gfortran gives these negative extents.
  subroutine empty_sections(values, last)
    integer :: values(8, 8), last
    values = 5
    call ferry_put(there, values(3:last, :), within=[8, 8])
    call ferry_accumulate(there, values(:, 4:last))
    call ferry_get(values(8:last, 1), there)
    call ferry_get(values(:3, 2), there)
    call expect(all(values(:, 1) == 5) .and. all(values(:3, 2) == [17, 31, 23]), 'empty sections')
  end subroutine

  ! Each call on local(a:b:c, d:e:f), which may be empty, against what an assignment does.
  subroutine one_section(a, b, c, d, e, f)
    integer, intent(in) :: a, b, c, d, e, f
    integer, target, asynchronous :: local(5, 4)
    integer :: model(5, 4), remote(6, 7), found(6, 7), i
    type(ferry_request) :: request
    local = reshape([(i, i=1, 20)], shape(local))
    model = local
    remote = reshape([(100*i, i=1, 42)], shape(remote))
    call ferry_put(there, remote)
    associate (section => local(a:b:c, d:e:f))
      associate (patch => remote(:size(section, 1), :size(section, 2)))
        call ferry_start_accumulate(there, section, request, scale=2, within=shape(remote))
        call ferry_wait(request)
        call ferry_get(section, there, within=shape(remote))
        call ferry_allreduce(section, FERRY_SUM)
        call ferry_put(there, section, within=shape(remote))
        patch = 4*(patch + 2*model(a:b:c, d:e:f))
        model(a:b:c, d:e:f) = patch
      end associate
    end associate
    call ferry_get(found, there)
    call expect(all(local == model) .and. all(found == remote), 'a section')
  end subroutine

  subroutine requests()
    real(real64), pointer, contiguous, asynchronous :: buffer(:)
    type(ferry_request) :: request
    logical :: done
    call ferry_buffer_alloc(512_int64, buffer)
    buffer = 1
    call ferry_start_put(there, buffer, request)
    call ferry_wait(request)
    call ferry_start_accumulate(there, buffer, request, scale=2d0)
    call ferry_abandon(request)
    call ferry_flush(next)
    call ferry_start_get(buffer, there, request)
    done = .false.
    do while (.not. done)
      call ferry_test(request, done)
    end do
    call expect(all(buffer == 3), 'requests')
    buffer = 0
    call ferry_start_get(buffer(::2), there, request)
    call ferry_wait(request)
    call expect(all(buffer(::2) == 3) .and. all(buffer(2::2) == 0), 'starting on a section with gaps')
    call ferry_buffer_free(buffer)
  end subroutine

  subroutine vectors()
    real(real64), target :: values(2)
    type(ferry_piece) :: pieces(2)
    values = [1, 2]
    pieces = [ferry_piece(c_loc(values(1)), 80, 8), ferry_piece(c_loc(values(2)), 16, 8)]
    call ferry_put_vector(there, pieces)
    call ferry_accumulate_vector(there, pieces, 10d0)
    call ferry_get_vector(there, pieces)
    call expect(all(values == [11, 22]), 'vectors')
  end subroutine

  subroutine atomics()
    integer(int64) :: old(3)
    call ferry_put(there, 0_int64)
    call ferry_lock(there)
    call ferry_unlock(there)
    call ferry_swap(there, 5_int64)
    call ferry_fetch_add(there, 2_int64, old(1))
    call ferry_compare_swap(there, 7_int64, -1_int64, old(2))
    call ferry_fetch_add(there, 0_int64, old(3), type=FERRY_INT32)
    call ferry_fence()
    call expect(all(old == [5, 7, -1]), 'atomics')
  end subroutine

  subroutine direct_access()
    type(ferry_segment) :: unmirrored
    integer, pointer, contiguous :: values(:)
    integer :: copy(3), status
    call ferry_access_begin(there, 3_int64, FERRY_WRITE, values)
    values = [4, 5, 6]
    call ferry_access_end(values)
    call ferry_get(copy, there)
    call expect(all(copy == [4, 5, 6]) .and. .not. associated(values), 'direct access')
    call ferry_alloc(12_int64, unmirrored, mirrored=.false.)
    call ferry_pointer(ferry_at(unmirrored, me, 4), 3_int64, values, stat=status)
    call expect(status == FERRY_ERR_BOUNDS .and. .not. associated(values), 'a pointer that reaches beyond the part')
    call ferry_fill(ferry_at(unmirrored, me), 2_int64**62 + 1, 7, stat=status)
    call expect(status /= FERRY_OK, 'a count whose bytes overflow')
    call ferry_pointer(ferry_at(unmirrored, me), 3_int64, values)
    values = me
    call ferry_barrier()
    call ferry_get(copy, ferry_at(unmirrored, next))
    call expect(all(copy == next), 'a lasting pointer')
    call ferry_free(unmirrored)
  end subroutine

  subroutine checkpoints()
    type :: progress
      integer(int64) :: iteration
      real(real64) :: energy
    end type
    type(progress) :: now
    type(ferry_segment) :: second
    type(ferry_saved) :: saved
    real(real64) :: values(5)
    integer(int64) :: bytes
    logical :: found
    integer :: i, stat
    call ferry_saved_open('no-such-save', saved, found)
    call expect(.not. found, 'an optional save')
    call ferry_alloc(80_int64, second)
    call ferry_put(ferry_at(second, me), [(real(100*me + i, real64), i=1, 10)])
    call ferry_save_all([segment, second], transfer(progress(7, -1.5_real64), [0_int8]), 'fortran-checkpoint ')
    call ferry_free(second)

    call ferry_saved_open('fortran-checkpoint', saved, found)
    now = transfer(saved%state, now)
    call expect(found .and. saved%ranks == 4 .and. saved%segments == 2, 'what a save holds')
    call expect(now%iteration == 7 .and. now%energy == -1.5, 'saved state')
    call ferry_saved_restore(saved, 2, second)
    call ferry_get(values, ferry_at(second, next))
    call expect(all(values == 100*next + [1, 2, 3, 4, 5]), 'a restored segment')
    call ferry_saved_close(saved)

    call ferry_saved_open('fortran-checkpoint', saved, alone=.true.)
    call ferry_saved_size(saved, 2, 3, bytes)
    values = 0
    call ferry_saved_read(saved, 2, 3, 16_int64, values(5:1:-2))
    call expect(bytes == 80 .and. all(values == [305, 0, 304, 0, 303]), 'part of a save')
    call ferry_saved_read(saved, 2, 3, 48_int64, values, stat)
    call expect(stat == FERRY_ERR_BOUNDS, 'the end of a saved part')
    call ferry_saved_close(saved)
  end subroutine

  subroutine errors()
    integer :: stat
    call ferry_put(ferry_at(segment, next, 4096), 1, stat=stat)
    call expect(ferry_status_name(stat) == 'FERRY_ERR_BOUNDS' .and. len(ferry_last_error()) > 0, 'bounds')
    call expect(ferry_status_name(FERRY_ERR_NOT_SAVED) == 'FERRY_ERR_NOT_SAVED', 'the last status')
    call ferry_put(there, [1, 2, 3], within=[2], stat=stat)
    call expect(stat == FERRY_ERR_ARGUMENT, 'a section larger than its array')
    block
      double precision :: grid(3, 2)
      grid = 0.3d0
      call ferry_round(grid(1:3:2, :), 0.25d0)
      call expect(all(abs(grid(1:3:2, :) - 0.25d0) < 1d-9) .and. all(grid(2, :) > 0.29d0), 'rounding a section')
      call ferry_round(grid(2:1, :), 0.25d0)
      call ferry_round(grid, 0.1d0, stat=stat)
      call expect(stat == FERRY_ERR_ARGUMENT, 'a quantum that is no power of two')
    end block
    call ferry_seal(segment)
    call ferry_put(there, 1, stat=stat)
    call expect(stat == FERRY_ERR_STATE, 'sealing')
    call ferry_unseal(segment)
    call ferry_seal_firmly(segment)
    call ferry_put(there, 1, stat=stat)
    call expect(stat == FERRY_ERR_STATE, 'firm sealing')
    call ferry_unseal(segment)
    call ferry_accumulate_begin(segment)
    call ferry_put(there, 1, stat=stat)
    call expect(stat == FERRY_ERR_STATE, 'an accumulate-only phase')
    call ferry_accumulate_end(segment)
    call ferry_save(segment, 'fortran-save  ')
    call ferry_restore('fortran-save', segment)
    call ferry_restore('no-such-save', segment, stat)
    call expect(stat == FERRY_ERR_DISK, 'a missing save')
  end subroutine
end program
