#include "lib/partial_sums/unfolded.h"

#include "lib/partial_sums/fold.h"

namespace ferry {
namespace {

// A total goes home only after its key has said `staged`. Until then the home lacks all of the block's slots.
Status read_total(Rma& rma, const ParkedTerms& parked, const Target& home, std::uint64_t block,
                  std::vector<std::byte>& total) {
  const PartialSums& sums = *home.segment->partial_sums;
  const SlotKey wanted{.block = block, .rank = raw(owner_of(home.shard))};
  total.resize(std::min(kBlockBytes, home.size - block * kBlockBytes));
  if (const Status status = parked.get(rma, home, block * kBlockBytes, total)) return status;
  const auto read = [&](const SetPlace& place, std::uint64_t offset, MutableBytes into) {
    const Status status = parked.get(rma, place.host, offset, into);
    const bool is_gone = status == FERRY_ERR_LOST || status == FERRY_ERR_BOUNDS;
    return is_gone ? explain(FERRY_ERR_STATE, "partial sums of an unfinished phase are lost or freed") : status;
  };
  std::vector<std::byte> part(total.size());
  for (const Hosts& hosts : sums.plan().nodes) {
    const SetPlace place = place_of(sums.scratch(), hosts, wanted.set(sums.plan().sets));
    SetKeys keys{};
    if (!place.exists()) continue;
    if (const Status status = read(place, place.keys(), std::as_writable_bytes(std::span(keys)))) return status;
    for (std::uint32_t way = 0; way < kWays; ++way) {
      if (keys[way].state < SlotKey::ready || keys[way].address() != wanted.address()) continue;
      if (keys[way].is_rounded) return FERRY_ERR_INEXACT;
      if (keys[way].state == SlotKey::staged && !parked.is_empty())
        return explain(FERRY_ERR_STATE, "a pool has failed, and left out sums that were parked");
      if (keys[way].state == SlotKey::staged) return read(place, place.twin(way), total);
      if (const Status status = read(place, place.sum(way), part)) return status;
      if (!add_partial_sum(*home.segment, ferry_type(keys[way].type), total, part.data())) return FERRY_ERR_INEXACT;
    }
  }
  return FERRY_OK;
}

}  // namespace

Status get_unfolded(Rma& rma, const ParkedTerms& parked, const Target& home, const Patch& patch) {
  Status status = FERRY_OK;
  std::vector<std::byte> total;
  std::optional<std::uint64_t> held;
  patch.cut([&](const Piece& piece) {
    piece.for_each_row([&](std::byte* to, std::uint64_t offset, std::uint64_t bytes) {
      while (bytes > 0 && status == FERRY_OK) {
        const std::uint64_t block = offset / kBlockBytes, at = offset % kBlockBytes;
        if (std::exchange(held, block) != block) status = read_total(rma, parked, home, block, total);
        const std::uint64_t some = std::min(bytes, kBlockBytes - at);
        if (status == FERRY_OK) std::memcpy(to, &total[at], some);
        to += some, offset += some, bytes -= some;
      }
    });
    return status == FERRY_OK;
  });
  if (status != FERRY_ERR_INEXACT) return status;
  return explain(FERRY_ERR_STATE, "a sum of an unfinished phase is out of its exact range");
}

}  // namespace ferry
