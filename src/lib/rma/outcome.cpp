#include "lib/rma/outcome.h"

namespace ferry {

Effect Effect::of_put() {
  return {1,
          [](std::byte* to, const std::byte* from, std::uint64_t, std::size_t size) { std::memcpy(to, from, size); }};
}

bool Outcome::work_out(const Patch& patch, const Effect& effect) {
  bool whole = true;
  bytes.resize(span.size());
  if (access->is_write_block())
    expected.assign(access->block->expected_at(span.begin), access->block->expected_at(span.begin) + span.size());
  const auto at = [&](const PartRange& row) { return &bytes[row.begin - span.begin]; };
  for_each_row_in(*access, patch, [&](const std::byte*, const PartRange& row, std::size_t skipped) {
    whole &= skipped % effect.element == 0 && row.size() % effect.element == 0;
    std::memcpy(at(row), access->settled_at(row.begin), row.size());
    if (!rows.empty() && rows.back().offset + rows.back().bytes == row.begin)
      rows.back().bytes += row.size();  // So that no element is cut where the patch was.
    else
      rows.push_back({at(row), row.begin, row.size()});
  });
  if (!whole) return false;
  const auto& apply = effect.apply_for_good && access->writes() ? effect.apply_for_good : effect.apply;
  for_each_row_in(*access, patch, [&](const std::byte* from, const PartRange& row, std::size_t) {
    apply(at(row), from, row.begin, row.size());
    if (!expected.empty()) effect.apply(&expected[row.begin - span.begin], from, row.begin, row.size());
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
  if (!expected.empty()) std::ranges::copy(expected, access->block->expected_at(span.begin));
  if (is_shown && access->copy) return;
  if (!access->is_served()) store();
  if (access->agreed.empty()) return;
  for (const ferry_piece& row : rows) std::memcpy(access->agreed_at(row.offset), row.local, row.bytes);
}

}  // namespace ferry
