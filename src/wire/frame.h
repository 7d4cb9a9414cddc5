// A message as it travels on a connection: a header with two checksums, one of itself and one of the payload that
// follows it. The header has its own because it says how long the payload is and where it lands.
#pragma once

#include <vector>

#include "base/data/checksum.h"
#include "base/data/copy.h"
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
  Frame frame(const Message& message, Bytes payload, bool is_in_shared_memory) {
    if (is_in_shared_memory && !payload.empty() && message.handling().payload_may_change) {
      snapshot_.resize(std::max(snapshot_.size(), payload.size()));
      copy_bytes(snapshot_.data(), payload.data(), payload.size());
      payload = Bytes(snapshot_).first(payload.size());
    }
    return {header_for(message, payload), payload};
  }

 private:
  std::vector<std::byte> snapshot_;
};

}  // namespace ferry
