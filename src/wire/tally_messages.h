// Between a primary that is short of room for tallies, and that of their archive. See core/replication/archiver.h.
#pragma once

#include "wire/handling.h"

namespace ferry::wire {

// Both copies of the archive have the tallies. It names the shard that sent them, and that sending.
struct Archived {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t tag = 0;

  static Handling handling() { return {.is_reply = true, .passes_bulk = true}; }
  static bool is_valid(Bytes payload) { return payload.empty(); }
};

// The payload lists TaskTallies of durable writes. A primary that cannot take them now does not answer.
struct Archive {
  ShardId shard{};
  std::uint32_t unused = 0;
  SegmentId pool{};
  Archived answer;

  static Handling handling() { return {}; }
  static bool is_valid(Bytes payload) { return is_list_of<TaskTally>(payload) && payload.size() <= kMaxPayload; }
};

}  // namespace ferry::wire
