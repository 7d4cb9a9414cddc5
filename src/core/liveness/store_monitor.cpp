#include "core/liveness/store_monitor.h"

namespace ferry {

bool StoreMonitor::on_pong(NodeId from, bool lacks_store, bool store_is_up, Instant now) {
  if (!lacks_store || !store_is_up) {
    strays_.erase(from);
    return false;
  }
  Stray& stray = strays_.try_emplace(from, Stray{.heard_at = now}).first->second;
  stray.lost_for += std::min<Duration>(now - stray.heard_at, lease());
  stray.heard_at = now;
  if (stray.lost_for < patience()) return false;

  // If most machines have lost the store, then it is down, and healthy memory carries on.
  const Witnesses witnesses = liveness_.witnesses();
  const std::size_t lost = witnesses.count([this](NodeId node) { return strays_.contains(node); });
  return lost == 1 || 2 * lost <= witnesses.size();
}

// One that answers makes room for the next. Each node begins elsewhere, so none is asked by all at once.
void StoreMonitor::add_long_unheard(std::set<NodeId>& others, Instant since) const {
  constexpr int kAtOnce = 8;
  const std::uint32_t nodes = view_.layout().nodes();
  int wanted = kAtOnce;
  for (std::uint32_t step = 1; step < nodes && wanted > 0; ++step) {
    const NodeId node{(raw(self_) + step) % nodes};
    if (view_.is_live(node) && liveness_.answered_at(node) < since) others.insert(node), --wanted;
  }
}

}  // namespace ferry
