#pragma once

#include <ferry.h>

#include <cstdint>

#include "halcyon/arrays.h"
#include "halcyon/fetcher.h"
#include "halcyon/meter.h"
#include "halcyon/options.h"
#include "halcyon/problem.h"
#include "halcyon/timeline.h"

namespace halcyon {

// One rank's part in an iteration: claim tasks, get, multiply, accumulate, fence.
class Worker {
 public:
  Worker(const Options& options, const Arrays& arrays, Meter& meter, Timeline& timeline);

  // A task of the pool is one claim of kTasksPerClaim. Returns once every claim that any rank made has counted.
  // This rank makes none after the deadline.
  void run(const Problem& problem, ferry_tasks pool, apps::Clock::time_point deadline);

 private:
  bool next_claim(ferry_tasks pool, std::int64_t& claim);
  void run_claimed(const Problem& problem, std::uint64_t first, std::uint64_t end);

  const Options& options_;
  const Arrays& arrays_;
  Meter& meter_;
  Timeline& timeline_;
  Fetcher fetcher_;
};

}  // namespace halcyon
