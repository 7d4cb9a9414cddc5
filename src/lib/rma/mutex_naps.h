// How long ferry_lock sleeps between its attempts, and before them. journal/crowds.md has the measurements.
//
// Every attempt keeps three agents awake for a while, and the holder's own calls queue behind it. So all waiters
// together should ask about as often however many they are, and seldom where the mutex is kept for long.
#pragma once

#include <algorithm>
#include <bit>

#include "base/data/bytes.h"
#include "base/job/ids.h"
#include "base/time/clock.h"
#include "memory/ops/mutex_swap.h"

namespace ferry {

class MutexNaps {
 public:
  MutexNaps(std::uint32_t ranks, Duration timeout) : ranks_(ranks), longest_(longest(timeout)) {}

  // A timeout has many attempts in any case.
  static Duration longest(Duration timeout) { return std::clamp<Duration>(timeout / 16, kShort, 250ms); }

  // Behind one rank, a waiter asks for about half as long as it has waited, which soon outlasts its nap and the way
  // there. A short wait leaves no mark, since strict turns would cost a sleep each.
  static std::uint64_t mark_after(Duration waited) {
    return std::min<std::uint64_t>(std::bit_width(std::uint64_t(waited / (2 * kForMark))), kHighestMutexMark);
  }
  static Duration asked_by(std::uint64_t mark, Duration timeout) {
    return std::min(kForMark * (1 << mark), 2 * longest(timeout));
  }

  // What an attempt has found, beside the one before. To lose a race is the only sign of a crowd. The guess
  // grows slowly, so that a run of bad luck among a few rivals does not starve a waiter.
  void on_another_rank() { rival_ranks_ = std::min(rival_ranks_ + rival_ranks_ / 4 + 8, ranks_ / 3 + 1), nap_ *= 2; }
  void on_same_rank_again() { rival_ranks_ = (rival_ranks_ + 1) / 2; }
  void on_hold_of(Duration length) { longest_hold_ = std::max(longest_hold_, length); }

  // `threads` of this rank want the mutex.
  Duration next(std::int64_t threads) {
    // At random, so that waiters do not keep arriving in the same order.
    const Duration nap(scramble(Clock::now().time_since_epoch().count()) % std::min(nap_ * threads, longest_).count());
    const Duration for_holds = std::max(kShort, longest_hold_ / 4);
    nap_ = std::min({2 * nap_, std::max(for_holds / threads, kForEachRival * rival_ranks_), longest_});
    return nap;
  }

 private:
  static constexpr Duration kShort = 2ms, kForEachRival = 250us, kForMark = 4ms;

  const std::uint32_t ranks_;
  const Duration longest_;
  std::uint32_t rival_ranks_ = 1;  // A guess.
  Duration nap_ = 5us;             // For each thread.
  Duration longest_hold_{};
};

}  // namespace ferry
