// Bytes whose loan was never repaid must reach a late reader unchanged, whatever becomes of their buffer.
// That depends on what the kernel does with a hole punched into the node's file, so it is tried on the real one.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "base/data/checksum.h"
#include "base/debug/check.h"
#include "core/replication/lender.h"
#include "memory/node/receive_pool.h"
#include "net/reply_copies.h"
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

// ---- Kept copies of replies from a primary ----

class KeptCopies : public Lending {
 protected:
  // Null if the last of the replies went the usual way.
  const std::byte* ask(std::uint32_t times = 1) {
    std::optional<ReplyCopies::Reply> reply;
    for (std::uint32_t i = 0; i < times; ++i) {
      reply = copies.stand_in_for(wire::Data{.tag = 5}, range);
      if (!reply) continue;
      EXPECT_EQ(std::memcmp(reply->payload.data(), range.data(), kBytes), 0);
      EXPECT_EQ(reply->message.payload_checksum, checksum_of(range));
      EXPECT_EQ(reply->message.as<wire::Data>()->tag, 5u);
    }
    return reply ? reply->payload.data() : nullptr;
  }

  const MutableBytes range{take(1, kOld)[0].start, kBytes};
  ReplyCopies copies{file};
};

TEST_F(KeptCopies, StandInOnlyWhileEveryByteIsTheSame) {
  EXPECT_EQ(ask(), nullptr);
  for (const std::size_t at : {std::size_t{0}, kBytes / 2 + 1, kBytes - 1}) {
    const std::byte* const copy = ask(ReplyCopies::kHotAt);
    ASSERT_NE(copy, nullptr);
    EXPECT_EQ(ask(), copy);
    range[at] = std::byte{kNew};
    EXPECT_EQ(ask(), nullptr);
  }
}

TEST_F(KeptCopies, ReachALateReaderThoughTheirPlaceIsUsedAgainAndAreMadeSeldom) {
  const std::byte* const first = ask(ReplyCopies::kHotAt);
  ASSERT_NE(first, nullptr);
  const LateReader reader(file, first);
  std::size_t made = 0, in_first_place = 0;
  for (std::uint64_t version = 0; version < 3 * ReplyCopies::kRequestsPerPage / ReplyCopies::kHotAt; ++version) {
    std::memcpy(range.data(), &version, sizeof version);
    const std::byte* const copy = ask(ReplyCopies::kHotAt + 1);
    made += copy != nullptr;
    in_first_place += copy == first;
    while (file.heap().sweep()) continue;
  }
  EXPECT_GT(in_first_place, 0u);
  EXPECT_LE(made, 4 * kBuffersInPage);
  EXPECT_TRUE(reader.reads_old_bytes());
}

TEST_F(KeptCopies, GoBackOnARecallAndWhenTheyAreOld) {
  const std::byte* const copy = ask(ReplyCopies::kRequestsPerPage + ReplyCopies::kHotAt);
  ASSERT_NE(copy, nullptr);
  const LateReader reader(file, copy);
  recall_surplus(file.memory());
  EXPECT_TRUE(copies.tidy());
  while (file.heap().sweep()) continue;
  EXPECT_TRUE(reader.reads_old_bytes());

  ASSERT_NE(ask(), nullptr);
  std::this_thread::sleep_for(copies.next_tidy() - Clock::now());
  EXPECT_TRUE(copies.tidy());
  EXPECT_EQ(copies.next_tidy(), kNever);
}

TEST_F(KeptCopies, TakeNoMemoryWhileARepairLacksRoom) {
  file.memory().header().repair_lacks_room = true;
  EXPECT_EQ(ask(100), nullptr);
}

// ---- Replies from a mirror ----

class LendingReplies : public Lending, Outbox {
 protected:
  static constexpr SegmentId kSegment{1};
  static constexpr std::size_t kSize = 2 * kHugePageBytes + 2 * kBytes;
  static constexpr NodeId kReader{1};

  LendingReplies() {
    copy.execute({.segment = kSegment, .offset = kSize, .verb = Verb::define}, {});
    base = copy.find(kSegment, kSize);
    FERRY_CHECK(reserve_pages(base, kSize));
    std::memset(base, kOld, kSize);
  }

  // Returns whether the reply was lent. It then waits in `readers`.
  bool ask(std::uint64_t offset, std::uint64_t tag) {
    const std::size_t before = readers.size();
    const Action get{.segment = kSegment, .offset = offset, .bytes = kBytes, .verb = Verb::get};
    EXPECT_TRUE(lender->answer(kReader, get, {.tag = tag, .sealed = true}));
    return readers.size() > before;
  }
  void overwrite() {
    lender->recall(kSegment);
    std::memset(base, kNew, kSize);
  }

