// A launcher's way into its job: the terms on which it meets the others, and what it learns of them there.
#pragma once

#include "launcher/fingerprint.h"
#include "launcher/usher.h"

namespace ferry {

class Arrival {
 public:
  Arrival(Plan& plan, const std::function<bool()>& is_interrupted);
  Arrival(const Arrival&) = delete;
  Arrival& operator=(const Arrival&) = delete;

  // Before each try. In a job that may grow, this settles the plan's `machine` and `rejoin`. Throws std::runtime_error.
  void find_way();
  const MeetingTerms& terms() const { return terms_; }
  const Founders& founders() const { return founders_; }                     // After the meeting.
  std::string objection_to_program(std::future<std::string> reading) const;  // Empty if that is the job's fingerprint.
  // These processes have come to their entry point. Code that was made on the first ones' way there is the job's own.
  void adopt_generated_code(const std::vector<pid_t>& ranks);
  Usher* usher() { return usher_ ? &*usher_ : nullptr; }  // If the job may grow.

  // Asked again and again until on_place, since a job takes its store with it. The meeting place may hang.
  bool has_job_gone();
  void on_place() { has_place_ = true; }

 private:
  Plan& plan_;
  Founders founders_;
  const CodeDigests first_code_;
  MeetingTerms terms_;
  std::unique_ptr<MeetingPlace> place_;
  std::optional<Usher> usher_;
  Instant looked_at_ = Clock::now();
  bool has_job_gone_ = false, has_place_ = false;
  std::optional<std::set<std::filesystem::path>> first_nearest_code_;
  std::string with_generated_code_;  // A fingerprint.
  CodeDigests replaced_code_;        // The older files in that which no rank has been seen to run yet.
};

}  // namespace ferry
