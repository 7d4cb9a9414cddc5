// Which gets a tail affects, against a plain list of its words.
#include "core/replication/tail_bytes.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ferry {
namespace {

constexpr SegmentId kSegment{kSegmentSlots + 1}, kOther{kSegmentSlots + 2};

TailWrite make(Verb verb, SegmentId segment, const Run& run) {
  const Action action{.segment = segment, .bytes = run.bytes * run.count, .runs = 1, .verb = verb};
  std::vector<std::byte> payload(action.payload_bytes());
  std::memcpy(payload.data(), &run, sizeof run);
  return {{.action = action}, Payload(Bytes(payload)).keep()};
}

bool affects(const Tail& tail, const TailWrite& get) {
  return TailBytes(tail).affects(get.entry.action, get.payload.bytes());
}

TEST(TailBytes, AffectsJustTheGetsOfItsWords) {
  std::mt19937 random(1);
  const auto draw = [&](Verb verb) {
    const auto below = [&](std::uint32_t limit) { return std::uint32_t(random() % limit); };
    return make(verb, below(2) ? kSegment : kOther, {below(400), below(40), 1 + below(8), 1 + below(4)});
  };
  const auto for_each_word = [](const TailWrite& op, auto visit) {
    for_each_row(op.entry.action, op.payload.bytes(), [&](std::uint64_t offset, std::size_t, std::size_t size) {
      while (size-- > 0) visit(std::pair(op.entry.action.segment, (offset + size) / 8));
    });
  };
  for (int round = 0; round < 3000; ++round) {
    Tail tail;
    std::set<std::pair<SegmentId, std::uint64_t>> written;
    for (int i = 0; i < round % 12; ++i)
      for_each_word(tail.emplace_back(draw(Verb::put)), [&](auto word) { written.insert(word); });
    const TailWrite get = draw(Verb::get);
    bool reads_them = false;
    for_each_word(get, [&](auto word) { reads_them |= written.contains(word); });
    ASSERT_EQ(affects(tail, get), reads_them) << "round " << round;
  }
}

TEST(TailBytes, AWriteOfVeryManyRowsCountsWhole) {
  Tail tail;
  tail.push_back(make(Verb::put, kSegment, {8, 2, 1, TailBytes::kMostRows + 1}));
  EXPECT_TRUE(affects(tail, make(Verb::get, kSegment, {8 + 2 * TailBytes::kMostRows, 0, 1, 1})));
  EXPECT_FALSE(affects(tail, make(Verb::get, kSegment, {0, 0, 8, 1})));
}

TEST(TailBytes, AnAllocationAffectsItsSlotAndAnyWriteTheTallies) {
  Tail tail;
  tail.push_back({{.action = {.segment = SegmentId{raw(kSegment) + kSegmentSlots}, .verb = Verb::define}}});
  EXPECT_TRUE(affects(tail, make(Verb::get, kSegment, {0, 0, 8, 1})));
  EXPECT_FALSE(affects(tail, make(Verb::get, kOther, {0, 0, 8, 1})));
  EXPECT_TRUE(affects(tail, {{.action = {.segment = kOther, .flags = Action::receipts}}}));
}

}  // namespace
}  // namespace ferry
