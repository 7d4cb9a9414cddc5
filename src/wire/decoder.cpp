#include "wire/decoder.h"

#include <algorithm>
#include <utility>

#include "base/debug/check.h"
#include "wire/frame.h"

namespace ferry {

bool Decoder::feed(Bytes bytes, Sink& sink) {
  while (!bytes.empty()) {
    if (header_bytes_ < sizeof message_) {
      const std::size_t count = std::min(bytes.size(), sizeof message_ - header_bytes_);
      std::memcpy(reinterpret_cast<std::byte*>(&message_) + header_bytes_, bytes.data(), count);
      bytes = bytes.subspan(count);
      header_bytes_ += count;
      if (header_bytes_ == sizeof message_ && !begin_payload(bytes, sink)) return false;
      continue;
    }
    const std::size_t count = std::min(bytes.size(), message_.payload_bytes - payload_bytes_);
    if (const MutableBytes to = window(sink); !to.empty()) std::memcpy(to.data(), bytes.data(), count);
    bytes = bytes.subspan(count);
    if (!filled(count, sink)) return false;
  }
  return true;
}

bool Decoder::begin_payload(Bytes& bytes, Sink& sink) {
  found_damage_ = message_.header_checksum != header_checksum_of(message_);
  if (found_damage_) return false;
  const std::size_t size = message_.payload_bytes;
  const Handling handling = message_.handling();
  if (!is_known(message_.kind) || size > handling.max_payload) return false;
  since_bulk_ = size >= 16 * KiB ? 0 : std::min<std::uint32_t>(since_bulk_ + 1, UINT16_MAX);
  if (size <= bytes.size() && (message_.mask == 0 || size == 0)) {
    header_bytes_ = 0;
    const Bytes payload = bytes.first(size);
    bytes = bytes.subspan(size);
    return deliver(Payload(payload), sink);
  }
  payload_bytes_ = 0;
  unwanted_ = false;
  lands_in_place_ = handling.lands_in_place && message_.mask == 0 && !trusts_payloads_;
  if (!lands_in_place_) payload_ = sink.allocate(message_);
  return true;
}

MutableBytes Decoder::destination(Sink& sink) {
  if (!lands_in_place_) return {payload_.storage(), message_.payload_bytes};
  const MutableBytes landing = unwanted_ ? MutableBytes() : sink.landing(message_);
  unwanted_ = landing.empty();
  return landing;
}

MutableBytes Decoder::window(Sink& sink) {
  const MutableBytes whole = header_bytes_ < sizeof message_ ? MutableBytes() : destination(sink);
  return whole.empty() ? whole : whole.subspan(payload_bytes_);
}

bool Decoder::filled(std::size_t bytes, Sink& sink) {
  payload_bytes_ += bytes;
  FERRY_CHECK(payload_bytes_ <= message_.payload_bytes);  // The caller has kept within the window.
  if (payload_bytes_ < message_.payload_bytes) return true;
  header_bytes_ = 0;
  const MutableBytes landed = destination(sink);
  if (message_.mask != 0) toggle_mask(landed, message_.mask);
  if (!lands_in_place_) return deliver(std::exchange(payload_, {}), sink);
  return landed.empty() || deliver(Payload(landed), sink);
}

bool Decoder::deliver(Payload payload, Sink& sink) {
  found_damage_ = !trusts_payloads_ && message_.payload_checksum != payload_checksum_of(payload.bytes());
  if (found_damage_) return false;
  sink.deliver(message_, std::move(payload));
  return true;
}

}  // namespace ferry
