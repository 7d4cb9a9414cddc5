#include "lib/rma/open_accesses.h"

namespace ferry {
namespace {

template <class Map>
typename Map::node_type node_with(typename Map::mapped_type value) {
  Map map;
  return map.extract(map.emplace(typename Map::key_type{}, std::move(value)).first);
}

}  // namespace

OpenAccesses::Draft::Draft(Access access)
    : by_range_(node_with<ByRange>(std::move(access))), by_pointer_(node_with<ByPointer>(&by_range_.mapped())) {}

OpenAccesses::Key OpenAccesses::key_of(const Access& access) {
  const PartRange& range = access.range;
  const std::uint32_t shelf = std::bit_width(range.size()) + (access.writes() ? kWriters : 0);
  return {range.segment, range.shard, shelf, range.begin, access.serial};
}

void OpenAccesses::add(Draft draft) noexcept {
  Access& access = draft.access();
  access.serial = ++last_serial_;
  draft.by_range_.key() = key_of(access);
  draft.by_pointer_.key() = {access.start, access.serial};
  by_range_.insert(std::move(draft.by_range_));
  by_pointer_.insert(std::move(draft.by_pointer_));
  if (access.hold != nullptr) holding_.push_back(&access);
}

void OpenAccesses::remove(const Access& access) {
  std::erase(holding_, &access);
  by_pointer_.erase({access.start, access.serial});
  by_range_.erase(key_of(access));
}

Access* OpenAccesses::find(const void* pointer) const {
  const auto oldest = by_pointer_.lower_bound({pointer, 0});
  return oldest != by_pointer_.end() && oldest->first.first == pointer ? oldest->second : nullptr;
}

std::vector<Access*> OpenAccesses::overlapping(const PartRange& range, Among among) {
  std::vector<Access*> found;
  any_overlapping(range, among, [&](Access& access) { return found.push_back(&access), false; });
  std::ranges::sort(found, {}, &Access::serial);
  return found;
}

}  // namespace ferry
