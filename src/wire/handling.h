// What a transport needs to know about a message. It knows nothing else, so it never looks at kinds or fields.
#pragma once

#include <optional>

#include "base/job/ids.h"
#include "memory/ops/action.h"

namespace ferry {

// Tables of sizes and lists of results can outgrow a piece of data.
inline constexpr std::size_t kMaxListPayload = 32 * MiB;

struct Handling {
  // It arrives after all earlier requests that name the same shard here. Any other message may overtake it.
  std::optional<ShardId> in_order_for;
  // A reply goes back the way its request came, or with requests that go its way.
  bool is_reply = false;
  // Urgent: it waits behind nothing. In return it may be lost, duplicated or overtaken without notice.
  bool is_datagram = false;
  // A bulk transfer follows it, for which the job may be waiting.
  bool begins_bulk = false;
  // Flow control lets it pass, however large: it confirms what has arrived, or it tries the path itself.
  bool passes_bulk = false;
  // The payload is sent straight from a segment, into which a rank with an open access may be storing.
  bool payload_may_change = false;
  // The receiver has a place ready for the payload, or else does not want it.
  bool lands_in_place = false;
  // The receiver will send the payload on, so it should arrive in memory that can be lent.
  bool is_forwarded = false;
  // Unless 0, the reply goes to a rank's own connection, which the transport named so in the get.
  std::uint32_t rank_connection = 0;
  std::size_t max_payload = kMaxPayload;
};

namespace wire {

// A bool for messages. Unlike a real one, it is valid whatever bits a peer has sent.
class Flag {
 public:
  constexpr Flag(bool value = false) : bits_(value) {}
  constexpr operator bool() const { return bits_ != 0; }

 private:
  std::uint32_t bits_;
};

template <class Element>
constexpr bool is_list_of(Bytes payload) {
  return payload.size() % sizeof(Element) == 0;
}

}  // namespace wire
}  // namespace ferry
