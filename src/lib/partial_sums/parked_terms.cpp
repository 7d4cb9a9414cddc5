#include "lib/partial_sums/parked_terms.h"

#include "memory/ops/arithmetic.h"
#include "memory/ops/packing.h"

namespace ferry {

void ParkedTerms::keep(const ParkedPiece& piece, Bytes payload) {
  const Unpacked plain(piece.action, payload);
  const Action& action = plain.action();
  for_each_row(action, plain.payload(), [&](std::uint64_t offset, std::size_t at, std::uint32_t bytes) {
    const Bytes terms = plain.payload().subspan(action.data_offset() + at, bytes);
    rows_.emplace(std::tuple(action.segment, piece.shard, offset),
                  Row{rows_.size(), action.on_row(offset, bytes), {terms.begin(), terms.end()}});
  });
}

// An element may straddle either end of the bytes, so the get takes in whole rows.
Status ParkedTerms::get(Rma& rma, const Target& target, std::uint64_t offset, MutableBytes into) const {
  const auto first_from = [&](std::uint64_t at) { return rows_.lower_bound({target.segment->id, target.shard, at}); };
  std::uint64_t begin = offset, end = offset + into.size();
  std::map<std::size_t, const Row*> by_turn;
  for (auto at = first_from(offset - std::min(offset, kMaxPayload)), last = first_from(end); at != last; ++at) {
    const Row& row = at->second;
    if (row.action.offset + row.action.bytes <= offset) continue;
    by_turn[row.turn] = &row;
    begin = std::min(begin, row.action.offset), end = std::max(end, row.action.offset + row.action.bytes);
  }
  std::vector<std::byte> bytes(end - begin);
  if (const Status status = rma.reader.get(target, Patch(bytes.data(), begin, bytes.size()), nullptr)) return status;
  for (const auto& [turn, row] : by_turn)
    if (!add_elements(row->action, &bytes[row->action.offset - begin], row->terms.data(), row->terms.size()))
      return FERRY_ERR_INEXACT;
  std::memcpy(into.data(), &bytes[offset - begin], into.size());
  return FERRY_OK;
}

}  // namespace ferry
