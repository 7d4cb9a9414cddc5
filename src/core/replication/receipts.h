// Which parts of which tasks one copy of a shard contains: a tally for each cell whose tasks have written to it
// (memory/ops/receipt.h). It also has what other shards have archived here (memory/ops/tally_plan.h).
//
// A receipt is recorded by the very write that adds its terms, on the primary and on the mirror, and a repair copies
// the tallies with the filter. So whatever fails, a copy has a receipt if and only if it has those terms.
//
// A run that is left unfinished also takes its warnings with it. So a copy remembers, in its gate, whether any task has
// taken an exact sum out of its range, and says so with each tally. It remembers the era of other such writes too.
//
// No write must fail for its tally, so the room is set aside first: every shard has a part in the pool's segment, as
// large as its TallyPlan says. That part has no pages, but it is counted, refused and copied like any other. The
// tallies come with it and go with it.
#pragma once

#include <array>
#include <functional>

#include "core/replication/tally_table.h"
#include "memory/ops/tally_plan.h"
#include "memory/shard/gate.h"
#include "wire/payload.h"

namespace ferry {

class Receipts {
 public:
  enum Table : std::uint8_t { own, archived };

  explicit Receipts(Gate& gate) : gate_(gate) {
    gate.inexact_task = false;
    for (auto& era : gate.inexact_eras) era = 0;
  }

  // Forgets everything. What follows is for the pool whose segment that defines, if any.
  void reset(const Action& define = {});
  SegmentId pool() const { return pool_; }
  const TallyPlan& plan() const { return plan_; }

  // For every write that was applied to the bytes.
  void on_sum(const Action& sum) {
    if (!sum.receipt.is_empty()) tables_[own].find_or_add(sum.receipt.cell).add(sum.receipt);
  }
  // Whoever adds the terms calls this too, unless it is a local rank, which sets the flag itself.
  void on_result(const Action& sum, Result result) {
    if (sum.receipt.inexact || result.status == FERRY_ERR_INEXACT) gate_.note_inexact(sum.receipt);
  }
  void on_image(const Action& action, Bytes payload);  // Verb::tallies.
  void drop(std::uint32_t cell) { tables_[own].erase(cell); }

  // Answers a get with Action::receipts.
  Payload list(const Action& get) const;
  // Calls visit with the writes that give an empty copy these tallies. The bytes last only for the call.
  void for_each_image(const std::function<void(const Action&, Bytes)>& visit) const;
  Action describe_image(Table table, Bytes tallies, Receipt inexact = {}) const;
  bool is_inexact() const { return gate_.inexact_task; }
  std::size_t size() const { return tables_[own].size(); }
  const TallyTable& tallies(Table table = own) const { return tables_[table]; }
  // One more than the highest that has a tally.
  std::size_t cells() const { return size() == 0 ? 0 : tallies().rows_from(0).back().cell + 1; }

 private:
  SegmentId pool_{};
  TallyPlan plan_;
  Gate& gate_;
  std::array<TallyTable, 2> tables_;
};

}  // namespace ferry
