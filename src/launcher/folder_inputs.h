// The inputs among the files in folders that the command names. Such a folder may hold any number of files, and the
// job's output too. So only those count that were there before this machine's first ranks, and that were opened just
// for reading on their way to the first entry point. input_watch.h judges the newcomers.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

class FolderInputs {
 public:
  // Before the first rank is started. Launchers read the `meeting_place` themselves, so that is left out.
  FolderInputs(const std::vector<std::string>& command, const std::filesystem::path& meeting_place);

  [[nodiscard]] bool is_learning() const { return !folders_.empty(); }
  void take_events();  // Call often.
  // This process waits at its first entry point, and none has got past that.
  void learn_from(pid_t rank);
  void stop_learning();

  // Those that have changed since the last call.
  std::vector<std::string> take_changed();

 private:
  struct Input {
    std::chrono::nanoseconds changed_at;
    std::size_t digested_bytes;
    std::string digest;
  };

  void note_read(const std::filesystem::path& file);

  const std::chrono::nanoseconds began_at_;
  Fd events_;
  std::map<int, std::filesystem::path> folders_;  // By the numbers of their watches.
  std::set<std::string> read_;                    // Since learn_from.
  std::map<std::string, Input> inputs_;
  std::size_t digested_bytes_ = 0;
};

}  // namespace ferry
