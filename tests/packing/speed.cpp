// Times the codec on blocks of 64 KiB, beside what it replaces. journal/packing.md has its output.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <random>

#include "base/data/checksum.h"
#include "memory/ops/arithmetic.h"
#include "memory/ops/packing.h"

using namespace ferry;

namespace {

constexpr std::size_t kBytes = 64 * KiB, kBlocks = 16384;  // Too many for any cache.

// The best of several batches, in microseconds for each call.
double time_of(auto step) {
  constexpr int kCalls = 500;
  double best = 1e9;
  for (int batch = 0; batch < 20; ++batch) {
    const auto start = std::chrono::steady_clock::now();
    for (int call = 0; call < kCalls; ++call) step();
    best = std::min(best, (std::chrono::steady_clock::now() - start).count() / 1e3 / kCalls);
  }
  return best;
}

std::byte* aligned(std::vector<std::byte>& storage) {
  return storage.data() + -reinterpret_cast<std::uintptr_t>(storage.data()) % kPageBytes;
}

}  // namespace

int main() {
  std::mt19937_64 random(1);
  std::vector<std::byte> storage((kBlocks + 3) * kBytes);
  std::byte *const terms = aligned(storage), *const staged = terms + kBytes, *const blocks = staged + kBytes;
  const auto any_block = [&] { return blocks + random() % kBlocks * kBytes; };
  const Action plain{.bytes = kBytes, .verb = Verb::accumulate, .type = FERRY_DOUBLE, .flags = Action::exact};

  std::puts("                 bytes  stage  checksum  add (cached)  add (uncached)");
  const auto report = [&](const char* name, int bits, bool packs) {
    for (std::size_t at = 0; at < kBytes; at += sizeof(double))
      std::ranges::copy(bytes_of(double(std::int64_t(random()) >> (64 - bits))), terms + at);
    Action write;
    const double stage = time_of([&] {
      write = plain;
      if (!packs || !pack(write, terms, staged)) std::memcpy(staged, terms, kBytes);
    });
    const Bytes payload(staged, write.payload_bytes());
    std::printf("%-8s %2d bits %6zu %6.2f %9.2f %13.2f %15.2f\n", name, bits, payload.size(), stage,
                time_of([&] { (void)checksum_of(payload); }), time_of([&] { apply(write, payload, blocks); }),
                time_of([&] { apply(write, payload, any_block()); }));
  };
  report("plain", 29, false);
  for (const packing::InstructionSet* set : packing::supported_instruction_sets()) {
    packing::use(*set);
    for (const int bits : {29, 54}) report(set->name, bits, true);
  }
}
