// Sends a replica to another node through a log, while writes go on through the same log.
//
// First go the table of segments, the filter and perhaps the tail. From then on the receiver can follow the log, though
// all its blocks are absent. One sweep sends them in the background, each as it is at its place in the log. A receiver
// that has an old copy is first sent digests, and says which blocks it has.
//
// No local rank may begin a write meanwhile, so the lane reads the replica without locks.
#pragma once

#include <list>

#include "core/replication/replica.h"
#include "core/replication/replication_log.h"

namespace ferry {

// A write in one copy that the shard's other copy may lack: its primary logged it, and got no acknowledgement. Or a
// merge has brought it.
struct TailWrite {
  wire::LogWrite entry;
  Payload payload;
};
using Tail = std::vector<TailWrite>;

class Repair {
 public:
  enum class To {
    new_copy,
    // A new mirror that must be able to make a whole copy together with the previous holder's. So it gets the tail
    // before it joins, and the blocks of any later write before that write.
    partner_of_previous,
    // From the previous holder to such a mirror: the filter, the tail and all blocks, of which it takes what it lacks.
    partial_copy,
    dormant_copy,  // It gets the tail, after the filter as it was without that, and no blocks.
  };
  using Ranges = std::list<ByteRange>;

  // Except for a new copy, the tail must stay as it is until the receiver has joined.
  Repair(LaneContext& context, ShardId shard, Replica& replica, ReplicationLog& log, To to, const Tail& tail = {});
  Repair(const Repair&) = delete;
  ~Repair() { progress_.sent_kib = progress_.total_kib = 0; }

  // Appends as much as the window allows.
  void advance();
  // The receiver has applied the entry, and has `listed` it in its acknowledgement or not.
  void on_logged(const wire::LogEntry& entry, bool listed);
  void note_stores() { end_.has_stores = true; }
  bool is_complete() const { return stage_ == Stage::whole; }

  // If so, a write may be carried out only once its unsent_blocks have been sent.
  bool sends_blocks_first() const;
  Ranges unsent_blocks(const Action& write, Bytes payload) const;
  // They go ahead of the sweep, since they may fill the window twice.
  bool has_room_for_early_blocks() const { return in_flight_ < 2 * limits_.repair_window; }
  // Sends what the largest contiguous write could need, or less, and takes that off the list.
  void send_early(Ranges& blocks);

 private:
  // How far the receiver is, once it has applied all that has been sent.
  enum class Stage {
    joining,  // It lacks some of the tail.
    filling,  // It follows the log, and lacks the blocks in unsent_.
    sent,
    whole,  // And it has said so.
  };

  void send_tail();
  void sweep();
  void send_chunk(const ByteRange& blocks, bool is_early);
  void send_digest(const ByteRange& blocks);
  template <class Entry>
  void send(const Entry& entry, Payload payload = {});
  std::optional<ByteRange> take_unsent(Ranges& ranges);
  bool still_exists(const ByteRange& blocks);
  Payload read(const ByteRange& range) const;
  bool has_room() const;

  LaneContext& context_;
  const LaneLimits& limits_;
  const ShardId shard_;
  Replica& replica_;
  ReplicationLog& log_;
  const To to_;
  RepairProgress& progress_;
  Stage stage_ = Stage::joining;
  std::size_t in_flight_ = 0;  // The cost of the entries that are not acknowledged.

  wire::LogEnd end_;
  const Tail* const tail_;  // Null if none is sent.
  std::size_t tail_sent_ = 0;
  BlockSet unsent_;  // As far as is known here, the receiver lacks these blocks. It has all others.
  ByteRange swept_;  // For each unsent block up to the end of this, a digest is under way or has failed.
  std::uint64_t last_chunk_end_ = 0;
  std::uint64_t step_ends_at_ = 0;  // In the log.
  bool compares_ = false;
  Ranges differing_;  // Those that failed. No digest is sent while there are any, so they fit the window.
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
