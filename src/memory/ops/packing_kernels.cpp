// This file is compiled once for each instruction set. It must use no inline function from a header: the linker could
// pick this file's copy for processors that cannot run it.
#include "memory/ops/packing_kernels.h"

#ifndef FERRY_INSTRUCTION_SET
#define FERRY_INSTRUCTION_SET portable
#endif

namespace ferry::packing {
namespace {

#if defined(__AVX512F__)
constexpr std::size_t kVectorBytes = 64;
#elif defined(__AVX2__)
constexpr std::size_t kVectorBytes = 32;
#else
constexpr std::size_t kVectorBytes = 16;
#endif
constexpr std::size_t kParts = kRowBytes / kVectorBytes;  // The vectors in a row.

template <class Vector>
Vector load_part(const std::byte* rows, std::size_t row, std::size_t part) {
  Vector vector;
  __builtin_memcpy(&vector, rows + row * kRowBytes + part * kVectorBytes, sizeof vector);
  return vector;
}

// For numbers that may be changing. The compiler may neither split this load nor repeat it.
template <class Vector>
Vector load_once(const std::byte* vectors, std::size_t index) {
  typedef std::uint64_t Unaligned __attribute__((vector_size(kVectorBytes), aligned(1), may_alias));
  return Vector(*reinterpret_cast<const volatile Unaligned*>(vectors + index * kVectorBytes));
}

template <class Vector>
void store_part(std::byte* rows, std::size_t row, std::size_t part, Vector vector) {
  __builtin_memcpy(rows + row * kRowBytes + part * kVectorBytes, &vector, sizeof vector);
}

template <class Number, class Word, unsigned kMantissaBits>
struct Codec {
  typedef Number Numbers __attribute__((vector_size(kVectorBytes)));
  typedef Word Words __attribute__((vector_size(kVectorBytes)));

  static constexpr unsigned kWordBits = 8 * sizeof(Word), kLength = kVectorBytes / sizeof(Word);
  static constexpr Word kMantissa = (Word{1} << kMantissaBits) - 1, kSign = Word{1} << (kWordBits - 1);
  static constexpr Word kQuietNaN = ~kSign & ~(kMantissa >> 1);

  static Words repeat(Word word) { return Words{} + word; }
  static Numbers offset_for(Word coarse) { return Numbers(repeat(coarse | Word{1} << (kMantissaBits - 1))); }
  static unsigned bits_in(std::uint64_t value) { return value == 0 ? 0 : 64 - __builtin_clzll(value); }

  // A number has a code if its sum with the offset has the sign and the exponent of `coarse`.
  template <bool kKeepBits>
  static bool encode(const std::byte* numbers, std::size_t rows, Word coarse, std::byte* codes, Frame& frame) {
    const Numbers offset = offset_for(coarse);
    const Word first = Words(load_once<Numbers>(numbers, 0) + offset)[0];
    Numbers least[2], most[2];  // Two of each, since one comparison would have to wait for the last.
    least[0] = least[1] = most[0] = most[1] = Numbers(repeat(first));
    Words varying{}, changed{};
    const auto take = [&](std::size_t vector, int side) {
      const Numbers x = load_once<Numbers>(numbers, vector), y = x + offset;
      store_part(codes, 0, vector, y);
      least[side] = least[side] < y ? least[side] : y;
      most[side] = most[side] > y ? most[side] : y;
      varying |= Words(y) ^ first;
      if constexpr (kKeepBits) changed |= Words(y - offset) ^ Words(x);
    };
    const std::size_t vectors = rows * kParts;
    for (std::size_t vector = 0; vector + 1 < vectors; vector += 2) {
      take(vector, 0);
      take(vector + 1, 1);
    }
    if (vectors % 2 != 0) take(vectors - 1, 0);

    const Words lows = Words(least[0] < least[1] ? least[0] : least[1]);
    const Words highs = Words(most[0] > most[1] ? most[0] : most[1]);
    Word low = first, high = first, any_varying = 0, any_changed = 0;
    for (unsigned i = 0; i < kLength; ++i) {
      low = lows[i] < low ? lows[i] : low;
      high = highs[i] > high ? highs[i] : high;
      any_varying |= varying[i];
      any_changed |= changed[i];
    }
    if (((first ^ coarse) | any_varying) > kMantissa || any_changed != 0) return false;
    const unsigned shift = any_varying == 0 ? 0 : __builtin_ctzll(any_varying);
    frame = {low & kMantissa, bits_in((high - low) >> shift), shift};
    return true;
  }

