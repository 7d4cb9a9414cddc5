// The segments of a copy that no longer counts. A new copy of that shard can take them over, and then needs only the
// bytes that differ. They cost no room, since the heap takes them back as soon as anybody needs it.
#pragma once

#include <map>

#include "core/replication/scraps.h"

namespace ferry {

class Leftovers {
 public:
  struct Segment {
    Place place;
    std::uint64_t size;
    std::map<std::uint64_t, std::uint64_t> backed;  // As Replica::backed.
  };

  explicit Leftovers(Heap& heap) : heap_(heap) {}
  Leftovers(const Leftovers&) = delete;
  ~Leftovers() {
    for (const auto& [id, shelved] : segments_) heap_.discard(shelved.ticket);
  }

  void add(SegmentId id, Segment segment) {
    const std::uint64_t ticket = heap_.shelve(segment.place, segment.size);
    segments_.emplace(id, Shelved{ticket, std::move(segment)});
  }
  // Nowhere, unless there is such a segment. The caller owns its memory from then on.
  Place take(SegmentId id, std::uint64_t size, const std::map<std::uint64_t, std::uint64_t>& backed) {
    const auto entry = segments_.extract(id);
    if (!entry) return {};
    const auto& [ticket, old] = entry.mapped();
    if (old.size != size || old.backed != backed) heap_.discard(ticket);
    return heap_.unshelve(ticket) ? old.place : Place{};
  }
  Scraps& scraps() { return scraps_; }

 private:
  struct Shelved {
    std::uint64_t ticket;
    Segment segment;
  };

  Heap& heap_;
  std::map<SegmentId, Shelved> segments_;
  Scraps scraps_{heap_};
};

}  // namespace ferry
