// The store of a job that was given no etcd. Its machines meet in a folder, and choose keepers of the log from among
// themselves: three or five that each run a member of etcd, or else machine 0 with the embedded store. When etcd could
// not outlive another crash or a zone, or keepers leave, the log moves to the embedded store of a machine that stays.
//
// Such a single keeper writes the log to the folder, where the others go on with it whenever that keeper is silent.
#pragma once

#include <future>
#include <mutex>

#include "base/job/endpoint.h"
#include "core/view/view.h"
#include "launcher/launcher.h"
#include "launcher/membership.h"
#include "launcher/repair_gate.h"
#include "launcher/roster.h"
#include "launcher/tethers.h"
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
  Endpoint embedded() const;                   // Where the keeper serves the log, if there is no etcd.
  Fd take_port() { return std::move(port_); }  // The listener there, if this machine was chosen for that.
  std::uint32_t moves() const { return moves_; }
  std::uint32_t noted_moves() const;  // One less, while this machine is still noting the last in the folder.
  // Where a single keeper writes the log. Empty if it has it only in memory.
  std::string log_folder() const { return uses_folder_ ? place_->path_of(meeting_.run()) : ""; }
  // These are for a folder that has come back empty. Any thread may call the first three, which may hang with it.
  void find_folder() const { place_->reopen(); }
  void make_folder();
  bool was_folder_emptied() const { return place_->was_emptied(); }
  void let_trial_make_folder(bool may) { may_make_folder_ = may; }  // Only while the job is known to run.
  void tend_folder(Instant ran_at);  // Called again and again, with when the job was last known to run, on its etcd.
  void put_call_back();              // If the run's folder is there without it. Any thread may call this too.
  bool was_keeper() const { return plan_.rejoin && !etcd_ && keepers_.front().machine == plan_.machine; }
  bool has_missed_move() const { return has_missed_move_; }  // It rejoins, and finds no keeper of the folder.
  std::vector<Keeper> keepers(const Roster& roster) const;   // As they are now.
  bool is_kept_here() const { return etcd_ ? membership_ && membership_->is_needed() : is_keeper_; }

  // What has become of keepers that are silent. Those that are unreachable may be dead, or behind a network that is
  // down.
  enum class Fate { paused, unreachable, dead };
  // Asked again and again while they are silent. Goes by their answers to the calls of the last time.
  Fate fate_of_keepers(const Roster& roster, const LauncherTethers& tethers);
  // After this much silence from keepers that are not just paused, the job cannot go on, for this reason.
  Duration silence_limit(Fate fate) const;
  std::string loss() const;
  struct Clue {
    std::optional<Endpoint> keeper;  // Given once: it has taken the log over meanwhile.
    bool is_in_folder = false;
    Instant lacked_log_at{};  // The folder then had the run, and no trace of a move.
  };
  Clue look_for_log();  // Asked again and again while they are silent.

  // Whether etcd could not outlive another crash, or a single keeper is leaving.
  bool should_move(const Roster& roster, const View& view) const;
  // Asked again and again. A member says whether etcd could outlive another crash, which lets repairs end. It says no
  // only if no safer store can be had.
  std::optional<Event> vouch(const RepairGate& gate, const Roster& roster, const View& view);
  void on_move(const Event& move, bool is_keeper);
  // Called again and again: a spare steps in for a missing member, and a machine that `may_retire` withdraws its own.
  void tend_etcd(const Roster& roster, const View& view, const LauncherTethers& tethers, bool may_retire);
  void restart_member();  // Asked again and again while etcd is silent.
  Seat seat() const { return etcd_ && membership_ ? membership_->seat() : Seat::none; }
  std::uint32_t votes() const;  // The log needs most of so many keepers. 0 if the folder has it.
  bool has_vote() const { return etcd_ ? seat() == Seat::member : is_keeper_; }
  bool can_vote() const { return has_vote() && !(etcd_ && membership_->is_member_hung()); }
  bool is_vote_needed() const { return etcd_ && membership_ && membership_->is_vote_needed(); }

  EtcdMember* member() { return membership_ ? membership_->member() : nullptr; }
  void take_place() { meeting_.take_place(); }
  void leave() { meeting_.leave(); }  // This machine needs the log no more.
  // A keeper gives the others the time to learn that the job has ended, and then clears the meeting away.
  void close(const View& view, const Roster& roster, const LauncherTethers& tethers, bool has_job_ended,
             bool is_in_folder);

 private:
  std::vector<Candidate> candidates(const Roster& roster, const View& view) const;
  struct Sight {
    nlohmann::json decision;
    bool has_log;
    std::set<std::uint32_t> ended_members;
  };
  Sight look_in_folder(bool has_member_ended) const;  // In a thread.
  bool are_keepers_leaving(const Roster& roster, const View& view) const;
  bool needs_outsider(const Roster& roster, const View& view) const;
  bool may_end_exposure(const Roster& roster, const View& view) const;
  void take_up(const nlohmann::json& decision, const std::string& scratch);

  const Plan& plan_;
  const std::unique_ptr<MeetingPlace> place_;
  Meeting meeting_;
  std::mutex call_mutex_;
  std::optional<MeetingPlace::Call> call_;  // With the latest decision.
  std::string secret_;
  std::vector<Keeper> keepers_, spares_;  // As they were at the start, or since the last move.
  Fd port_, scratch_lock_, certificate_, key_;
  std::optional<EtcdAccess> etcd_;
  std::optional<Membership> membership_;
  bool is_keeper_ = false;  // Of the embedded store.
  bool uses_folder_ = false, has_missed_move_ = false, may_make_folder_ = false;
  std::uint32_t moves_ = 0;
  std::future<void> note_;  // The futures use threads, because a shared folder may hang.
  std::future<Sight> look_;
  std::future<Instant> missed_at_;  // When the folder was found without the run, if it was.
  Instant folder_tended_at_, lacked_run_at_ = kNever;
  std::set<std::uint32_t> ended_members_;  // Their machines, as of the last look.
  std::future<bool> trial_;                // Of the folder, which may be on the machine that etcd misses.
  std::optional<bool> is_folder_safer_;    // What that has shown, while etcd is in doubt.
  Instant looked_at_, tried_at_, vouched_at_, doubted_since_ = kNever;
  std::uint32_t failovers_ = 0;  // As RepairGate counts them.
  // When this machine saw the last of them, and the first for which neither it nor another has vouched.
  Instant failed_over_at_, awaited_since_ = kNever;
  std::uint32_t moves_found_ = 0;

  Fate fate_ = Fate::dead;
  std::map<std::uint32_t, Probe> calls_to_keepers_;  // By machine.
};

}  // namespace ferry
