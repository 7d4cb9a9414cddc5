// A message as it travels on a connection: a header with two checksums, one of itself and one of the payload that
// follows it. The header has its own because it says how long the payload is and where it lands.
#pragma once

#include <vector>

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

// For a connection that verifies its bytes by itself. A payload's checksum that is known travels on all the same.
inline Message unsummed_header_for(Message message, Bytes payload) {
  message.payload_bytes = payload.size();
  message.header_checksum = header_checksum_of(message);
  return message;
}

// The header to send before a payload that does not change until it has been sent.
inline Message header_for(Message message, Bytes payload) {
  if (message.payload_checksum == 0) message.payload_checksum = payload_checksum_of(payload);
  return unsummed_header_for(message, payload);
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
    if (payload.empty() || (mask == 0 && !may_change(message, is_in_shared_memory)))
      return {header_for(message, payload), payload};
    const MutableBytes copy = copy_of(payload);
    Message masked = message;
    masked.mask = mask;
    const Message header = header_for(masked, copy);
    if (mask != 0) toggle_mask(copy, mask);
    return {header, copy};
  }

  // The same for an encrypted connection, which needs no sum and no mask. The copy keeps each word whole, which no
  // cipher promises to.
  Frame frame_for_tls(const Message& message, Bytes payload, bool is_in_shared_memory) {
    const bool is_copied = !payload.empty() && may_change(message, is_in_shared_memory);
    return {unsummed_header_for(message, payload), is_copied ? copy_of(payload) : payload};
  }

 private:
  static bool may_change(const Message& message, bool is_in_shared_memory) {
    return is_in_shared_memory && message.handling().payload_may_change;
  }
  MutableBytes copy_of(Bytes payload) {
    snapshot_.resize(std::max(snapshot_.size(), payload.size()));
    copy_bytes(snapshot_.data(), payload.data(), payload.size());
    return {snapshot_.data(), payload.size()};
  }

  std::vector<std::byte> snapshot_;
};

}  // namespace ferry
