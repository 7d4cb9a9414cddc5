// One repair at a time, with the real sizes of blocks and chunks. The test stands in for the primary and the network.
#include <sys/mman.h>

#include <csignal>
#include <ctime>

#include "core/lane/holding.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

constexpr SegmentId kSegment{7};
constexpr std::uint64_t kBytes = 3 * MiB;
const ShardId kShard = shard_of(r0);

Action on_word(Verb verb, std::uint64_t offset, ferry_type type = FERRY_INT64) {
  return {.segment = kSegment,
          .offset = offset,
          .bytes = std::uint32_t(size_of(type)),
          .verb = verb,
          .type = std::uint8_t(type)};
}

struct Request {
  Action action;
  std::vector<std::byte> payload;
};
Request request(Action action, const auto&... parts) {
  Request made{action, std::vector<std::byte>((sizeof parts + ...))};
  std::size_t at = 0;
  ((std::memcpy(&made.payload[at], &parts, sizeof parts), at += sizeof parts), ...);
  return made;
}
Request add(std::uint64_t offset, std::int64_t term) { return request(on_word(Verb::accumulate, offset), term); }
Request fetch_add(std::uint64_t offset, std::int64_t term, ferry_type type = FERRY_INT64) {
  return request(on_word(Verb::fetch_add, offset, type), AtomicOperands{.value = term});
}
// Adds a number to the first word of each row.
Request column(std::uint64_t stride, std::uint32_t rows) {
  const Action sum{.segment = kSegment, .bytes = 4 * rows, .runs = 1, .verb = Verb::accumulate, .type = FERRY_INT32};
  Request made{sum, std::vector(sum.payload_bytes(), std::byte{1})};
  const ferry::Run run{0, stride, 4, rows};
  std::memcpy(made.payload.data(), &run, sizeof run);
  return made;
}

double cpu_seconds() { return double(std::clock()) / CLOCKS_PER_SEC; }

// A lane whose messages stay in a queue.
class Holder : public Outbox {
 public:
  Holder(Cluster& job, NodeId node, const LaneLimits& limits = {})
      : context(job.agent(node).memory, job.agent(node).heap, *this, 0, limits) {
    context.view = std::make_shared<View>(job.view());
    begin_afresh();
  }
  void begin_afresh() {
    copy = std::make_unique<Replica>(context.memory, context.heap, *context.heap.allocate_gate(), kShard);
  }
  void allocate() {
    EXPECT_EQ(copy->execute({.segment = kSegment, .offset = kBytes, .verb = Verb::define}, {}), Result{});
    EXPECT_EQ(copy->execute({.segment = kSegment, .bytes = kBytes, .verb = Verb::reserve}, {}), Result{});
  }
  // As a primary would.
  TailWrite write(const Request& write, NodeId origin = n0) {
    const wire::LogWrite entry{.origin = origin,
                               .sequence = copy->filter()[origin].applied + 1,
                               .result = copy->execute(write.action, write.payload),
                               .action = write.action};
    copy->record(origin, entry.sequence, entry.sequence - 1, entry.result);
    return {entry, Payload(write.payload).keep()};
  }
  Bytes bytes() const { return {copy->find(kSegment, kBytes), kBytes}; }
  std::int64_t word(std::uint64_t offset) const { return load<std::int64_t>(&bytes()[offset]); }

  Instant now() override { return time; }
  void send(NodeId, const Message& message, Bytes payload) override {
    sent.push_back({context.self, message, Payload(payload).keep()});
  }
  bool congested(NodeId) override { return false; }
  void wake(Op&) override {}
  void propose(Event) override {}
  void confirm(Instant) override {}

  Instant time;
  LaneContext context;
  OldCopies old_copies{context};
  std::unique_ptr<Replica> copy;
  Tail tail;
  std::deque<Envelope> sent;
};

class Copying {
 public:
  Copying(Holder& from, Holder& to)
      : from_(from),
        to_(to),
        transfer_(from.context, kShard, 1, to.context.self, *from.copy),
        mirror_(to.context, to.old_copies, kShard, from.context.self, 1, Mirror::Role::third_copy, *to.copy, to.tail) {
    transfer_.repair.advance();
  }

