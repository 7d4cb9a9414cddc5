// How a rank asks its agent for a collective: an op whose payload is this header, the team, and the values.
// The op's action.bytes is the size of all three. The agent writes the outcome over the header and the values.
#pragma once

#include <optional>

#include "base/time/clock.h"
#include "memory/ops/door.h"
#include "memory/ops/op.h"

namespace ferry {

struct RankRun {
  std::uint32_t first, count;
};

// The sizes of a segment as a step function of the rank: each step holds from its rank to the next step's.
// Equal sizes make two steps however many ranks there are.
struct SizeStep {
  std::uint64_t bytes : 43, rank : 21;
};
inline constexpr std::size_t kInlineSteps = 32;  // Longer tables are kept once per node, in its heap.
using DenseSize = std::uint32_t;                 // Half as long as a step, which pays where most neighbours differ.

enum class Combine : std::uint32_t {
  nothing,
  sum,  // These three are in the order of ferry_reduction.
  min,
  max,
  bitwise_or,
  sizes,  // The values are room for kInlineSteps steps, of which the caller has filled the first two.
  door,   // As bitwise_or, of one Door. That is then open until the whole job's next round.
  join,   // The values are room for the Parcels of all ranks, and begin with the caller's, if it has one.
};

// So many bytes follow, which belong at that offset of what the ranks put together.
struct Parcel {
  std::uint32_t offset, bytes;
};

// What is reduced besides the values.
struct Tally {
  std::uint64_t signature = 0;  // Must be equal on all ranks.
  Combine combine{};
  std::uint32_t type = 0;
  std::uint32_t refusal = FERRY_OK;  // The worst reason not to go ahead.
  std::uint32_t warning = FERRY_OK;  // The worst that a fence met.
  std::uint64_t flags = 0;           // Or-ed together.
  std::uint32_t survivors = 0;
  std::uint32_t failures = 0;        // View::failures when it was decided. Before, the fewest reported to a member.
  std::uint64_t view = 0;            // The newest View::version that any node had seen when it arrived.
  std::uint64_t stamp : 61 = 0;      // Above that of every round that any of the team's nodes had finished.
  std::uint64_t closes : 1 = 0;      // Some node cannot afford to remember the group.
  std::uint64_t remembered : 1 = 0;  // Some member knows what the team has been told. If none does, it is told all.
  std::uint64_t has_news : 1 = 0;    // Ranks have failed. The warning may be another, which outranks that.

  // A rank's vote, from the count of failures that the team's calls have `reported` to it, if any have. The whole job
  // needs no more of a newcomer: some rank lived when it came, and either votes or is news.
  void set_reported(std::optional<std::uint32_t> reported, const RankAdmission& admission, bool is_whole_job) {
    failures = reported.value_or(admission.failures);
    remembered = reported || admission.incarnation == 0 || is_whole_job;
  }
  Seal seal() const { return {std::uint32_t(view), failures}; }
};

struct CollectiveCall {
  Tally tally;
  std::uint64_t team;  // A hash of the runs.
  std::uint32_t runs;
  std::uint32_t length : 31;  // In and out: the bytes of the Parcels. Or out: the entries of a table of sizes.
  std::uint32_t dense : 1;    // Out: the table is of DenseSizes, one for each rank from 0.
  SegmentId segment;          // With Combine::sizes, whose table this is. Otherwise, if set, whose table can go.
  Place table;                // Out: where a long table is.
  // Out: the team's collectives so far, this one included. For a group, those of this era
  // (core/collectives/collectives.h), plus the era times 2^32; or, if the round closes its series, 2^63 plus its stamp.
  std::uint64_t round;
  Duration timeout;  // How long to wait for a member whose own call has gone astray.
};

}  // namespace ferry
