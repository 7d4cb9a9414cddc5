// Which parts of which tasks one copy of a shard contains: a tally for each cell whose tasks have written to it
// (memory/ops/receipt.h).
//
// A receipt is recorded by the very write that adds its terms, on the primary and on the mirror, and a repair copies
// the tallies with the filter. So whatever fails, a copy has a receipt if and only if it has those terms.
//
// A run that is left unfinished also takes its warnings with it. So a copy remembers, in its gate, whether any task has
// taken an exact sum out of its range, and says so with each tally. It remembers the era of other such writes too.
//
// A write cannot be refused for its tally, since its rank may have applied it already. So the room is set aside first:
// every shard has a part in the pool's segment, as large as its tallies can become. That part has no pages, but it is
// counted, refused and copied like any other. The tallies come with it and go with it.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "memory/shard/gate.h"
#include "wire/payload.h"

namespace ferry {

class Receipts {
 public:
  explicit Receipts(Gate& gate) : gate_(gate) {
    gate.inexact_task = false;
    for (auto& era : gate.inexact_eras) era = 0;
  }

  // Forgets everything. What follows is for the pool with that segment, if there is one.
  void reset(SegmentId pool = {});
  SegmentId pool() const { return pool_; }

  // For every write that was applied to the bytes.
  void on_sum(const Action& sum) {
    if (!sum.receipt.is_empty()) tally_of(sum.receipt.cell).add(sum.receipt);
  }
  // Whoever adds the terms calls this too, unless it is a local rank, which sets the flag itself.
  void on_result(const Action& sum, Result result) {
    if (sum.receipt.inexact || result.status == FERRY_ERR_INEXACT) gate_.note_inexact(sum.receipt);
  }
  void on_image(const Action& action, Bytes payload);  // Verb::tallies.

  // Answers a get with Action::receipts.
  Payload list(const Action& get) const;
  // Calls visit with the writes that give an empty copy these tallies. The bytes last only for the call.
  void for_each_image(const std::function<void(const Action&, Bytes)>& visit) const;
  bool is_inexact() const { return gate_.inexact_task; }
  std::size_t size() const { return tallies_.size(); }
  std::size_t cells() const { return cells_; }  // One more than the highest that has a tally.

 private:
  // Cells are looked up in groups, since a map of single ones would take more than kTallyRoom for each.
  static constexpr std::uint32_t kGroupCells = 128;
  using Group = std::array<std::uint32_t, kGroupCells>;  // For each, 1 + where its tally is, or 0.

  TaskTally find(std::uint32_t cell) const;  // An empty one if there is none.
  TaskTally& tally_of(std::uint32_t cell);

  SegmentId pool_{};
  Gate& gate_;
  std::deque<TaskTally> tallies_;          // As they came.
  std::map<std::uint32_t, Group> groups_;  // By cell / kGroupCells.
  std::uint32_t cells_ = 0;
};

}  // namespace ferry
