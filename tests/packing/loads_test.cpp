// A rank may store aligned words through a pointer while they are being read. Here it does so after every instruction
// of the reader, which is compiled at several levels of optimisation.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <vector>

#include "memory/ops/load_whole.h"
#include "memory/ops/packing.h"
#include "wire/payload.h"

namespace ferry {
namespace {

constexpr std::size_t kGroup = packing::kGroupLength;
alignas(64) std::array<double, 3 * kGroup + 7> segment;
std::span<double> busy;
std::array<double, 2> values;
std::uint64_t steps;

void store_words(int /*signal*/) { std::ranges::fill(busy, values[scramble(++steps) % 2]); }

class Loads : public testing::Test {
 protected:
  void SetUp() override {
#if !defined(__x86_64__) || defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "it needs the trap flag, and code without a sanitizer";
#endif
    std::signal(SIGTRAP, store_words);
    segment = {};
    values = {1.0 / 3, -1e-7 / 7};
  }
  void TearDown() override { std::signal(SIGTRAP, SIG_DFL); }

  [[gnu::noinline]] static void toggle_trap_flag() {
#ifdef __x86_64__
    asm volatile("pushfq; xorq $0x100, (%%rsp); popfq" ::: "memory", "cc");
#endif
  }

  [[gnu::noinline]] static void while_stored_to(std::span<double> words, auto read) {
    busy = words;
    store_words(0);
    toggle_trap_flag();
    read();
    toggle_trap_flag();
  }

  static void expect_whole(std::span<const double> words) {
    EXPECT_EQ(std::ranges::count(words, values[0]) + std::ranges::count(words, values[1]), std::ssize(words));
  }

  static void expect_packed_whole(std::size_t first, std::size_t count) {
    const Bytes image = std::as_bytes(std::span(segment));
    Action put = as_packable({.bytes = static_cast<std::uint32_t>(image.size()), .verb = Verb::put}, -10);
    std::vector<std::byte> packed(image.size());
    bool is_packed = false;
    while_stored_to({&segment[first], count}, [&] { is_packed = pack(put, image.data(), packed.data()); });
    ASSERT_TRUE(is_packed);
    std::vector<double> got(segment.size());
    Unpacker(put, Bytes(packed).first(put.packed_bytes)).copy_to(reinterpret_cast<std::byte*>(got.data()), put.bytes);
    expect_whole({&got[first], count});
  }
};

TEST_F(Loads, AGroupThatDoesNotPackKeepsItsWordsWhole) { expect_packed_whole(kGroup, 32); }

TEST_F(Loads, AShortLastRowKeepsItsWordsWhole) {
  values = {1'234'567.125, -7'654'321.5};  // Any mixture of their high bytes packs too.
  expect_packed_whole(3 * kGroup, 7);
}

TEST_F(Loads, AGetKeepsItsWordsWhole) {
  std::vector<double> got(32);
  const MutableBytes to = std::as_writable_bytes(std::span(got));
  const Bytes from = std::as_bytes(std::span(segment));
  while_stored_to({segment.data(), got.size()}, [&] { load_whole(to.data(), from.data(), to.size()); });
  expect_whole(got);
}

TEST_F(Loads, AReplyThatMustWaitKeepsItsWordsWhole) {
  Payload kept;
  while_stored_to({segment.data(), 32}, [&] { kept = Payload(std::as_bytes(busy)).keep(); });
  expect_whole(load_all<double>(kept.bytes()));
}

}  // namespace
}  // namespace ferry
