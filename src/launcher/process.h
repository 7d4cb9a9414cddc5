// Starting processes, and saying how they ended.
#pragma once

#include <sys/types.h>

#include <string>
#include <utility>
#include <vector>

#include "base/sys/fd.h"

namespace ferry {

struct Command {
  std::string path;
  std::vector<std::string> arguments;            // From argv[0].
  std::string connect;                           // The child's FERRY_CONNECT, if any.
  std::vector<std::pair<int, int>> descriptors;  // Ours, and its number in the child.
  pid_t group = 0;                               // 0 starts a new one.
  std::vector<std::string> environment;          // Otherwise it has ours.
  std::vector<std::string> additions;            // To either.
  std::string folder;                            // Otherwise it starts in ours.
  std::size_t most_stack = 0;                    // Lowers its `ulimit -s` to so many bytes, unless it is 0.
  std::size_t most_threads = 0;                  // Likewise, `ulimit -u`.
  // A batch system may warn every process of a job, though only the ranks should act on that.
  enum class Warnings { obeyed, ignored, ignored_by_force } warnings = Warnings::obeyed;
};

// The child is killed when the calling thread ends. Throws std::system_error.
pid_t spawn(const Command& command);

bool is_child(pid_t pid);  // Of this process, and not yet reaped.

std::string beside_this_program(const std::string& name);

// Our standard input, in a form that a process outside the terminal's foreground group can read.
Fd forward_standard_input();
ino_t pipe_at(const std::string& path);  // 0 if that is no pipe.

// How a process ended, as waitpid reports it.
struct Exit {
  static constexpr int kUnknownSignal = 126;
  int wait_status = 0;
  bool by_signal() const;
  int code() const;          // As in a shell: 128 plus the number of a signal.
  std::string text() const;  // "exited with status 2"
};

}  // namespace ferry
