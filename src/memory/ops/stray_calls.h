// A rank's latest calls for a group that it could not name, with what each tells of that group. The rank adds them, and
// its agent takes them (core/collectives/collectives.h).
#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "memory/ops/collective_call.h"

namespace ferry {

class StrayCalls {
 public:
  struct Group {
    Group(std::uint64_t team, std::span<const RankRun> members) : name(team | kCertain) {
      for (const RankRun& run : members)
        for (std::uint32_t i = 0; i < std::min(run.count, kBits); ++i) ranks |= bit_of(run.first + i);
    }
    bool may_be_meant_by(std::uint64_t call) const { return call & kCertain ? call == name : (call & ranks) != 0; }

    std::uint64_t name, ranks = 0;
  };

  static std::uint64_t bit_of(std::uint32_t rank) { return std::uint64_t{1} << rank % kBits; }

  void add_for(std::uint64_t team) { add(team | kCertain); }
  // It was for a group that has one of these other ranks; or, if it named none, for any.
  void add_naming(std::uint64_t others) { add(others != 0 ? others : ~kCertain); }

  std::uint32_t count(const Group& group) const {
    return std::ranges::count_if(calls_, [&](const auto& call) { return group.may_be_meant_by(call); });
  }
  void take_one(const Group& group) {
    for (auto& call : calls_)
      if (std::uint64_t seen = call; group.may_be_meant_by(seen) && call.compare_exchange_strong(seen, 0)) return;
  }
  // The rank has entered a round. Only a call that was certainly for another group outlasts that, until its era ends.
  void forget_on_entering(std::uint64_t team, bool is_whole_job) {
    for (auto& call : calls_)
      if (const std::uint64_t seen = call; seen != 0 && (is_whole_job || seen < kCertain || seen == (team | kCertain)))
        call = 0;
  }

 private:
  static constexpr std::uint32_t kBits = 63;
  static constexpr std::uint64_t kCertain = std::uint64_t{1} << kBits;

  void add(std::uint64_t call) { calls_[added_++ % std::size(calls_)] = call; }

  std::atomic<std::uint64_t> calls_[8];  // 0 for none.
  std::atomic<std::uint32_t> added_;
};

}  // namespace ferry
