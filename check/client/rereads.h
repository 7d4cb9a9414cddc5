// Gets that repeat, as those do that libarmci sends with a guess. The usual rules judge them.
#pragma once

#include "lib/api/for_armci.h"
#include "load.h"
#include "rest.h"

namespace check {

// All large gets of the process may then carry guesses. But the other threads seldom ask twice for the same, so this
// one stays with a cell for long enough that it is kept, is written, and is kept again.
inline std::jthread start_rereading(const Memory& memory, const Options& options) {
  constexpr std::size_t kFewestWords = 2048, kMostWords = 50'000, kReadsOfOne = 100;
  ferry_want_guesses();
  std::vector<Range> cells;
  for (const Block& block : memory.blocks) {
    const bool is_shared = block.segment == &memory.mirrored || block.segment == &memory.exact ||
                           (block.segment == &memory.unmirrored && options.unmirrored);
    if (!is_shared || block.weight == 0 || block.words() < kFewestWords || block.words() > kMostWords) continue;
    for (int target = 0; target < ferry_size(); ++target)
      if (ferry_node_of(target) != ferry_node_of(ferry_rank()))
        for (const int writer : block.writers(target)) cells.push_back({&block, target, writer});
  }
  if (cells.empty()) return {};
  return std::jthread([cells, &options](const std::stop_token& stop) {
    Worker worker(mix(options.seed + 3) ^ ferry_rank());
    Range cell{};
    for (std::size_t reads = 0; !stop.stop_requested(); worker.nap(options.pace_us)) {
      const Step one;
      if (reads++ % kReadsOfOne == 0) cell = cells[worker.below(cells.size())];
      worker.read(cell);
    }
  });
}

}  // namespace check
