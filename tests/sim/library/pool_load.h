// A job whose ranks run pools of tasks through ferry.h, on the shipped library.
#pragma once

#include "sim/library/pool_user.h"

namespace ferry::sim {

class PoolLoad {
 public:
  // Makes room in a job for the library's own ops and hidden segments. Comes before the Cluster.
  static void adapt(Config& config, std::uint64_t seed);

  PoolLoad(Cluster& cluster, std::uint64_t seed, Duration length);
  ~PoolLoad();

 private:
  void audit(RankSet survivors) const;

  Cluster& cluster_;
  std::deque<PoolRecord> pools_;
  std::deque<Threads> ranks_;
};

}  // namespace ferry::sim
