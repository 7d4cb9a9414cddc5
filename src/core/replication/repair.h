// Describes a replica as log entries, from which an empty mirror becomes its equal: the room that it takes, each
// segment's definition, the bytes that have memory behind them, the filter with its saved results, and the end.
// The replica must not change meanwhile.
#pragma once

#include "core/replication/replica.h"
#include "core/replication/replication_log.h"

namespace ferry {

class Repair {
 public:
  Repair(Replica& replica, ReplicationLog& log, const LaneLimits& limits, RepairProgress& progress);
  ~Repair() { progress_.sent_kib = progress_.total_kib = 0; }

  // Appends as much as the window allows.
  void advance();

 private:
  struct Range {
    SegmentId segment;
    std::uint64_t start, end;
  };

  void append(const Action& action, Payload data = {});
  void append_image();
  void append_end();

  Replica& replica_;
  ReplicationLog& log_;
  const LaneLimits& limits_;
  RepairProgress& progress_;
  std::deque<Range> ranges_;  // Still to be sent, except for the first `done_` bytes of the first.
  std::uint64_t done_ = 0, sent_ = 0;
  bool ended_ = false;
};

}  // namespace ferry
