// A rank's open accesses, by their bytes and by their pointers. A question costs about as much as its answer is long.
//
// Accesses of one kind and of about one size share a *shelf*, on which they lie in the order of their first bytes. So
// on each shelf, those that overlap a range begin in it or shortly before it.
#pragma once

#include <bit>
#include <map>

#include "lib/rma/access.h"

namespace ferry {

enum class Among : bool { all, writers };

class OpenAccesses {
  struct Key {
    SegmentId segment;
    ShardId shard{};
    std::uint32_t shelf = 0;
    std::uint64_t begin = 0, serial = 0;
    auto operator<=>(const Key&) const = default;
  };
  using ByRange = std::map<Key, Access>;
  using ByPointer = std::map<std::pair<const void*, std::uint64_t>, Access*>;

 public:
  OpenAccesses() { holding_.reserve(LocalRank::kHolds); }

  // An access that is not open yet, with all the memory that `add` needs.
  class Draft {
   public:
    explicit Draft(Access access);
    Access& access() const { return by_range_.mapped(); }

   private:
    friend class OpenAccesses;
    ByRange::node_type by_range_;
    ByPointer::node_type by_pointer_;
  };
  void add(Draft draft) noexcept;  // The access stays at its address.
  void remove(const Access& access);

  // Null unless exactly one is open.
  [[nodiscard]] const Access* only() const { return by_range_.size() == 1 ? &by_range_.begin()->second : nullptr; }
  // The oldest with that pointer, or null. Two have the same pointer only if they read the same range.
  Access* find(const void* pointer) const;
  std::span<Access* const> holding() const { return holding_; }           // Those that have a hold.
  std::vector<Access*> overlapping(const PartRange& range, Among among);  // Oldest first.

  // These need no heap. Both stop at the first for which is_wanted(Access&) holds.
  template <class IsWanted>
  bool any_overlapping(const PartRange& range, Among among, IsWanted is_wanted) {
    const auto first_from = [&](std::uint32_t shelf, std::uint64_t begin) {
      return by_range_.lower_bound({range.segment, range.shard, shelf, begin});
    };
    const auto is_in_part = [&](ByRange::iterator at) {
      return at != by_range_.end() && at->first.segment == range.segment && at->first.shard == range.shard;
    };
    for (auto at = first_from(among == Among::writers ? kWriters : 0, 0); is_in_part(at);) {
      const std::uint32_t shelf = at->first.shelf;
      at = first_from(shelf, range.begin - std::min(range.begin, longest_on(shelf)));
      for (; is_in_part(at) && at->first.shelf == shelf && at->first.begin < range.end; ++at)
        if (at->second.range.overlaps(range) && is_wanted(at->second)) return true;
      at = first_from(shelf + 1, 0);
    }
    return false;
  }
  template <class IsWanted>
  bool any_in(SegmentId segment, IsWanted is_wanted) {
    for (auto at = by_range_.lower_bound({segment}); at != by_range_.end() && at->first.segment == segment; ++at)
      if (is_wanted(at->second)) return true;
    return false;
  }
  bool cover(const PartRange& range, Among among) {
    return any_overlapping(range, among, [](const Access&) { return true; });
  }

 private:
  static constexpr std::uint32_t kWriters = 64;  // Their first shelf.
  static std::uint64_t longest_on(std::uint32_t shelf) { return (std::uint64_t{1} << shelf % kWriters) - 1; }
  static Key key_of(const Access& access);

  ByRange by_range_;
  ByPointer by_pointer_;
  std::vector<Access*> holding_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace ferry
