! The calls on arrays of ELEMENT. Each inclusion adds one procedure to every generic name.
  use ferry_core
  implicit none
  private
  public :: ferry_put, ferry_get, ferry_accumulate, ferry_start_put, ferry_start_get, ferry_start_accumulate, &
    ferry_accumulate_vector, ferry_allreduce, ferry_access_begin, ferry_access_end, ferry_pointer, &
    ferry_buffer_alloc, ferry_buffer_free, ferry_fill

  ELEMENT, parameter :: sample = 0
  integer, parameter :: element_bytes = storage_size(sample)/8

  interface ferry_put
    module procedure typed_put
  end interface
  interface ferry_fill
    module procedure typed_fill
  end interface
  interface ferry_get
    module procedure typed_get
  end interface
  interface ferry_accumulate
    module procedure typed_accumulate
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
  interface ferry_accumulate_vector
    module procedure typed_accumulate_vector
  end interface
  interface ferry_allreduce
    module procedure typed_allreduce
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

  type(ferry_shape) function patch_of(values, within)
    ELEMENT, intent(in) :: values(..)
    integer, intent(in), optional :: within(:)
    patch_of = patch(element_bytes, shape(values, c_size_t), within)
  end function

  ! Null for a section with gaps, which the library then refuses: a packed copy would not outlive the call.
  type(c_ptr) function lasting(values)
    ELEMENT, intent(in), target, asynchronous :: values(..)
    lasting = c_null_ptr
    if (is_contiguous(values)) lasting = c_loc(values)
  end function

  type(c_ptr) function or_null(scale)
    ELEMENT, intent(in), target, optional :: scale
    or_null = c_null_ptr
    if (present(scale)) or_null = c_loc(scale)
  end function

  subroutine typed_put(to, values, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in), target, contiguous :: values(..)
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call report(c_put_strided(to, c_loc(values), patch_of(values, within)), stat)
  end subroutine

  ! Sets `count` elements to `element`, which also says what type they have.
  subroutine typed_fill(to, count, element, request, stat)
    type(ferry_address), intent(in) :: to
    integer(c_size_t), intent(in) :: count
    ELEMENT, intent(in), target :: element
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call report(c_fill(to, count*element_bytes, TYPE_CODE, c_loc(element), request), stat)
  end subroutine

  subroutine typed_get(values, from, within, stat)
    ELEMENT, intent(inout), target, contiguous :: values(..)
    type(ferry_address), intent(in) :: from
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call report(c_get_strided(c_loc(values), from, patch_of(values, within)), stat)
  end subroutine

  subroutine typed_accumulate(to, values, scale, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in), target, contiguous :: values(..)
    ELEMENT, intent(in), target, optional :: scale
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call report(c_accumulate_strided(to, c_loc(values), patch_of(values, within), TYPE_CODE, &
      or_null(scale)), stat)
  end subroutine

  subroutine typed_start_put(to, values, request, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in), target, asynchronous :: values(..)
    type(ferry_request), intent(out) :: request
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call report(c_put_strided(to, lasting(values), patch_of(values, within), request), stat)
  end subroutine

  subroutine typed_start_get(values, from, request, within, stat)
    ELEMENT, intent(inout), target, asynchronous :: values(..)
    type(ferry_address), intent(in) :: from
    type(ferry_request), intent(out) :: request
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call report(c_get_strided(lasting(values), from, patch_of(values, within), request), stat)
  end subroutine

  subroutine typed_start_accumulate(to, values, request, scale, within, stat)
    type(ferry_address), intent(in) :: to
    ELEMENT, intent(in), target, asynchronous :: values(..)
    type(ferry_request), intent(out) :: request
    ELEMENT, intent(in), target, optional :: scale
    integer, intent(in), optional :: within(:)
    integer, intent(out), optional :: stat
    call report(c_accumulate_strided(to, lasting(values), patch_of(values, within), TYPE_CODE, &
      or_null(scale), request), stat)
  end subroutine

  ! `scale` also says what type the pieces hold.
  subroutine typed_accumulate_vector(to, pieces, scale, request, stat)
    type(ferry_address), intent(in) :: to
    type(ferry_piece), intent(in), target :: pieces(:)
    ELEMENT, intent(in), target :: scale
    type(ferry_request), intent(out), optional :: request
    integer, intent(out), optional :: stat
    call report(c_accumulate_vector(to, pieces, size(pieces, kind=c_size_t), TYPE_CODE, &
      c_loc(scale), request), stat)
  end subroutine

  subroutine typed_allreduce(values, reduction, stat)
    ELEMENT, intent(inout), target, contiguous :: values(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat
    call report(c_allreduce(c_loc(values), size(values, kind=c_size_t), TYPE_CODE, reduction), stat)
  end subroutine

  subroutine typed_access_begin(at, count, access, values, stat)
    type(ferry_address), intent(in) :: at
    integer(c_size_t), intent(in) :: count
    integer, intent(in) :: access
    ELEMENT, pointer, contiguous, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    memory = c_null_ptr
    call report(c_access_begin(at, count*element_bytes, access, memory), stat)
    nullify (values)
    if (c_associated(memory)) call c_f_pointer(memory, values, [count])
  end subroutine

  subroutine typed_access_end(values, stat)
    ELEMENT, pointer, contiguous, intent(inout) :: values(:)
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    status = c_access_end(c_loc(values))
    if (status /= FERRY_ERR_UNREACHABLE) nullify (values)
    call report(status, stat)
  end subroutine

  subroutine typed_pointer(at, count, values, stat)
    type(ferry_address), intent(in) :: at
    integer(c_size_t), intent(in) :: count
    ELEMENT, pointer, contiguous, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    memory = c_null_ptr
    call report(c_pointer(at, memory), stat)
    nullify (values)
    if (c_associated(memory)) call c_f_pointer(memory, values, [count])
  end subroutine

  subroutine typed_buffer_alloc(count, values, stat)
    integer(c_size_t), intent(in) :: count
    ELEMENT, pointer, contiguous, intent(out) :: values(:)
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    memory = c_null_ptr
    call report(c_buffer_alloc(count*element_bytes, memory), stat)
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
