// A flush that returns too early is wrong only until its write arrives, and a reader that looks by chance seldom looks
// just then. So a writer names the cell that it has flushed to the cell's owner, who reads it at once. A tip must be
// quicker than ferry, so it goes by a file that both map. It is lost between real machines.
#pragma once

#include <atomic>
#include <optional>

#include "blocks.h"

namespace check {

class Tips {
 public:
  Tips(const Memory& memory, const std::filesystem::path& records);
  Tips(const Tips&) = delete;
  ~Tips();

  // About this rank's cell. It replaces any tip that the target has not taken yet.
  void give(const Block& block, int target);
  std::optional<Range> take();  // It waits a moment for one.

 private:
  const Memory& memory_;
  std::span<std::atomic<std::uint32_t>> words_;  // By reader. Each is 0, or one more than the number of a cell.
};

}  // namespace check
