// What a copy lacks while it is being made. A block is whole or absent, and an absent one is neither read nor written:
// a write skips it, and it arrives later with that write in it.
//
// It arrives from the primary, or else, if that is lost, from the previous holder. That is a merge.
#pragma once

#include <deque>
#include <functional>

#include "core/replication/block_set.h"

namespace ferry {

class PartialCopy {
 public:
  PartialCopy() = default;
  PartialCopy(std::span<const wire::TableRow> table, std::uint64_t block_bytes) : absent_(table, block_bytes) {}

  const BlockSet& absent() const { return absent_; }
  bool lacks_bytes_of(const Action& write, Bytes payload) const;

  // In all of these, `base` is the start of the segment.
  // Carries out the write on the whole blocks. `elsewhere` is what came of it in a copy that has all of them.
  Result apply(const Action& write, Bytes payload, std::byte* base, Result elsewhere);
  // Makes a run of absent blocks whole: with these bytes, where none stand for zeros; or with those that it has.
  void fill(const ByteRange& blocks, Bytes bytes, std::byte* base);
  void keep(const ByteRange& blocks) { absent_.remove(blocks); }
  void drop(SegmentId segment) { absent_.remove(segment); }

  // ---- The primary's tail. Its own blocks have those writes in them, but the previous holder's may not. ----

  void keep_for_a_merge(const wire::LogTail& write, Bytes payload);
  void begin_merge() { merged_ = absent_; }
  void on_previous_holders_filter(NodeId origin, std::uint64_t applied) { previous_has_[origin] = applied; }
  // Once all blocks are whole: carries out the next of those writes where it is missing. Returns its size, if any
  // was left.
  std::optional<std::size_t> make_up_next(const std::function<std::byte*(SegmentId, std::uint64_t reach)>& find);

 private:
  using Word = std::pair<SegmentId, std::uint64_t>;  // By its offset, which is a multiple of 8.

  BlockSet absent_;
  // A claim in the previous holder's tail may find another count here than it found there. If its cell is absent, that
  // will then arrive with the wrong task. So the true word is kept here, until its block has come.
  std::map<Word, std::int64_t> cells_;

  std::deque<std::pair<wire::LogTail, Payload>> tail_;
  BlockSet merged_;  // The blocks that come from the previous holder.
  std::map<NodeId, std::uint64_t> previous_has_;
};

inline std::uint64_t cell_of(const Action& claim) { return claim.offset + claim.bytes - sizeof(std::int64_t); }

inline bool is_all_zero(Bytes bytes) {
  return bytes.empty() || (bytes[0] == std::byte{0} && std::memcmp(&bytes[0], &bytes[0] + 1, bytes.size() - 1) == 0);
}

}  // namespace ferry
