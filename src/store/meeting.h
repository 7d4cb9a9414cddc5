// How the launchers of a job find each other, and agree on a fresh run, in a folder or in etcd.
//
// Machine 0 calls a run with a new name. The others answer in that run's own part of the place, each with a random
// ticket, and machine 0 then replaces the call with its decision and the tickets that it saw. Machine 0 reads only a
// part that it has just made, and the others obey only a decision that shows their ticket. So nothing that an earlier
// job of the same name left behind is ever believed.
//
// That job may still be running, and machine 0 may have been started without --rejoin by mistake. So the earlier
// decision stays until every machine has come to the new meeting, and its files until it is known to have ended.
//
// A job that may grow starts without some of its machines, which rejoin it. Who is there, and whether it may begin, is
// not for the meeting to say (core/arrival/approach.h).
//
// Everything here throws std::runtime_error with a message for the user.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "base/time/clock.h"

namespace ferry {

// The machines that a job began with, and what they ran.
struct Founders {
  std::set<std::uint32_t> machines;
  std::set<std::string> programs;  // Their fingerprints.
};

class Gathering;

struct MeetingTerms {
  std::string job;
  std::uint32_t machine = 0, machines = 1;
  std::string shape;  // Everything else that the machines must agree on, in words for the user.
  std::string proof;  // Derived from the user's secret, if there is one.
  Duration limit;
  std::function<bool()> is_interrupted = [] { return false; };
  std::string signing_key;  // From that secret too, but never written down.
  std::uint32_t least = 0;  // If the job may grow, the machines that it needs to start.
  std::string program;
  bool has_number = true;        // From the operator. Machines that draw theirs must all run the same command.
  Founders* founders = nullptr;  // Filled in by the meeting.

  // These are for a job that may grow.
  Gathering* gathering = nullptr;
  std::string name;                    // Of this launcher alone, for its ticket. If there is none, one is made up.
  std::string run;                     // The one to rejoin, by the word of its launchers.
  std::optional<Instant> waits_since;  // The limit covers all its meetings.

  std::string whole_shape() const;
  std::string nothing_to_rejoin() const;
  std::string objection_to_shape(std::uint32_t other, const std::string& its_shape) const;  // If any.
};

// A machine's wait for the job to start.
class StartWait {
 public:
  explicit StartWait(const MeetingTerms& terms, Instant began = Clock::now())
      : limit_(terms.limit), is_interrupted_(terms.is_interrupted), began_(began) {}
  bool is_late() const { return Clock::now() - began_ > limit_; }
  void pause(const std::function<std::string()>& for_whom);  // Tells the user once, if it takes long.

 private:
  const Duration limit_;
  const std::function<bool()> is_interrupted_;
  const Instant began_;
  bool has_told_ = false;
};

class MeetingPlace {
 public:
  struct Call {
    std::string run, shape, proof;
    std::set<std::string> tickets;  // Empty until machine 0 has decided.
    std::string refusal;            // Why the job does not start.
    nlohmann::json decision;
    std::string signature;  // Of a decision, where strangers may be able to write.
    std::set<std::string> programs;
    std::map<std::string, std::string> turned_away;  // Why, by ticket. A job that may grow begins without those.
    std::set<std::string> superseded;                // Earlier runs of this name that may still be going on.
    std::int64_t decided_at = 0;                     // By the wall clock of machine 0.
    bool has_ticket(std::uint32_t machine, const std::string& name) const;
    friend void to_json(nlohmann::json& json, const Call& call);
    friend void from_json(const nlohmann::json& json, Call& call);
  };

