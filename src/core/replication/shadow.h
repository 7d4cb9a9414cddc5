// The true value of the bytes that a stalled rank is in the middle of writing.
//
// The rank may store into those bytes of the segment at any later time, so the lane keeps their value here instead,
// with the rank's write complete. Once the rank has finished or died, the shadow is copied back over whatever it left.
#pragma once

#include <vector>

#include "memory/ops/packing.h"

namespace ferry {

class Shadow {
 public:
  // `before` holds the rows of the write as they were before it, packed. A put needs none.
  Shadow(const Action& write, Bytes payload, Bytes before);

  const ByteRange& range() const { return range_; }
  Result result() const { return result_; }

  // `bytes` stands for the segment from `offset` on. Both copy only the part that this shadow covers.
  void read(std::uint64_t offset, MutableBytes bytes) const;
  void write(std::uint64_t offset, Bytes bytes);
  // Appends the parts of `row` that this shadow covers.
  void list_overlaps(const ByteRange& row, std::vector<ByteRange>& overlaps) const;
  void copy_back(std::byte* segment) const;

 private:
  struct Part {
    std::uint64_t begin, end;  // In the segment.
    std::size_t at;            // In bytes_.
  };
  template <class Visit>
  void for_each_overlap(std::uint64_t offset, std::size_t size, Visit visit) const;

  ByteRange range_;
  Result result_;
  std::vector<Part> parts_;  // Sorted and disjoint.
  std::vector<std::byte> bytes_;
};

// Carries out one row of a write, or a part of one that cuts no number in two, on a copy of those bytes.
Result apply_to_row(const Unpacked& write, std::size_t packed, MutableBytes row);

}  // namespace ferry
