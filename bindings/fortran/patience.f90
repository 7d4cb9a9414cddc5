! How long a call without `stat` goes on waiting, and what it says meanwhile.
!
! A silent node is back or expelled after FERRY_EXPEL. But nothing else ends the wait for a rank that keeps a mutex, or
! that is stopped in a write. So FERRY_GIVE_UP does.
module ferry_patience
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use ferry_c_interface, only: ferry_rank
  implicit none
  private
  public :: patience, begin_wait, bear

  type patience
    real(real64) :: since, waited
  end type

contains

  type(patience) function begin_wait()
    begin_wait = patience(now(), 0)
  end function

  ! After a call has timed out, and before it is made again. A time for which this process was itself stopped counts as
  ! one timeout at most.
  subroutine bear(wait, reason)
    type(patience), intent(inout) :: wait
    character(*), intent(in) :: reason
    real(real64) :: expel
    wait%waited = wait%waited + min(now() - wait%since, seconds('FERRY_TIMEOUT', 10.0_real64))
    wait%since = now()
    expel = seconds('FERRY_EXPEL', 4*seconds('FERRY_LEASE', 0.0_real64))
    if (wait%waited >= seconds('FERRY_GIVE_UP', max(300.0_real64, 4*expel))) then
      write (error_unit, '(a, i0, 2a)') 'ferry: rank ', ferry_rank(), ' gave up after FERRY_GIVE_UP: ', reason
      error stop
    end if
    write (error_unit, '(a, i0, 2a)') 'ferry: rank ', ferry_rank(), ' still waits: ', reason
    flush (error_unit)
  end subroutine

  real(real64) function now()
    integer(int64) :: ticks, rate
    call system_clock(ticks, rate)
    now = real(ticks, real64)/rate
  end function

  ! The library has checked the setting already.
  real(real64) function seconds(setting, default)
    character(*), intent(in) :: setting
    real(real64), intent(in) :: default
    character(3), parameter :: units(5) = ['us ', 'ms ', 's  ', 'min', 'h  ']
    real(real64), parameter :: factors(5) = [1d-6, 1d-3, 1d0, 60d0, 3600d0]
    character(64) :: text
    integer :: digits, i
    call get_environment_variable(setting, text)
    digits = verify(text, '0123456789.') - 1
    seconds = default
    do i = 1, size(units)
      if (digits < 1 .or. text(digits + 1:) /= units(i)) cycle
      read (text(:digits), *) seconds
      seconds = seconds*factors(i)
    end do
  end function
end module
