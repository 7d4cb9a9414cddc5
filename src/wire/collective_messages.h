// Between the conductors of a team's tree. See core/collectives/collectives.h.
#pragma once

#include "memory/ops/collective_call.h"
#include "wire/handling.h"

namespace ferry::wire {

// One round of one team, as a node with some roster sees it.
struct Round {
  std::uint64_t era = 0;  // 0 for the whole job's rounds.
  std::uint64_t team = 0;
  std::uint64_t number = 0;  // From 1 in each era.
  std::uint32_t roster = 0;  // View::roster at the sender. It tells which tree the message belongs to.
  std::uint32_t unused = 0;
  std::uint64_t serial = 0;  // Counts the messages that the sender has sent for collectives.
  std::uint64_t heard = 0;   // The serial of the last that it has had from the receiver.
};

// The sender's whole subtree has entered the round. The payload is its Contribution: a Tally, and values.
struct Arrive {
  Round round;

  Handling handling() const { return {.max_payload = kMaxListPayload}; }
  bool is_valid(Bytes payload) const { return payload.size() >= sizeof(Tally); }
};

// Has the round finished? The payload may list who waits for a group, and its members (Collectives::query_of).
struct Query {
  Round round;
  Flag lacks_arrival;  // The sender is the receiver's parent, and has no Arrive from it.
  Flag is_awaited;     // A rank that runs is waiting for the round, on the sender's side of the tree.
  Flag needs_log;      // Something on that side holds the round up until the log has an event.
  // One on that side, if any. It stays the same for as long as that one is silent.
  NodeId silent = kNoNode;

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return is_list_of<std::uint64_t>(payload); }
};

// The round has finished. The payload is the whole team's Contribution.
struct Outcome {
  Round round;

  Handling handling() const { return {.max_payload = kMaxListPayload}; }
  bool is_valid(Bytes payload) const { return payload.size() >= sizeof(Tally); }
};

}  // namespace ferry::wire