  LaneContext context{file.memory(), file.heap(), *this, 0, {}};
  Replica copy{file.memory(), file.heap(), *file.heap().allocate_gate(), ShardId{}};
  std::optional<Lender> lender{std::in_place, context, copy};
  std::byte* base;
  std::vector<LateReader> readers;

 private:
  void send(NodeId, const Message& message, Bytes payload) override {
    EXPECT_EQ(message.payload_checksum, checksum_of(payload));
  }
  void lend(NodeId to, const Message& message, Bytes payload) override {
    send(to, message, payload);
    readers.emplace_back(file, payload.data());
  }
  Instant now() override { return {}; }
  bool congested(NodeId) override { return false; }
  void wake(Op&) override {}
  void propose(Event) override {}
  void confirm(Instant) override {}
};

TEST_F(LendingReplies, ARecallLeavesBothTheReadersAndTheCopyTheirBytes) {
  std::uint64_t tag = 0;
  for (const std::size_t offset : {0ul, kHugePageBytes - kBytes, kHugePageBytes, 2 * kHugePageBytes - kBytes})
    EXPECT_TRUE(ask(offset, ++tag));
  copy.gate().mirror_opening = 1;
  lender->recall(kSegment);
  EXPECT_EQ(copy.gate().mirror_opening, 0u);
  EXPECT_EQ(std::count(base, base + kSize, std::byte{kOld}), kSize);
  overwrite();
  for (const LateReader& reader : readers) EXPECT_TRUE(reader.reads_old_bytes());
}

TEST_F(LendingReplies, NoLoanOutlivesTheMirror) {
  ASSERT_TRUE(ask(0, 1));
  lender.reset();
  std::memset(base, kNew, kSize);
  EXPECT_TRUE(readers[0].reads_old_bytes());
}

TEST_F(LendingReplies, OnlyItsBorrowerRepaysALoan) {
  ASSERT_TRUE(ask(0, 1) && ask(kHugePageBytes, 2));
  EXPECT_FALSE(ask(0, 1));  // As a node would that has restarted.
  lender->repay(NodeId{2}, {.tag = 1});
  lender->repay(kReader, {.rank_connection = 1, .tag = 1});
  lender->repay(kReader, {.tag = 2});
  overwrite();
  EXPECT_TRUE(readers[0].reads_old_bytes());
  EXPECT_FALSE(readers[1].reads_old_bytes());  // Its page stayed, since the reader claimed to be done.
}

// One turn of the lane may have to recall them all.
TEST_F(LendingReplies, TheMirrorsOfALaneShareItsLoans) {
  std::deque<Lender> others;
  const Action get{.segment = kSegment, .bytes = kBytes, .verb = Verb::get};
  for (int mirror = 0; mirror < 4; ++mirror) {
    others.emplace_back(context, copy);
    for (std::uint64_t tag = 0; tag < 64; ++tag) ASSERT_TRUE(others.back().answer(kReader, get, {.tag = tag}));
    ASSERT_EQ(std::exchange(readers, {}).size(), 64u);
  }
  EXPECT_FALSE(ask(0, 1));
  others.front().repay(kReader, {.tag = 5});
  EXPECT_TRUE(ask(0, 2));
  others.clear();
  EXPECT_TRUE(ask(0, 3));
}

TEST_F(LendingReplies, OnlyAHugePageOfTheSegmentsOwnIsLent) {
  EXPECT_FALSE(ask(kHugePageBytes - 8, 1));
  EXPECT_FALSE(ask(2 * kHugePageBytes, 2));
}

TEST_F(LendingReplies, NothingIsLentWhileARankIsInTheCopy) {
  ASSERT_TRUE(copy.gate().try_lock(1, holder_in(0)));
  EXPECT_FALSE(lender->answer(kReader, {.segment = kSegment, .bytes = kBytes, .verb = Verb::get}, {}));
  copy.gate().unlock(1);
  EXPECT_TRUE(ask(0, 1));
}

TEST_F(LendingReplies, AChecksumIsKeptOnlyForTheSameBytes) {
  base[0] = std::byte{kNew};
  for (const std::size_t offset : {0, 0, 8, 0}) ask(offset, readers.size());
  overwrite();
  EXPECT_FALSE(ask(0, 9));  // A page had to be replaced, so the next replies are copied.
}

}  // namespace
}  // namespace ferry
