#include "lib/rma/access.h"

namespace ferry {
namespace {

// Other threads may be storing meanwhile. So each byte is read once, and only those that have changed are written.
// A store that is caught halfway is completed by the next sharing.
[[gnu::no_sanitize_thread]] void share_word(std::span<Access* const> writers, Access& from, const PartRange& word) {
  std::byte now[Access::kWord];
  unsigned changed = 0;
  for (std::uint64_t i = 0; i < word.size(); ++i) {
    now[i] = *static_cast<volatile std::byte*>(from.at(word.begin + i));
    changed |= unsigned(now[i] != *from.agreed_at(word.begin + i)) << i;
  }
  if (changed == 0) return;
  for (Access* other : writers) {
    Access& to = *other;
    if (&to == &from || !to.range.overlaps(word)) continue;
    const PartRange common = to.range.within(word.begin, word.end);
    const auto has_changed = [&](std::uint64_t offset) { return (changed >> (offset - word.begin) & 1) != 0; };
    bool both_stored = false;  // Then the word is taken whole, so as not to mix two values.
    for (std::uint64_t offset = common.begin; offset < common.end; ++offset)
      both_stored |= has_changed(offset) && *to.at(offset) != *to.agreed_at(offset);
    for (std::uint64_t offset = common.begin; offset < common.end; ++offset)
      if (both_stored || has_changed(offset)) *to.at(offset) = *to.agreed_at(offset) = now[offset - word.begin];
  }
  std::memcpy(from.agreed_at(word.begin), now, word.size());
}

}  // namespace

void Access::begin_sharing() {
  if (agreed.empty()) agreed.assign(start, start + range.size());
}

void share_stores(std::span<Access* const> writers, const PartRange& range) {
  for (auto next = writers.rbegin(); next != writers.rend(); ++next) {  // The newest wins where two have stored.
    Access& from = **next;
    if (from.agreed.empty()) continue;
    const PartRange common = from.range.within(range.begin, range.end);
    for (std::uint64_t word = common.begin - common.begin % Access::kWord; word < common.end; word += Access::kWord)
      share_word(writers, from, common.within(word, word + Access::kWord));
  }
}

}  // namespace ferry
