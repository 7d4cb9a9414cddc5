#pragma once

#include <ferry.h>

#include <cstdint>
#include <span>
#include <vector>

#include "halcyon/arrays.h"
#include "halcyon/options.h"
#include "halcyon/problem.h"

namespace halcyon {

// Gets the input blocks of a claim's tasks. Those that are far are started early. The others are got when they are
// needed, always into the same buffers, which so stay in the processor's cache (journal/getting-ahead.md).
class Fetcher {
 public:
  Fetcher(const Options& options, const Arrays& arrays);

  // Both are called for each task of a claim in turn, up to its `end`. The blocks are the caller's until the next.
  void start(const Problem& problem, std::uint64_t task, std::uint64_t end);
  std::span<double* const> await_operands();

 private:
  // Each get is started once and waited for: a forgotten one would land in its block after that has a new use.
  struct Tray {
    void start(int operand, double* block, ferry_address from);

    std::vector<double*> blocks;  // Null until that get has been started.
    std::vector<ferry_request> gets;
  };
  Tray& tray_of(std::uint64_t task) { return trays_[task % kTasksPerClaim]; }
  [[nodiscard]] double* usual_block(int operand) const { return &usual_[operand * kBlockLength]; }
  [[nodiscard]] bool starts_early(ferry_address from) const;
  void take_spares();
  void start_early(const Problem& problem, std::uint64_t task);
  void empty(Tray& tray);

  const Options& options_;
  const Arrays& arrays_;
  int depth_;  // In tasks.
  const std::span<double> usual_;
  std::vector<double*> spare_;  // For early gets. The last was used last.
  std::vector<Tray> trays_;
  std::uint64_t current_ = 0;
};

}  // namespace halcyon
