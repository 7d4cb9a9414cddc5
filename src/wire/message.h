// What agents say to each other: a header of fixed size, and then a payload. Any message may be lost.
//
// Each kind of message is a struct, its body, which says how a transport must handle it, and checks itself
// against its payload. The sender passes a body wherever a Message is wanted. The receiver visits the message, checks
// the body once, and gives it to the handler of its type.
//
// To add a field, edit the struct. To add a kind, write its struct, list it in Bodies, and give Lane or Conductor a
// `handle` for it. Either way, raise kProtocolVersion.
#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "wire/collective_messages.h"
#include "wire/flow_messages.h"
#include "wire/liveness_messages.h"
#include "wire/log_messages.h"
#include "wire/payload.h"
#include "wire/stream_messages.h"
#include "wire/tally_messages.h"

namespace ferry {
namespace wire {

template <class... Body>
struct BodyList {
  static_assert(((std::is_empty_v<Body> || std::has_unique_object_representations_v<Body>)&&...),
                "a body is sent as its bytes, so it must have no padding: fill the gap with a field named `unused`");

  static constexpr std::uint32_t kCount = sizeof...(Body);
  static constexpr std::size_t kLargest = std::max({sizeof(Body)...});
  template <std::uint32_t kIndex>
  using At = std::tuple_element_t<kIndex, std::tuple<Body...>>;

  // kCount if it is not in the list.
  template <class Wanted>
  static constexpr std::uint32_t index_of() {
    constexpr bool matches[] = {std::is_same_v<Wanted, Body>...};
    return std::find(matches, matches + kCount, true) - matches;
  }
};

// clang-format off
using Bodies = BodyList<
    Write, Get, Data, Durable, Retry, AskRepair, RepairSteps,
    LogWrite, LogCutOff, LogBegin, LogImage, LogFilter, LogTail, LogJoin, LogChunk, LogDigest, LogEnd,
    LogHandOver, Logged, LogRetry,
    Ping, Pong, Probe, Echo, Marker, Marked, Relieve, Rumour,
    Arrive, Query, Outcome,
    Want, Grant,
    Archive, Archived,
    AskVouch, Vouch>;
// clang-format on

template <class Body>
concept IsBody = Bodies::index_of<Body>()
< Bodies::kCount;

}  // namespace wire

// A position in Bodies.
enum class Kind : std::uint16_t {};
template <wire::IsBody Body>
inline constexpr Kind kKindOf{wire::Bodies::index_of<Body>()};
constexpr bool is_known(Kind kind) { return raw(kind) < wire::Bodies::kCount; }

struct Message {
  Kind kind{};
  std::uint16_t mask = 0;           // Unless 0, the payload travels masked with this key (wire/mask.h).
  std::uint32_t payload_bytes = 0;  // Set by header_for (wire/frame.h), like the checksums.
  std::byte body[wire::Bodies::kLargest] = {};
  std::uint64_t payload_checksum = 0;  // A sender that knows it already may set it, to save a pass over the bytes.
  std::uint64_t header_checksum = 0;

  Message() = default;
  template <wire::IsBody Body>
  Message(const Body& from) : kind(kKindOf<Body>) {
    if constexpr (!std::is_empty_v<Body>) std::memcpy(body, &from, sizeof from);
  }

  template <wire::IsBody Body>
  bool is() const {
    return kind == kKindOf<Body>;
  }
  // Nothing if the message is of another kind. The body has not been checked.
  template <wire::IsBody Body>
  std::optional<Body> as() const {
    if (!is<Body>()) return std::nullopt;
    return load<Body>(body);
  }

  // Calls visitor(body), unless the kind is unknown. The body has not been checked.
  template <class Visitor, std::uint32_t kIndex = 0>
  void visit(const Visitor& visitor) const {
    if (raw(kind) == kIndex) return visitor(load<wire::Bodies::At<kIndex>>(body));
    if constexpr (kIndex + 1 < wire::Bodies::kCount) visit<Visitor, kIndex + 1>(visitor);
  }

  Handling handling() const {
    Handling handling;
    visit([&](const auto& typed) { handling = typed.handling(); });
    return handling;
  }
};
static_assert(std::has_unique_object_representations_v<Message>, "a header is sent as its bytes");

}  // namespace ferry
