// The end of a rank whose node is lost, so that its pool cannot hear of its failed call. The simulator has another,
// which returns.
#pragma once

namespace ferry {

// Says why, and ends the process. The program might pass on what it makes of the failure, as by a file.
void end_unheard();

}  // namespace ferry
