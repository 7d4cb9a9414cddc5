// After a length that has grown by damage, TLS would wait for bytes that may never come. So each record, and each step
// of the handshake, travels behind a length that checks itself.
#pragma once

#include <cstdint>

namespace ferry {

struct CheckedLength {
  static CheckedLength of(std::size_t bytes) { return {std::uint16_t(bytes), std::uint16_t(~bytes)}; }
  bool is_intact() const { return bytes == std::uint16_t(~inverse); }

  std::uint16_t bytes, inverse;
};

}  // namespace ferry
