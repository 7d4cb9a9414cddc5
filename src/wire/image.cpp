#include "wire/image.h"

#include "memory/ops/packing.h"

namespace ferry::wire {
namespace {

Action as_put(ImageFormat format, Bytes payload) {
  Action put = as_packable({.bytes = format.unpacked_bytes, .verb = Verb::put}, format.quantum_exponent);
  put.type = format.type;
  put.packed_bytes = payload.size();
  return put;
}

}  // namespace

bool ImageFormat::is_valid(Bytes payload) const {
  return !is_packed() || (type <= FERRY_DOUBLE && !payload.empty() && is_well_formed(as_put(*this, payload), payload));
}

Payload pack_image(Payload image, Quantum quantum, ImageFormat& format) {
  const Bytes bytes = image.bytes();
  if (!quantum.is_set) return image;
  const auto exponent = std::int16_t(quantum.exponent);
  Action put = as_packable({.bytes = std::uint32_t(bytes.size()), .verb = Verb::put}, exponent);
  Payload packed = Payload::allocate(bytes.size());
  if (!pack(put, bytes.data(), packed.storage())) return image;
  format = {.unpacked_bytes = put.bytes, .quantum_exponent = exponent, .type = put.type};
  packed.shorten(put.packed_bytes);
  return packed;
}

Payload unpack_image(Bytes payload, ImageFormat format) {
  if (!format.is_packed()) return Payload(payload);
  const Action put = as_put(format, payload);
  Payload image = Payload::allocate(put.bytes);
  Unpacker(put, payload).copy_to(image.storage(), put.bytes);
  return image;
}

}  // namespace ferry::wire
