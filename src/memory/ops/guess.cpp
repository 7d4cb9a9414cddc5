#include "memory/ops/guess.h"

#include <algorithm>

#include "base/data/checksum.h"
#include "base/debug/check.h"
#include "base/debug/plant.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace ferry {
namespace {

using Word = std::uint64_t;
using Rounds = std::array<Word, 2>;  // The second has the same key, shifted by a word.
constexpr std::size_t kChunkBytes = 4 * KiB, kMostChunks = kMaxPayload / kChunkBytes;

Word product_of_halves(Word data, Word key) {
  return Word{std::uint32_t(data + key)} * std::uint32_t((data >> 32) + (key >> 32));
}

// Zeros fill the last word up. Only bytes of equal length are ever compared.
void add_words(Bytes bytes, const Word* key, Rounds& sums) {
  const auto add = [&](Word word) {
    sums[0] += product_of_halves(word, key[0]);
    sums[1] += product_of_halves(word, *++key);
  };
  for (; bytes.size() >= sizeof(Word); bytes = bytes.subspan(sizeof(Word))) add(load<Word>(bytes.data()));
  if (bytes.empty()) return;
  Word last = 0;
  std::memcpy(&last, bytes.data(), bytes.size());
  add(last);
}

#ifdef __x86_64__
// The same, for as many bytes as fill whole vectors. Returns how many those are.
[[gnu::target("avx2")]] std::size_t add_vectors(Bytes bytes, const Word* key, Rounds& sums) {
  __m256i first = _mm256_setzero_si256(), second = first;
  const std::size_t whole = bytes.size() / sizeof first * sizeof first;
  for (std::size_t at = 0; at < whole; at += sizeof first, key += sizeof first / sizeof(Word)) {
    const __m256i data = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&bytes[at]));
    const __m256i a = _mm256_add_epi32(data, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(key)));
    const __m256i b = _mm256_add_epi32(data, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(key + 1)));
    first = _mm256_add_epi64(first, _mm256_mul_epu32(a, _mm256_srli_epi64(a, 32)));
    second = _mm256_add_epi64(second, _mm256_mul_epu32(b, _mm256_srli_epi64(b, 32)));
  }
  for (int part = 0; part < 4; ++part) sums[0] += first[part], sums[1] += second[part];
  return whole;
}
#endif

Rounds hash_chunk(Bytes chunk, const Word* key) {
  Rounds sums{};
  std::size_t done = 0;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) done = add_vectors(chunk, key, sums);
#endif
  add_words(chunk.subspan(done), key + done / sizeof(Word), sums);
  return sums;
}

// The chunks' sums depend on the key, so nobody can choose them, and a checksum is enough to shorten them.
Rounds fingerprint_of(Bytes bytes, Word seed) {
  FERRY_CHECK(bytes.size() <= kMaxPayload);
  std::array<Word, kChunkBytes / sizeof(Word) + 1> key;
  for (Word& word : key) word = scramble(seed += 0x9e3779b97f4a7c15);
  std::array<std::array<Word, kMostChunks>, 2> sums{};
  for (std::size_t at = 0; at < bytes.size(); at += kChunkBytes) {
    const Rounds chunk = hash_chunk(bytes.subspan(at, std::min(kChunkBytes, bytes.size() - at)), key.data());
    sums[0][at / kChunkBytes] = chunk[0], sums[1][at / kChunkBytes] = chunk[1];
  }
  return {checksum_of(bytes_of(sums[0])), checksum_of(bytes_of(sums[1]))};
}

}  // namespace

// A get of bytes has no other use for a receipt.
void attach_guess(Action& get, Bytes guess, std::uint64_t seed) {
  const Rounds print = fingerprint_of(guess, seed);
  get.flags |= Action::conditional;
  get.receipt = {
      .task = print[0], .first = std::uint32_t(seed), .window = std::uint32_t(seed >> 32), .check = print[1]};
}

bool has_guessed(const Action& get, Bytes data) {
  if (!get.has(Action::conditional) || data.size() != get.bytes) return false;
  const Receipt& guess = get.receipt;
  return planted(Bug::guess_is_not_compared) ||
         fingerprint_of(data, Word{guess.window} << 32 | guess.first) == Rounds{guess.task, guess.check};
}

}  // namespace ferry
