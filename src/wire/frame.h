// A message as it travels on a connection: a header with two checksums, one of itself and one of the payload that
// follows it. The header has its own because it says how long the payload is and where it lands.
#pragma once

#include <vector>
#include "x.h"

#include "base/data/checksum.h"
#include "base/data/copy.h"
#include "wire/mask.h"
#include "wire/message.h"

namespace ferry {

inline std::uint64_t header_checksum_of(const Message& header) {
  static_assert(offsetof(Message, header_checksum) + sizeof header.header_checksum == sizeof header);
  return checksum_of(bytes_of(header).first(offsetof(Message, header_checksum)));
}

inline std::uint64_t payload_checksum_of(Bytes payload) { return payload.empty() ? 0 : checksum_of(payload); }

// The header to send before a payload that does not change until it has been sent.
inline Message header_for(Message message, Bytes payload) {
  message.payload_bytes = payload.size();
  if (message.payload_checksum == 0) message.payload_checksum = payload_checksum_of(payload);
  message.stamp = x_stamp();
  message.header_checksum = header_checksum_of(message);
  return message;
}

struct Frame {
  Message header;
  Bytes payload;
};

class Framer {
 public:
  // The frame is valid until the next call. Bytes that changed between their checksum and their sending would look
  // damaged, so a payload that may change is copied first. Only one in shared memory can.
  Frame frame(const Message& message, Bytes payload, bool is_in_shared_memory, std::uint16_t mask = 0) {
    const bool may_change = is_in_shared_memory && !payload.empty() && message.handling().payload_may_change;
    if (payload.empty() || (mask == 0 && !may_change)) return {header_for(message, payload), payload};
    snapshot_.resize(std::max(snapshot_.size(), payload.size()));
    const MutableBytes copy(snapshot_.data(), payload.size());
    copy_bytes(copy.data(), payload.data(), payload.size());
    Message masked = message;
    masked.mask = mask;
    const Message header = header_for(masked, copy);
    if (mask != 0) toggle_mask(copy, mask);
    return {header, copy};
  }

 private:
  std::vector<std::byte> snapshot_;
};

}  // namespace ferry
