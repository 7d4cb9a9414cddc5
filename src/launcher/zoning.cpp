#include "launcher/zoning.h"

#include <fmt/format.h>

#include <map>

namespace ferry {
namespace {

std::size_t count_in_zone_of(const std::vector<Keeper>& machines, const Keeper& one) {
  return std::ranges::count(machines, one.zone, &Keeper::zone);
}

// They are spread out over the numbers too, because machines with neighbouring ones tend to share a rack.
std::vector<Keeper> choose(std::vector<Keeper> able, std::ptrdiff_t count) {
  if (std::ssize(able) < count) return {};
  for (std::ptrdiff_t i = 0; i < count; ++i) std::swap(able[i], able[i * std::ssize(able) / count]);
  return line_up({}, able, count);
}

}  // namespace

std::vector<Keeper> choose_members(const std::vector<Keeper>& able) {
  const std::vector<Keeper> five = choose(able, 5), three = choose(able, 3);
  return five.empty() || (outlive_any_zone(three) && !outlive_any_zone(five)) ? three : five;
}

std::vector<Keeper> line_up(std::vector<Keeper> members, std::vector<Keeper> spares, std::size_t count) {
  std::vector<Keeper> line;
  while (line.size() < count && !spares.empty()) {
    const auto next =
        std::ranges::min_element(spares, {}, [&](const Keeper& spare) { return count_in_zone_of(members, spare); });
    members.push_back(line.emplace_back(*next));
    spares.erase(next);
  }
  return line;
}

bool outlive_any_zone(const std::vector<Keeper>& members) {
  return std::ranges::all_of(members,
                             [&](const Keeper& one) { return 2 * count_in_zone_of(members, one) < members.size(); });
}

bool are_in_several_zones(const std::vector<Keeper>& machines) {
  return !machines.empty() && count_in_zone_of(machines, machines.front()) < machines.size();
}

std::string doubt_about_zones(const View& view) {
  std::map<Zone, std::size_t> sizes;
  std::size_t all = 0;
  for (NodeId id{0}; raw(id) < view.layout().nodes(); id = NodeId{raw(id) + 1})
    if (view.is_live(id) && view.node(id).zone != Zone{}) ++sizes[view.node(id).zone], ++all;
  for (const auto& [zone, size] : sizes) {
    if (size == all) return fmt::format("every machine is in zone {}, so this job cannot outlive it", zone.name());
    if (2 * size > all)
      return fmt::format(
          "zone {} has {} of the {} nodes, so each of the others mirrors {:.3g} times its share, and needs the memory "
          "and the link for that",
          zone.name(), size, all, static_cast<double>(size) / static_cast<double>(all - size));
  }
  return "";
}

}  // namespace ferry
