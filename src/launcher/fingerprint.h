// What tells one command's program from another's. A newcomer that computed something else would spoil the answer.
#pragma once

#include <string>
#include <vector>

#include "core/arrival/programs.h"

namespace ferry {

// It covers the words, and the contents of the programs and scripts that they name, wherever those lie. The system's
// own, in /bin and /usr/bin, count only by their names, since machines get updates.
std::string fingerprint_of(const std::vector<std::string>& command);

}  // namespace ferry
