// How often a launcher starts a process for one rank, so that a program which always crashes is given up.
// Each agent has its own count, since a rank that goes down with its node has not crashed.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/job/ids.h"
#include "base/time/clock.h"

namespace ferry {

class RankStarts {
 public:
  static constexpr std::size_t kMostRestarts = 3;
  static constexpr Duration kPeriod = 10min, kLookAgainAfter = 5s;

  bool is_given_up(Rank rank) const { return given_up_.contains(rank); }
  void give_up(Rank rank) { given_up_.insert(rank); }

  // A disk that fails for a while looks like changed code, so a refusal holds only so long. True if it is news.
  bool put_off(Rank rank, Instant now) { return put_off_until_.insert_or_assign(rank, now + kLookAgainAfter).second; }
  bool is_put_off(Rank rank, Instant now) const {
    return put_off_until_.contains(rank) && now < put_off_until_.at(rank);
  }

  // Counts a start, or else gives the rank up and returns false.
  bool allow(Rank rank, Instant now) {
    put_off_until_.erase(rank);
    std::deque<Instant>& recent = starts_[rank];
    while (!recent.empty() && now - recent.front() >= kPeriod) recent.pop_front();
    if (recent.size() > kMostRestarts) give_up(rank);
    if (!is_given_up(rank)) recent.push_back(now);
    return !is_given_up(rank);
  }

 private:
  std::map<Rank, std::deque<Instant>> starts_;
  std::map<Rank, Instant> put_off_until_;
  std::set<Rank> given_up_;
};

}  // namespace ferry
