#include "core/conductor/gossip.h"

namespace ferry {
namespace {

constexpr std::uint32_t kEventsPerRumour = 8;  // Pings queue behind a rumour, so it fits in one small packet.

}  // namespace

bool Gossip::learn(std::span<const Event> events, std::size_t first) {
  if (first > known() || first + events.size() <= known()) return false;
  news_.insert(news_.end(), events.begin() + (known() - first), events.end());
  return true;
}

void Gossip::record(const Event& event, bool is_move) {
  log_.push_back(event);
  if (log_.size() > most_kept_) log_.pop_front(), ++forgotten_;
  if (is_move) last_move_ = known();
}

void Gossip::help(NodeId node, std::uint32_t known_there) {
  if (known_there >= last_move_ || known_there < forgotten_ || jammed_.contains(node)) return;
  const auto first = log_.begin() + (known_there - forgotten_);
  const std::vector events(first, first + std::min(last_move_ - known_there, kEventsPerRumour));
  outbox_.send(node, wire::Rumour{.first = known_there, .last_move = last_move_}, std::as_bytes(std::span(events)));
}

}  // namespace ferry
