#include "core/replication/receipts.h"

#include "base/debug/plant.h"

namespace ferry {

void Receipts::reset(const Action& define) {
  pool_ = define.segment;
  plan_ = TallyPlan::in(define.receipt);
  tables_ = {};
  gate_.inexact_task = false;
}

void Receipts::on_image(const Action& action, Bytes payload) {
  pool_ = action.segment;
  plan_ = TallyPlan::in(action.receipt);
  if (action.receipt.inexact) gate_.inexact_task = true;
  gate_.note_inexact({.task = action.receipt.task, .check = action.receipt.check});
  TallyTable& table = tables_[action.offset == archived ? archived : own];
  for (; payload.size() >= sizeof(TaskTally); payload = payload.subspan(sizeof(TaskTally))) {
    const auto tally = load<TaskTally>(payload.data());
    table.find_or_add(tally.cell).merge(tally);
  }
}

Payload Receipts::list(const Action& get) const {
  const Receipt& wanted = get.receipt;
  TaskTally tally;
  for (const TallyTable& table : tables_)
    if (const TaskTally found = table.find(wanted.cell); found.task == wanted.task) tally.merge(found);
  tally.inexact = wanted.inexact ? gate_.has_inexact_sum_since(wanted.task, wanted.check) : is_inexact();
  return Payload(bytes_of(tally)).keep();
}

Action Receipts::describe_image(Table table, Bytes tallies, Receipt inexact) const {
  plan_.put_in(inexact);
  const auto bytes = std::uint32_t(tallies.size());
  return {.segment = pool_, .offset = table, .bytes = bytes, .verb = Verb::tallies, .receipt = inexact};
}

void Receipts::for_each_image(const std::function<void(const Action&, Bytes)>& visit) const {
  constexpr std::size_t kTalliesAtOnce = 128;
  if (planted(Bug::repair_without_receipts)) return;
  for (std::uint32_t bit = 0; bit < std::size(gate_.inexact_eras); ++bit)
    if (const std::uint64_t era = gate_.inexact_eras[bit]; era != 0)
      visit(describe_image(own, {}, {.task = era, .check = 1u << bit}), {});
  // Even without tallies, the copy must learn which segment is the pool's.
  if (pool_ != SegmentId{}) visit(describe_image(own, {}, {.inexact = is_inexact()}), {});
  for (const Table table : {own, archived})
    for (auto rows = tables_[table].rows_from(0); !rows.empty();) {
      std::vector<TaskTally> some;
      for (; !rows.empty() && some.size() < kTalliesAtOnce; rows = rows.subspan(1))
        some.push_back(tables_[table][rows[0]]);
      const Bytes bytes = std::as_bytes(std::span(some));
      visit(describe_image(table, bytes), bytes);
    }
}

}  // namespace ferry
