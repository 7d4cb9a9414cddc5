// Which parts of which tasks one copy of a shard contains (memory/ops/receipt.h).
//
// A receipt is recorded by the very write that adds its terms, on the primary and on the mirror, and a repair copies
// the receipts with the filter. So whatever fails, a copy has a receipt if and only if it has those terms.
//
// A merged sum has room for only its first op's receipt. The write before it in its stream deposits the others,
// which count only once the sum has been applied.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "memory/ops/action.h"
#include "wire/payload.h"

namespace ferry {

class Receipts {
 public:
  // For every write that was applied to the bytes.
  void on_sum(const Action& sum) {
    if (!sum.receipt.is_empty()) record(sum);
  }
  void add(const Receipt& receipt) { counted_.push_back(receipt); }
  void execute(const Action& action, Bytes payload);  // A deposit, forget or drop.

  // Answers a get with Action::lists_receipts.
  Payload list(const Action& get) const;
  // Calls visit with the writes that give an empty copy these receipts. The bytes last only for the call.
  void for_each_image(const std::function<void(const Action&, Bytes)>& visit) const;
  std::size_t size() const { return counted_.size() + merged_.size(); }

 private:
  void record(const Action& sum);
  void deposit(const Action& action, Bytes receipts);
  void forget(const Action& action, Bytes running_tasks);
  void erase_if(const std::function<bool(const Receipt&)>& is_obsolete);

  std::vector<Receipt> counted_;
  std::map<Receipt, std::vector<Receipt>> merged_;  // By the receipt of the sum that has yet to arrive.
};

}  // namespace ferry
