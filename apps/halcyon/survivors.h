#pragma once

#include <ferry.h>

#include <algorithm>
#include <vector>

namespace halcyon {

// The ranks that had not failed at the last collective, numbered from 0 without gaps. Every rank sees the same.
class Survivors {
 public:
  Survivors() {
    for (int rank = 0; rank < ferry_size(); ++rank)
      if (ferry_rank_failed(rank)) failed_.push_back(rank);
  }
  explicit Survivors(std::vector<int> failed) : failed_(std::move(failed)) {}  // Any other set, by whom it lacks.

  int count() const { return ferry_size() - static_cast<int>(failed_.size()); }
  const std::vector<int>& failed() const { return failed_; }
  bool contains(int rank) const { return !std::ranges::binary_search(failed_, rank); }
  int index_of(int rank) const { return rank - (std::ranges::lower_bound(failed_, rank) - failed_.begin()); }
  int rank_at(int index) const {
    for (int rank : failed_) index += rank <= index;
    return index;
  }

 private:
  std::vector<int> failed_;  // Ascending.
};

// The lowest survivor speaks for the job.
inline bool is_leader() {
  for (int rank = 0; rank < ferry_rank(); ++rank)
    if (!ferry_rank_failed(rank)) return false;
  return true;
}

}  // namespace halcyon
