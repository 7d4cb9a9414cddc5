// What tells one command's program from another's. A newcomer that computed something else would spoil the answer.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace ferry {

// It covers the words, and the contents of the programs and scripts that they name, wherever those lie. The system's
// own, in /bin and /usr/bin, count only by their names, since machines get updates.
std::string fingerprint_of(const std::vector<std::string>& command);

// How it differs from all of those, in words for the user. Empty if it is among them.
std::string difference_from(const std::set<std::string>& known, const std::string& fingerprint);

}  // namespace ferry
