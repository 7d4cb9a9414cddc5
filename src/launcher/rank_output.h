// Where the ranks' standard output and error go.
#pragma once

#include <array>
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
  RankOutput(OutputChoice choice, Signals& signals);  // Throws std::system_error, as does streams_of.
  RankOutput(const RankOutput&) = delete;
  RankOutput& operator=(const RankOutput&) = delete;
  // Passes on what the ranks have written. It waits for a slow reader, but only briefly once a signal has come.
  ~RankOutput();

  // The standard output and error for a new process of that rank. Both are empty if it is to have ours.
  std::array<Fd, 2> streams_of(Rank rank);

 private:
  const OutputChoice choice_;
  Signals& signals_;
  std::shared_ptr<LineRelay> relay_;  // With its thread, which may be stuck in a write and so outlive this.
};

}  // namespace ferry
