// Turns the bytes of a connection into messages. It does no I/O, and trusts nothing.
// A message is delivered whole or not at all, so a connection that breaks never leaves half a write.
// Nothing in a header is used before its checksum is verified, and no payload is delivered before its own is. The data
// of a get may have landed by then, but the get is not complete.
#pragma once

#include "wire/message.h"

namespace ferry {

class Decoder {
 public:
  class Sink {
   public:
    virtual MutableBytes landing(const Message& message) = 0;  // As Lane::landing.
    virtual Payload allocate(const Message& message) { return Payload::allocate(message.payload_bytes); }
    virtual void deliver(const Message& message, Payload payload) = 0;

   protected:
    ~Sink() = default;
  };

  // This and `filled` return false if the bytes are not intact messages. The connection must then be closed, and its
  // sender tries again as after any reset.
  [[nodiscard]] bool feed(Bytes bytes, Sink& sink);

  // Where the next bytes may be received in place, saving a copy; `filled` then says how many were. May be empty.
  MutableBytes window(Sink& sink);
  [[nodiscard]] bool filled(std::size_t bytes, Sink& sink);

  // For bytes that have been verified already, and that their sender need not sum. No payload then lands in place,
  // since only a sum could tell what else has stored there by the time that it is complete.
  void trust_payloads() { trusts_payloads_ = true; }

  // Whether the reason for a failure was a wrong checksum.
  bool found_damage() const { return found_damage_; }

  // Whether large payloads came lately, so that reading far ahead would only copy the next one twice.
  bool is_bulky() const { return since_bulk_ < 8; }

 private:
  bool begin_payload(Bytes& bytes, Sink& sink);
  bool deliver(Payload payload, Sink& sink);
  MutableBytes destination(Sink& sink);

  Message message_;
  std::size_t header_bytes_ = 0, payload_bytes_ = 0;  // Received so far.
  Payload payload_;                                   // Unless it lands in place.
  bool lands_in_place_ = false, unwanted_ = false, found_damage_ = false, trusts_payloads_ = false;
  std::uint32_t since_bulk_ = UINT16_MAX;
};

}  // namespace ferry
