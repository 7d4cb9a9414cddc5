// Which machines run the members of a job's own etcd, so that it outlives any one zone.
#pragma once

#include <vector>

#include "core/view/view.h"
#include "launcher/keeper.h"

namespace ferry {

// Five or three, or none: etcd needs a majority, so fewer would outlive no more than the embedded store does.
std::vector<Keeper> choose_members(const std::vector<Keeper>& able);

// Those that should step in next, in order. Each is from a zone that has the fewest members by then.
std::vector<Keeper> line_up(std::vector<Keeper> members, std::vector<Keeper> spares, std::size_t count);

bool outlive_any_zone(const std::vector<Keeper>& members);
bool are_in_several_zones(const std::vector<Keeper>& machines);

// What the user may not expect of the zones of a job that has just started. Empty if there is nothing to say.
std::string doubt_about_zones(const View& view);

}  // namespace ferry
