! The part of fortran_rows.f90 for signals, lists of requests and the try-lock.
  subroutine add_signal_rows()
    call row('ferry_put_signal ferry_wait_until', 'halo step', halo_step)
    call row('ferry_put_signal ferry_wait_until', 'ping-pong', ping_pong)
    call row('ferry_wait_any ferry_wait_all', 'get', get_halves)
    call row('ferry_try_lock', 'locked increment', increment_if_free)
    call row('ferry_rank_dead', 'ask', ask_who_is_dead)
  end subroutine

  subroutine halo_step(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer :: side, to
    call c_f_pointer(s%source, source, [s%count])
    do side = 0, 1
      to = modulo(s%rank + (1 - 2*side)*s%ranks_per_node, s%ranks)
      call ferry_put_signal(ferry_at(s%at%segment, to, 8*side*s%count), source, &
        ferry_at(s%at%segment, to, 8*(2*s%count + side)), s%step + 1)
    end do
    do side = 0, 1
      call ferry_wait_until(ferry_at(s%at%segment, s%rank, 8*(2*s%count + side)), FERRY_GT, s%step)
    end do
  end subroutine

  subroutine ping_pong(s) bind(c, name='')
    type(scene), intent(inout) :: s
    if (s%rank /= 0 .and. s%rank /= s%target) return
    call c_f_pointer(s%source, source, [s%count])
    associate (segment => s%at%segment, other => s%target - s%rank)
      if (s%rank /= 0) call ferry_wait_until(ferry_at(segment, s%rank, 8*s%count), FERRY_GT, s%step)
      call ferry_put_signal(ferry_at(segment, other), source, ferry_at(segment, other, 8*s%count), s%step + 1)
      if (s%rank == 0) call ferry_wait_until(ferry_at(segment, s%rank, 8*s%count), FERRY_GT, s%step)
    end associate
  end subroutine

  subroutine get_halves(s) bind(c, name='')
    type(scene), intent(inout) :: s
    type(ferry_request) :: requests(2)
    integer :: first
    call enter(s)
    call ferry_start_get(local(:s%count/2), s%at, requests(1))
    call ferry_start_get(local(s%count/2 + 1:), ferry_at(s%at%segment, s%target, 8*(s%count/2)), requests(2))
    call ferry_wait_any(requests, first)
    call expect(s, first > 0)
    call ferry_wait_all(requests)
  end subroutine

  subroutine increment_if_free(s) bind(c, name='')
    type(scene), intent(inout) :: s
    integer(c_int64_t) :: value
    logical :: taken
    call ferry_try_lock(ferry_at(s%at%segment, s%target, 8), taken)
    call expect(s, taken)
    call ferry_get(value, s%at)
    call ferry_put(s%at, value + 1)
    call ferry_unlock(ferry_at(s%at%segment, s%target, 8))
  end subroutine

  subroutine ask_who_is_dead(s) bind(c, name='')
    type(scene), intent(inout) :: s
    call expect(s, .not. ferry_rank_dead(s%target))
  end subroutine
