#pragma once

#include <cstdint>

namespace ferry {

// An IPv4 address and a port, both in host byte order.
struct Endpoint {
  std::uint32_t address = 0;
  std::uint32_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

}  // namespace ferry
