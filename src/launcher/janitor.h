#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

// Makes sure that a job leaves no process and no file, however its launcher ends. If that is by SIGKILL, the work
// falls to a small process that sleeps outside the launcher's session. Must be made before any thread.
class Janitor {
 public:
  explicit Janitor(std::string pid_file);
  ~Janitor();

  // Part of every rank's environment, by which descendants that have left their process group are recognised.
  const std::string& mark() const { return mark_; }
  bool signal_marked(int number, const std::function<bool(pid_t)>& is_exempt = {}) const;  // Whether there were any.
  // The name for a folder on this machine, in memory if possible, which is removed if anybody makes it.
  const std::string& scratch() const { return scratch_; }
  // The pid file is written under this name first. It is removed only if it holds the mark, and so is this job's.
  std::string pid_file_draft() const { return pid_file_ + '.' + mark_; }
  void add_group(pid_t group);
  void release_group(pid_t group) { released_.push_back(group); }  // Only leftovers can still be in it.
  // Call after reaping. Leftovers are this process's to reap, and an empty group's number may be given to a stranger.
  void forget_empty_groups();
  std::vector<pid_t> leftovers(pid_t known) const;  // Children, but for that one and those from before the job.

 private:
  void clean_up(bool seek_strays) const;

  struct Shared;
  Shared* shared_;
  const std::string pid_file_, mark_, scratch_;
  Fd lifeline_;
  pid_t pid_;
  std::vector<pid_t> released_;
  std::vector<pid_t> earlier_children_;  // The janitor's process, and what a shell has started for a redirection.
};

}  // namespace ferry
