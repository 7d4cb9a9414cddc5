// Where the ranks' standard output and error go.
#pragma once

#include <array>
#include <future>
#include <memory>
#include <string>

#include "base/job/ids.h"
#include "base/sys/fd.h"

namespace ferry {

class LineRelay;
class Signals;

// By default ranks write where the launcher does. At most one of these is set.
struct OutputChoice {
  bool labels = false;  // Whole lines, each after its rank's number.
  std::string folder;   // A file for each rank.
};

class RankOutput {
 public:
  using Streams = std::array<Fd, 2>;  // Standard output and error. Both are empty if a process is to have ours.

  RankOutput(OutputChoice choice, Signals& signals);  // Throws std::system_error, as does streams_of.
  RankOutput(const RankOutput&) = delete;
  RankOutput& operator=(const RankOutput&) = delete;

  Streams streams_of(Rank rank);
  // A running job needs the rank more than its log. So it gets our streams if its own fail, hang or have no room.
  Streams streams_of_newcomer(Rank rank);

  void hurry() { is_hurried_ = true; }  // A signal has come that is more than a warning.
  // Passes on what the ranks have written, and gives the launcher's status. It waits for a slow reader: after a warning
  // only while that reads, and in a hurry only briefly. If it gives up, it says so, and the status is not 0.
  int finish(int status);

 private:
  const OutputChoice choice_;
  Signals& signals_;
  std::shared_ptr<LineRelay> relay_;  // With its thread, which may be stuck in a write and so outlive this.
  std::future<Streams> opening_;
  bool is_hurried_ = false;
};

}  // namespace ferry