  // The write follows all that has been sent, which is a little of the segment's start.
  void write(const Request& request) {
    TailWrite write = from_.write(request);
    transfer_.log.append(write.entry, std::move(write.payload));
    deliver();
  }
  std::size_t finish() {
    for (int trip = 0; trip < 1000 && !transfer_.repair.is_complete(); ++trip) round_trip();
    EXPECT_TRUE(transfer_.repair.is_complete());
    return delivered_;
  }

 private:
  void deliver() {
    for (; !from_.sent.empty(); from_.sent.pop_front()) {
      const Bytes payload = from_.sent.front().payload.bytes();
      delivered_ += payload.size();
      from_.sent.front().message.visit([&]<class Body>(const Body& body) {
        if constexpr (wire::IsLogEntry<Body>) (void)mirror_.on_entry(body, payload);
      });
    }
  }
  void round_trip() {
    transfer_.repair.advance();
    deliver();
    mirror_.acknowledge();
    for (const Envelope& reply : std::exchange(to_.sent, {})) {
      if (const auto logged = reply.message.as<wire::Logged>()) transfer_.on_logged(*logged, reply.payload.bytes());
      if (const auto retry = reply.message.as<wire::LogRetry>()) transfer_.log.on_retry(retry->attempt);
    }
    transfer_.log.on_alarm(from_.time += 1s);
  }

  Holder &from_, &to_;
  Transfer transfer_;
  Mirror mirror_;
  std::size_t delivered_ = 0;
};

class Blocks : public Scenario {
 protected:
  void SetUp() override {
    start();
    for (NodeId node : {n0, n1, n2}) holders.emplace_back(*job, node);
    primary().allocate();
  }
  Holder& primary() { return holders[0]; }
  Holder& previous() { return holders[1]; }
  Holder& mirror() { return holders[2]; }
  void expect_equal_copies() { EXPECT_TRUE(std::ranges::equal(primary().bytes(), mirror().bytes())); }

  std::deque<Holder> holders;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Blocks, testing::Values(std::tuple(1, true)));

TEST_P(Blocks, ANarrowAtomicAndThenAWideSumLeaveTheWordRight) {
  primary().write(add(MiB, (std::int64_t{7} << 32) + 1000));
  Copying copying(primary(), mirror());
  copying.write(fetch_add(MiB + 4, 0, FERRY_INT32));
  copying.write(add(MiB, -1));
  copying.finish();
  EXPECT_EQ(mirror().word(MiB), (std::int64_t{7} << 32) + 999);
}

TEST_P(Blocks, AFillThatBeginsInAWholeBlockKeepsItsPhase) {
  Copying copying(primary(), mirror());
  copying.write(request({.segment = kSegment, .offset = 3, .bytes = MiB, .verb = Verb::put, .flags = Action::fill},
                        std::uint64_t{0x0123456789abcdef}, std::uint64_t{0x1122334455667788}));
  copying.finish();
  expect_equal_copies();
}

// Blocks that are zero but for these columns have the same XXH3-128.
TEST_P(Blocks, ChosenDataDoesNotPassForUnchanged) {
  const std::int64_t before[] = {0, 1, 1, 2, 3, 2, 1, 1, 0, 0, 3, 0, 2, 1, 1, 2};
  const std::int64_t after[] = {1, 0, 2, 1, 3, 0, 0, 3, 0, 3, 3, 0, 1, 1, 1, 1};
  mirror().allocate();
  for (int row = 0; row < 16; ++row) {
    mirror().write(add(512 * KiB + 64 * row, before[row]));
    primary().write(add(512 * KiB + 64 * row, after[row]));
  }
  for (Holder* holder : {&primary(), &mirror()})
    for (std::uint64_t at = MiB; at < kBytes; at += kPageBytes) holder->write(add(at, 1));
  mirror().old_copies.give_up(kShard, std::move(mirror().copy), true);
  mirror().begin_afresh();
  EXPECT_LT(Copying(primary(), mirror()).finish(), 128 * KiB);
  expect_equal_copies();
}

