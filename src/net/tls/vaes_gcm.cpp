// AES-128-GCM (NIST SP 800-38D) in vectors of 256 bits, for processors that have vector AES but no AVX-512, such as
// Zen 3. Neither library has code for those. No branch and no address depends on a key or on the data.
// journal/vector-gcm.md has the measurements.
//
// The hash works on blocks with their bytes reversed, and with its key multiplied by x, as in Gueron and Kounavis,
// "Intel Carry-Less Multiplication Instruction and its Usage for Computing the GCM Mode". Counters are reversed too.
#include "net/tls/cipher.h"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>

#include <algorithm>
#include <cstring>

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2,aes,pclmul,vaes,vpclmulqdq"))), apply_to = function)
#else
#pragma GCC push_options
#pragma GCC target("avx2,aes,pclmul,vaes,vpclmulqdq")
#endif

namespace ferry {
namespace {

// NOLINTBEGIN(portability-simd-intrinsics)
using Block = __m128i;
using Pair = __m256i;  // Of blocks.
constexpr std::size_t kRounds = 10, kPairs = 8, kStride = kPairs * sizeof(Pair);

Block block_at(const std::byte* at) { return _mm_loadu_si128(reinterpret_cast<const Block*>(at)); }
Pair pair_at(const std::byte* at) { return _mm256_loadu_si256(reinterpret_cast<const Pair*>(at)); }
void put(std::byte* at, Block block) { _mm_storeu_si128(reinterpret_cast<Block*>(at), block); }
void put(std::byte* at, Pair pair) { _mm256_storeu_si256(reinterpret_cast<Pair*>(at), pair); }

Pair twice(Block block) { return _mm256_broadcastsi128_si256(block); }
Pair alone(Block block) { return _mm256_zextsi128_si256(block); }
Block first(Pair pair) { return _mm256_castsi256_si128(pair); }
Pair halves_swapped(Pair pair) { return _mm256_shuffle_epi32(pair, 0x4e); }
Pair reversed(Pair pair) {
  return _mm256_shuffle_epi8(pair, twice(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)));
}
Block reversed(Block block) { return first(reversed(alone(block))); }

// ---- The hash's field ----

Block polynomial() { return _mm_set_epi32(int(0xc2000000), 0, 0, 1); }

Block times_x(Block block) {
  const Block carry = _mm_srai_epi32(_mm_shuffle_epi32(block, 0xff), 31);
  return _mm_slli_epi64(block, 1) ^ _mm_slli_si128(_mm_srli_epi64(block, 63), 8) ^ (carry & polynomial());
}

// What Karatsuba's method needs of a factor.
struct Factor {
  Pair whole, sum_of_halves;
};
Factor factor_of(Pair pair) { return {pair, pair ^ halves_swapped(pair)}; }

// A sum of products, which is reduced only once.
struct Products {
  Pair lows, middles, highs;
};

void add_product(Products& sum, Pair pair, const Factor& factor) {
  sum.lows ^= _mm256_clmulepi64_epi128(pair, factor.whole, 0x00);
  sum.highs ^= _mm256_clmulepi64_epi128(pair, factor.whole, 0x11);
  sum.middles ^= _mm256_clmulepi64_epi128(pair ^ halves_swapped(pair), factor.sum_of_halves, 0x00);
  asm(""
      : "+x"(sum.lows), "+x"(sum.middles), "+x"(sum.highs));  // Or the compiler adds last, and runs out of registers.
}

Pair folded(Pair pair) { return halves_swapped(pair) ^ _mm256_clmulepi64_epi128(twice(polynomial()), pair, 0x01); }

Block reduced(const Products& sum) {
  const Pair both = sum.highs ^ folded(sum.middles ^ sum.lows ^ sum.highs ^ folded(sum.lows));
  return first(both) ^ _mm256_extracti128_si256(both, 1);
}

Block product(Block a, Block b) {
  Products sum{};
  add_product(sum, alone(a), factor_of(alone(b)));
  return reduced(sum);
}

// ---- The mode ----

template <int kRoundConstant>
Block next_round_key(Block key) {
  const Block word = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, kRoundConstant), 0xff);
  key ^= _mm_slli_si128(key, 4);
  return key ^ _mm_slli_si128(key, 8) ^ word;
}

