// Sends a replica to another node through a log, while writes go on through the same log.
//
// First go the table of segments and the filter. From then on the receiver can follow the log, though all its bytes are
// gaps. Chunks of bytes follow in the background, each as it is at its place in the log. A receiver that has an old
// copy is first sent a digest of each chunk, and says which ones it has.
//
// No local rank may begin a write meanwhile, so the lane reads the replica without locks.
#pragma once

#include "core/replication/replica.h"
#include "core/replication/replication_log.h"

namespace ferry {

// A write in one copy that the shard's other copy may lack: its primary logged it, and got no acknowledgement.
struct TailWrite {
  wire::LogWrite entry;
  Payload payload;
};
using Tail = std::vector<TailWrite>;

class Repair {
 public:
  enum class To {
    new_copy,
    // A new mirror that must be able to make a whole copy together with the previous holder's. So it gets the bytes
    // of the tail before it joins, and those of any later write before that write.
    partner_of_previous,
    // From the previous holder to such a mirror: the tail, and then all bytes, of which it takes what it lacks.
    partial_copy,
  };

  Repair(LaneContext& context, ShardId shard, Replica& replica, ReplicationLog& log, To to, const Tail& tail = {});
  Repair(const Repair&) = delete;
  ~Repair() { progress_.sent_kib = progress_.total_kib = 0; }

  // Appends as much as the window allows.
  void advance();
  // Whether the write may be carried out now. If not, ask again after the next acknowledgement.
  [[nodiscard]] bool clear_way_for(const Action& write, Bytes payload);
  // The receiver has applied the entry, and has `listed` it in its acknowledgement or not.
  void on_logged(const wire::LogEntry& entry, bool listed);
  bool is_complete() const { return complete_; }

 private:
  void begin(const Tail& tail);
  bool send_from(ByteSet& wanted);
  bool send_unsent(ByteRange range, std::size_t window);
  void send_chunk(const ByteRange& range);
  void send_digest();
  bool still_exists(const ByteRange& range);
  Payload read(const ByteRange& range) const;
  std::size_t window() const;

  const LaneLimits& limits_;
  Replica& replica_;
  ReplicationLog& log_;
  const To to_;
  RepairProgress& progress_;
  const std::uint64_t small_chunk_;  // What is compared, or sent for the sake of a write.

  ByteSet unsent_;  // As far as is known here, the receiver lacks these bytes. It has all others.
  // The work to do, in this order. Any part of it that has left unsent_ meanwhile is skipped.
  ByteSet before_join_, differing_, unexamined_;
  std::size_t in_flight_ = 0;  // The cost of the chunks and digests that are not acknowledged.
  bool has_joined_ = false, compares_ = false, ended_ = false, complete_ = false;
};

// A repair with a log of its own, to a node that is not the shard's mirror. See Placement::transfer.
struct Transfer {
  Transfer(LaneContext& context, ShardId shard, std::uint32_t name, NodeId receiver, Replica& replica, Repair::To to,
           const Tail& tail = {})
      : name(name), log(context, shard, name, receiver), repair(context, shard, replica, log, to, tail) {}

  void on_logged(const wire::Logged& logged, Bytes listed) {
    log.advance(logged.index, listed, [this](const ReplicationLog::Entry& entry, bool is_listed) {
      repair.on_logged(entry.message, is_listed);
    });
  }

  const std::uint32_t name;
  ReplicationLog log;
  Repair repair;
};

}  // namespace ferry
