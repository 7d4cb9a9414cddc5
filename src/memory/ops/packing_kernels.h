// The inner loops of packing.h, which work on one group of numbers.
//
// A group is laid out in rows of 64 bytes, so a row has 8 doubles or 16 floats. Each of those columns is packed into a
// stream of bits of its own, and the streams lie side by side, word by word. So one instruction packs a whole row, and
// the bytes do not depend on how wide the processor's vectors are.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ferry::packing {

inline constexpr std::size_t kGroupLength = 512, kRowBytes = 64;

// A number x is packed as its *code*: the mantissa of x + 1.5 * coarse, where `coarse` is the power of two at which
// floating-point numbers are one quantum apart. That one addition rounds x to the quantum and counts the quanta.
// Each code of a group is least + (field << shift), and only the fields, of `width` bits each, are stored.
struct Frame {
  std::uint64_t least;
  unsigned width, shift;
};

// For one type and one instruction set. `coarse` is given as its bits. The rounding mode must be the default.
struct Kernels {
  // Reads each number once, and stores the codes. Fails if a number has none: it is too large, or is not finite, or
  // must `keep_bits` and is no multiple of the quantum.
  bool (*encode)(const std::byte* numbers, std::size_t rows, std::uint64_t coarse, bool keep_bits, std::byte* codes,
                 Frame& frame);
  void (*pack)(const std::byte* codes, std::size_t rows, Frame frame, std::byte* fields);
  void (*unpack)(const std::byte* fields, std::size_t rows, Frame frame, std::uint64_t coarse, std::byte* numbers);
  // As unpack and then add_elements.
  bool (*add)(const std::byte* fields, std::size_t rows, Frame frame, std::uint64_t coarse, std::byte* sums);
};

struct InstructionSet {
  const char* name;
  Kernels floats, doubles;
};
extern const InstructionSet portable, avx2, avx512f;  // The last two exist only on x86-64.

}  // namespace ferry::packing
