// The part of Reader that gets a row which has no safe cut (OddRow in lib/patch.h).
//
// Each piece goes on for kSeamBytes into the next. If the two agree on those bytes, every element is whole in one of
// them. So the result is right however the pieces were read. If they differ, the rank asks again, and this time has the
// primary read a whole stretch at one moment, so that a busy writer cannot keep them apart. That takes room, and does
// not help between two stretches. So further tries cut the row at other places, away from the bytes that are busy.
#include "base/data/bytes.h"
#include "lib/rma/get.h"
#include "lib/rma/row_names.h"

namespace ferry {
namespace {

constexpr std::uint64_t kStep = kMaxPayload - 2 * sizeof(Run) - kSeamBytes;
constexpr std::uint64_t kStepsInStretch = kMaxStretch / kMaxPayload;

}  // namespace

// Where piece `index` begins. Any cut would do for the seams, but an aligned one also suits stores through a pointer.
std::uint64_t Reader::SeamedRow::cut(std::uint64_t index) const {
  return index == 0 ? row.begin : aligned_cut(row.begin, index * kStep - shift % (kStep - 2 * kSeamBytes));
}

Status Reader::get_odd_row(const Target& target, const OddRow& row, std::byte* local) {
  const Rows whole{{row.begin, 0, std::uint32_t(row.end - row.begin), 1}, local, 0};
  if (row.end - row.begin <= kMaxStretch && try_get(target, Piece(whole))) return FERRY_OK;

  Timeout timeout = Timeout::usual(attachment_);
  for (std::uint64_t tries = 0;; ++tries) {
    SeamedRow seamed{.row = row, .local = local, .shift = tries < 2 ? 0 : scramble(tries)};
    while (seamed.cut(seamed.seams.size() + 1) + kSeamBytes < row.end) seamed.seams.emplace_back();
    RequestId request = RequestId::none;
    const Status sent = send_seamed(target, seamed, tries > 0, request);
    if (const Status status = finish(target, request, sent)) return status;
    bool fits = true;
    for (std::uint64_t index = 0; const auto& seam : seamed.seams)
      fits &= std::equal(seam.begin(), seam.end(), local + (seamed.cut(++index) - row.begin));
    if (fits) return FERRY_OK;
    if (const Status status = timeout.check(attachment_)) {
      if (status != FERRY_ERR_TIMEOUT) return status;
      return explain(FERRY_ERR_UNREACHABLE, "the row keeps changing, and its node cannot copy it at one moment");
    }
  }
}

Status Reader::send_seamed(const Target& target, SeamedRow& seamed, bool in_stretches, RequestId& request) try {
  const std::uint64_t last = seamed.seams.size();
  const auto end_of = [&](std::uint64_t index) {
    return index < last ? seamed.cut(index + 1) + kSeamBytes : seamed.row.end;
  };
  const std::uint64_t skipped = last < kStepsInStretch ? 0 : (seamed.shift >> 32U) % kStepsInStretch;
  RowName name;
  for (std::uint64_t index = 0; index <= last; ++index) {
    const std::uint64_t begin = seamed.cut(index);
    const auto bytes = std::uint32_t(end_of(index) - begin);
    const bool has_seam = index < last;
    const std::uint32_t own_bytes = bytes - (has_seam ? kSeamBytes : 0);
    const std::array rows{
        Rows{{begin, 0, own_bytes, 1}, seamed.local + (begin - seamed.row.begin), 0},
        Rows{{begin + own_bytes, 0, kSeamBytes, 1}, has_seam ? seamed.seams[index].data() : nullptr, 0}};
    const Piece piece({rows.data(), has_seam ? 2U : 1U}, bytes);
    if (!in_stretches) {
      if (const Status status = get_piece(target, piece, request)) return status;
      continue;
    }
    const std::uint64_t place = (index + skipped) % kStepsInStretch, first = index - std::min(index, place);
    if (index == first) name = new_row_name(attachment_);
    Action get{.segment = target.segment->id, .offset = begin, .bytes = bytes, .verb = Verb::get};
    get.place_in_stretch(name, seamed.cut(first), end_of(index + kStepsInStretch - 1 - place));
    if (const Status status = fetch_as(target, get, piece.rows, request)) return status;
  }
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;  // Earlier pieces must be abandoned while their seams exist.
}

}  // namespace ferry
