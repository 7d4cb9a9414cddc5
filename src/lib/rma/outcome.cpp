#include "lib/rma/outcome.h"

namespace ferry {

Effect Effect::of_put() {
  return {1, [](std::byte* to, const std::byte* from, std::uint64_t, std::size_t size) { std::memcpy(to, from, size); },
          true};
}

bool Outcome::work_out(const Patch& patch, const Effect& effect) {
  bool whole = true;
  replaces = effect.replaces;
  bytes.resize(span.size());
  const auto at = [&](const PartRange& row) { return &bytes[row.begin - span.begin]; };
  for_each_row_in(*access, patch, [&](const std::byte*, const PartRange& row, std::size_t skipped) {
    whole &= skipped % effect.element == 0 && row.size() % effect.element == 0;
    splits_elements |= access->element > 0 && (access->element % effect.element != 0 ||
                                               (row.begin - access->range.begin) % effect.element != 0);
    std::memcpy(at(row), access->settled_at(row.begin), row.size());
    if (!rows.empty() && rows.back().offset + rows.back().bytes == row.begin)
      rows.back().bytes += row.size();  // So that no element is cut where the patch was.
    else
      rows.push_back({at(row), row.begin, row.size()});
  });
  if (!whole) return false;
  for_each_row_in(*access, patch, [&](const std::byte* from, const PartRange& row, std::size_t) {
    std::uint64_t next = row.begin;
    const auto apply_up_to = [&](std::uint64_t end, const auto& apply) {
      if (next < end) apply(at(row) + (next - row.begin), from + (next - row.begin), next, end - next);
      next = end;
    };
    const auto apply_to_stores = [&](const PartRange& run) {
      apply_up_to(run.begin, effect.apply);
      apply_up_to(run.end, effect.apply_for_good);
    };
    if (effect.apply_for_good && decides_on_stores())
      access->for_each_store(row, apply_to_stores);
    else if (effect.apply_for_good && access->writes())
      apply_to_stores(row);  // Neither side can be trusted alone, so both may warn.
    apply_up_to(row.end, effect.apply);
  });
  return true;
}

void Outcome::store() {
  if (std::exchange(is_shown, true)) return;
  for (const ferry_piece& row : rows)
    if (std::memcmp(access->at(row.offset), row.local, row.bytes) != 0)
      store_once(access->at(row.offset), static_cast<const std::byte*>(row.local), row.bytes);
}

// An access in place whose copy has been deposed is a private copy from then on.
void Outcome::show() {
  if (replaces)
    for (const ferry_piece& row : rows) access->forget_stores(row.offset, row.offset + row.bytes);
  if (is_shown && access->copy) return;
  if (!access->is_served()) store();
  if (access->agreed.empty()) return;
  for (const ferry_piece& row : rows) std::memcpy(access->agreed_at(row.offset), row.local, row.bytes);
}

}  // namespace ferry
