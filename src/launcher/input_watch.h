// The launcher's side of base/job/changed_files.h.
#pragma once

#include <fmt/ranges.h>
#include <sys/inotify.h>

#include "base/job/changed_files.h"
#include "launcher/fingerprint.h"
#include "launcher/process.h"

namespace ferry {

class InputWatch {
 public:
  // Before ranks are started. `known` has the fingerprints that the job began with. A file that has changed is not read
  // again, since ranks that were started earlier would take that for their own reading.
  void renew(const std::vector<std::string>& command, const std::set<std::string>& known) {
    for (const std::string& path : data_named_by(command))
      if (!changed_.contains(path) && is_other_version(known, fingerprint_of_data(path))) changed_.insert(path);
    if (changed_.empty()) return;
    watch_ = Fd(inotify_init1(IN_CLOEXEC));
    watched_.clear();
    std::set<int> marks;  // Two names of one file get the same.
    for (const std::string& path : changed_) {
      const int mark = inotify_add_watch(watch_.get(), path.c_str(), IN_ACCESS | IN_CLOSE_NOWRITE | IN_ONESHOT);
      if (mark < 0 ? errno != ENOENT : marks.insert(mark).second) watched_.insert(path);
    }
  }

  void hand_to(Command& rank) const {
    if (watched_.empty()) return;
    rank.additions.push_back(fmt::format("FERRY_CHANGED_FILES={}", fmt::join(watched_, kBetweenChangedFiles)));
    if (watch_) rank.descriptors.emplace_back(watch_.get(), kChangedFilesWatch);
  }

 private:
  std::set<std::string> changed_, watched_;
  Fd watch_;
};

}  // namespace ferry