class VaesCipher final : public Cipher {
 public:
  VaesCipher(const Key& key, Use use) : use_(use) {
    expand<0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36>(block_at(key.data()));
    Block power = keys_.hash = times_x(reversed(encrypted(_mm_setzero_si128())));
    for (std::size_t pair = kPairs; pair-- > 0;) {
      const Block next = product(power, keys_.hash);
      keys_.powers[pair] = factor_of(_mm256_set_m128i(power, next));
      power = product(next, keys_.hash);
    }
  }
  ~VaesCipher() override {
    explicit_bzero(&keys_, sizeof keys_);
    explicit_bzero(&record_, sizeof record_);
  }

  void begin(const Nonce& nonce, Bytes header) override {
    std::array<std::byte, sizeof(Block)> counter{};
    std::ranges::copy(nonce, counter.begin());
    counter.back() = std::byte{1};
    record_ = Record();
    record_.header_bytes = header.size();
    record_.counter = reversed(block_at(counter.data()));
    record_.mask_of_tag = next_pad();
    for (std::size_t at = 0; at < header.size(); at += sizeof(Block))
      hash_padded(header.subspan(at, std::min(sizeof(Block), header.size() - at)));
  }

  void update(std::byte* to, Bytes from) override {
    while (!from.empty()) {
      const std::size_t done = step(to, from);
      to += done;
      from = from.subspan(done);
      record_.bytes += done;
    }
  }

  bool seal(std::byte* tag) override {
    put(tag, finish());
    return true;
  }

