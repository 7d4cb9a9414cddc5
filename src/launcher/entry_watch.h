// What the ranks of a job that can have newcomers get from their launcher (lib/inputs/launcher_link.h): a socket that
// each calls at its start, its first entry point and its end, and a file in memory where they share the digests of
// their inputs.
#pragma once

#include <sys/types.h>

#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/job/ids.h"
#include "base/sys/fd.h"
#include "launcher/process.h"

namespace ferry {

class EntryWatch {
 public:
  explicit EntryWatch(std::string name) : name_(std::move(name)) {}

  // For the environment of a process that is about to be started. Throws std::system_error.
  std::string setting(bool is_newcomer);
  void on_start(Rank rank, pid_t child) { programs_[rank] = {.child = child}; }
  // Call often. Returns the processes that have just come to their first entry point.
  std::vector<pid_t> take_arrivals();
  // Once our child has ended: the rank's program if that has outlived it in the job, and is our child now. Otherwise 0.
  pid_t adopt_program(Rank rank);
  // How the rank has ended, once our child has. If that was a wrapper and a signal has killed its program, this counts.
  Exit exit_of(Rank rank, Exit of_child);

 private:
  struct Program {  // The process that has called ferry_init, or else the last that has loaded the library.
    pid_t child = 0, pid = 0;
    Fd process;  // Only behind a wrapper, and where there are pidfds.
    bool has_joined = false, has_said_end = false;

    [[nodiscard]] bool runs() const;
  };
  void listen();
  bool hear(const Fd& caller);

  const std::string name_;
  Fd listener_, notes_;
  std::list<Fd> callers_;  // Those that have yet to speak.
  std::vector<pid_t> arrivals_;
  std::map<Rank, Program> programs_;
};

}  // namespace ferry
