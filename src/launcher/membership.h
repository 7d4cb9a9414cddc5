// One machine's part in keeping a job's own etcd able to outlive a crash, while machines leave and die.
//
// A machine that could run a member, but was not chosen, is a spare. When members are missing, the first spare joins as
// a learner, which has no vote until it has caught up. etcd takes one learner at a time. A machine that leaves
// withdraws its member only after that, and after it has removed the votes of the dead.
//
// A machine that rejoins is a spare. It first removes the member that it ran before, so its new one has a new id.
//
// A member that has died counts as gone, and is replaced. That takes a majority. So while etcd is silent, its launcher
// starts it again instead, if it has lost nothing.
//
// A member that is only silent keeps its vote. If one more crash would then end etcd, the log should move out of it.
#pragma once

#include <atomic>
#include <future>

#include "base/sys/fd.h"
#include "launcher/etcd_member.h"
#include "launcher/member_watch.h"
#include "launcher/roll_call.h"
#include "launcher/tethers.h"
#include "net/probe.h"

namespace ferry {

class Membership {
 public:
  enum class Arrival { first, again };

  // Starts this machine's member, unless it is a spare.
  Membership(const Keeper& self, const std::vector<Keeper>& members, const EtcdAccess& access,
             const std::string& folder, Arrival arrival);

  Seat seat() const;
  bool is_needed() const { return step_.valid() || is_running(); }
  // This machine is leaving, and too few members would stay to outlive a crash.
  bool is_vote_needed() const { return is_vote_needed_; }
  // The members that answer are just a majority, or need some zone for one, and no spare is about to change that.
  bool lacks_slack() const { return lacks_slack_; }
  // The same, if members that are only late with an answer count as silent.
  bool may_lack_slack() const { return may_lack_slack_; }
  // More than a majority of the votes have been seen to work since then.
  bool has_slack_since(Instant since) const;
  bool is_member_hung() const { return watch_.is_own_member_behind(); }  // This machine's.
  std::size_t most_votes() const { return voters_; }
  EtcdMember* member() { return member_ ? &*member_ : nullptr; }

  bool can_restart_member() const { return seat_ == Seat::member && member_ && member_->can_restart(); }

  // Called again and again. It never waits.
  void tend(std::vector<Candidate> candidates, const LauncherTethers& tethers, bool spans_zones, bool may_retire);

 private:
  enum class Next { again, start_learner, sit, end, stay };
  enum class Lateness { is_nothing, is_silence };
  bool is_running() const { return member_ && member_->is_running(); }
  void become_spare();  // Unless its ports are taken.
  void strike_out_the_dead(std::vector<Candidate>& candidates, const LauncherTethers& tethers);
  void take_pulses(const std::vector<Candidate>& candidates, const LauncherTethers& tethers);
  bool is_slack_gone(const std::vector<Candidate>& candidates, Lateness lateness) const;
  bool needs_a_zone(const std::vector<Candidate>& candidates, const std::vector<Keeper>& line) const;
  void take(Next next);
  void start_learner();

  // These run in a thread, one at a time, and throw EtcdError.
  Next step_in(RollCall& call, std::size_t place_in_line, bool is_running);
  Next go_on_learning(RollCall& call, const RollCall::Member& learner, bool is_running);
  Next withdraw(RollCall& call, bool has_spare);
  Next tidy(RollCall& call);
  void retire(const RollCall& call, const std::string& heir) const;

  const Keeper self_;
  const std::size_t wanted_;  // Members.
  const EtcdAccess access_;
  const std::string folder_;
  Seat seat_ = Seat::none;
  std::vector<Fd> ports_;  // Held for this machine's member.
  std::optional<EtcdMember> member_;
  bool is_vote_needed_ = false, lacks_slack_ = false, may_lack_slack_ = false;
  Instant stepped_at_, probed_at_;
  MemberWatch watch_;
  struct Pulse {  // Of another member's launcher. It soon shows a crash or a cut, but not that the member works.
    Probe probe;
    Instant called_at = Clock::now();
    std::uint32_t misses = 0;  // Calls in a row that it has not accepted.
    bool is_late = false;      // A call or a knock has had no answer of any kind.
    bool was_refused = false;
    bool was_reset = false;  // The present call.
    std::optional<Probe> repeat;
    bool was_accepted() const { return probe.was_accepted() || (repeat && repeat->was_accepted()); }
    Pulse next(Endpoint launcher) &&;  // After one that was accepted.
  };
  std::map<std::uint32_t, Pulse> pulses_;  // By machine.

  // These belong to the step, while there is one.
  struct Streak {  // Of roll calls that have shown the same.
    std::size_t sound = 0;
    std::string learner;
    std::uint32_t calls = 0;
    Instant since;
  } streak_;
  std::atomic<std::size_t> voters_;  // At most. This one may be read meanwhile.
  bool may_have_predecessor_;
  std::vector<RollCall::Member> peers_;
  std::string started_id_;
  std::uint32_t starts_ = 0;
  bool is_listed_ = false;  // As a learner, or perhaps so.

  std::future<Next> step_;
};

}  // namespace ferry
