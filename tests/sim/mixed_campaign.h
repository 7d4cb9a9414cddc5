// The jobs and programs of `ferry-sim --mixed`: shards of many blocks, whose repairs, moves and merges are long, on
// nodes that are often full, while all kinds of operation meet in the same words.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

class MixedJob {
 public:
  // Changes the job's shape, limits and memory to suit.
  MixedJob(Config& config, Random& random);
  void write_programs(Cluster& cluster, Duration length);

 private:
  void add_burst(Process& process, Rank target);
  const Segment& any_segment() { return segments_[random_.below(segments_.size())]; }

  Random& random_;
  std::vector<Segment> segments_;
};

}  // namespace ferry::sim
