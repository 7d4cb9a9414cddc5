#include "agent/lane_shell.h"

#include <sys/timerfd.h>

#include <utility>

namespace ferry {

LaneShell::LaneShell(NodeFile& file, const Secret& secret, AgentName name, EventLog& log,
                     std::shared_ptr<const View> view)
    : Worker(file, secret, name),
      file_(file),
      log_(log),
      lane_(file.memory(), file.heap(), *this, name.channel),
      alarm_(or_throw(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create")) {
  poller_.add(alarm_.get(), on_alarm_, EPOLLIN | EPOLLET);
  fit_queues(Clock::now());
  transport_->on_view(*view);
  lane_.on_view(std::move(view));
  ring();  // For its first turn.
}

void LaneShell::show(const std::shared_ptr<const View>& view) {
  post([this, view] {
    transport_->on_view(*view);
    lane_.on_view(view);
  });
}

void LaneShell::adopt(Fd socket, const Hello& hello) {
  post([this, socket = std::make_shared<Fd>(std::move(socket)), hello] {
    transport_->adopt(std::move(*socket), hello);
  });
}

// A rank's op goes out before the sockets are read. The turn after it reads them.
bool LaneShell::look(Instant now) {
  looked_at_ = now;
  if (inbox_.asleep.load(std::memory_order_relaxed)) inbox_.asleep.store(false, std::memory_order_relaxed);
  if (!has_more_ && lane_.has_work()) return true;
  return poller_.wait({}, [] {}) || has_more_ || now >= due_;
}

void LaneShell::work() {
  const Instant now = Clock::now();
  fit_queues(now);
  has_more_ = lane_.poll(now);
  has_more_ |= transport_->flush();
  if (!has_more_) due_ = std::min({lane_.next_poll(), transport_->next_flush(), poller_.next_try(now)});
  inbox_.busy_ns += (Clock::now() - looked_at_) / 1ns;
}

// A rank pushes and then reads `asleep`; we set it and then look for work. One of us sees the other.
bool LaneShell::park() {
  inbox_.asleep = true;
  if (has_more_ || lane_.has_work()) return false;
  if (due_ < alarm_at_) set_alarm(due_);  // One that is too early costs a turn, which is less than moving it each time.
  return true;
}

void LaneShell::set_alarm(Instant at) {
  alarm_at_ = at;
  const Duration left = std::max<Duration>(at - std::min(at, Clock::now()), 1ns);
  const itimerspec once{.it_value = {left / 1s, (left % 1s).count()}};
  or_throw(timerfd_settime(alarm_.get(), 0, &once, nullptr), "timerfd_settime");
}

void LaneShell::fit_queues(Instant now) {
  file_.share_machine(now);
  if (const std::uint64_t room = file_.room_for_queues(); std::exchange(room_for_queues_, room) != room)
    lane_.set_limits(LaneLimits::within(room, file_.memory().shape().local_ranks));
}

}  // namespace ferry
