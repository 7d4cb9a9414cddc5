#include "core/replication/shadow.h"

#include <algorithm>

#include "memory/ops/arithmetic.h"

namespace ferry {

Shadow::Shadow(const Action& action, Bytes payload, Bytes before) : range_(range_of(action, payload)) {
  std::vector<Part> rows;
  for_each_row(action, payload, [&](std::uint64_t offset, std::size_t, std::size_t size) {
    rows.push_back({offset, offset + size});
  });
  std::ranges::sort(rows, {}, &Part::begin);
  for (const Part& row : rows) {
    if (parts_.empty() || row.begin > parts_.back().end) parts_.push_back({row.begin, row.begin, bytes_.size()});
    Part& last = parts_.back();
    last.end = std::max(last.end, row.end);
    bytes_.resize(last.at + (last.end - last.begin));
  }

  // Rows may overlap, so all of them get their old value before any is applied.
  if (action.verb != Verb::put)
    for_each_row(action, payload, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
      write(offset, before.subspan(packed, size));
    });
  const Unpacked plain(action, payload);
  for_each_row(action, payload, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
    for_each_overlap(offset, size, [&](std::size_t, std::size_t at, std::size_t) {
      const Result of_row = apply_to_row(plain, packed, {&bytes_[at], size});  // A row lies within one part.
      if (of_row != Result{}) result_ = of_row;
    });
  });
}

// Calls visit(position in the caller's bytes, position in bytes_, size).
template <class Visit>
void Shadow::for_each_overlap(std::uint64_t offset, std::size_t size, Visit visit) const {
  auto part = std::ranges::upper_bound(parts_, offset, {}, &Part::end);
  for (; part != parts_.end() && part->begin < offset + size; ++part) {
    const std::uint64_t begin = std::max(offset, part->begin), end = std::min(offset + size, part->end);
    visit(begin - offset, part->at + (begin - part->begin), end - begin);
  }
}

void Shadow::read(std::uint64_t offset, MutableBytes bytes) const {
  for_each_overlap(offset, bytes.size(), [&](std::size_t theirs, std::size_t ours, std::size_t size) {
    std::memcpy(&bytes[theirs], &bytes_[ours], size);
  });
}

void Shadow::write(std::uint64_t offset, Bytes bytes) {
  for_each_overlap(offset, bytes.size(), [&](std::size_t theirs, std::size_t ours, std::size_t size) {
    std::memcpy(&bytes_[ours], &bytes[theirs], size);
  });
}

void Shadow::list_overlaps(const ByteRange& row, std::vector<ByteRange>& overlaps) const {
  for_each_overlap(row.begin, row.end - row.begin, [&](std::size_t theirs, std::size_t, std::size_t size) {
    overlaps.push_back({row.segment, row.begin + theirs, row.begin + theirs + size});
  });
}

void Shadow::copy_back(std::byte* segment) const {
  for (const Part& part : parts_) store_once(segment + part.begin, &bytes_[part.at], part.end - part.begin);
}

Result apply_to_row(const Unpacked& write, std::size_t packed, MutableBytes row) {
  const Action alone = write.action().on_row(0, row.size());
  if (alone.has(Action::fill)) {
    const Pattern pattern = pattern_from(load<Pattern>(write.payload().data()), packed);
    return apply(alone, pattern, row.data());
  }
  return apply(alone, write.payload().subspan(write.action().data_offset() + packed, alone.payload_bytes()),
               row.data());
}

}  // namespace ferry
