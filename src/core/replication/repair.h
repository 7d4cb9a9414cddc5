// Sends a replica to another node through a log. For a third copy, writes go on through the same log.
//
// First go the table of segments and the filter. From then on the receiver can follow the log, though all its blocks
// are absent. One sweep sends them, each as it is at its place in the log. A receiver that has an old copy is first
// sent digests, and says which blocks it has. A dormant copy lacks at most the tail, and gets nothing else.
//
// No local rank may begin a write meanwhile, so the lane reads the replica without locks.
#pragma once

#include <list>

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
  // `tail` is given only for a dormant copy, and must stay as it is.
  Repair(LaneContext& context, ShardId shard, Replica& replica, ReplicationLog& log, const Tail* tail = nullptr);
  Repair(const Repair&) = delete;
  ~Repair() { progress_.sent_kib = progress_.total_kib = 0; }

  // Appends as much as the window allows.
  void advance();
  // The receiver has applied the entry, and has `listed` it in its acknowledgement or not.
  void on_logged(const wire::LogEntry& entry, bool listed);
  void hurry() { is_awaited_ = true; }  // Requests wait for it, or are likely to.
  bool is_complete() const { return stage_ == Stage::whole; }

 private:
  using Ranges = std::list<ByteRange>;

  // How far the receiver is, once it has applied all that has been sent.
  enum class Stage {
    joining,  // It is dormant, and lacks some of the tail.
    filling,  // It follows the log, and lacks the blocks in unsent_.
    sent,
    whole,  // And it has said so.
  };

  void send_tail();
  void sweep();
  void send_chunk(const ByteRange& blocks);
  void send_digest(const ByteRange& blocks);
  template <class Entry>
  void send(const Entry& entry, Payload payload = {});
  std::optional<ByteRange> take_unsent(Ranges& ranges);
  bool still_exists(const ByteRange& blocks);
  Payload read(const ByteRange& range) const;
  bool has_room() const;
  bool is_paced() const;
  double lately_delivered() const;
  bool gives_way();

  LaneContext& context_;
  const LaneLimits& limits_;
  const ShardId shard_;
  Replica& replica_;
  ReplicationLog& log_;
  RepairProgress& progress_;
  Stage stage_;
  std::size_t in_flight_ = 0;  // The cost of the entries that are not acknowledged.
  Instant gives_way_until_ = kNever;
  bool is_awaited_ = kind_of(shard_) != ShardKind::general;
  double delivered_ = 0;  // The cost of what was acknowledged. It fades from `delivered_at_` on.
  Instant delivered_at_;

  const Tail* const tail_;  // Null if none is sent.
  std::size_t tail_sent_ = 0;
  BlockSet unsent_;                 // As far as is known here, the receiver lacks these blocks. It has all others.
  ByteRange swept_;                 // For each unsent block up to the end of this, a digest is under way or has failed.
  std::uint64_t step_ends_at_ = 0;  // In the log.
  bool compares_ = false;
  Ranges differing_;  // Those that failed. No digest is sent while there are any, so they fit the window.
};

// A repair with a log of its own, to a node that is not the shard's mirror. See Placement::transfer.
struct Transfer {
  Transfer(LaneContext& context, ShardId shard, std::uint32_t name, NodeId receiver, Replica& replica)
      : name(name), log(context, shard, name, receiver), repair(context, shard, replica, log) {}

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
