#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "base/sys/wakeup.h"
#include "inspect/inquiry.h"
#include "inspect/plaque.h"
#include "launcher/canvass_link.h"
#include "launcher/launcher.h"
#include "launcher/own_store.h"
#include "launcher/repair_gate.h"
#include "store/etcd_log.h"
#include "store/etcd_place.h"
#include "store/folder_log.h"
#include "store/movable_log.h"

namespace ferry {

// The launcher's hold on the job's log, which it also serves to this machine's agents. The log is in this
// launcher's memory, in another's, in the job's folder, or in etcd. The launcher always has an event before any of
// them does.
class JobStore {
 public:
  // First waits for the other machines, if there are any. It may make the folder `scratch`.
  JobStore(const Plan& plan, const std::string& scratch, const MeetingTerms& terms);

  Endpoint endpoint() const { return server_->endpoint(); }
  std::uint32_t agents_address() const { return agents_address_; }
  const std::string& secret() const { return secret_; }
  OwnStore* own() { return own_ ? &*own_ : nullptr; }  // If the machines met in a folder.

  void append(const Event& event);
  // take_news() has returned all that was appended, or that no longer matters.
  bool is_settled() const { return unlanded_.empty() || is_given_up_; }

  struct News {
    std::vector<Event> events;
    bool removed = false;  // No more will come.
    bool has_left_folder = false;
  };
  int fd() const { return wakeup_.fd(); }  // Readable when there is news.
  News take_news();
  bool has_withdrawn() const { return has_withdrawn_; }  // That is why no more will come, and the job may go on.

  const Roster& roster() const { return roster_; }
  // The roster, the meeting and observers know one launcher for each machine. One that rejoins tells them nothing
  // until it takes that place. Throws std::runtime_error.
  void take_place(std::uint32_t term);
  bool has_place() const { return has_place_; }
  std::uint32_t term() const { return term_; }  // See NodeInfo::term.
  void announce(Intent intent);
  void tend_etcd(const View& view);     // Called again and again, if the job runs its own.
  void tend_tethers(const View& view);  // Called again and again.
  // Whether the launcher of a machine with a live node is known not to have exited, whatever resets come from there.
  bool is_tethered_to_others(const View& view) const;
  void offer_to_keep(const View& view);  // Called again and again. It does so when the keepers are leaving.
  // Asked again and again by a machine that is leaving. Returns whether the others can do without it, as to the log.
  bool let_go(const View& view, bool may_retire);
  // The same question, once this machine's nodes have all gone.
  bool is_needed_by_others(const View& view) const;

  // Asked again and again. True if the job's own store has not answered for so long that it must be gone. An etcd of
  // the user's is given up only once the job is over.
  bool is_lost(bool holds_data, bool is_over);
  bool is_own_etcd_silent() const;  // Then no order of the operator's can take effect.
  // The log shows an abort, so a store that is the job's own may go at any moment.
  void on_end();
  // If the job has ended, removes it for every machine. The others still receive the events that they have not seen.
  void close(const View& view, bool has_job_ended);

 private:
  Admission open_own_etcd();
  std::unique_ptr<MovableLog> make_backing(EventLog::Listener server);
  void follow(const Event& move);
  void tell_of_canvass();
  void tell_of_machine(const View& view);
  void go_on_in(const LogFactory& next);
  void seek_log(bool has_left_folder);
  Duration absence_since(Instant presence) const;
  Duration absence() const { return absence_since(std::max(present_.at, trusted_folder_at_.load())); }  // From the log.
  // These three are for when no other store runs.
  std::unique_ptr<EventLog> connect_to_keeper(EventLog::Listener listener);
  std::unique_ptr<EventLog> open_folder(bool is_keeper, EventLog::Listener listener);
  std::unique_ptr<EventLog> keep(EventLog::Listener listener);
  std::uint32_t moves() const { return own_ ? own_->moves() : 0; }
  Endpoint port_after_agents(std::uint32_t index) const;

  const Plan& plan_;
  MeetingTerms terms_;
  bool has_place_ = false;
  std::uint32_t term_ = 0;
  std::uint32_t agents_address_;
  std::optional<OwnStore> own_;
  std::string secret_;
  std::optional<EtcdAccess> etcd_;
  EtcdRun run_;
  std::optional<CanvassLink> canvass_;  // If the store may be restored to an older state.
  std::optional<inspect::Respondent> respondent_;
  std::optional<inspect::Plaque> plaque_;
  bool has_judged_zones_ = false;
  Roster roster_{plan_.nodes};
  Intent intent_ = Intent::stays;
  std::uint32_t announced_moves_ = 0;
  Seat announced_seat_ = Seat::none;
  bool may_retire_ = false;
  Event offer_{};                            // The last move of the log that this launcher has proposed.
  std::atomic<std::uint64_t> received_ = 0;  // Events.
  LogDigest digest_{};                       // Of those. It is read only while no store runs.
  std::vector<Event> history_;               // Those themselves, for the folder. Likewise.
  Instant use_folder_at_;
  std::vector<Event> past_;  // What the job's own etcd has had.
  Endpoint keeper_;          // The last single one that this launcher knows of.
  bool may_use_folder_ = false, is_in_folder_ = false;
  LauncherTethers tethers_;
  std::atomic<bool> is_keeper_there_ = false;    // Another machine's launcher, which is not known to have ended.
  std::atomic<bool> has_folder_failed_ = false;  // At its last use. It may still have the log.
  std::atomic<bool> has_forked_ = false;         // Then the job must end for those who sleep, too.
  std::atomic<bool> has_withdrawn_ = false, is_in_roster_ = false;
  bool is_calling_keepers_ = false;
  std::deque<Event> unlanded_;
  bool is_given_up_ = false, is_removed_ = false, has_told_of_wait_ = false;
  // Its last question, the last that was answered, and the one before that.
  struct Question {
    Instant at;
    std::int64_t number = 0;
  } asked_, answered_, present_;
  std::atomic<Instant> trusted_folder_at_;
  std::atomic<int> unanswered_ = 0;  // Questions to the log since its last answer.
  int stalls_ = 0;                   // Questions since it last took an event from here, while some were waiting.

  std::mutex mutex_;
  News news_;
  const Wakeup wakeup_;

  MovableLog* log_ = nullptr;  // These two are owned by the server.
  RepairGate* gate_ = nullptr;
  std::unique_ptr<LogServer> server_;
  std::jthread canvass_thread_;
};

}  // namespace ferry
