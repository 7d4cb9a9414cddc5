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

}  // namespace ferry
