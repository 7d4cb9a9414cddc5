// Bytes whose loan was never repaid must reach a late reader unchanged, whatever becomes of their buffer.
// That depends on what the kernel does with a hole punched into the node's file, so it is tried on the real one.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <fstream>

#include "base/debug/check.h"
#include "memory/node/receive_pool.h"
#include "net/send_queue.h"
#include "net/socket.h"

namespace ferry {
namespace {

constexpr std::size_t kBytes = 64 * KiB, kBuffersInPage = kHugePageBytes / kBytes;
constexpr std::uint32_t kNodeOf[] = {0};
constexpr int kCollapse = 25, kOld = 0x11, kNew = 0xee;

enum class Pages { small, as_reserved, collapsed, collapsed_late, split, split_late };
const char* const kNames[] = {"Small", "AsReserved", "Collapsed", "CollapsedLate", "Split", "SplitLate"};

std::uint64_t huge_pages_mapped() {
  std::ifstream file("/proc/self/smaps_rollup");
  for (std::string word; file >> word && word != "ShmemPmdMapped:";) continue;
  std::uint64_t kib = 0;
  file >> kib;
  return kib * KiB / kHugePageBytes;
}

void await(const Fd& socket) {
  pollfd readable{.fd = socket.get(), .events = POLLIN};
  FERRY_CHECK(poll(&readable, 1, 60'000) == 1);
}

// A connection on which one buffer waits, unread.
class LateReader {
 public:
  LateReader(const NodeFile& file, const std::byte* buffer) {
    const Fd listener = listen_tcp({kLoopback});
    reader_ = dial_tcp(local_endpoint(listener.get()));
    await(listener);
    sender_ = accept_tcp(listener.get());
    SendQueue queue;
    FERRY_CHECK(queue.flush(sender_.get(), {buffer, kBytes}, &file) && queue.size() == 0);
  }

  bool reads_old_bytes() const {
    std::vector<unsigned char> bytes(kBytes);
    for (std::size_t at = 0; at < kBytes;) {
      await(reader_);
      const ssize_t count = recv(reader_.get(), &bytes[at], kBytes - at, 0);
      FERRY_CHECK(count > 0);
      at += count;
    }
    return std::ranges::count(bytes, kOld) == kBytes;
  }

 private:
  Fd reader_, sender_;
};

class Lending : public testing::Test {
 protected:
  void TearDown() override { prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0); }

  std::vector<ReceivePool::Buffer> take(std::size_t count, int content) {
    std::vector<ReceivePool::Buffer> buffers;
    while (buffers.size() < count) {
      buffers.push_back(pool.take(kBytes).value());
      std::memset(buffers.back().start, content, kBytes);
    }
    return buffers;
  }
  std::byte* page_of(ReceivePool::Buffer buffer) { return file.memory().at(buffer.page->start); }
  // As khugepaged may.
  bool collapse(std::byte* page) { return madvise(page, kHugePageBytes, kCollapse) == 0; }
  // The kernel splits a huge page to take advice about a part of it, unless it is lent.
  void split(std::byte* page) { madvise(page, kPageBytes, MADV_COLD); }

  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{MiB}, .memory = Size{64 * MiB}}};
  ReceivePool pool{file.memory(), file.heap()};
};

class LendingFrom : public Lending, public testing::WithParamInterface<Pages> {};
INSTANTIATE_TEST_SUITE_P(Pages, LendingFrom,
                         testing::Values(Pages::small, Pages::as_reserved, Pages::collapsed, Pages::collapsed_late,
                                         Pages::split, Pages::split_late),
                         [](const auto& test) { return kNames[raw(test.param)]; });

TEST_P(LendingFrom, AForfeitedPageKeepsItsBytesWhenItsPlaceIsUsedAgain) {
  const Pages pages = GetParam();
  if (pages == Pages::small) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  const auto buffers = take(kBuffersInPage, kOld);
  std::byte* const page = page_of(buffers[0]);
  ASSERT_TRUE(pages != Pages::small || huge_pages_mapped() == 0);
  ASSERT_TRUE(pages != Pages::as_reserved || reserve_pages(page, kHugePageBytes));
  const bool needs_huge_page = pages == Pages::collapsed || pages == Pages::split || pages == Pages::split_late;
  if (needs_huge_page && !collapse(page)) GTEST_SKIP() << "the kernel gives no huge pages";
  if (pages == Pages::split) {
    const std::uint64_t before = huge_pages_mapped();
    split(page);
    if (huge_pages_mapped() >= before) GTEST_SKIP() << "the kernel did not split it";
  }

  std::vector<LateReader> readers;
  for (const ReceivePool::Buffer& buffer : buffers) readers.emplace_back(file, buffer.start);
  if (pages == Pages::collapsed_late) collapse(page);  // The kernel may refuse, or move the bytes.
  if (pages == Pages::split_late) split(page);
  for (const ReceivePool::Buffer& buffer : buffers) {
    Loan(*buffer.page).forfeit();
    pool.give_back(buffer);
    const ReceivePool::Buffer other = take(1, kNew)[0];
    EXPECT_NE(page_of(other), page);
    pool.give_back(other);
  }

  while (file.heap().sweep()) continue;
  const auto later = take(2 * kBuffersInPage, kNew);
  EXPECT_EQ(page_of(later.back()), page);
  for (const LateReader& reader : readers) EXPECT_TRUE(reader.reads_old_bytes());
}

// The next two show that the test above could fail.

TEST_F(Lending, ARepaidBufferIsUsedAgainAndTheKernelReadsItLate) {
  const ReceivePool::Buffer buffer = take(1, kOld)[0];
  const LateReader reader(file, buffer.start);
  Loan(*buffer.page).repay();
  pool.give_back(buffer);
  EXPECT_EQ(take(1, kNew)[0].start, buffer.start);
  EXPECT_FALSE(reader.reads_old_bytes());
}

TEST_F(Lending, DiscardingPartOfAHugePageWouldSpoilALoan) {
  const ReceivePool::Buffer buffer = take(1, kOld)[0];
  if (!collapse(page_of(buffer))) GTEST_SKIP() << "the kernel gives no huge pages";
  const LateReader reader(file, buffer.start);
  discard_pages(buffer.start, kBytes);
  EXPECT_FALSE(reader.reads_old_bytes());
}

}  // namespace
}  // namespace ferry
