! Saves of several segments and some state, and entry points. ferry_saved_read is with the other calls on arrays.
!
! State is bytes: pass transfer(progress, [0_int8]), and take it back with transfer(saved%state, progress).
! A saved segment is named by its position in the array that was saved, from 1.
module ferry_saves
  use ferry_core
  implicit none

  type :: ferry_saved
    integer :: ranks = 0, segments = 0  ! Of the job that saved it.
    integer(c_int8_t), allocatable :: state(:)
    type(c_ptr), private :: handle = c_null_ptr
  end type

  type, bind(c) :: c_saved
    integer(c_int) :: ranks, segments
    type(c_ptr) :: state
    integer(c_size_t) :: state_bytes
  end type

  interface
    integer(c_int) function c_save_all(segments, count, state, state_bytes, path) bind(c, name='ferry_save_all')
      import
      type(ferry_segment), intent(in) :: segments(*)
      integer(c_int), value :: count
      integer(c_int8_t), intent(in) :: state(*)
      integer(c_size_t), value :: state_bytes
      character(kind=c_char), intent(in) :: path(*)
    end function
    integer(c_int) function c_saved_open(path, flags, saved) bind(c, name='ferry_saved_open')
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: flags
      type(c_ptr), intent(out) :: saved
    end function
    integer(c_int) function c_saved_restore(saved, index, segment) bind(c, name='ferry_saved_restore')
      import
      type(c_ptr), value :: saved
      integer(c_int), value :: index
      type(ferry_segment), intent(out) :: segment
    end function
    integer(c_int) function c_saved_size(saved, index, rank, bytes) bind(c, name='ferry_saved_size')
      import
      type(c_ptr), value :: saved
      integer(c_int), value :: index, rank
      integer(c_size_t), intent(out) :: bytes
    end function
    integer(c_int) function c_catch_up(path, saved) bind(c, name='ferry_catch_up')
      import
      character(kind=c_char), intent(in), optional :: path(*)
      type(c_ptr), intent(out) :: saved
    end function
    integer(c_int) function c_declare_inputs(paths, count) bind(c, name='ferry_declare_inputs')
      import
      type(c_ptr), intent(in) :: paths(*)
      integer(c_int), value :: count
    end function
    integer(c_int) function c_admit(segments, count, state, state_bytes) bind(c, name='ferry_admit')
      import
      type(ferry_segment), intent(in) :: segments(*)
      integer(c_int), value :: count
      integer(c_int8_t), intent(in) :: state(*)
      integer(c_size_t), value :: state_bytes
    end function
    integer(c_int) function c_is_newcomer() bind(c, name='ferry_is_newcomer')
      import
    end function
    subroutine c_saved_close(saved) bind(c, name='ferry_saved_close')
      import
      type(c_ptr), value :: saved
    end subroutine
  end interface

contains

  subroutine ferry_save_all(segments, state, path, stat)
    type(ferry_segment), intent(in) :: segments(:)
    integer(c_int8_t), intent(in) :: state(:)
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call report(c_save_all(segments, size(segments), state, size(state, kind=c_size_t), trim(path)//c_null_char), stat)
  end subroutine

  ! With `found`, a folder without a save is no error. With `alone`, the call is not collective, and needs no job.
  subroutine ferry_saved_open(path, saved, found, alone, stat)
    character(*), intent(in) :: path
    type(ferry_saved), intent(out) :: saved
    logical, intent(out), optional :: found
    logical, intent(in), optional :: alone
    integer, intent(out), optional :: stat
    integer(c_int), parameter :: FERRY_SAVED_OPTIONAL = 1, FERRY_SAVED_ALONE = 2
    integer(c_int) :: flags
    flags = merge(FERRY_SAVED_OPTIONAL, 0, present(found))
    if (present(alone)) flags = flags + merge(FERRY_SAVED_ALONE, 0, alone)
    call report(c_saved_open(trim(path)//c_null_char, flags, saved%handle), stat)
    if (present(found)) found = c_associated(saved%handle)
    call describe(saved)
  end subroutine

  ! `found` says whether there is anything to go on from: the running job for a newcomer, or else a save in `path`.
  ! Without `paths`, it declares that there are none. Blanks at the end of a path do not count.
  subroutine ferry_declare_inputs(paths, stat)
    character(*), intent(in), optional :: paths(:)
    integer, intent(out), optional :: stat
    character(kind=c_char), allocatable, target :: path(:)
    integer(c_int) :: status
    integer :: i
    status = c_declare_inputs([c_null_ptr], 0)
    if (present(paths)) then
      do i = 1, size(paths)
        path = transfer(trim(paths(i))//c_null_char, [c_null_char])
        if (status == FERRY_OK) status = c_declare_inputs([c_loc(path)], 1)
      end do
    end if
    call report(status, stat)
  end subroutine

  subroutine ferry_catch_up(saved, found, path, stat)
    type(ferry_saved), intent(out) :: saved
    logical, intent(out) :: found
    character(*), intent(in), optional :: path
    integer, intent(out), optional :: stat
    if (present(path)) then
      call report(c_catch_up(trim(path)//c_null_char, saved%handle), stat)
    else
      call report(c_catch_up(saved=saved%handle), stat)
    end if
    found = c_associated(saved%handle)
    call describe(saved)
  end subroutine

  ! With `failed`, it is no error that ranks have failed: that says whether any have.
  subroutine ferry_admit(segments, state, failed, stat)
    type(ferry_segment), intent(in) :: segments(:)
    integer(c_int8_t), intent(in) :: state(:)
    logical, intent(out), optional :: failed
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    status = c_admit(segments, size(segments), state, size(state, kind=c_size_t))
    if (present(failed)) then
      failed = status == FERRY_ERR_RANKS_FAILED
      if (failed) status = FERRY_OK
    end if
    call report(status, stat)
  end subroutine

  logical function ferry_is_newcomer()
    ferry_is_newcomer = c_is_newcomer() /= 0
  end function

  subroutine describe(saved)
    type(ferry_saved), intent(inout) :: saved
    type(c_saved), pointer :: opened
    integer(c_int8_t), pointer :: state(:)
    allocate (saved%state(0))
    if (.not. c_associated(saved%handle)) return
    call c_f_pointer(saved%handle, opened)
    saved%ranks = opened%ranks
    saved%segments = opened%segments
    if (opened%state_bytes == 0) return
    call c_f_pointer(opened%state, state, [opened%state_bytes])
    saved%state = state
  end subroutine

  subroutine ferry_saved_restore(saved, position, segment, stat)
    type(ferry_saved), intent(in) :: saved
    integer, intent(in) :: position
    type(ferry_segment), intent(out) :: segment
    integer, intent(out), optional :: stat
    call report(c_saved_restore(saved%handle, position - 1, segment), stat)
  end subroutine

  subroutine ferry_saved_size(saved, position, rank, bytes, stat)
    type(ferry_saved), intent(in) :: saved
    integer, intent(in) :: position, rank
    integer(c_size_t), intent(out) :: bytes
    integer, intent(out), optional :: stat
    call report(c_saved_size(saved%handle, position - 1, rank, bytes), stat)
  end subroutine

  subroutine ferry_saved_close(saved)
    type(ferry_saved), intent(inout) :: saved
    call c_saved_close(saved%handle)
    saved%handle = c_null_ptr
  end subroutine

  type(c_ptr) function handle_of(saved)
    type(ferry_saved), intent(in) :: saved
    handle_of = saved%handle
  end function
end module
