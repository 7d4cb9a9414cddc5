#include "core/replication/receipts.h"

#include "base/debug/plant.h"

namespace ferry {

TaskTally& Receipts::tally_of(std::uint32_t cell) {
  if (cell >= tallies_.size()) tallies_.resize(cell + 1);
  return tallies_[cell];
}

void Receipts::reset(SegmentId pool) {
  pool_ = pool;
  tallies_.clear();
  gate_.inexact_task = false;
}

void Receipts::on_image(const Action& action, Bytes payload) {
  pool_ = action.segment;
  if (action.receipt.inexact) gate_.inexact_task = true;
  gate_.note_inexact({.task = action.receipt.task, .check = action.receipt.check});
  for (std::uint32_t i = 0; i < payload.size() / sizeof(TaskTally); ++i)
    tally_of(action.receipt.cell + i) = load<TaskTally>(&payload[i * sizeof(TaskTally)]);
}

Payload Receipts::list(const Action& get) const {
  const Receipt& wanted = get.receipt;
  const bool found = wanted.cell < tallies_.size() && tallies_[wanted.cell].task == wanted.task;
  TaskTally tally = found ? tallies_[wanted.cell] : TaskTally{};
  tally.inexact = wanted.inexact ? gate_.has_inexact_sum_since(wanted.task, wanted.check) : is_inexact();
  return Payload(bytes_of(tally)).keep();
}

void Receipts::for_each_image(const std::function<void(const Action&, Bytes)>& visit) const {
  if (planted(Bug::repair_without_receipts)) return;
  for (std::uint32_t bit = 0; bit < std::size(gate_.inexact_eras); ++bit)
    if (const std::uint64_t era = gate_.inexact_eras[bit]; era != 0)
      visit({.segment = pool_, .verb = Verb::tallies, .receipt = {.task = era, .check = 1u << bit}}, {});
  constexpr std::size_t kAtOnce = kMaxPayload / sizeof(TaskTally);
  // Even without tallies, the copy must learn which segment is the pool's.
  for (std::uint32_t cell = 0; cell < tallies_.size() || (cell == 0 && pool_ != SegmentId{}); cell += kAtOnce) {
    const auto first = tallies_.begin() + cell;
    const std::vector<TaskTally> some(first, first + std::min(kAtOnce, tallies_.size() - cell));
    const Bytes bytes = std::as_bytes(std::span(some));
    const Receipt from{.cell = cell, .inexact = is_inexact()};
    visit({.segment = pool_, .bytes = std::uint32_t(bytes.size()), .verb = Verb::tallies, .receipt = from}, bytes);
  }
}

}  // namespace ferry
