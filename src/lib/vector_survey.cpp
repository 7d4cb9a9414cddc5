#include "lib/vector_survey.h"

#include <algorithm>

#include "base/data/vectorised.h"

namespace ferry {
namespace {

// The compiler vectorises it only if it has no branch, and carries nothing but totals from one piece to the next.
[[gnu::flatten]] FERRY_VECTORISED VectorSurvey survey(const ferry_piece* pieces, std::size_t count) {
  std::uint64_t offsets = 0, lengths = 0, shared_bits = UINT64_MAX, reach = 0, total = 0, turns = 0;
  std::uint64_t begin = UINT64_MAX, end = 0, local_begin = UINT64_MAX, local_end = 0;
  const auto take = [&](std::size_t i, std::uint64_t last_end) {
    const std::uint64_t local = std::uintptr_t(pieces[i].local), offset = pieces[i].offset, bytes = pieces[i].bytes;
    const std::uint64_t if_empty = bytes == 0 ? UINT64_MAX : 0;
    offsets |= offset, lengths |= bytes, shared_bits &= bytes, total += bytes;
    reach = std::max(reach, offset + bytes);
    begin = std::min(begin, offset | if_empty);
    end = std::max(end, (offset + bytes) & ~if_empty);
    local_begin = std::min(local_begin, local | if_empty);
    local_end = std::max(local_end, (local + bytes) & ~if_empty);
    turns |= local < last_end ? 1 : 0;
  };
  if (count > 0) take(0, 0);
  for (std::size_t i = 1; i < count; ++i) take(i, std::uintptr_t(pieces[i - 1].local) + pieces[i - 1].bytes);
  return {offsets, lengths, reach, begin, end, local_begin, local_end, total, shared_bits == lengths, turns == 0};
}

}  // namespace

VectorSurvey VectorSurvey::of(std::span<const ferry_piece> pieces) { return survey(pieces.data(), pieces.size()); }

}  // namespace ferry
