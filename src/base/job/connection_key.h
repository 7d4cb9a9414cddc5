#pragma once

#include <array>
#include <cstddef>

namespace ferry {

// What the two ends of one connection share. It gives away neither the job's secret nor the key of another connection.
using ConnectionKey = std::array<std::byte, 32>;

}  // namespace ferry