  static bool encode(const std::byte* numbers, std::size_t rows, std::uint64_t coarse, bool keep_bits, std::byte* codes,
                     Frame& frame) {
    return keep_bits ? encode<true>(numbers, rows, coarse, codes, frame)
                     : encode<false>(numbers, rows, coarse, codes, frame);
  }

  static void pack(const std::byte* codes, std::size_t rows, Frame frame, std::byte* fields) {
    Words pending[kParts] = {};
    std::size_t stored = 0;
    unsigned used = 0;  // Bits of `pending`.
    for (std::size_t row = 0; row < rows; ++row) {
      Words field[kParts];
      for (std::size_t part = 0; part < kParts; ++part) {
        field[part] = ((load_part<Words>(codes, row, part) & kMantissa) - Word(frame.least)) >> frame.shift;
        pending[part] |= field[part] << used;
      }
      used += frame.width;
      if (used < kWordBits) continue;
      used -= kWordBits;
      for (std::size_t part = 0; part < kParts; ++part) {
        store_part(fields, stored, part, pending[part]);
        pending[part] = field[part] >> (frame.width - used);
      }
      ++stored;
    }
    if (used > 0)
      for (std::size_t part = 0; part < kParts; ++part) store_part(fields, stored, part, pending[part]);
  }

  // Calls visit(row, part, Numbers). Whatever the fields hold, each number is a finite multiple of the quantum.
  template <class Visit>
  static void decode(const std::byte* fields, std::size_t rows, Frame frame, Word coarse, Visit visit) {
    alignas(kRowBytes) static constexpr std::byte kNoFields[kRowBytes] = {};
    if (frame.width == 0) fields = kNoFields;
    const Numbers offset = offset_for(coarse);
    const Word mask = (Word{1} << frame.width) - 1;
    for (std::size_t row = 0; row < rows; ++row) {
      // A field lies in one word or in two. In the first case, what is added to it here is masked off again.
      const unsigned start = row * frame.width, skip = start % kWordBits;
      const unsigned first = start / kWordBits, last = first + (skip + frame.width > kWordBits);
      for (std::size_t part = 0; part < kParts; ++part) {
        const Words low = load_part<Words>(fields, first, part) >> skip;
        const Words high = load_part<Words>(fields, last, part) << (-skip % kWordBits);
        const Words code = (((low | high) & mask) << frame.shift) + Word(frame.least);
        visit(row, part, Numbers((code & kMantissa) | coarse) - offset);
      }
    }
  }

  static void unpack(const std::byte* fields, std::size_t rows, Frame frame, std::uint64_t coarse, std::byte* numbers) {
    decode(fields, rows, frame, coarse,
           [=](std::size_t row, std::size_t part, Numbers x) { store_part(numbers, row, part, x); });
  }

  // The steps of add_exactly in arithmetic.cpp, but for the rounding of the terms, which has been done.
  static bool add(const std::byte* fields, std::size_t rows, Frame frame, std::uint64_t coarse_bits, std::byte* sums) {
    constexpr std::size_t kRowsAhead = 32;
    const Word coarse = coarse_bits;
    const Numbers limit = Numbers(repeat(coarse));
    Words in_range = ~Words{};
    decode(fields, rows, frame, coarse, [&](std::size_t row, std::size_t part, Numbers term) {
      if (part == 0) __builtin_prefetch(sums + (row + kRowsAhead) * kRowBytes, 1);
      const Words old = load_part<Words>(sums, row, part);
      const Numbers shift = Numbers(old & ~kSign) < limit ? Numbers((old & kSign) | coarse) : Numbers{};
      const Numbers sum = ((Numbers(old) + shift) - shift) + term;
      in_range = Numbers(Words(sum) & ~kSign) < limit + limit ? in_range : Words{};
      store_part(sums, row, part, sum == sum ? sum : Numbers(repeat(kQuietNaN)));
    });
    for (unsigned i = 0; i < kLength; ++i)
      if (in_range[i] == 0) return false;
    return true;
  }

  static constexpr Kernels kernels() { return {encode, pack, unpack, add}; }
};

}  // namespace

#define FERRY_QUOTE(name) #name
#define FERRY_NAME_OF(name) FERRY_QUOTE(name)
const InstructionSet FERRY_INSTRUCTION_SET{FERRY_NAME_OF(FERRY_INSTRUCTION_SET),
                                           Codec<float, std::uint32_t, 23>::kernels(),
                                           Codec<double, std::uint64_t, 52>::kernels()};

}  // namespace ferry::packing
