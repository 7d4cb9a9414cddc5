#pragma once

#include <cstdint>

namespace ferry {

// The bytes that a connection has received, plus those that the other end has acknowledged. 0 if that is not known.
std::uint64_t tcp_bytes_moved(int socket);

}  // namespace ferry
