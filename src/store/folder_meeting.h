// How the launchers of a job find each other with nothing but a folder that they share.
//
// Machine 0 calls a run with a random name. The others answer in that run's own folder, each with a random ticket, and
// machine 0 then replaces the call with its decision and the tickets that it saw. Machine 0 reads only a folder that it
// has just made, and the others obey only a decision that shows their ticket. So nothing that an earlier job of the
// same name left behind is ever believed. Runs share no file, so one that is slow to clear up cannot harm the next.
//
//   job-NAME.RUN/.call             the call, and later the decision
//   job-NAME.RUN/MACHINE-TICKET    an answer, which stays until that launcher needs the job's store no more
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <set>

#include "base/time/clock.h"
#include "store/private_folder.h"

namespace ferry {

// Its calls throw std::runtime_error with a message for the user.
class FolderMeeting {
 public:
  using Json = nlohmann::json;
  struct Terms {
    std::string folder, job;
    std::uint32_t machine = 0, machines = 1;
    std::string shape;  // Everything else that the machines must agree on, in words for the user.
    Duration limit;
    std::function<bool()> is_interrupted;
  };

  explicit FolderMeeting(Terms terms);
  ~FolderMeeting() { leave(); }

  // Every machine makes an offer. Machine 0 decides from all of them, in the order of the machines, and everyone gets
  // what it decided.
  using Decide = std::function<Json(const std::vector<Json>& offers)>;
  Json meet(const Json& offer, const Decide& decide);
  Json rejoin();                            // What was decided for the job that is running.
  void revise(const Json& decision) const;  // For those who rejoin.

  void leave();
  // Waits a few seconds at most for the machines that are `expected` to leave.
  void see_off(const std::function<bool(std::uint32_t machine)>& expected) const;
  void remove() const;  // For every machine.

 private:
  struct Call;
  Json host(const Json& offer, const Decide& decide);
  Json attend(const Json& offer);
  std::vector<Json> gather(Call& call);
  std::optional<Call> read_call() const;
  void answer(const std::string& run, const Json& offer);
  std::string absentees() const;
  std::string never_came(const std::string& who) const;
  void pause(const std::function<std::string()>& who);
  bool is_late() const { return Clock::now() - began_ > terms_.limit; }
  std::string run_folder() const { return prefix_ + run_; }
  std::vector<std::string> run_folders() const;  // Of all jobs of this name.
  void remove_run(const std::string& folder) const;

  const Terms terms_;
  const PrivateFolder folder_;
  const std::string prefix_, ticket_;
  const Instant began_ = Clock::now();
  std::string run_;  // The one that we have answered, if any.
  bool said_waiting_ = false;
};

}  // namespace ferry
