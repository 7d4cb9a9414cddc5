// Fences after a failover wait for the end of a repair, and then promise that another crash loses nothing. That must
// hold for the log too. So while it is in the job's own etcd, a repair ends only once some member has vouched for the
// log, in the log, after the failover that began it. Until then the agents' events stop here, on every machine alike.
// If it can only say that the log is exposed, the repair ends too, and fences give FERRY_ERR_UNPROTECTED.
//
// An eviction needs no such word. Its node has asked for it, so the log has lost no more than in a move.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "core/view/view.h"
#include "store/event_log.h"

namespace ferry {

class RepairGate final : public EventLog {
 public:
  RepairGate(std::unique_ptr<EventLog> log, bool is_in_own_etcd)
      : log_(std::move(log)), is_in_own_etcd_(is_in_own_etcd) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(event);
    pass_on();
  }
  void confirm(Instant asked) override { log_->confirm(asked); }

  // ---- The rest is for the launcher's main thread. ----

  void on_event(const Event& event) {
    if (!is_in_own_etcd_) return;
    const bool replaces_holder = event.kind == EventKind::promote || event.kind == EventKind::remirror;
    if (replaces_holder && event.status != kTooSlow) unvouched_[event.shard()] = ++failovers_;
    if (event.kind == EventKind::vouch)
      std::erase_if(unvouched_, [&](const auto& entry) { return entry.second <= event.epoch; });
  }
  std::uint32_t failovers() const { return failovers_; }
  bool awaits_word() const { return !unvouched_.empty(); }

  // Called again and again, with the view of the same events.
  void tend(const View& view, bool is_in_own_etcd) {
    if (!is_in_own_etcd_) return;
    const std::lock_guard lock(mutex_);
    is_in_own_etcd_ = is_in_own_etcd;
    vouched_epochs_.resize(view.layout().ranks() * kShardKinds.size());
    for (const ShardId shard : view.shards())
      if (!unvouched_.contains(shard)) vouched_epochs_[raw(shard)] = view.placement(shard).epoch;
    pass_on();
  }

 private:
  // It goes by epochs, since an agent may hear of a failover from another before this launcher does.
  bool must_wait(const Event& event) const {
    return is_in_own_etcd_ && (event.kind == EventKind::repaired || event.kind == EventKind::rejoin) &&
           (raw(event.shard()) >= vouched_epochs_.size() || event.epoch > vouched_epochs_[raw(event.shard())]);
  }
  void pass_on() {
    auto next = waiting_.begin();
    for (; next != waiting_.end() && !must_wait(*next); ++next) log_->append(*next);
    waiting_.erase(waiting_.begin(), next);
  }

  const std::unique_ptr<EventLog> log_;
  std::uint32_t failovers_ = 0;                 // Events that may have begun a repair.
  std::map<ShardId, std::uint32_t> unvouched_;  // The number of each shard's last such event.

  std::mutex mutex_;
  bool is_in_own_etcd_;  // Only the main thread writes it.
  std::vector<std::uint32_t> vouched_epochs_;
  std::vector<Event> waiting_;
};

}  // namespace ferry
