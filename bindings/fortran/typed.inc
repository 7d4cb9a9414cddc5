! The calls on arrays of ELEMENT. Each inclusion adds one procedure to every generic name.
  use ferry_arrays
  use ferry_core
  use ferry_saves, only: ferry_saved, handle_of
  implicit none
  private
  public :: ferry_put, ferry_get, ferry_accumulate, ferry_start_put, ferry_start_get, ferry_start_accumulate, &
    ferry_accumulate_vector, ferry_access_begin, ferry_access_end, ferry_pointer, &
    ferry_buffer_alloc, ferry_buffer_free, ferry_fill, ferry_saved_read, ferry_round
  public :: ferry_combine, ferry_gather, ferry_scatter, ferry_scatter_accumulate, ferry_scatter_combine

  integer, parameter :: gathers = 0, scatters = 1, accumulates = 2, combines = 3  ! As in sections.cpp.
  ELEMENT, parameter :: sample = 0
  integer, parameter :: element_bytes = storage_size(sample)/8

  ! These are in sections.cpp.
  interface
    subroutine c_section_put(to, values, elements, request, within, stat) bind(c, name='ferry_fortran_put_'//TYPE_NAME)
      import
      type(ferry_address), intent(in) :: to
      ELEMENT, intent(in), target, asynchronous :: values(..)
      integer(c_int64_t), value :: elements
      type(c_ptr), value :: request
      integer(c_int), intent(in), optional :: within(:)
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_section_get(values, elements, from, request, within, stat) &
        bind(c, name='ferry_fortran_get_'//TYPE_NAME)
      import
      ELEMENT, intent(inout), target, asynchronous :: values(..)
      integer(c_int64_t), value :: elements
      type(ferry_address), intent(in) :: from
      type(c_ptr), value :: request
      integer(c_int), intent(in), optional :: within(:)
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_section_accumulate(to, values, elements, request, scale, within, stat) &
        bind(c, name='ferry_fortran_accumulate_'//TYPE_NAME)
      import
      type(ferry_address), intent(in) :: to
      ELEMENT, intent(in), target, asynchronous :: values(..)
      integer(c_int64_t), value :: elements
      type(c_ptr), value :: request
      ELEMENT, intent(in), optional :: scale
      integer(c_int), intent(in), optional :: within(:)
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_section_combine(to, values, elements, reduction, within, stat) &
        bind(c, name='ferry_fortran_combine_'//TYPE_NAME)
      import
      type(ferry_address), intent(in) :: to
      ELEMENT, intent(in) :: values(..)
      integer(c_int64_t), value :: elements
      integer(c_int), value :: reduction
      integer(c_int), intent(in), optional :: within(:)
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_scattered(which, segment, ranks, offsets, values, elements, last, stat) &
        bind(c, name='ferry_fortran_scattered_'//TYPE_NAME)
      import
      integer(c_int), value :: which
      type(ferry_segment), value :: segment
      integer(c_int), intent(in) :: ranks(..)
      integer(c_size_t), intent(in) :: offsets(..)
      ELEMENT :: values(..)
      integer(c_int64_t), intent(in) :: elements(3)
      type(c_ptr), value :: last
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_section_round(values, elements, quantum, stat) bind(c, name='ferry_fortran_round_'//TYPE_NAME)
      import
      ELEMENT, intent(inout) :: values(..)
      integer(c_int64_t), value :: elements
      real(c_double), value :: quantum
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_section_saved_read(saved, index, rank, offset, values, elements, stat) &
        bind(c, name='ferry_fortran_saved_read_'//TYPE_NAME)
      import
      type(c_ptr), value :: saved
      integer(c_int), value :: index, rank
      integer(c_size_t), value :: offset
      ELEMENT, intent(inout) :: values(..)
      integer(c_int64_t), value :: elements
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

  interface ferry_start_put
    module procedure typed_start_put
  end interface
  interface ferry_start_get
    module procedure typed_start_get
  end interface
  interface ferry_start_accumulate
    module procedure typed_start_accumulate
  end interface
  interface ferry_put
    module procedure typed_put
  end interface
  interface ferry_get
    module procedure typed_get
  end interface
  interface ferry_accumulate
    module procedure typed_accumulate
  end interface
  interface ferry_saved_read
    module procedure typed_saved_read
  end interface
  interface ferry_combine
    module procedure typed_combine
  end interface
  interface ferry_gather
    module procedure typed_gather
  end interface
  interface ferry_scatter
    module procedure typed_scatter
  end interface
  interface ferry_scatter_accumulate
    module procedure typed_scatter_accumulate
  end interface
  interface ferry_scatter_combine
    module procedure typed_scatter_combine
  end interface
  interface ferry_round
    module procedure typed_round
  end interface
  interface ferry_fill
    module procedure typed_fill
  end interface
  interface ferry_accumulate_vector
    module procedure typed_accumulate_vector
  end interface
  interface ferry_access_begin
    module procedure typed_access_begin
  end interface
  interface ferry_access_end
    module procedure typed_access_end
  end interface
  interface ferry_pointer
    module procedure typed_pointer
  end interface
  interface ferry_buffer_alloc
    module procedure typed_buffer_alloc
  end interface
  interface ferry_buffer_free
    module procedure typed_buffer_free
  end interface

contains

  ! No array goes straight from the caller to bind(c), where gfortran 12 gets some sections wrong: see arrays.F90.
  subroutine typed_put(to, values, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in) :: values(..)
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_put(to, values, count_of(values, element_bytes), c_null_ptr, within, stat)
  end subroutine

  subroutine typed_get(values, from, within, stat)
    ELEMENT, intent(inout) :: values(..)
    type(ferry_address), intent(in) :: from
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_get(values, count_of(values, element_bytes), from, c_null_ptr, within, stat)
  end subroutine

  subroutine typed_accumulate(to, values, scale, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in) :: values(..)
    ELEMENT, intent(in), optional :: scale
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_accumulate(to, values, count_of(values, element_bytes), c_null_ptr, scale, within, stat)
  end subroutine

  subroutine typed_combine(to, values, reduction, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in) :: values(..)
    integer, intent(in) :: reduction
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_combine(to, values, count_of(values, element_bytes), reduction, within, stat)
  end subroutine

  subroutine typed_gather(values, segment, ranks, offsets, stat)
    type(ferry_segment), intent(in) :: segment
    integer(c_int), intent(in) :: ranks(..)
    integer(c_size_t), intent(in) :: offsets(..)
    ELEMENT, intent(inout) :: values(..)
    integer, intent(out), optional :: stat
    call c_scattered(gathers, segment, ranks, offsets, values, counts_of(ranks, offsets, values), c_null_ptr, stat)
  end subroutine

  subroutine typed_scatter(segment, ranks, offsets, values, stat)
    type(ferry_segment), intent(in) :: segment
    integer(c_int), intent(in) :: ranks(..)
    integer(c_size_t), intent(in) :: offsets(..)
    ELEMENT, intent(in) :: values(..)
    integer, intent(out), optional :: stat
    call c_scattered(scatters, segment, ranks, offsets, values, counts_of(ranks, offsets, values), c_null_ptr, stat)
  end subroutine

  subroutine typed_scatter_accumulate(segment, ranks, offsets, values, scale, stat)
    type(ferry_segment), intent(in) :: segment
    integer(c_int), intent(in) :: ranks(..)
    integer(c_size_t), intent(in) :: offsets(..)
    ELEMENT, intent(in) :: values(..)
    ELEMENT, intent(in), optional, target :: scale
    integer, intent(out), optional :: stat
    type(c_ptr) :: factor
    factor = c_null_ptr
    if (present(scale)) factor = c_loc(scale)
    call c_scattered(accumulates, segment, ranks, offsets, values, counts_of(ranks, offsets, values), factor, stat)
  end subroutine

  subroutine typed_scatter_combine(segment, ranks, offsets, values, reduction, stat)
    type(ferry_segment), intent(in) :: segment
    integer(c_int), intent(in) :: ranks(..)
    integer(c_size_t), intent(in) :: offsets(..)
    ELEMENT, intent(in) :: values(..)
    integer(c_int), intent(in), target :: reduction
    integer, intent(out), optional :: stat
    call c_scattered(combines, segment, ranks, offsets, values, counts_of(ranks, offsets, values), c_loc(reduction), stat)
  end subroutine

  function counts_of(ranks, offsets, values)
    integer(c_int64_t) :: counts_of(3)
    integer(c_int), intent(in) :: ranks(..)
    integer(c_size_t), intent(in) :: offsets(..)
    ELEMENT, intent(in) :: values(..)
    counts_of = [count_of(ranks, storage_size(0_c_int)/8), count_of(offsets, storage_size(0_c_size_t)/8), &
      count_of(values, element_bytes)]
    if (all(counts_of /= 0)) return
    ! An empty expression's size seems unknown.
    where ([size(ranks, kind=c_int64_t), size(offsets, kind=c_int64_t), size(values, kind=c_int64_t)] <= 0) counts_of = 0
  end function

  ! A request's array is `inout` so that the compiler refuses an expression, whose value would not outlive the call.
  subroutine typed_start_put(to, values, request, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(inout), target, asynchronous :: values(..)
    type(ferry_request), intent(out), target :: request
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_put(to, values, count_of(values, element_bytes), request_for(values, request), within, stat)
  end subroutine

  subroutine typed_start_get(values, from, request, within, stat)
    ELEMENT, intent(inout), target, asynchronous :: values(..)
    type(ferry_address), intent(in) :: from
    type(ferry_request), intent(out), target :: request
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_get(values, count_of(values, element_bytes), from, request_for(values, request), within, stat)
  end subroutine

  subroutine typed_start_accumulate(to, values, request, scale, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(inout), target, asynchronous :: values(..)
    type(ferry_request), intent(out), target :: request
    ELEMENT, intent(in), optional :: scale
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call c_section_accumulate(to, values, count_of(values, element_bytes), request_for(values, request), scale, &
      within, stat)
  end subroutine

  ! None for what may be a packed copy. The call then finishes with that, and the request stays one that has completed.
  type(c_ptr) function request_for(values, request)
    ELEMENT, intent(in) :: values(..)
    type(ferry_request), target :: request
    request_for = merge(c_loc(request), c_null_ptr, is_callers_own(values))
  end function

  subroutine typed_saved_read(saved, position, rank, offset, values, stat)
    type(ferry_saved), intent(in) :: saved
    integer, intent(in) :: position, rank
    integer(c_size_t), intent(in) :: offset
    ELEMENT, intent(inout) :: values(..)
    integer, intent(out), optional :: stat
    call c_section_saved_read(handle_of(saved), position - 1, rank, offset, values, &
      count_of(values, element_bytes), stat)
  end subroutine

  subroutine typed_round(values, quantum, stat)
    ELEMENT, intent(inout) :: values(..)
    real(c_double), intent(in) :: quantum
    integer, intent(out), optional :: stat
    call c_section_round(values, count_of(values, element_bytes), quantum, stat)
  end subroutine

  ! A count that no memory could hold gives a size that the library refuses, and not one that has wrapped around.
  pure integer(c_size_t) function bytes_of(count)
    integer(c_size_t), intent(in) :: count
    integer(c_size_t), parameter :: too_many = 2_c_size_t**58
    bytes_of = merge(count, too_many, count >= 0 .and. count < too_many)*element_bytes
  end function

  ! Sets `count` elements to `element`, which also says what type they have.
  subroutine typed_fill(to, count, element, request, stat)
    type(ferry_address), intent(in) :: to
    integer(c_size_t), intent(in) :: count
    ELEMENT, intent(in), target :: element
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_fill(to, bytes_of(count), TYPE_CODE, c_loc(element), request), stat)
  end subroutine

  ! `scale` also says what type the pieces hold.
  subroutine typed_accumulate_vector(to, pieces, scale, request, stat)
    type(ferry_address), intent(in) :: to
    type(ferry_piece), intent(in), target :: pieces(:)
    ELEMENT, intent(in), target :: scale
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_accumulate_vector(to, pieces, size(pieces, kind=c_size_t), TYPE_CODE, c_loc(scale), request), stat)
  end subroutine

  subroutine typed_access_begin(at, count, access, values, stat)
    type(ferry_address), intent(in) :: at
    integer(c_size_t), intent(in) :: count
    integer, intent(in) :: access
    ELEMENT, pointer, contiguous, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    memory = c_null_ptr
    call insist_without(stat)
    call report(c_access_begin(at, bytes_of(count), access, memory), stat)
    nullify (values)
    if (c_associated(memory)) call c_f_pointer(memory, values, [count])
  end subroutine

  subroutine typed_access_end(values, stat)
    ELEMENT, pointer, contiguous, intent(inout) :: values(:)
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    call insist_without(stat)
    status = c_access_end(c_loc(values))
    if (status /= FERRY_ERR_UNREACHABLE) nullify (values)
    call report(status, stat)
  end subroutine

  subroutine typed_pointer(at, count, values, stat)
    type(ferry_address), intent(in) :: at
    integer(c_size_t), intent(in) :: count
    ELEMENT, pointer, contiguous, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory, last
    integer(c_int) :: status
    status = c_pointer(at, memory)
    if (status == FERRY_OK .and. count /= 0) &  ! Only to check the last byte.
      status = c_pointer(ferry_address(at%segment, at%rank, at%offset + bytes_of(count) - 1), last)
    call report(status, stat)
    nullify (values)
    if (status == FERRY_OK) call c_f_pointer(memory, values, [count])
  end subroutine

  subroutine typed_buffer_alloc(count, values, stat)
    integer(c_size_t), intent(in) :: count
    ELEMENT, pointer, contiguous, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    memory = c_null_ptr
    call insist_without(stat)
    call report(c_buffer_alloc(bytes_of(count), memory), stat)
    nullify (values)
    if (c_associated(memory)) call c_f_pointer(memory, values, [count])
  end subroutine

  subroutine typed_buffer_free(values, stat)
    ELEMENT, pointer, contiguous, intent(inout) :: values(:)
    integer, intent(out), optional :: stat
    call report(c_buffer_free(c_loc(values)), stat)
    nullify (values)
  end subroutine

#undef ELEMENT
#undef TYPE_CODE
#undef TYPE_NAME
