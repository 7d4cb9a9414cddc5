#include "core/conductor/gossip.h"

namespace ferry {
namespace {

constexpr std::uint32_t kEventsPerRumour = 8;  // Pings queue behind a rumour, so it fits in one small packet.

}  // namespace

std::span<const Event> Gossip::news_in(std::span<const Event> events, std::size_t first) const {
  if (first > known()) return {};
  return events.subspan(std::min(events.size(), known() - first));
}

void Gossip::record(const Event& event, bool is_move) {
  log_.push_back(event);
  if (log_.size() > most_kept_) log_.pop_front(), ++forgotten_;
  if (is_move) last_move_ = known();
}

void Gossip::help(NodeId node, std::uint32_t known_there) {
  if (known_there >= last_move_ || known_there < forgotten_) return;
  const auto first = log_.begin() + (known_there - forgotten_);
  const std::vector events(first, first + std::min(last_move_ - known_there, kEventsPerRumour));
  outbox_.send(node, wire::Rumour{.first = known_there, .last_move = last_move_}, std::as_bytes(std::span(events)));
}

}  // namespace ferry
