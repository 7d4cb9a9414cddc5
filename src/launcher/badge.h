// All machines of a job that may grow run the same command, whenever they come. So each must find out whether the job
// is running, and which number is free. For that it leaves a badge in the meeting place, named NUMBER-GENERATION, which
// says where its beacon is. It calls the beacons of the badges that are there.
//
// Badges only keep launchers out of each other's way. If two take one number all the same, the meeting or the log
// refuses one of them, as if the user had given it to both.
#pragma once

#include "launcher/beacon.h"
#include "launcher/launcher.h"
#include "store/meeting.h"

namespace ferry {

class Badge {
 public:
  // Waits until it has a number. Throws std::runtime_error.
  Badge(const Plan& plan, const MeetingTerms& terms, MeetingPlace& place);
  ~Badge() { place_.remove_badge(name_); }
  Badge(const Badge&) = delete;
  Badge& operator=(const Badge&) = delete;

  std::uint32_t machine() const { return machine_; }
  bool is_job_running() const { return is_job_running_; }
  const std::string& past_run() const { return past_run_; }  // See MeetingTerms.

  void on_place();  // In the job, so that those who had this number before have lost theirs.
  void remove_all();

 private:
  struct Holder {
    std::string badge, name;
    std::uint32_t machine, generation;
    BeaconCall call;
  };
  enum class Use { none, doubtful, sure };

  void call_holders(const std::map<std::string, std::string>& badges);
  void look_for_job(const MeetingTerms& terms);
  bool does_anybody_say(BeaconCall::Answer answer);
  std::vector<Use> uses();  // By number.
  std::vector<std::uint32_t> choices();
  bool take_number(const std::string& text);

  const Plan& plan_;
  MeetingPlace& place_;
  std::optional<Beacon> beacon_;
  std::vector<Holder> holders_;
  std::vector<std::string> earlier_badges_;  // With this number.
  std::string name_, past_run_;
  std::uint32_t machine_ = 0;
  bool is_job_running_ = true;
};

}  // namespace ferry
