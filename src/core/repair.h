// Describes a replica as log entries, from which an empty mirror becomes its equal: each segment's definition and
// bytes, then the filter with its saved results, then the end. The replica must not change meanwhile.
#pragma once

#include "core/replica.h"
#include "core/shard_log.h"

namespace ferry {

class Repair {
 public:
  Repair(Replica& replica, ShardLog& log, const LaneLimits& limits, RepairProgress& progress);
  ~Repair() { progress_.sent_kib = progress_.total_kib = 0; }

  // Appends as much as the window allows.
  void advance();

 private:
  void append_image();
  void append_end();

  Replica& replica_;
  ShardLog& log_;
  const LaneLimits& limits_;
  RepairProgress& progress_;
  std::map<SegmentId, std::uint64_t>::const_iterator segment_;
  std::uint64_t offset_ = 0, sent_ = 0;
  bool ended_ = false;
};

}  // namespace ferry
