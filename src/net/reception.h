// From a socket to a decoder, for agents and ranks alike.
#pragma once

#include "net/tls.h"
#include "wire/decoder.h"

namespace ferry {

struct Reception {
  bool has_ended = false;  // The connection is closed, broken or damaged.
  bool may_have_more = false;
  std::size_t bytes = 0;
};

// Both read the socket once. Bytes that have no window in the decoder pass through `room`.
Reception receive_plain(int socket, MutableBytes room, Decoder& decoder, Decoder::Sink& sink);
// Here all do, so `room` should hold several records.
Reception receive_encrypted(Tls& tls, MutableBytes room, Decoder& decoder, Decoder::Sink& sink);

}  // namespace ferry
