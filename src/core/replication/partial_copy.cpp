#include "core/replication/partial_copy.h"

#include "base/debug/check.h"
#include "core/replication/shadow.h"

namespace ferry {
namespace {

// These two carry out a write on those bytes for which locate(offset) has a place. Its answer must hold up to the next
// multiple of `step`.
template <class Locate>
Result apply_atomic_in_part(Action atomic, Bytes operands, Result result, Locate locate) {
  const AtomicOperands one{.value = 1};
  std::byte* const cell = atomic.verb == Verb::claim ? locate(cell_of(atomic)) : nullptr;
  if (atomic.verb == Verb::claim) {
    atomic = {.offset = atomic.offset, .bytes = sizeof one.value, .verb = Verb::fetch_add, .type = FERRY_INT64};
    operands = bytes_of(one);
  }
  if (std::byte* word = locate(atomic.offset))
    result = apply_to_row(Unpacked(atomic, operands), 0, {word, atomic.bytes});
  const std::uint64_t task = result.value + std::uint64_t{1};
  if (cell != nullptr) std::memcpy(cell, &task, sizeof task);
  return result;
}

template <class Locate>
Result apply_in_part(const Action& write, Bytes payload, Result result, std::uint64_t step, Locate locate) {
  if (is_atomic(write.verb)) return apply_atomic_in_part(write, payload, result, locate);
  std::optional<Unpacked> plain;
  for_each_row(write, payload, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
    for (std::uint64_t at = offset, next; at < offset + size; at = next) {
      next = std::min(offset + size, round_up(at + 1, step));
      std::byte* const bytes = locate(at);
      if (bytes == nullptr) continue;
      if (!plain) plain.emplace(write, payload);
      if (const Result here = apply_to_row(*plain, packed + (at - offset), {bytes, next - at}); here != Result{})
        result = here;
    }
  });
  return result;
}

}  // namespace

bool is_all_zero(Bytes bytes) {
  static constexpr std::byte kZeros[4 * KiB] = {};
  for (std::size_t at = 0; at < bytes.size(); at += sizeof kZeros)
    if (std::memcmp(&bytes[at], kZeros, std::min(sizeof kZeros, bytes.size() - at)) != 0) return false;
  return true;
}

bool PartialCopy::lacks_bytes_of(const Action& write, Bytes payload) const {
  bool lacks = false;
  if (touches_bytes(write.verb))
    for_each_row(write, payload, [&](std::uint64_t offset, std::size_t, std::size_t size) {
      lacks = lacks || absent_.first_in({write.segment, offset, offset + size});
    });
  return lacks;
}

Result PartialCopy::apply(const Action& write, Bytes payload, std::byte* base, Result elsewhere) const {
  return apply_in_part(write, payload, elsewhere, absent_.block_bytes(), [&](std::uint64_t offset) {
    return absent_.contains(write.segment, offset) ? nullptr : base + offset;
  });
}

// Pages that are zero already are left clean.
void PartialCopy::fill(const ByteRange& blocks, Bytes bytes, std::byte* base) {
  const MutableBytes target(base + blocks.begin, base + blocks.end);
  FERRY_CHECK(absent_.contains(blocks.segment, blocks.begin) && (bytes.empty() || bytes.size() == target.size()));
  if (!bytes.empty())
    std::memcpy(target.data(), bytes.data(), bytes.size());  // In GCC 12, std::ranges::copy is a loop over bytes.
  else if (!is_all_zero(target))
    std::ranges::fill(target, std::byte{0});
  absent_.remove(blocks);
}

}  // namespace ferry
