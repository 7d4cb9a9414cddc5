// What is left of old segments around their open accesses. A new copy cannot take those segments over, since ranks may
// still store into them. But it can copy these bytes, and keep each block whose digest shows that it is still right.
// Like all leftovers they cost no room, and may be gone at any time.
#pragma once

#include <map>
#include <vector>

#include "memory/node/heap.h"

namespace ferry {

class Scraps {
 public:
  using Ranges = std::map<std::uint64_t, std::uint64_t>;  // As Replica::backed.

  explicit Scraps(Heap& heap) : heap_(heap) {}
  Scraps(const Scraps&) = delete;
  ~Scraps() { clear(); }

  // Takes over the memory of `range`, which begins at `place`.
  void add(const ByteRange& range, Place place, const Ranges& backed) {
    scraps_.push_back({range, backed, heap_.shelve(place, range.end - range.begin, true)});
  }
  void swap(Scraps& other) { scraps_.swap(other.scraps_); }
  void clear() {
    for (const Scrap& scrap : scraps_) heap_.discard(scrap.ticket);
    scraps_.clear();
  }

  bool empty() const { return scraps_.empty(); }
  bool has(const ByteRange& range) const { return find(range) != nullptr; }
  // Leaves `to` as it is if those bytes are gone.
  void copy(const ByteRange& range, std::byte* to) const {
    if (const Scrap* scrap = find(range))
      heap_.read_shelved(scrap->ticket, range.begin - scrap->range.begin, {to, range.end - range.begin});
  }

 private:
  struct Scrap {
    ByteRange range;
    Ranges backed;
    std::uint64_t ticket;
  };

  // To read a page that has no memory would give it some.
  const Scrap* find(const ByteRange& range) const {
    for (const Scrap& scrap : scraps_) {
      if (!scrap.range.contains(range)) continue;
      const auto after = scrap.backed.upper_bound(range.begin);
      return after != scrap.backed.begin() && range.end <= std::prev(after)->second ? &scrap : nullptr;
    }
    return nullptr;
  }

  Heap& heap_;
  std::vector<Scrap> scraps_;
};

}  // namespace ferry
