! Signals, waiting for a value or for several requests, and the try-lock. docs/signals.md has examples.
module ferry_signals
  use ferry_arrays
  use ferry_core
  implicit none

  enum, bind(c)
    enumerator :: FERRY_SIGNAL_SET = 0, FERRY_SIGNAL_ADD
    enumerator :: FERRY_EQ = 0, FERRY_NE, FERRY_GT, FERRY_GE, FERRY_LT, FERRY_LE
    enumerator :: FERRY_ANY_RANK = -1
  end enum

  interface ferry_put_signal
    module procedure put_int32, put_int64, put_float, put_double, put_complex_float, put_complex_double
  end interface

  interface
    integer(c_int) function c_wait_until(word, type, comparison, value, sender, seconds, seen) &
        bind(c, name='ferry_wait_until')
      import
      type(ferry_address), value :: word
      integer(c_int), value :: type, comparison, sender
      integer(c_int64_t), value :: value
      real(c_double), value :: seconds
      integer(c_int64_t), intent(out), optional :: seen
    end function
    integer(c_int) function c_wait_any(requests, count, index) bind(c, name='ferry_wait_any')
      import
      type(ferry_request), intent(inout) :: requests(*)
      integer(c_int), value :: count
      integer(c_int), intent(out) :: index
    end function
    integer(c_int) function c_wait_all(requests, count, statuses) bind(c, name='ferry_wait_all')
      import
      type(ferry_request), intent(inout) :: requests(*)
      integer(c_int), value :: count
      integer(c_int), intent(inout), optional :: statuses(*)
    end function
    integer(c_int) function c_try_lock(mutex, taken) bind(c, name='ferry_try_lock')
      import
      type(ferry_address), value :: mutex
      integer(c_int), intent(out) :: taken
    end function
    integer(c_int) function c_rank_dead(rank) bind(c, name='ferry_rank_dead')
      import
      integer(c_int), value :: rank
    end function
  end interface

contains

#define SPECIFIC put_int32
#define TYPE_NAME 'int32'
#define ELEMENT integer(c_int32_t)
#include "signals.inc"
#define SPECIFIC put_int64
#define TYPE_NAME 'int64'
#define ELEMENT integer(c_int64_t)
#include "signals.inc"
#define SPECIFIC put_float
#define TYPE_NAME 'float'
#define ELEMENT real(c_float)
#include "signals.inc"
#define SPECIFIC put_double
#define TYPE_NAME 'double'
#define ELEMENT real(c_double)
#include "signals.inc"
#define SPECIFIC put_complex_float
#define TYPE_NAME 'complex_float'
#define ELEMENT complex(c_float_complex)
#include "signals.inc"
#define SPECIFIC put_complex_double
#define TYPE_NAME 'complex_double'
#define ELEMENT complex(c_double_complex)
#include "signals.inc"

  ! By default the word is a FERRY_INT64, any rank may be the sender, and there is no limit.
  subroutine ferry_wait_until(word, comparison, value, sender, seconds, seen, type, stat)
    type(ferry_address), intent(in) :: word
    integer, intent(in) :: comparison
    integer(c_int64_t), intent(in) :: value
    integer, intent(in), optional :: sender, type
    real(c_double), intent(in), optional :: seconds
    integer(c_int64_t), intent(out), optional :: seen
    integer, intent(out), optional :: stat
    integer(c_int) :: from
    real(c_double) :: limit
    from = FERRY_ANY_RANK
    limit = huge(limit)
    if (present(sender)) from = sender
    if (present(seconds)) limit = seconds
    call insist_without(stat)
    call report(c_wait_until(word, word_type(type), comparison, value, from, limit, seen), stat)
  end subroutine

  ! The index counts from 1. It is 0 once all have been given, and after a timeout or a refusal.
  subroutine ferry_wait_any(requests, index, stat)
    type(ferry_request), intent(inout) :: requests(:)
    integer, intent(out) :: index
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_wait_any(requests, size(requests), index), stat)
    index = index + 1
  end subroutine

  subroutine ferry_wait_all(requests, statuses, stat)
    type(ferry_request), intent(inout) :: requests(:)
    integer, intent(inout), optional :: statuses(size(requests))
    integer, intent(out), optional :: stat
    call insist_without(stat)
    call report(c_wait_all(requests, size(requests), statuses), stat)
  end subroutine

  subroutine ferry_try_lock(mutex, taken, stat)
    type(ferry_address), intent(in) :: mutex
    logical, intent(out) :: taken
    integer, intent(out), optional :: stat
    integer(c_int) :: flag
    call insist_without(stat)
    call report(c_try_lock(mutex, flag), stat)
    taken = flag /= 0
  end subroutine

  logical function ferry_rank_dead(rank)
    integer, intent(in) :: rank
    ferry_rank_dead = c_rank_dead(rank) /= 0
  end function
end module
