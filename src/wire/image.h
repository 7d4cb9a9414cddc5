// An image is some bytes of a segment on their way out of it: in the reply to a get, or in a repair. One that comes
// from a segment with a quantum may be packed, just like a put of those bytes (memory/ops/packing.h). It keeps every
// bit.
#pragma once

#include "wire/payload.h"

namespace ferry::wire {

// The reader of fewer bytes waits for the round trip, and not for them.
inline constexpr std::size_t kPackImagesFrom = 4 * KiB;

// The quantum of a segment whose images are to be packed.
struct Quantum {
  std::int32_t exponent = 0;
  std::uint32_t is_set = 0;
};

// How the payload of a message holds an image. All zero means as it is.
struct ImageFormat {
  std::uint32_t unpacked_bytes = 0;
  std::int16_t quantum_exponent = 0;
  std::uint16_t type = 0;

  bool is_packed() const { return unpacked_bytes != 0; }
  std::size_t image_bytes(Bytes payload) const { return is_packed() ? unpacked_bytes : payload.size(); }
  bool is_valid(Bytes payload) const;
};

// Returns the image as it is, unless the quantum is set and packing pays. Then it sets the format.
Payload pack_image(Payload image, Quantum quantum, ImageFormat& format);
// The format must be valid. The result may be a view of the payload.
Payload unpack_image(Bytes payload, ImageFormat format);

}  // namespace ferry::wire
