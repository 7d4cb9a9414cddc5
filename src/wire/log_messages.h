// Between a shard's primary and its mirror: the entries of the replication log, and the replies to them.
// See core/replication/replication_log.h.
#pragma once

#include <variant>

#include "wire/stream_messages.h"

namespace ferry::wire {

// Where an entry stands. ReplicationLog fills it in.
struct LogPosition {
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t index = 0;    // From 1 in each epoch.
  std::uint64_t attempt = 0;  // Rises each time the log is sent again.
};

// A write that the primary has carried out. The payload is the action's.
struct LogWrite {
  static constexpr const char* kName = "log_write";
  LogPosition at;
  NodeId origin{};
  std::uint32_t unused = 0;
  std::uint64_t sequence = 0, acked = 0;  // As in the origin's Write.
  Result result;
  Action action;

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return action.verb != Verb::get && is_well_formed(action, payload); }
};

// A repair begins.
struct LogBegin {
  static constexpr const char* kName = "log_begin";
  LogPosition at;
  std::uint64_t copy_bytes = 0;  // The room that the whole copy takes.

  Handling handling() const { return {.begins_bulk = true}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// In a repair: a define, a reserve or a put that builds a part of the copy. The payload is the action's.
struct LogImage {
  static constexpr const char* kName = "log_image";
  LogPosition at;
  Action action;

  Handling handling() const { return {.payload_may_change = true}; }
  bool is_valid(Bytes payload) const { return action.verb != Verb::get && is_well_formed(action, payload); }
};

// In a repair: how much of one origin's stream the copy holds. The payload lists its SavedResults.
struct LogFilter {
  static constexpr const char* kName = "log_filter";
  LogPosition at;
  NodeId origin{};
  std::uint32_t unused = 0;
  std::uint64_t applied = 0;

  Handling handling() const { return {.max_payload = kMaxListPayload}; }
  bool is_valid(Bytes payload) const { return is_list_of<SavedResult>(payload); }
};

// The repair is complete.
struct LogEnd {
  static constexpr const char* kName = "log_end";
  LogPosition at;

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

// The primary has cut off the nodes among that many failures, so no write of theirs follows.
struct LogCutOff {
  static constexpr const char* kName = "log_cut_off";
  LogPosition at;
  std::uint32_t failures = 0;
  std::uint32_t unused = 0;

  Handling handling() const { return {}; }
  bool is_valid(Bytes payload) const { return payload.empty(); }
};

using LogEntry = std::variant<LogWrite, LogCutOff, LogBegin, LogImage, LogFilter, LogEnd>;

template <class Body>
concept IsLogEntry = std::is_same_v<decltype(Body::at), LogPosition>;

// The mirror has applied the log up to `index`. The payload lists the indices of allocations that it had no room for.
struct Logged {
  static constexpr const char* kName = "logged";
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint64_t index = 0;

  Handling handling() const { return {.is_reply = true}; }
  bool is_valid(Bytes payload) const { return is_list_of<std::uint64_t>(payload); }
};

// An entry was dropped. The primary sends the log again, later. All fields are the entry's.
struct LogRetry {
  static constexpr const char* kName = "log_retry";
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
