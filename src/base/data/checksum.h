// Detects accidental damage to bytes in transit. It is no defence against a forger.
#pragma once

#include <cstdint>

#include "base/data/bytes.h"

namespace ferry {

// XXH3 with 64 bits. Every processor gives the same value, with the widest vectors that it has.
std::uint64_t checksum_of(Bytes bytes);

}  // namespace ferry
