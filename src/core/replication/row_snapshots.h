// A primary's copies of stretches that are being read (Action::in_stretch), so that all their pieces are of one moment.
// Any may be missing or go early: the rank sees whether its pieces fit together, and asks again
// (lib/rma/long_gets.cpp).
#pragma once

#include <map>

#include "core/lane/lane_context.h"
#include "core/replication/replica.h"

namespace ferry {

class RowSnapshots {
 public:
  // As Replica::read. The stripes of the whole stretch must be held. A copy lasts for a lease after its last use.
  Payload read(const LaneContext& context, const Replica& replica, const Action& get) {
    const ByteRange stretch = get.stretch();
    const std::uint64_t size = stretch.end - stretch.begin;
    auto found = snapshots_.find(get.row_name());
    if (found == snapshots_.end()) {
      std::size_t bytes = size;
      for (const auto& [name, other] : snapshots_) bytes += other.copy.bytes().size();
      if (!context.has_room_for_stretches(bytes)) return replica.read(get, {});
      const Action whole{.segment = get.segment, .offset = stretch.begin, .bytes = std::uint32_t(size)};
      Snapshot snapshot{stretch, replica.read(whole, {}).keep()};
      found = snapshots_.emplace(get.row_name(), std::move(snapshot)).first;
    }
    Snapshot& snapshot = found->second;
    if (!snapshot.range.contains(stretch)) return replica.read(get, {});
    Payload piece = Payload(snapshot.copy.bytes().subspan(get.offset - snapshot.range.begin, get.bytes)).keep();
    snapshot.expiry = context.outbox.now() + context.view->rules().lease;
    // Neighbours share kSeamBytes, so only all pieces together add up to the size.
    snapshot.bytes_read += get.bytes - kSeamBytes;
    if (snapshot.bytes_read + kSeamBytes >= size) snapshots_.erase(found);
    return piece;
  }
  void expire(Instant now) {
    std::erase_if(snapshots_, [now](const auto& entry) { return entry.second.expiry <= now; });
  }
  bool is_empty() const { return snapshots_.empty(); }

 private:
  struct Snapshot {
    ByteRange range;
    Payload copy;
    Instant expiry = kNever;
    std::uint64_t bytes_read = 0;
  };
  std::map<RowName, Snapshot> snapshots_;
};

}  // namespace ferry
