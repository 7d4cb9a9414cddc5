// The inputs among the files in folders that the command names. Such a folder may hold any number of files, and the
// job's output too. So only those count that were there before this machine's first ranks, that the job is not known to
// have made, and that were opened just for reading on their way to the first entry point. input_watch.h judges the
// newcomers.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/sys/fd.h"
#include "launcher/launcher.h"

namespace ferry {

class FolderInputs {
 public:
  // Before the first rank is started. The `inventory` is that of the job's first machines (named_folders.h).
  FolderInputs(const Plan& plan, std::set<std::string> inventory);

  [[nodiscard]] bool is_learning() const { return !folders_.empty(); }
  void take_events();  // Call often.
  // This process waits at its first entry point, and none has got past that.
  void learn_from(pid_t rank);
  void stop_learning();

  // Those that have changed since the last call.
  std::vector<std::string> take_changed();
  [[nodiscard]] std::set<std::string> unchanged() const;

 private:
  struct Input {
    std::chrono::nanoseconds changed_at;
    std::size_t digested_bytes;
    std::string digest;
  };

  struct Folder {
    std::filesystem::path as_named, path;
    bool may_have_jobs_files;  // Those are the ones that the inventory lacks.
  };

  void note_read(const Folder& folder, const std::filesystem::path& name);

  const std::chrono::nanoseconds began_at_;
  const std::set<std::string> inventory_;
  Fd events_;
  std::map<int, Folder> folders_;  // By the numbers of their watches.
  std::set<std::string> read_;     // Since learn_from.
  std::map<std::string, Input> inputs_;
  std::size_t digested_bytes_ = 0;
};

}  // namespace ferry
