// The pieces of puts that a copy has received and not stored yet, since the rest of their stretch is still to come
// (Action::in_stretch). Both copies keep them by the same log, and a repair sends them along, so they outlive a
// failover. Nobody waits for them: until its last piece comes, such a put has not happened.
#pragma once

#include <map>
#include <vector>

#include "core/view/view.h"
#include "wire/message.h"

namespace ferry {

class GatheredRows {
 public:
  struct KeptPiece {
    Action action;
    Payload payload;
  };
  using KeptPieces = std::vector<KeptPiece>;

  std::size_t bytes() const { return bytes_; }

  void keep(const Action& put, Bytes payload) {
    rows_[put.row_name()].push_back({put, Payload(payload).keep()});
    bytes_ += payload.size();
  }
  // Gives up the pieces that came before this one.
  KeptPieces take(const Action& put) {
    auto row = rows_.extract(put.row_name());
    if (!row) return {};
    for (const KeptPiece& piece : row.mapped()) bytes_ -= piece.payload.bytes().size();
    return std::move(row.mapped());
  }
  // Nothing more comes from a process among the first `cut_off` failures.
  void forget_failed(const View& view, std::uint32_t cut_off) {
    forget_if([&](const Action& first) {
      const Rank rank = first.row_name().rank;
      if (raw(rank) >= view.layout().ranks()) return true;
      const std::uint32_t failure = view.rank(rank).last_failure;
      return failure > first.failures_before() && failure <= cut_off;
    });
  }
  void drop(SegmentId segment) {
    forget_if([segment](const Action& first) { return first.segment == segment; });
  }
  // Calls visit(action, payload) with the writes that give another copy the same pieces.
  template <class Visit>
  void for_each_image(Visit visit) const {
    for (const auto& [key, pieces] : rows_)
      for (const KeptPiece& piece : pieces) visit(piece.action, piece.payload.bytes());
  }

 private:
  template <class IsOver>
  void forget_if(IsOver is_over) {
    for (auto row = rows_.begin(); row != rows_.end();)
      if (const Action first = row++->second.front().action; is_over(first)) take(first);
  }

  std::map<RowName, KeptPieces> rows_;
  std::size_t bytes_ = 0;
};

}  // namespace ferry
