#pragma once

#include <ferry.h>

#include <cstdint>
#include <span>
#include <vector>

#include "halcyon/arrays.h"
#include "halcyon/meter.h"
#include "halcyon/options.h"
#include "halcyon/problem.h"

namespace halcyon {

// One rank's part in an iteration: claim tasks, get, multiply, accumulate, fence.
class Worker {
 public:
  Worker(const Options& options, const Arrays& arrays, Meter& meter);

  // A task of the pool is one claim of kTasksPerClaim. Returns once every claim that any rank made has counted.
  // This rank makes none after the deadline.
  void run(const Problem& problem, ferry_tasks pool, apps::Clock::time_point deadline);

 private:
  // Where one task's input blocks arrive.
  struct Tray {
    std::span<double> operands;
    std::vector<ferry_request> gets;
    std::vector<double*> at;
  };
  Tray& tray_of(std::uint64_t task) { return trays_[task % depth_]; }

  bool next_claim(ferry_tasks pool, std::int64_t& claim);
  void run_claimed(const Problem& problem, std::uint64_t first, std::uint64_t end);
  void start_gets(const Problem& problem, std::uint64_t task, std::span<double> into, int least);
  std::span<double> hot_;
  std::size_t depth_ = 1;

  const Options& options_;
  const Arrays& arrays_;
  Meter& meter_;
  std::vector<Tray> trays_;  // One for the current task, and one for each that is prefetched.
};

}  // namespace halcyon
