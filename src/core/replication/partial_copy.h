// What a copy lacks while it is being made. A block is whole or absent, and an absent one is neither read nor written:
// a write skips it, and it arrives later with that write in it.
#pragma once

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
  Result apply(const Action& write, Bytes payload, std::byte* base, Result elsewhere) const;
  // Makes a run of absent blocks whole: with these bytes, where none stand for zeros; or with those that it has.
  void fill(const ByteRange& blocks, Bytes bytes, std::byte* base);
  void keep(const ByteRange& blocks) { absent_.remove(blocks); }
  void drop(SegmentId segment) { absent_.remove(segment); }

 private:
  BlockSet absent_;
};

inline std::uint64_t cell_of(const Action& claim) { return claim.offset + claim.bytes - sizeof(std::int64_t); }

// A rank may be storing into some of the bytes. Each is compared with a constant, so that hides none of the others.
bool is_all_zero(Bytes bytes);

}  // namespace ferry
