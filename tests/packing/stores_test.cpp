// A rank may watch a flag through a pointer, and clear it as soon as it is raised. So a write must store each aligned
// element once, and whole. Here such a watcher runs after every instruction of the write.
#include <gtest/gtest.h>

#include <csignal>

#include "memory/ops/arithmetic.h"
#include "memory/ops/packing.h"

namespace ferry {
namespace {

// No byte that is written is kCleared.
constexpr std::byte kCleared{0xee};
alignas(64) std::byte segment[5 * KiB];
std::byte seen[sizeof segment];
std::size_t first, end;  // Of the write.
int stored_again, torn;

void watch(int) {
  for (const std::size_t size : {4, 8})
    for (std::size_t at = round_up(first, size); at + size <= end; at += size)
      torn += (segment[at] == kCleared) != (segment[at + size - 1] == kCleared);
  for (std::size_t at = first; at < end; ++at) {
    if (segment[at] == kCleared) continue;
    stored_again += seen[at] != kCleared;
    seen[at] = std::exchange(segment[at], kCleared);
  }
}

class Stores : public testing::Test {
 protected:
  void SetUp() override {
#if !defined(__x86_64__) || defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "it needs the trap flag, and code without a sanitizer";
#endif
    std::signal(SIGTRAP, watch);
  }
  void TearDown() override { std::signal(SIGTRAP, SIG_DFL); }

  [[gnu::noinline]] static void toggle_trap_flag() {
#ifdef __x86_64__
    asm volatile("pushfq; xorq $0x100, (%%rsp); popfq" ::: "memory", "cc");
#endif
  }

  static void expect_stored_once(const Action& write, Bytes payload, Bytes expected) {
    SCOPED_TRACE(testing::Message() << write.bytes << " bytes at " << write.offset);
    std::ranges::fill(segment, kCleared);
    std::ranges::fill(seen, kCleared);
    first = write.offset, end = first + write.bytes;
    stored_again = torn = 0;
    toggle_trap_flag();
    apply(write, payload, segment);
    toggle_trap_flag();
    EXPECT_EQ(stored_again, 0);
    EXPECT_EQ(torn, 0);
    EXPECT_TRUE(std::ranges::equal(Bytes(seen + first, seen + end), expected));
    EXPECT_EQ(std::ranges::count(segment, kCleared), std::ssize(segment)) << "it has stored beyond its ends";
  }

  // Calls visit(offset, bytes).
  static void for_each_range(auto visit) {
    for (const std::uint64_t offset : {0, 1, 4, 8, 14})
      for (const std::uint32_t bytes : {1, 4, 8, 12, 16, 24, 32, 63, 100, 300}) visit(offset, bytes);
  }
};

TEST_F(Stores, APutStoresEachElementOnce) {
  for_each_range([](std::uint64_t offset, std::uint32_t bytes) {
    std::vector<std::byte> data(bytes);
    for (std::size_t at = 0; at < bytes; ++at) data[at] = std::byte(at % 101);
    expect_stored_once({.offset = offset, .bytes = bytes, .verb = Verb::put}, data, data);
  });
}

TEST_F(Stores, AFillStoresEachElementOnce) {
  for (const int step : {0, 1})
    for_each_range([step](std::uint64_t offset, std::uint32_t bytes) {
      Pattern pattern;
      for (std::size_t at = 0; at < pattern.size(); ++at) pattern[at] = std::byte(at * step);
      std::vector<std::byte> data(bytes);
      for (std::size_t at = 0; at < bytes; ++at) data[at] = pattern[at % pattern.size()];
      expect_stored_once({.offset = offset, .bytes = bytes, .verb = Verb::put, .flags = Action::fill}, pattern, data);
    });
}

TEST_F(Stores, APackedPutStoresEachElementOnce) {
  for (const std::uint64_t offset : {0, 4}) {
    std::vector<float> numbers(2 * packing::kGroupLength + 3, 1);
    numbers[packing::kGroupLength] = 0.5;  // So the second group stays as it is.
    const Bytes data = std::as_bytes(std::span(numbers));
    Action put = as_packable({.offset = offset, .bytes = std::uint32_t(data.size()), .verb = Verb::put}, 0);
    std::vector<std::byte> payload(data.size());
    ASSERT_TRUE(pack(put, data.data(), payload.data()));
    expect_stored_once(put, Bytes(payload).first(put.payload_bytes()), data);
  }
}

}  // namespace
}  // namespace ferry
