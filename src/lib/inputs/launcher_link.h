// A rank's side of launcher/entry_watch.h.
#pragma once

#include "base/config/settings.h"
#include "lib/inputs/survey.h"

namespace ferry {

// The launcher's own child may be only a wrapper. It hears of this process's end at exit, if not before.
void report_init_to_launcher();
void report_end_to_launcher();

class LauncherLink {
 public:
  explicit LauncherLink(const Settings& settings);

  bool can_have_newcomers() const { return !socket_.empty(); }
  bool is_late() const { return is_late_; }  // This process is a newcomer.

  void report_entry_point() const;
  // As digests_of. But a machine's ranks take turns, and none reads what another has begun to read since it started.
  std::vector<std::uint64_t> shared_digests_of(const Survey& stamps, std::chrono::nanoseconds started_at) const;

 private:
  std::string socket_, notes_;
  bool is_late_ = false;
  Duration expel_;
};

}  // namespace ferry
