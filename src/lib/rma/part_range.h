// Some bytes of one rank's part of a segment.
#pragma once

#include "lib/node/segment.h"
#include "lib/patch.h"

namespace ferry {

struct PartRange {
  ShardId shard{};
  SegmentId segment{};
  std::uint64_t begin = 0, end = 0;

  static PartRange of(const Target& target, const Patch& patch) {
    const auto [begin, end] = patch.remote_hull();
    return {target.shard, target.segment->id, begin, end};
  }
  std::size_t size() const { return end > begin ? end - begin : 0; }
  PartRange within(std::uint64_t from, std::uint64_t to) const {
    return {shard, segment, std::max(begin, from), std::min(end, to)};
  }
  bool overlaps(const PartRange& other) const {
    return shard == other.shard && segment == other.segment && within(other.begin, other.end).size() > 0;
  }
  bool operator==(const PartRange&) const = default;
};

}  // namespace ferry
