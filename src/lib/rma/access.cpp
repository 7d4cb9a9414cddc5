#include "lib/rma/access.h"

namespace ferry {
namespace {

// Other threads may be storing meanwhile. So each byte is read once, and only those that have changed are written.
// A store that is caught halfway is completed by the next sharing.
[[gnu::no_sanitize_thread]] void share_word(std::list<Access>& open, Access& from, const PartRange& word) {
  std::byte now[Access::kWord];
  unsigned changed = 0;
  for (std::uint64_t i = 0; i < word.size(); ++i) {
    now[i] = *static_cast<volatile std::byte*>(from.at(word.begin + i));
    changed |= unsigned(now[i] != *from.agreed_at(word.begin + i)) << i;
  }
  if (changed == 0) return;
  for (std::uint64_t i = 0; from.element > 0 && i < word.size(); ++i)
    if (changed >> i & 1) from.changed[(word.begin + i - from.range.begin) / from.element] = true;
  for (Access& to : open) {
    if (&to == &from || !to.writes() || !to.range.overlaps(word)) continue;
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

template <class Word>
bool replace_word(std::byte* at, const std::byte* old, const std::byte* latest) {
  Word expected = load<Word>(old);
  return std::atomic_ref(*reinterpret_cast<Word*>(at)).compare_exchange_strong(expected, load<Word>(latest));
}

// Unless another thread has stored there, so that it is no longer `old`. For a word that is one step.
bool replace_element(std::byte* at, const std::byte* old, const std::byte* latest, std::size_t size) {
  if (size == 1) return replace_word<std::uint8_t>(at, old, latest);
  if (size == 2) return replace_word<std::uint16_t>(at, old, latest);
  if (size == 4) return replace_word<std::uint32_t>(at, old, latest);
  if (size == 8) return replace_word<std::uint64_t>(at, old, latest);
  if (std::memcmp(at, old, size) != 0) return false;
  std::memcpy(at, latest, size);
  return true;
}

}  // namespace

// A large part is taken for the whole, since only that can be known to be `unwritten` the next time.
PartRange Access::to_refresh(std::size_t from, std::size_t to) const {
  to = std::min(to, range.size());
  from = std::min(from, to);
  if (to - from >= range.size() / 2) return range;
  return range.within(range.begin + from / element * element, range.begin + (to + element - 1) / element * element);
}

// Other threads may be storing meanwhile, so only an element that somebody else has changed is written. A store that
// has come since share_stores is left for the next one to find.
void Access::catch_up(const PartRange& some, const std::byte* latest) {
  if (std::memcmp(settled_at(some.begin), latest, some.size()) == 0) return;
  for (std::uint64_t offset = some.begin; offset < some.end; offset += element, latest += element) {
    if (std::memcmp(settled_at(offset), latest, element) == 0) continue;
    if (!writes())
      std::memcpy(at(offset), latest, element);
    else if (replace_element(at(offset), agreed_at(offset), latest, element))
      std::memcpy(agreed_at(offset), latest, element);
  }
}

void Access::forget_stores(std::uint64_t from, std::uint64_t to) {
  if (changed.empty()) return;
  for (std::size_t i = (from - range.begin + element - 1) / element; i < (to - range.begin) / element; ++i)
    changed[i] = false;
}

void Access::begin_sharing() {
  if (agreed.empty()) agreed.assign(start, start + range.size());
}

void share_stores(std::list<Access>& open, const PartRange& range) {
  for (auto next = open.rbegin(); next != open.rend(); ++next) {  // The newest wins where two have stored.
    Access& from = *next;
    if (from.agreed.empty() || !from.range.overlaps(range)) continue;
    const PartRange common = from.range.within(range.begin, range.end);
    for (std::uint64_t word = common.begin - common.begin % Access::kWord; word < common.end; word += Access::kWord)
      share_word(open, from, common.within(word, word + Access::kWord));
  }
}

}  // namespace ferry
