// The store of a job that was given no etcd. Its machines meet in a folder, and choose keepers of the log from among
// themselves: three or five that each run a member of etcd, or else machine 0 with the embedded store. When keepers
// leave and too few can replace them, the log moves to the embedded store of a machine that stays.
#pragma once

#include <future>

#include "base/job/endpoint.h"
#include "core/view/view.h"
#include "launcher/launcher.h"
#include "launcher/membership.h"
#include "launcher/roster.h"
#include "net/probe.h"
#include "store/meeting.h"

namespace ferry {

class OwnStore {
 public:
  static constexpr char kHasGoneWithIt[] = "this machine kept the job's log, which has gone with it";

  // Waits for the other machines, and starts this one's member of etcd if it has one. Makes the folder `scratch`.
  OwnStore(const Plan& plan, std::uint32_t address, const std::string& scratch, const MeetingTerms& terms);

  const std::string& secret() const { return secret_; }
  const std::optional<EtcdAccess>& etcd() const { return etcd_; }
  Endpoint embedded() const;  // Where the keeper serves the log, if there is no etcd.
  std::uint32_t moves() const { return moves_; }
  std::uint32_t noted_moves() const;  // One less, while this machine is still noting the last in the folder.
  bool is_kept_here() const { return etcd_ ? membership_ && membership_->is_needed() : is_keeper_; }

  // What has become of keepers that are silent. Those that are unreachable may be dead, or behind a network that is
  // down.
  enum class Fate { paused, unreachable, dead };
  // Asked again and again while they are silent. Goes by their answers to the calls of the last time.
  Fate fate_of_keepers(const Roster& roster);
  // After this much silence from keepers that are not just paused, the job cannot go on, for this reason.
  Duration silence_limit(Fate fate) const;
  std::string loss() const;
  // Asked again and again while they are silent. Gives, once, a keeper that has taken the log over meanwhile.
  std::optional<Endpoint> look_for_later_keeper();

  // Whether keepers are leaving, and too few members of etcd stay to outlive another.
  bool should_move(const Roster& roster, const View& view) const;
  void on_move(const Event& move);
  // Called again and again: a spare steps in for a missing member, and a machine that `may_retire` withdraws its own.
  void tend_etcd(const Roster& roster, const View& view, bool may_retire);
  Seat seat() const { return etcd_ && membership_ ? membership_->seat() : Seat::none; }
  bool is_vote_needed() const { return etcd_ && membership_ && membership_->is_vote_needed(); }

  EtcdMember* member() { return membership_ ? membership_->member() : nullptr; }
  void leave() { meeting_.leave(); }  // This machine needs the log no more.
  // A keeper gives the others the time to learn that the job has ended, and then clears the meeting away.
  void close(const View& view, const Roster& roster, bool has_job_ended);

 private:
  std::vector<Candidate> candidates(const Roster& roster, const View& view) const;
  void take_up(const nlohmann::json& decision, const std::string& scratch);

  const Plan& plan_;
  const std::unique_ptr<MeetingPlace> place_;
  Meeting meeting_;
  std::string secret_;
  std::vector<Keeper> keepers_, spares_;  // As they were at the start, or since the last move.
  Fd scratch_lock_;
  std::optional<EtcdAccess> etcd_;
  std::optional<Membership> membership_;
  bool is_keeper_ = false;  // Of the embedded store.
  std::uint32_t moves_ = 0;
  std::future<void> note_;  // These two use threads, because a shared folder may hang.
  std::future<nlohmann::json> look_;
  Instant looked_at_;
  std::uint32_t moves_found_ = 0;

  Fate fate_ = Fate::dead;
  std::vector<Probe> calls_to_keepers_;
};

}  // namespace ferry
