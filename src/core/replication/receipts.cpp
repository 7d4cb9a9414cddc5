#include "core/replication/receipts.h"

#include "base/debug/plant.h"

namespace ferry {

TaskTally& Receipts::tally_of(std::uint32_t cell) {
  std::uint32_t& number = groups_[cell / kGroupCells][cell % kGroupCells];
  if (number == 0) {
    tallies_.emplace_back();
    number = tallies_.size();
    cells_ = std::max(cells_, cell + 1);
  }
  return tallies_[number - 1];
}

TaskTally Receipts::find(std::uint32_t cell) const {
  const auto group = groups_.find(cell / kGroupCells);
  const std::uint32_t number = group == groups_.end() ? 0 : group->second[cell % kGroupCells];
  return number == 0 ? TaskTally{} : tallies_[number - 1];
}

void Receipts::reset(SegmentId pool) {
  pool_ = pool;
  tallies_.clear();
  groups_.clear();
  cells_ = 0;
  gate_.inexact_task = false;
}

void Receipts::on_image(const Action& action, Bytes payload) {
  pool_ = action.segment;
  if (action.receipt.inexact) gate_.inexact_task = true;
  gate_.note_inexact({.task = action.receipt.task, .check = action.receipt.check});
  for (std::uint32_t i = 0; i < payload.size() / sizeof(TaskTally); ++i)
    if (const auto tally = load<TaskTally>(&payload[i * sizeof(TaskTally)]); tally.end != 0)
      tally_of(action.receipt.cell + i) = tally;
}

Payload Receipts::list(const Action& get) const {
  const Receipt& wanted = get.receipt;
  TaskTally tally = find(wanted.cell);
  if (tally.task != wanted.task) tally = {};
  tally.inexact = wanted.inexact ? gate_.has_inexact_sum_since(wanted.task, wanted.check) : is_inexact();
  return Payload(bytes_of(tally)).keep();
}

void Receipts::for_each_image(const std::function<void(const Action&, Bytes)>& visit) const {
  if (planted(Bug::repair_without_receipts)) return;
  for (std::uint32_t bit = 0; bit < std::size(gate_.inexact_eras); ++bit)
    if (const std::uint64_t era = gate_.inexact_eras[bit]; era != 0)
      visit({.segment = pool_, .verb = Verb::tallies, .receipt = {.task = era, .check = 1u << bit}}, {});
  const auto visit_from = [&](std::uint32_t first) {
    static_assert(kGroupCells * sizeof(TaskTally) <= kMaxPayload);
    std::vector<TaskTally> some;
    for (std::uint32_t cell = first; cell < std::min(first + kGroupCells, cells_); ++cell) some.push_back(find(cell));
    const Bytes bytes = std::as_bytes(std::span(some));
    const Receipt from{.cell = first, .inexact = is_inexact()};
    visit({.segment = pool_, .bytes = std::uint32_t(bytes.size()), .verb = Verb::tallies, .receipt = from}, bytes);
  };
  // Even without tallies, the copy must learn which segment is the pool's.
  if (groups_.empty() && pool_ != SegmentId{}) visit_from(0);
  for (const auto& [number, group] : groups_) visit_from(number * kGroupCells);
}

}  // namespace ferry
