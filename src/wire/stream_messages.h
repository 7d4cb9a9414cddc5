// Between an origin's stream to a shard and the shard's primary. See core/lane/stream.h.
#pragma once

#include "memory/ops/seal.h"
#include "wire/handling.h"
#include "wire/image.h"

namespace ferry {

// Statuses by which a primary puts a request off, having done nothing. Its origin asks again, and no rank sees them.
inline constexpr std::int64_t kBlocked = -1;  // A stalled rank is writing those bytes, without a log.
inline constexpr std::int64_t kBehind = -2;   // It was numbered before its origin knew that a write was put off.
constexpr bool is_put_off(std::int64_t status) { return status == kBlocked || status == kBehind; }

// The result of one write of a stream. A write without one had the result zero.
struct SavedResult {
  std::uint64_t sequence;
  Result result;
};

// On its own connection a rank never asks for more than this many bytes of replies at a time, so a lane need never
// queue more for one.
inline constexpr std::size_t kDirectGetWindow = 4 * MiB + 4 * KiB;

// In place of an epoch, in a get that any copy which covers its seal may answer, and in the reply to it.
// See core/lane/sealed_gets.h.
inline constexpr std::uint32_t kAnyEpoch = 0;

namespace wire {

// Each agent of a node numbers its writes above those of all earlier ones. So a filter takes none of its writes for a
// repeat, and once it has one, takes every late write of theirs for a repeat.
inline constexpr int kSequenceBits = 44;
constexpr std::uint64_t sequence_before(std::uint32_t joins) { return std::uint64_t{joins - 1} << kSequenceBits; }
// How far a filter that has `applied` has come, as the agent that gave out `sequence` counts.
constexpr std::uint64_t reached_for(std::uint64_t sequence, std::uint64_t applied) {
  return std::max(applied, sequence >> kSequenceBits << kSequenceBits);
}

// The payload is the action's.
struct Write {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint32_t failures = 0;  // View::failures at the origin. Only a lane that has seen just as many serves it.
  std::uint32_t attempt = 0;   // Rises each time the stream goes back to an earlier write.
  std::uint64_t sequence = 0;  // Its number in the stream, above sequence_before.
  std::uint64_t acked = 0;     // The stream was confirmed this far when the write got its number.
  Action action;

  Handling handling() const { return {.in_order_for = shard, .is_forwarded = true}; }
  bool is_valid(Bytes payload) const { return action.verb != Verb::get && is_well_formed(action, payload); }
};

// The payload holds the action's runs.
struct Get {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint32_t failures = 0;  // As in Write.
  Flag has_witness;            // The origin asks the mirror whether this epoch stands (core/lane/mirror_witnesses.h).
  std::uint64_t after = 0;     // It must see the stream's writes up to this number.
  std::uint64_t acked = 0;     // The stream was confirmed this far when `after` was chosen.
  std::uint64_t tag = 0;       // Names this sending of it.
  Seal seal;                   // Only with kAnyEpoch. It then takes the place of failures, after and acked.
  Action action;
  std::uint32_t rank_connection = 0;  // Set by the receiver's transport, if the get came on a rank's own connection.
  Flag may_be_refused;                // Only with kAnyEpoch: a holder whose link is full leaves it to the other.

  Handling handling() const { return epoch == kAnyEpoch ? Handling{} : Handling{.in_order_for = shard}; }
  bool is_valid(Bytes payload) const { return action.verb == Verb::get && is_well_formed(action, payload); }
};

// Answers a Get. If the status is FERRY_OK, the payload holds the rows.
struct Data {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t tag = 0;  // These two are the get's.
  std::uint32_t rank_connection = 0;
  Flag sealed;  // Whether the segment is, or the payload is a copy that never changes either.
  std::int64_t status = FERRY_OK;
  ImageFormat format;  // Never packed on a rank's own connection.
  Flag needs_witness;  // The primary has left it to the origin to hear from the mirror.
  std::uint32_t unused = 0;

  Handling handling() const {
    return {.is_reply = true,
            .payload_may_change = !sealed && !format.is_packed(),
            .lands_in_place = !format.is_packed(),
            .rank_connection = rank_connection};
  }
  bool is_valid(Bytes payload) const { return (status == FERRY_OK || payload.empty()) && format.is_valid(payload); }
};

// The stream is durable up to `sequence`. The payload lists the SavedResults that the origin may lack.
struct Durable {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t sequence = 0;

  Handling handling() const { return {.is_reply = true, .passes_bulk = true, .max_payload = kMaxListPayload}; }
  bool is_valid(Bytes payload) const { return is_list_of<SavedResult>(payload); }
};

// A Write or a Get was dropped. The origin sends it again, later. All fields are the request's.
struct Retry {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t sequence = 0;  // These two are 0 for a get.
  std::uint32_t attempt = 0;
  std::uint32_t rank_connection = 0;  // These two are 0 for a write.
  std::uint64_t tag = 0;

  Handling handling() const { return {.is_reply = true, .rank_connection = rank_connection}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// An origin whose requests wait for a repair asks its primary how far that has come.
struct AskRepair {
  ShardId shard{};
  std::uint32_t epoch = 0;

  Handling handling() const { return {.passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

struct RepairSteps {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t steps = 0;  // The entries that the new mirror has acknowledged.

  Handling handling() const { return {.is_reply = true, .passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

inline Retry retry_of(const Write& write) {
  return {.shard = write.shard, .epoch = write.epoch, .sequence = write.sequence, .attempt = write.attempt};
}

inline Retry retry_of(const Get& get) {
  return {.shard = get.shard, .epoch = get.epoch, .rank_connection = get.rank_connection, .tag = get.tag};
}

}  // namespace wire
}  // namespace ferry
