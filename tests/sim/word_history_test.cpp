// The judge of mixed operations must pass what some order explains, and nothing else.
#include "sim/word_history.h"

#include <gtest/gtest.h>

namespace ferry::sim {
namespace {

class OneWord : public testing::Test {
 protected:
  using Operation = WordHistory::Operation;

  Operation& begin(std::uint32_t rank, Verb verb, ferry_type type, std::int64_t value, std::uint64_t offset = 0) {
    const Action action{
        .offset = offset, .bytes = std::uint32_t(size_of(type)), .verb = verb, .type = std::uint8_t(type)};
    const AtomicOperands operands{value, 0};
    return history.begin(Rank{rank}, {}, action, bytes_of(operands).first(action.payload_bytes()));
  }
  void write(std::uint32_t rank, Verb verb, std::int64_t value) {
    history.end_write(begin(rank, verb, FERRY_INT64, value), 0);
  }
  void get(std::uint32_t rank, std::int64_t found) {
    history.end_get(begin(rank, Verb::get, FERRY_INT64, 0), {}, bytes_of(found));
  }
  bool can_end_as(std::int64_t value) {
    history.audit({}, bytes_of(value));
    history.judge();
    return world.violation().empty();
  }

  World world{1, false};
  WordHistory history{world};
};

TEST_F(OneWord, ASumBorrowsFromTheHighHalfOnlyIfItMust) {
  write(0, Verb::put, (7L << 32) + 1000);
  history.end_write(begin(0, Verb::fetch_add, FERRY_INT32, 0, 4), 7);
  write(0, Verb::accumulate, -1);
  EXPECT_TRUE(can_end_as((7L << 32) + 999));
  EXPECT_FALSE(can_end_as((6L << 32) + 999));
}

TEST_F(OneWord, WritesThatOverlapInTimeGoInEitherOrder) {
  Operation& put = begin(0, Verb::put, FERRY_INT64, 10);
  write(1, Verb::accumulate, 1);
  history.end_write(put, 0);
  EXPECT_TRUE(can_end_as(10));
  EXPECT_TRUE(can_end_as(11));
  EXPECT_FALSE(can_end_as(1));
}

TEST_F(OneWord, OthersKeepTheirOrder) {
  write(1, Verb::accumulate, 1);
  write(0, Verb::put, 10);
  EXPECT_FALSE(can_end_as(11));
}

TEST_F(OneWord, AWriteThatNeverEndedMayCountOnce) {
  begin(0, Verb::accumulate, FERRY_INT64, 1);
  EXPECT_TRUE(can_end_as(0));
  EXPECT_TRUE(can_end_as(1));
  EXPECT_FALSE(can_end_as(2));
}

TEST_F(OneWord, WhatWasSeenIsNotTakenBack) {
  begin(0, Verb::accumulate, FERRY_INT64, 1);
  get(1, 1);
  EXPECT_FALSE(can_end_as(0));
}

TEST_F(OneWord, AnAtomicMustFindWhatWasThere) {
  write(0, Verb::put, 5);
  history.end_write(begin(1, Verb::swap, FERRY_INT32, 9), 4);
  EXPECT_FALSE(can_end_as(9));
}

}  // namespace
}  // namespace ferry::sim
