// What agents say to each other: a fixed header, then a payload. Any message may be lost with its connection.
#pragma once

#include "core/payload.h"
#include "memory/ops/action.h"

namespace ferry {

enum class Kind : std::uint32_t {
  // Requests travel on the connection that their sender dialled.
  write,       // Origin to primary: number `sequence` of its stream. All up to `acked` was confirmed by then.
  get,         // Origin to primary: named `index`, and to see its stream up to `sequence`.
  log_write,   // Primary to mirror: entry `index` is the write `sequence` of `origin`, if any, with its result.
  log_begin,   // A repair begins, of a copy that takes `sequence` bytes.
  log_filter,  // In a repair: `origin` is applied up to `sequence`. The payload holds its SavedResults.
  log_end,     // The repair is complete.
  probe,       // It makes a connection that the other end has forgotten fail. A payload is sent back in an echo.
  ping,        // `index` is the sender's time. `attempt` is set in a repeat, and in the pong to one.
               // `acked` is set if the sender is examining itself, and wants the path to it tried with at least that
               // many bytes. In pings and pongs, `epoch` is for how many sixteenths of a lease the sender's trial of
               // that path has stood still.
  arrive,      // A subtree has entered round `sequence` of team `index`. The payload is a Tally and values.
  query,  // Has that round finished? The payload may list who waits for a group, and its members. In all three, `acked`
          // is the era.
  outcome,  // It has. The payload is a Tally and values.
  // Replies travel back on it, or with requests that go their way.
  data,       // Answers the get `index`, and repeats the flags of its action.
  durable,    // The stream is durable up to `sequence`. The payload holds the results that are not zero.
  retry,      // A request of this `attempt` was dropped. Send everything again, later.
  logged,     // The mirror has applied the log up to `index`. The payload lists entries that it had no room for.
  log_retry,  // As retry, for the log.
  echo,       // The payload of a probe.
  pong,       // `index` is the ping's. If result.value is set, a lease for whoever has seen view `sequence`.
              // `acked` is set if the sender's lanes are following the event log, and result.status if the store
              // does not answer it.
};
constexpr bool is_reply(Kind kind) { return kind >= Kind::data; }

struct Message {
  Kind kind{};
  std::uint32_t payload_bytes = 0;  // Set by the sender's shell.
  ShardId shard{};
  std::uint32_t epoch = 0;
  std::uint32_t failures = 0;  // View::failures at the sender. Nobody who has seen fewer may act on the message.
  std::uint32_t attempt = 0;
  NodeId origin = kNoNode;
  std::uint32_t rank_connection =
      0;  // The shell's name for a rank's own connection, if a get came on one. Replies repeat it.
  std::uint64_t sequence = 0, acked = 0, index = 0;
  Result result;
  Action action;
  // These two are set by the sender's shell, and checked by the receiver's. But see has_payload_checksum.
  std::uint64_t payload_checksum = 0, header_checksum = 0;
};
static_assert(std::has_unique_object_representations_v<Message>, "messages are sent as their bytes");

// These travel outside any connection, and may be lost, duplicated or overtaken without notice.
constexpr bool is_datagram(const Message& message) {
  return (message.kind == Kind::ping || message.kind == Kind::pong) && message.attempt != 0;
}

// A write is summed once, by the rank that issued it if possible, and keeps that checksum on its way to the mirror.
// What is sent again is summed again, so that a wrong checksum, too, costs only a retry.
constexpr bool has_payload_checksum(const Message& message) {
  return (message.kind == Kind::write || message.kind == Kind::log_write) && message.payload_checksum != 0;
}

// The reply to a get and the image in a repair are sent straight from a segment. Unless that is sealed, a rank with an
// open access may be storing into it at that very moment.
constexpr bool payload_may_change(const Message& message) {
  if (message.kind == Kind::data) return !message.action.has(Action::sealed);
  return message.kind == Kind::log_write && message.origin == kNoNode;
}

inline constexpr std::size_t kLendFrom = 32 * KiB;  // From here on, a second system call is cheaper than a copy.

inline Message reply_to(const Message& request, Kind kind) {
  return {.kind = kind,
          .shard = request.shard,
          .epoch = request.epoch,
          .attempt = request.attempt,
          .rank_connection = request.rank_connection,
          .index = request.index};
}

// A guest never asks for more than this many bytes of replies at a time, so a lane need never queue more for one.
inline constexpr std::size_t kDirectGetWindow = 4 * MiB + 4 * KiB;

// Tables of sizes and lists of results can outgrow a piece of data.
inline constexpr std::size_t kMaxListPayload = 32 * MiB;
constexpr std::size_t max_payload(Kind kind) {
  const bool list = kind == Kind::arrive || kind == Kind::outcome || kind == Kind::durable || kind == Kind::log_filter;
  return list ? kMaxListPayload : kMaxPayload;
}

// Results by which a primary puts a request off, having done nothing. Its origin asks again, and no rank sees them.
inline constexpr std::int64_t kBlocked = -1;  // A stalled rank is writing those bytes, without a log.
inline constexpr std::int64_t kBehind = -2;   // It was numbered before its origin knew that a write was put off.
constexpr bool is_put_off(const Result& result) { return result.status == kBlocked || result.status == kBehind; }

struct SavedResult {
  std::uint64_t sequence;
  Result result;
};

}  // namespace ferry
