#include "sim/describe.h"

#include <fmt/format.h>

namespace ferry::sim {

std::string describe(NodeId node) { return node == kNoNode ? "nobody" : fmt::format("n{}", raw(node)); }

std::string describe(ShardId shard) {
  return fmt::format("{}{}", is_unmirrored(shard) ? 'p' : 's', raw(owner_of(shard)));
}

std::string describe(const Placement& placement) {
  constexpr const char* kPhases[] = {"serving", "repairing", "orphaned", "lost"};
  return fmt::format("epoch {} {}, primary {}, mirror {}, previous {}{}{}", placement.epoch,
                     kPhases[raw(placement.state)], describe(placement.primary), describe(placement.mirror),
                     describe(placement.previous),
                     placement.invited == kNoNode ? "" : ", invited " + describe(placement.invited),
                     placement.optional ? ", optional" : "");
}

std::string describe(const Message& message) {
  constexpr const char* kKinds[] = {"write",   "get",   "log_write", "log_begin", "log_filter", "log_end",
                                    "probe",   "ping",  "arrive",    "query",     "outcome",    "data",
                                    "durable", "retry", "logged",    "log_retry", "echo",       "pong"};
  const char* kind = raw(message.kind) < std::size(kKinds) ? kKinds[raw(message.kind)] : "message";
  if (is_datagram(message)) kind = message.kind == Kind::ping ? "repeated ping" : "pong to a repeat";
  if (message.kind == Kind::ping || message.kind == Kind::probe || message.kind == Kind::echo) return kind;
  if (message.kind == Kind::pong)
    return fmt::format("{}, lease {} after view {}", kind, message.result.value, message.sequence);
  if (message.kind >= Kind::arrive && message.kind <= Kind::outcome)
    return fmt::format("{} team {:x} round {} failures {}", kind, message.index, message.sequence, message.failures);
  return fmt::format("{} {} epoch {} sequence {} index {} attempt {}{}", kind, describe(message.shard), message.epoch,
                     message.sequence, message.index, message.attempt,
                     message.origin == kNoNode ? "" : " of " + describe(message.origin));
}

std::string describe(const Event& event) {
  constexpr const char* kKinds[] = {"join",         "expel",     "rank_failed", "node_done", "promote", "remirror",
                                    "hand_over",    "invite",    "drained",     "repaired",  "decline", "offer",
                                    "agent_exited", "node_gone", "abort",       "deserted"};
  return fmt::format("{} by {}: rank {} epoch {} subject {}", kKinds[raw(event.kind)], describe(event.author),
                     raw(event.rank), event.epoch, describe(event.subject));
}

}  // namespace ferry::sim
