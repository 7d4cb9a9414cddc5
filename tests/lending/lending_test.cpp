// A sealed reply that the kernel was lent must keep its bytes when its segment is freed and the memory is used again.
// That depends on what the kernel does with a hole punched into the node's file, so it is tried on the real one.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <fstream>

#include "server.h"

namespace ferry {
namespace {

constexpr SegmentId kSealed{1}, kBefore{2}, kNext{3};
// More than one step of the heap's sweeping, and with a tail that shares its huge page with the next segment.
constexpr std::uint64_t kWhole = 3 * kHugePageBytes, kBytes = kWhole + 1 * MiB, kSmall = 512 * KiB;
constexpr int kCollapse = 25;

enum class Pages { small, as_reserved, collapsed, collapsed_late, split, split_late };
const char* const kNames[] = {"Small", "AsReserved", "Collapsed", "CollapsedLate", "Split", "SplitLate"};

std::byte byte_at(std::uint64_t offset) { return std::byte(1 + offset % 251); }

bool has_old_bytes(const Server::Reply& reply) {
  std::uint64_t offset = reply.offset;
  return std::ranges::all_of(Server::read(reply), [&](std::byte byte) { return byte == byte_at(offset++); });
}

std::uint64_t huge_pages_mapped() {
  std::ifstream file("/proc/self/smaps_rollup");
  for (std::string word; file >> word && word != "ShmemPmdMapped:";) continue;
  std::uint64_t kib = 0;
  file >> kib;
  return kib * KiB / kHugePageBytes;
}

class Lending : public testing::Test {
 protected:
  void TearDown() override { prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0); }

  void fill(bool reserved) {
    server.define(kBefore, kSmall);
    base = server.define(kSealed, kBytes);
    if (reserved) server.reserve(kSealed, kBytes);
    for (std::uint64_t at = 0; at < kBytes; ++at) base[at] = byte_at(at);
    // Small segments fill the gap before it, until one comes to lie behind it.
    for (std::uint32_t id = raw(kNext) + 1; id < raw(kNext) + 16; ++id)
      if (server.define(SegmentId{id}, kSmall) == base + kBytes) return;
    FAIL() << "no segment shares the last huge page";
  }

  // As khugepaged may, which knows nothing of segments.
  bool collapse() { return madvise(base, kWhole + kHugePageBytes, kCollapse) == 0; }
  // The kernel splits a huge page to take advice about a part of it, unless it is lent.
  void split() {
    for (std::uint64_t at = 0; at < kBytes; at += kHugePageBytes) madvise(base + at, kPageBytes, MADV_COLD);
  }

  void free_and_reuse() {
    server.drop(kSealed);
    ASSERT_EQ(server.define(kNext, kBytes), base);
    server.reserve(kNext, kBytes);
    ASSERT_EQ(std::count(base, base + kBytes, std::byte{0}), kBytes);
    std::memset(base, 0xff, kBytes);
  }

  Server server;
  std::byte* base = nullptr;
};

class LendingFrom : public Lending, public testing::WithParamInterface<Pages> {};
INSTANTIATE_TEST_SUITE_P(Pages, LendingFrom,
                         testing::Values(Pages::small, Pages::as_reserved, Pages::collapsed, Pages::collapsed_late,
                                         Pages::split, Pages::split_late),
                         [](const auto& test) { return kNames[raw(test.param)]; });

TEST_P(LendingFrom, RepliesKeepTheirBytesWhenTheMemoryIsFreedAndReused) {
  const Pages pages = GetParam();
  if (pages == Pages::small) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  fill(pages != Pages::collapsed_late);
  ASSERT_TRUE(pages != Pages::small || huge_pages_mapped() == 0);
  if (pages == Pages::collapsed || pages == Pages::split || pages == Pages::split_late)
    if (!collapse()) GTEST_SKIP() << "the kernel gives no huge pages";
  if (pages == Pages::split) {
    const std::uint64_t before = huge_pages_mapped();
    split();
    if (huge_pages_mapped() + 4 > before) GTEST_SKIP() << "the kernel did not split them";
  }

  // Every edge of a huge page, of a step of sweeping and of the segment, and across each.
  std::vector<Server::Reply> replies;
  for (std::uint64_t edge = 0; edge <= kBytes; edge += 1 * MiB)
    for (const std::uint64_t before : {0u, 8u, Server::kReplyBytes - 8, Server::kReplyBytes})
      if (edge >= before && edge - before + Server::kReplyBytes <= kBytes)
        replies.push_back(server.get(kSealed, edge - before));

  if (pages == Pages::collapsed_late) collapse();  // The kernel may refuse, or move the bytes.
  if (pages == Pages::split_late) split();
  free_and_reuse();
  for (const Server::Reply& reply : replies) {
    EXPECT_EQ(reply.lent, reply.offset + Server::kReplyBytes <= kWhole) << reply.offset;
    EXPECT_TRUE(has_old_bytes(reply)) << reply.offset;
  }
}

// The next two show that the test above could fail.

TEST_F(Lending, TheKernelReadsALoanOnlyWhenItsReceiverDoes) {
  fill(true);
  const Server::Reply reply = server.get(kSealed, 0);
  base[0] = ~base[0];
  EXPECT_FALSE(has_old_bytes(reply));
}

TEST_F(Lending, ALoanFromAHugePageThatIsSharedWouldBeSpoilt) {
  fill(true);
  if (!collapse()) GTEST_SKIP() << "the kernel gives no huge pages";
  const Server::Reply reply = server.get(kSealed, kWhole, true);
  free_and_reuse();
  EXPECT_FALSE(has_old_bytes(reply));
}

}  // namespace
}  // namespace ferry
