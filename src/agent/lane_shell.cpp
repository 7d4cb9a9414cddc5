#include "agent/lane_shell.h"

#include <utility>

namespace ferry {

LaneShell::LaneShell(NodeFile& file, const Secret& secret, AgentName name, EventLog& log,
                     std::shared_ptr<const View> view)
    : Worker(file, secret, name), file_(file), log_(log), lane_(file.memory(), file.heap(), *this, name.channel) {
  file_.count_lane();
  fit_queues(Clock::now());
  transport_->on_view(*view);
  lane_.on_view(std::move(view));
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

void LaneShell::fit_queues(Instant now) {
  file_.share_machine(now);
  if (const std::uint64_t room = file_.room_for_queues(); std::exchange(room_for_queues_, room) != room)
    lane_.set_limits(LaneLimits::within(room, file_.memory().shape().local_ranks));
}

bool LaneShell::take_turn(Instant now) {
  const bool has_heard = poller_.wait({}, [] {});
  if (!has_heard && now < next_turn()) return false;
  fit_queues(now);
  bool again = lane_.poll(has_heard ? Clock::now() : now);
  again |= transport_->flush();
  due_ = again ? Instant{} : std::min({lane_.next_poll(), transport_->next_flush(), poller_.next_offer()});
  inbox_.busy_ns += (Clock::now() - now) / 1ns;
  return true;
}

}  // namespace ferry
