// Which ranks the rounds have gone without. A round speaks only of its own team. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "lib/node/attachment.h"

namespace ferry {

class Absentees {
 public:
  explicit Absentees(const Attachment& attachment)
      : attachment_(attachment), of_job_(attachment.admission().failures), of_all_(of_job_) {}

  // The count of failures in the whole job's last round. All ranks have the same.
  [[nodiscard]] std::uint32_t of_job() const { return of_job_; }
  // That in the last round whose team had the rank.
  [[nodiscard]] std::uint32_t count_for(Rank rank) const {
    const std::scoped_lock lock(mutex_);
    return count_while_locked(rank);
  }

  // Calls on_new(rank, its count until now) for each member with a failure that no round has counted before.
  void note_round(const Team& team, std::uint32_t failures, auto on_new) {
    if (failures == of_job_) return;
    const std::scoped_lock lock(mutex_);
    const bool is_world = team.is_all_of(attachment_.ranks());
    bool is_for_all = is_world;
    team.for_each([&](Rank rank) {
      const std::uint32_t earlier = count_while_locked(rank);
      if (earlier >= failures || !attachment_.has_failed_since(rank, earlier)) return;
      on_new(rank, earlier);
      try {
        if (!is_for_all) of_members_[rank] = failures;
      } catch (const std::bad_alloc&) {
        is_for_all = true;
      }
    });
    if (is_for_all) of_all_ = failures, of_members_.clear();
    if (is_world) of_job_ = failures;
  }

 private:
  [[nodiscard]] std::uint32_t count_while_locked(Rank rank) const {
    const auto found = of_members_.find(rank);
    return found != of_members_.end() ? found->second : of_all_;
  }

  const Attachment& attachment_;
  std::atomic<std::uint32_t> of_job_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::uint32_t of_all_;
  std::map<Rank, std::uint32_t> of_members_;  // The failed ones of groups that have met since.
};

}  // namespace ferry
