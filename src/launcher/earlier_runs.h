// A job that begins clears away what earlier jobs of its name have left in the folder. One of those may still run.
#pragma once

#include <string>
#include <vector>

#include "launcher/keeper.h"
#include "store/meeting.h"

namespace ferry {

// Whether all who are known to have served that run's log were on these machines, and listen there no more.
bool has_run_ended(MeetingPlace& place, const std::string& run, const std::vector<Keeper>& machines, Duration patience);

}  // namespace ferry