TEST_P(Blocks, ScatteredAtomicsDoNotSlowTheMirrorDown) {
  Copying copying(primary(), mirror());
  const double start = cpu_seconds();
  for (int i = 0; i < 10'000; ++i) copying.write(fetch_add(96 * i, 1, FERRY_INT32));
  copying.write(column(32, 20'000));
  EXPECT_LT(cpu_seconds() - start, 2);  // The default lease.
  copying.finish();
  expect_equal_copies();
}

TEST_P(Blocks, AWideWritePopulatesNothing) {
  Copying copying(primary(), mirror());
  copying.write(add(0, 1));
  const std::uint64_t before = bytes_reserved;
  copying.write(column(MiB, 3));
  EXPECT_EQ(bytes_reserved, before);
  copying.finish();
  expect_equal_copies();
}

// Each of 32 ranks has a blocked write, with a thousand more behind it.
TEST_P(Blocks, SettingWritesAsideTakesTimeInProportionToThem) {
  Holder& origin = mirror();
  MirrorWitnesses witnesses(origin.context);
  witnesses.on_view();
  Stream stream(origin.context, witnesses, kShard);
  Op op{};
  std::int64_t term = 1;
  const auto submit = [&](std::uint32_t rank) {
    stream.submit({.op = &op,
                   .shard = kShard,
                   .action = on_word(Verb::accumulate, 8 * rank),
                   .payload = std::as_writable_bytes(std::span(&term, 1)),
                   .local_rank = rank});
  };
  const Placement shard = placement(r0);
  const double start = cpu_seconds();
  for (std::uint32_t rank = 0; rank < 32; ++rank) {
    submit(rank);
    stream.on_durable(shard.primary, {.shard = kShard, .epoch = shard.epoch, .sequence = rank + 1},
                      bytes_of(SavedResult{rank + 1, {0, kBlocked}}));
    for (int i = 0; i < 1000; ++i) submit(rank);
  }
  EXPECT_EQ(origin.sent.size(), 32u);
  EXPECT_LT(cpu_seconds() - start, 2);  // The default lease.
}

// As a rank that writes might, this turns the first byte from 0 into the value of all others after it has been
// read.
TEST(Zeros, AStoreIntoOneWordHidesNoOther) {
  static const std::size_t kPage = sysconf(_SC_PAGESIZE);
  static std::byte* pages;
  pages = static_cast<std::byte*>(mmap(nullptr, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::memset(pages + kPage, 0xff, kPage);
  mprotect(pages + kPage, kPage, PROT_NONE);
  struct sigaction store {
  }, before;
  store.sa_handler = [](int) {
    pages[kPage - 1] = std::byte{0xff};
    mprotect(pages + kPage, kPage, PROT_READ);
  };
  sigaction(SIGSEGV, &store, &before);
  EXPECT_FALSE(is_all_zero({pages + kPage - 1, kPage}));
  sigaction(SIGSEGV, &before, nullptr);
  munmap(pages, 2 * kPage);
}

// For a second, one rank asks for so many bytes, `gap` after each answer. Returns whether repairs are then held back.
bool repairs_rest(std::size_t bytes, Duration gap) {
  RepairPace pace;
  Instant now = Instant{} + 1h;
  for (const Instant end = now + 1s; now < end;) {
    pace.on_request(bytes);
    pace.on_turn(now += gap);
    pace.on_answer();
    pace.on_turn(now += 8ms);
  }
  pace.on_step(now);
  EXPECT_GT(pace.allowance(now + 4ms), 0u);
  return pace.allowance(now) == 0;
}

TEST(RepairPace, GivesWayOnlyToSmallRequestsThatFollowEachOtherClosely) {
  EXPECT_TRUE(repairs_rest(8, 20us));
  EXPECT_FALSE(repairs_rest(8, 5ms));
  EXPECT_FALSE(repairs_rest(64 * KiB, 20us));
}

}  // namespace
}  // namespace ferry::sim
