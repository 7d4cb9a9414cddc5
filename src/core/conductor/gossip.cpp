#include "core/conductor/gossip.h"

namespace ferry {
namespace {

constexpr std::uint32_t kEventsPerRumour = 8;  // Pings queue behind a rumour, so it fits in one small packet.

}  // namespace

std::span<const Event> Gossip::news_in(std::span<const Event> events, std::size_t first) const {
  if (first > log_.size()) return {};
  return events.subspan(std::min(events.size(), log_.size() - first));
}

void Gossip::record(const Event& event, bool is_move) {
  log_.push_back(event);
  if (is_move) last_move_ = known();
}

void Gossip::help(NodeId node, std::uint32_t known_there) {
  if (known_there >= last_move_) return;
  const auto events = std::span(log_).subspan(known_there, std::min(last_move_ - known_there, kEventsPerRumour));
  outbox_.send(node, wire::Rumour{.first = known_there, .last_move = last_move_}, std::as_bytes(events));
}

}  // namespace ferry
