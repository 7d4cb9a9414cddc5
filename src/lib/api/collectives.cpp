// The C interface: barriers and reductions.
#include "lib/api/collective.h"

namespace ferry {
namespace {

// A long vector takes several rounds. If ranks fail between them it starts again, so that all of it is of the same
// ranks.
Status reduce(Rounds& rounds, MutableBytes values, ferry_type type, Combine combine) {
  std::vector<std::byte> result(values.begin(), values.end());
  std::size_t at = 0;
  do {
    const std::uint32_t survivors = rounds.survivors();
    const std::size_t part = std::min(rounds.room(), result.size() - at);
    if (const Status status = rounds.run(combine, MutableBytes(result).subspan(at, part), type)) return status;
    const bool again = at > 0 && rounds.survivors() != survivors;
    if (again) std::ranges::copy(values, result.begin());
    at = again ? 0 : at + part;
  } while (at < result.size());
  std::ranges::copy(result, values.begin());
  return FERRY_OK;
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_barrier() {
  return in_job(__func__, [](Client& client) {
    if (client.entrance.is_before_entry()) return FERRY_OK;  // The others have passed it.
    return collective(client, client.world, signature_of("barrier"), [](Rounds& rounds) { return rounds.run(); });
  });
}

ferry_status ferry_allreduce(void* values, size_t count, ferry_type type, ferry_reduction reduction) {
  return in_job(__func__, [&](Client& client) {
    const bool known = is_known(type, FERRY_COMPLEX_DOUBLE) && is_known(reduction, FERRY_MAX) &&
                       (type < FERRY_COMPLEX_FLOAT || reduction == FERRY_SUM);
    Status refusal = require(known, "no such reduction of such a type");
    if (known) refusal = require(values || count == 0, "the values are null");
    if (known && count > kMaxSegmentBytes) refusal = explain(FERRY_ERR_BOUNDS, "the count overflows");
    const std::uint64_t signature = known ? signature_of("allreduce", count, type, reduction) : 0;
    return collective(client, client.world, signature, [&](Rounds& rounds) {
      rounds.refuse(refusal);
      if (refusal != FERRY_OK) return rounds.run();
      return reduce(rounds, {static_cast<std::byte*>(values), count * size_of(type)}, type,
                    Combine(raw(Combine::sum) + reduction));
    });
  });
}
