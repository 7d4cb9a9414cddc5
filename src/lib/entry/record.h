// What a newcomer is told, and where that lies: in one rank's part of a hidden, mirrored segment. So it outlives every
// process that has written or read it.
#pragma once

#include "lib/collectives/rounds.h"
#include "lib/entry/segment_record.h"
#include "lib/saves/missed_saves.h"

namespace ferry {

struct Record {
  std::uint64_t entered = 0, told_before = 0;  // As in CollectiveHistory.
  std::uint64_t named = 0;                     // How many segments the program has named.
  bool owes_refusal = false;                   // As in FailureNews, of the writer.
  std::uint64_t failures_shown = 0;            // Likewise.
  bool lacks_state = false;                    // There was no room for that. It serves only heirs.
  bool is_inexact = false;                     // The collective that wrote it had such a warning yet to give.
  std::vector<std::byte> state;                // The program's, or its outline if it lacks that.
  std::vector<std::byte> pool;                 // The plan of the pool that is open, if there is one.
  std::vector<std::byte> inputs;               // RecordMemory fills this in.
  Sights sights;
  std::vector<SegmentRecord> segments;
  // A word for each of the first so many, which are groups'. Members that free one put its id there.
  std::vector<SegmentId> freed;
};

// The segment is made without parts. Only one rank, its host, keeps one, which stays in use if that rank fails.
class RecordMemory {
 public:
  RecordMemory(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {}

  void keep_in(SegmentId segment) { segment_.id = segment; }
  SegmentId segment() const { return segment_.id; }
  Rank host() const { return host_; }
  Rank writer() const { return writer_; }
  // The job's list of them (inputs/comparison.h), which every record repeats.
  std::vector<std::byte>& inputs() { return inputs_; }

  // Every rank must hear of both. In the second, the writer frees the part of the old host.
  void hand_to(Rank writer);
  void move_to(Rank host);
  // For the writer. Gives whether the record is durable. What its fence finds becomes a warning of the rounds.
  // Where there is no room for it, it leaves one that lacks the state, if it can.
  bool write(Rounds& rounds, Record record);
  void drop_part();  // For the writer, so that nobody takes an old record for the latest.
  void note_freed(std::size_t index, SegmentId id);
  // Nothing if there is no record. Throws std::bad_alloc.
  std::vector<SegmentId> read_freed() { return read_freed(home()); }
  // For a newcomer. It waits for as long as it takes. Both throw std::bad_alloc.
  Status read(Rank host, Record& record);
  Status search(Record& record);  // The same, for an heir. It does not know the host, and takes what there is.

 private:
  ShardId home() const { return shard_of(host_); }
  std::optional<ShardId> shard_of_spare() const;
  void drop(ShardId shard);
  void drop_spare();  // An earlier writer may have left one.
  std::uint64_t make_room(Rounds& rounds, ShardId shard, std::uint64_t bytes);
  bool replace(Rounds& rounds, Bytes bytes);
  bool put(Rounds& rounds, ShardId shard, Bytes bytes);
  Status read_from(ShardId shard, Record& record);
  std::vector<SegmentId> read_freed(ShardId shard);
  Status get(ShardId shard, std::uint64_t offset, MutableBytes into);

  const Attachment& attachment_;
  Rma& rma_;
  Segment segment_;
  Rank host_{}, writer_{};
  std::vector<std::byte> inputs_;
  std::uint64_t room_ = 0;  // In the part that this process has made.
};

}  // namespace ferry
