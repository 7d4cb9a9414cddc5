#include "core/replication/receipts.h"

#include <algorithm>

#include "base/plant.h"

namespace ferry {
namespace {

template <class T>
std::vector<T> list_of(Bytes bytes) {
  std::vector<T> list;
  for (; bytes.size() >= sizeof(T); bytes = bytes.subspan(sizeof(T))) list.push_back(load<T>(bytes.data()));
  return list;
}

}  // namespace

// A deposit may be left from a sum whose node died before sending it. When the task is run again, its piece is either
// not merged and says so, or its own deposit has replaced that one.
void Receipts::record(const Action& sum) {
  counted_.push_back(sum.receipt);
  if (!sum.has(Action::merged) || planted(Bug::merge_without_receipts)) return;
  if (const auto others = merged_.extract(sum.receipt))
    counted_.insert(counted_.end(), others.mapped().begin(), others.mapped().end());
}

void Receipts::execute(const Action& action, Bytes payload) {
  if (action.verb == Verb::deposit) deposit(action, payload);
  if (action.verb == Verb::forget) forget(action, payload);
  if (action.verb == Verb::drop) erase_if([&](const Receipt& some) { return some.pool == pool_of(action.segment); });
}

void Receipts::deposit(const Action& action, Bytes receipts) {
  std::vector<Receipt> list = list_of<Receipt>(receipts);
  if (action.receipt.is_empty() || planted(Bug::receipts_before_their_sum))
    counted_.insert(counted_.end(), list.begin(), list.end());
  else
    merged_[action.receipt] = std::move(list);
}

void Receipts::forget(const Action& action, Bytes running_tasks) {
  std::vector<std::uint64_t> running = list_of<std::uint64_t>(running_tasks);
  std::ranges::sort(running);
  if (planted(Bug::forget_running_tasks)) running.clear();
  erase_if([&](const Receipt& receipt) {
    return receipt.pool == action.receipt.pool && receipt.task < action.receipt.task &&
           !std::ranges::binary_search(running, receipt.task);
  });
}

void Receipts::erase_if(const std::function<bool(const Receipt&)>& is_obsolete) {
  std::erase_if(counted_, is_obsolete);
  std::erase_if(merged_, [&](const auto& entry) { return is_obsolete(entry.first); });
  if (counted_.empty()) counted_.shrink_to_fit();
}

Payload Receipts::list(const Action& get) const {
  const Receipt& from = get.receipt;
  std::vector<Receipt> found;
  for (const Receipt& receipt : counted_)
    if (receipt.pool == from.pool && receipt.task == from.task && receipt.first >= from.first) found.push_back(receipt);
  std::ranges::sort(found);
  found.resize(get.bytes / sizeof(Receipt) + 1);
  return Payload(std::as_bytes(std::span(found)).first(get.bytes)).keep();
}

void Receipts::for_each_image(const std::function<void(const Action&, Bytes)>& visit) const {
  if (planted(Bug::repair_without_receipts)) return;
  const auto deposit = [&](const Receipt& sum, std::span<const Receipt> some) {
    visit({.bytes = std::uint32_t(some.size_bytes()), .verb = Verb::deposit, .receipt = sum}, std::as_bytes(some));
  };
  for (std::size_t at = 0; at < counted_.size(); at += kMostReceipts)
    deposit({}, std::span(counted_).subspan(at, std::min(kMostReceipts, counted_.size() - at)));
  for (const auto& [sum, others] : merged_) deposit(sum, others);
}

}  // namespace ferry
