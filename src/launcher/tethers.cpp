#include "launcher/tethers.h"

namespace ferry {

void LauncherTethers::tend(const std::map<std::uint32_t, Endpoint>& wanted, const inspect::Contact& own) {
  constexpr Duration kCallEvery = 1s;
  std::erase_if(tethers_, [&](const auto& entry) {
    return !wanted.contains(entry.first) || wanted.at(entry.first) != entry.second.to;
  });
  for (const auto& [machine, to] : wanted) {
    if (!tethers_.contains(machine)) tethers_.emplace(machine, Tether{to, Probe(to)});
    Tether& tether = tethers_.at(machine);
    if (!tether.call.is_held_open() && Clock::now() - tether.called_at >= kCallEvery) tether = {to, Probe(to)};
    if (!tether.has_asked_to_stay && tether.call.is_held_open())
      tether.has_asked_to_stay =
          inspect::ask_to_stay(tether.call.socket(), {.endpoint = to, .order_key = own.order_key}, own.first_node);
  }
}

bool LauncherTethers::holds(std::uint32_t machine) const {
  return tethers_.contains(machine) && tethers_.at(machine).call.is_held_open();
}

}  // namespace ferry
