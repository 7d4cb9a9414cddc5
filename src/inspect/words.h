// Numbers and sets, as people read them.
#pragma once

#include "inspect/snapshot.h"

namespace ferry::inspect {

std::string list_of(const Ranks& numbers);                          // "0-3, 7"
std::string named(const std::string& noun, const Ranks& numbers);   // "rank 4", "ranks 0-3, 7"
std::string counted(std::uint64_t count, const std::string& noun);  // "1 node", "4 nodes"
std::string time_of(double seconds);                                // "12.3 us", "4 min 10 s"
std::string amount_of(double count);                                // "1.23M"
std::string volume_of(double bytes);                                // "1.23 GiB"

// A user's text as valid UTF-8 that cannot steer a terminal. Bytes that would be either are written as in "\x1b".
std::string printable(std::string_view text);

}  // namespace ferry::inspect