  bool verify(const std::byte* tag) override {
    const Block difference = finish() ^ block_at(tag);
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  struct Keys {
    Pair rounds[kRounds + 1];
    Block hash;
    Factor powers[kPairs];  // Of that, for each pair of a stride: from the 16th down to the first.
  };
  struct Record {
    Block counter, mask_of_tag, hash;
    // Of a block that has been begun: the ciphertext so far, and then what is left of its pad.
    std::array<std::byte, sizeof(Block)> open_block;
    std::uint64_t header_bytes, bytes;
  };

  template <int... kRoundConstants>
  void expand(Block key) {
    Pair* round = keys_.rounds;
    *round = twice(key);
    ((key = next_round_key<kRoundConstants>(key), *++round = twice(key)), ...);
  }

  Block encrypted(Block block) const {
    block ^= first(keys_.rounds[0]);
    for (std::size_t round = 1; round < kRounds; ++round) block = _mm_aesenc_si128(block, first(keys_.rounds[round]));
    return _mm_aesenclast_si128(block, first(keys_.rounds[kRounds]));
  }

  Block next_pad() {
    const Block pad = encrypted(reversed(record_.counter));
    record_.counter = _mm_add_epi32(record_.counter, _mm_set_epi32(0, 0, 0, 1));
    return pad;
  }

  void hash(Block block) { record_.hash = product(record_.hash ^ reversed(block), keys_.hash); }
  void hash_padded(Bytes some) {
    std::array<std::byte, sizeof(Block)> block{};
    std::ranges::copy(some, block.begin());
    hash(block_at(block.data()));
  }

  Block finish() {
    if (const std::size_t begun = record_.bytes % sizeof(Block)) hash_padded(Bytes(record_.open_block).first(begun));
    hash(reversed(_mm_set_epi64x(std::int64_t(8 * record_.header_bytes), std::int64_t(8 * record_.bytes))));
    return reversed(record_.hash) ^ record_.mask_of_tag;
  }

  // Takes the largest unit that fits, and returns how many bytes that was.
  std::size_t step(std::byte* to, Bytes from) {
    if (record_.bytes % sizeof(Block) != 0 || from.size() < sizeof(Block)) return take_byte(to, from.front()), 1;
    if (from.size() < kStride) return take_block(to, block_at(from.data())), sizeof(Block);
    const std::size_t bytes = from.size() / kStride * kStride;
    if (use_ == Use::encrypt)
      encrypt_strides(to, from.data(), bytes);
    else
      decrypt_strides(to, from.data(), bytes);
    return bytes;
  }

  void take_byte(std::byte* to, std::byte in) {
    const std::size_t at = record_.bytes % sizeof(Block);
    if (at == 0) put(record_.open_block.data(), next_pad());
    const std::byte out = in ^ record_.open_block[at];
    *to = out;
    record_.open_block[at] = use_ == Use::encrypt ? out : in;
    if (at + 1 == sizeof(Block)) hash(block_at(record_.open_block.data()));
  }

  void take_block(std::byte* to, Block in) {
    const Block out = in ^ next_pad();
    put(to, out);
    hash(use_ == Use::encrypt ? out : in);
  }

  // Each stride hashes the one before, whose ciphertext is ready.
  void encrypt_strides(std::byte* to, const std::byte* from, std::size_t bytes) {
    take_stride<false>(to, from, nullptr);
    for (std::size_t at = kStride; at < bytes; at += kStride) take_stride<true>(to + at, from + at, to + at - kStride);
    Products sum{};
    for (std::size_t pair = 0; pair < kPairs; ++pair) add_pair(sum, to + bytes - kStride, pair);
    record_.hash = reduced(sum);
  }

  void decrypt_strides(std::byte* to, const std::byte* from, std::size_t bytes) {
    for (std::size_t at = 0; at < bytes; at += kStride) take_stride<true>(to + at, from + at, from + at);
  }

  [[gnu::always_inline]] void add_pair(Products& sum, const std::byte* stride, std::size_t pair) const {
    const Pair blocks = reversed(pair_at(stride + pair * sizeof(Pair)));
    add_product(sum, pair == 0 ? blocks ^ alone(record_.hash) : blocks, keys_.powers[pair]);
  }

  // The rounds of AES take turns with the hash, so that the processor works on both at once. The pair that needs the
  // last stride's hash comes last.
  template <bool kHashes>
  [[gnu::always_inline]] void take_stride(std::byte* to, const std::byte* from, const std::byte* hashed) {
    Pair pads[kPairs];
    Pair counters = _mm256_add_epi32(twice(record_.counter), _mm256_set_epi32(0, 0, 0, 1, 0, 0, 0, 0));
#pragma GCC unroll 8
    for (Pair& pad : pads) {
      pad = reversed(counters) ^ keys_.rounds[0];
      counters = _mm256_add_epi32(counters, twice(_mm_set_epi32(0, 0, 0, 2)));
    }
    record_.counter = first(counters);
    Products sum{};
#pragma GCC unroll 9
    for (std::size_t round = 1; round < kRounds; ++round) {
#pragma GCC unroll 8
      for (Pair& pad : pads) pad = _mm256_aesenc_epi128(pad, keys_.rounds[round]);
      if (kHashes && round <= kPairs) add_pair(sum, hashed, kPairs - round);
#pragma GCC unroll 8
      for (Pair& pad : pads) asm volatile("" : "+x"(pad) : : "memory");  // The compiler must keep that order.
    }
    if (kHashes) record_.hash = reduced(sum);
#pragma GCC unroll 8
    for (std::size_t pair = 0; pair < kPairs; ++pair) {
      const std::size_t at = pair * sizeof(Pair);
      put(to + at, _mm256_aesenclast_epi128(pads[pair], keys_.rounds[kRounds] ^ pair_at(from + at)));
    }
  }

  Keys keys_{};
  Record record_{};
  const Use use_;
};
// NOLINTEND(portability-simd-intrinsics)

}  // namespace
}  // namespace ferry

#ifdef __clang__
#pragma clang attribute pop
#else
#pragma GCC pop_options
#endif

namespace ferry {
namespace {

// __builtin_cpu_supports also asks whether the kernel saves the vectors, but not every compiler's knows VAES.
bool has_vaes() {
  static const bool has_all = [] {
    unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
           __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ecx & bit_VAES) != 0 && (ecx & bit_VPCLMULQDQ) != 0;
  }();
  return has_all;
}

}  // namespace

bool has_vaes_without_avx512() { return has_vaes() && !__builtin_cpu_supports("avx512f"); }

std::unique_ptr<Cipher> make_vaes_cipher(const Cipher::Key& key, Cipher::Use use) {
  return has_vaes() ? std::make_unique<VaesCipher>(key, use) : nullptr;
}

}  // namespace ferry

#else

namespace ferry {

bool has_vaes_without_avx512() { return false; }
std::unique_ptr<Cipher> make_vaes_cipher(const Cipher::Key& /*key*/, Cipher::Use /*use*/) { return nullptr; }

}  // namespace ferry

#endif
