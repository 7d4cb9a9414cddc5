// Between the transports at the two ends of one connection. See net/flow_control.h.
#pragma once

#include "wire/handling.h"

namespace ferry::wire {

// The sender has requests waiting for a Grant.
struct Want {
  std::uint32_t first_bytes = 0, all_bytes = 0;

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// The first of them may come, and as many more as fit into these bytes with it.
struct Grant {
  std::uint64_t bytes = 0;

  Handling handling() const { return {.is_reply = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

}  // namespace ferry::wire