  virtual ~MeetingPlace() = default;
  virtual std::string open_run() = 0;  // Returns its name.
  virtual void write_call(const Call& call) = 0;
  virtual std::optional<Call> read_call() = 0;          // The latest for a job of this name.
  virtual std::optional<Call> read_decided_call() = 0;  // That of the latest such job that has started.
  virtual std::optional<Call> read_decision(const std::string& run) = 0;
  virtual void write_answer(const std::string& run, const std::string& ticket, const std::string& text) = 0;
  virtual std::optional<std::string> read_answer(const std::string& run, const std::string& ticket) = 0;
  virtual std::vector<std::string> tickets(const std::string& run) = 0;
  // Badges belong to no run (launcher/badge.h).
  virtual bool add_badge(const std::string& name, const std::string& text) = 0;  // False if it finds another there.
  // These two throw if they cannot tell.
  virtual std::optional<std::string> read_badge(const std::string& name) = 0;
  virtual std::map<std::string, std::string> badges() = 0;  // A text is empty while it is being written.
  virtual std::string command_to_remove_badges() const = 0;
  // These three do what they can, and do not throw.
  virtual void remove_badge(const std::string& name) = 0;
  virtual void remove_answer(const std::string& run, const std::string& ticket) = 0;
  virtual void remove_run(const std::string& run) = 0;
  // Nobody finds the other runs by the job's name any more. Returns those that could be cleared away.
  virtual std::vector<std::string> supersede_runs_but(const std::string& /*kept*/) { return {}; }
  virtual void reopen() {}  // If the place is a folder that has been removed. Any thread may call this.
  virtual bool was_emptied() const { return false; }  // That has found it so, which the end of no job explains.
  virtual std::string path_of(const std::string& /*run*/) const { return ""; }  // If the place is a folder.
  virtual std::string local_address() const { return ""; }  // From which this machine reaches it, if it is etcd.
  virtual std::string advice() const { return ""; }         // Follows a sentence that says who has not come.
};

// What a meeting asks in a job that may grow. The first two throw Meeting::StartOver.
class Gathering {
 public:
  struct Attendance {
    std::map<std::uint32_t, std::string> names;  // By machine.
    bool may_begin = false;
  };
  virtual ~Gathering() = default;
  virtual Attendance attendance(const std::string& run) = 0;  // Asked again and again.
  virtual void before_decision(const MeetingPlace::Call& call) = 0;
  virtual void on_decision(const MeetingPlace::Call& call) = 0;
};

class Meeting {
 public:
  using Json = nlohmann::json;

  Meeting(MeetingPlace& place, MeetingTerms terms);
  ~Meeting() { leave(); }

  // Every machine makes an offer. Machine 0 decides from all of them, in the order of the machines, and everyone gets
  // what it decided. If it throws a Refusal, everyone gets that.
  struct Refusal : std::runtime_error {
    using runtime_error::runtime_error;
  };
  struct StartOver : std::exception {};  // In a job that may grow, this machine must look for a number again.
  using Decide = std::function<Json(const std::vector<Json>& offers)>;
  using HasEnded = std::function<bool(const std::string& earlier_run, const std::vector<Json>& offers)>;
  Json meet(const Json& offer, const Decide& decide, const HasEnded& has_ended = always);
  Json rejoin();                            // What was decided for the job that is running.
  void revise(const Json& decision) const;  // For those who rejoin, or have missed the change.
  Json decision() const;                    // As last revised. Null if it cannot be read.
  const std::string& run() const { return run_; }

  void take_place() { remove_earlier_answers(run_); }  // Of this machine's earlier launchers, after rejoin().
  void leave();                                        // Takes this machine's answer away.
  // Waits a few seconds at most for the machines that are `expected` to leave.
  void see_off(const std::function<bool(std::uint32_t machine)>& expected) const;
  // The same for as long as `limit`, unless this machine is interrupted.
  void see_off(const std::function<bool(std::uint32_t machine)>& expected, Duration limit) const;
  void remove() const;  // For every machine.

 private:
  using Call = MeetingPlace::Call;
  static bool always(const std::string& /*earlier_run*/, const std::vector<Json>& /*offers*/) { return true; }
  Json host(const Json& offer, const Decide& decide, const HasEnded& has_ended);
  Json attend(const Json& offer);
  using Answers = std::map<std::string, Json>;  // By ticket.
  std::vector<Json> gather(Call& call);
  bool read_answers(Answers& answers, const Call& call, const Gathering::Attendance& attendance) const;
  std::map<std::string, std::string> objections_to(const Answers& answers) const;
  void answer(const std::string& run, const Json& offer);
  void remove_earlier_answers(const std::string& run);
  std::string signature_of(const Call& call) const;
  Json decision_in(const Call& call) const;
  std::string objection_to(std::uint32_t machine, const std::string& shape, const std::string& proof) const;
  std::string absentees(const std::vector<std::string>& tickets) const;
  std::string never_came(const std::string& who) const;

  MeetingPlace& place_;
  const MeetingTerms terms_;
  const std::string shape_, ticket_;
  StartWait wait_{terms_, terms_.waits_since.value_or(Clock::now())};
  std::string run_;  // The one that we have answered, if any.
};

}  // namespace ferry
