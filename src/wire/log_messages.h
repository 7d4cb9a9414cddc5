// Between a shard's primary and its mirror: the entries of the replication log, and the replies to them.
// See core/replication/replication_log.h.
#pragma once

#include <algorithm>
#include <variant>

#include "wire/stream_messages.h"

namespace ferry::wire {

// Where an entry stands. ReplicationLog fills it in.
struct LogPosition {
  ShardId shard{};
  std::uint32_t epoch = 0;    // Or a transfer.
  std::uint64_t index = 0;    // From 1 in each.
  std::uint64_t attempt = 0;  // Rises each time the log is sent again.
};

// A write that the primary has carried out. The payload is the action's.
struct LogWrite {
  LogPosition at;
  NodeId origin{};
  std::uint32_t dropped_tally = 0;        // Unless 0, the cell that has given up its place for this write.
  std::uint64_t sequence = 0, acked = 0;  // As in the origin's Write.
  Result result;
  Action action;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return action.verb != Verb::get && is_well_formed(action, payload); }
};

// Every write that the primary has from a rank in the first so many failures is earlier in the log.
struct LogCutOff {
  LogPosition at;
  std::uint32_t failures = 0, unused = 0;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// A segment, and one range of it that has memory. The range is empty if there is none.
struct TableRow {
  SegmentId segment;
  std::uint64_t size, begin, end;
  Quantum quantum;

  bool is_valid() const { return begin <= end && end <= size && size <= kMaxSegmentBytes; }
};

// A repair begins. The payload lists TableRows. The receiver lists this entry if it has old bytes to compare.
struct LogBegin {
  LogPosition at;
  std::uint64_t copy_bytes = 0;  // The room that the whole copy takes.

  Handling handling() const { return {.in_order_for = at.shard, .begins_bulk = true, .max_payload = kMaxListPayload}; }
  bool is_valid(Bytes payload) const {
    return is_list_of<TableRow>(payload) && std::ranges::all_of(load_all<TableRow>(payload), &TableRow::is_valid);
  }
};

// In a repair: a write of no origin, which gives the copy receipts or a gathered piece. The payload is the action's.
struct LogImage {
  LogPosition at;
  Action action;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return action.verb != Verb::get && is_well_formed(action, payload); }
};

// In a repair: how much of one origin's stream the copy holds. The payload lists its SavedResults.
struct LogFilter {
  LogPosition at;
  NodeId origin{};
  std::uint32_t unused = 0;
  std::uint64_t applied = 0;

  Handling handling() const { return {.in_order_for = at.shard, .max_payload = kMaxListPayload}; }
  bool is_valid(Bytes payload) const { return is_list_of<SavedResult>(payload); }
};

// To a dormant copy: a write of the sender's tail. The payload is the action's.
struct LogTail : LogWrite {};

// To a dormant copy: it has the whole tail. To a whole third copy: from here on, the sender waits for it as for the
// mirror.
struct LogJoin {
  LogPosition at;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

inline bool is_chunk(const ByteRange& range) {
  return range.begin < range.end && range.end <= kMaxSegmentBytes && range.end - range.begin <= kMaxPayload;
}

// In a repair: the payload holds these blocks of the copy, or is empty if they are all zero.
struct LogChunk {
  LogPosition at;
  ByteRange range;
  ImageFormat format;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const {
    if (!is_chunk(range) || !format.is_valid(payload)) return false;
    return payload.empty() || format.image_bytes(payload) == range.end - range.begin;
  }
};

struct Digest {
  unsigned char key[32], tag[16];  // See core/replication/digest.h.
};

// In a repair: the receiver lists this entry if its old bytes are equal to these.
struct LogDigest {
  LogPosition at;
  ByteRange range;
  Digest digest{};

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return is_chunk(range) && payload.empty(); }
};

// The repair is complete.
struct LogEnd {
  LogPosition at;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// The last entry of a log whose sender has moved the shard. The receiver has acknowledged all others, so the two copies
// are equal, and it may start on `next_epoch`. One that `releases` goes to the mirror that was replaced, in a log of
// its own. It says that writes are about to be confirmed without that copy.
struct LogHandOver {
  LogPosition at;
  std::uint32_t next_epoch = 0, releases = false;

  Handling handling() const { return {.in_order_for = at.shard}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

using LogEntry = std::variant<LogWrite, LogCutOff, LogBegin, LogImage, LogFilter, LogTail, LogJoin, LogChunk, LogDigest,
                              LogEnd, LogHandOver>;

inline LogPosition position_of(const LogEntry& entry) {
  return std::visit([](const auto& body) { return body.at; }, entry);
}

template <class Body>
concept IsLogEntry = std::is_same_v<decltype(Body::at), LogPosition>;

// The mirror has applied the log up to `index`. The payload lists the indices of allocations that it had no room for,
// and of the entries of a repair that say so.
struct Logged {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t index = 0;

  Handling handling() const { return {.is_reply = true, .passes_bulk = true}; }
  bool is_valid(Bytes payload) const { return is_list_of<std::uint64_t>(payload); }
};

// An entry was dropped. The primary sends the log again, later. All fields are the entry's.
struct LogRetry {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t attempt = 0;

  Handling handling() const { return {.is_reply = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

inline LogRetry retry_of(const LogPosition& at) {
  return {.shard = at.shard, .epoch = at.epoch, .attempt = at.attempt};
}

}  // namespace ferry::wire
