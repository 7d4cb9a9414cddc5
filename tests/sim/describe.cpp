#include "sim/describe.h"

#include <cxxabi.h>
#include <fmt/format.h>

namespace ferry::sim {

std::string describe(NodeId node) { return node == kNoNode ? "nobody" : fmt::format("n{}", raw(node)); }

std::string describe(ShardId shard) { return fmt::format("{}{}", "spal"[raw(kind_of(shard))], raw(owner_of(shard))); }

std::string describe(const Placement& placement) {
  constexpr const char* kStates[] = {"serving", "repairing", "orphaned", "lost"};
  return fmt::format("epoch {} {}, primary {}, mirror {}, previous {}{}{}{}{}", placement.epoch,
                     kStates[raw(placement.state)], describe(placement.primary), describe(placement.mirror),
                     describe(placement.previous), placement.dormant ? " (dormant)" : "",
                     placement.invited == kNoNode ? "" : ", invited " + describe(placement.invited),
                     placement.retiring == kNoNode ? "" : ", retiring " + describe(placement.retiring),
                     placement.holds_writes ? ", holds writes" : "");
}

static std::string name_of(const std::type_info& type) {
  const std::unique_ptr<char, void (*)(void*)> name(abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr),
                                                    std::free);
  return std::strrchr(name.get(), ':') + 1;
}

// A message's name, and those of its fields that tell a story.
template <class Body>
static std::string describe_body(const Body& body) {
  static const std::string kName = name_of(typeid(Body));
  std::string text = kName;
  const auto add = [&](const char* name, auto value) { text += fmt::format(" {} {}", name, value); };
  const auto add_position = [&](const auto& at) {
    if constexpr (requires { at.epoch; }) add((describe(at.shard) + " epoch").c_str(), at.epoch);
    if constexpr (requires { at.index; }) add("index", at.index);
    if constexpr (requires { at.attempt; }) add("attempt", at.attempt);
  };
  if (body.handling().is_datagram) text += " (datagram)";
  if constexpr (wire::IsLogEntry<Body>) add_position(body.at);
  add_position(body);
  if constexpr (requires { body.sequence; }) add("sequence", body.sequence);
  if constexpr (requires { body.after; }) add("after", body.after);
  if constexpr (requires { body.applied; }) add("applied", body.applied);
  if constexpr (requires { body.range; }) add("bytes", fmt::format("{}..{}", body.range.begin, body.range.end));
  if constexpr (requires { body.tag; }) add("tag", body.tag);
  if constexpr (requires { body.origin; }) add("of", describe(body.origin));
  if constexpr (std::is_same_v<Body, wire::Pong>)
    if (body.grants_lease) add("with a lease after view", body.lease_from_view);
  if constexpr (requires { body.round; })
    text += fmt::format(" team {:x} round {} roster {}", body.round.team, body.round.number, body.round.roster);
  return text;
}

std::string describe(const Message& message) {
  std::string text = "message";
  message.visit([&](const auto& body) { text = describe_body(body); });
  return text;
}

std::string describe(const Event& event) {
  constexpr const char* kKinds[] = {
      "join",        "expel",    "rank_failed", "node_done", "promote",      "remirror",     "move",       "invite",
      "handed_over", "repaired", "decline",     "offer",     "agent_exited", "node_gone",    "abort",      "deserted",
      "rejoin",      "turn",     "vacate",      "reoccupy",  "launcher",     "log_moves",    "vouch",      "miss",
      "present",     "retire",   "stand_in",    "claim",     "pass_over",    "ranks_wanted", "rank_waits", "admit",
      "lags",        "keeps_up", "recall",      "expect",    "rank_notes",   "open_shards",  "shun"};
  static_assert(std::size(kKinds) == raw(EventKind::shun) + 1);
  return fmt::format("{} by {}: rank {} ({}) epoch {} subject {}", kKinds[raw(event.kind)], describe(event.author),
                     raw(event.rank), describe(event.shard()), event.epoch, describe(event.subject));
}

}  // namespace ferry::sim
