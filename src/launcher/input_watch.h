// A file that the command names may differ from what the job began with. That is harmless if it is the job's output,
// and spoils the answer if it is an input. An input is what ranks read between their start and their first entry point.
// So the launcher watches the files meanwhile, and each rank calls it from there (lib/entry/changed_inputs.h).
//
// The kernel does not say who has read a file. But all ranks run one program, so a file without which earlier ranks got
// to their entry point is no input, whoever reads it now.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/job/ids.h"
#include "launcher/folder_inputs.h"
#include "launcher/launcher.h"
#include "launcher/process.h"

namespace ferry {

class InputWatch {
 public:
  explicit InputWatch(std::string socket_name) : socket_name_(std::move(socket_name)) {}

  // Why none should be started now, or nothing: an input that gives errors cannot be compared.
  [[nodiscard]] std::string objection() const;
  // Before newcomers are started. `known` has the fingerprints that the job began with.
  void find_changes(const std::vector<std::string>& command, const std::set<std::string>& known);
  // Just before the process is started. Throws std::system_error.
  void see_off(Rank rank, const Plan& plan, const std::set<std::string>& known, Command& process);
  // Call often. Returns the processes that have just come to their first entry point.
  std::vector<pid_t> answer_calls();

 private:
  struct Use {
    bool is_changed = false, is_opened = false, is_written = false, is_read = false;
  };

  void find_replaced(const std::set<std::string>& paths);
  void take_events();
  void note_held_files(Rank rank, pid_t process);
  void note(const std::string& path, std::uint32_t event);
  [[nodiscard]] bool is_harmless(const std::string& path) const {
    return done_without_.contains(path) && !inputs_.contains(path);
  }
  std::string end_way(Rank rank);

  const std::string socket_name_;
  Fd listener_, events_;
  std::list<Fd> callers_;
  std::map<int, std::set<std::string>> watched_;     // Two names of one file have the same number.
  std::map<Rank, std::map<std::string, Use>> ways_;  // What has been done to each file since that rank's start.
  std::set<std::string> changed_, done_without_, inputs_, replaced_;
  std::map<Rank, pid_t> entered_;
  std::optional<FolderInputs> folders_;  // From the first rank's start.
  bool are_ranks_let_in_singly_ = false;
};

}  // namespace ferry
