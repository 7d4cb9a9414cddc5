// Between the transports at the two ends of one connection. See net/flow_control.h.
#pragma once

#include "wire/handling.h"

namespace ferry::wire {

// The sender has this many bytes of requests waiting, and sends them once it gets a Grant.
struct Want {
  static constexpr const char* kName = "want";
  std::uint64_t bytes = 0;

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

struct Grant {
  static constexpr const char* kName = "grant";

  Handling handling() const { return {.is_reply = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

}  // namespace ferry::wire
