// What a write makes of the bytes of an open access. It is worked out beforehand, since nothing may fail once the write
// is accepted, and the write may change its own source.
#pragma once

#include "lib/rma/access.h"

namespace ferry {

// What a write does to whole elements of a row, which begin at `offset` in the target.
struct Effect {
  std::size_t element;
  std::function<void(std::byte* to, const std::byte* from, std::uint64_t offset, std::size_t bytes)> apply;
  // If it is set, it takes the place of `apply` for the bytes whose outcome is the one that stays.
  decltype(apply) apply_for_good{};

  static Effect of_put();
};

struct Outcome {
  Access* access;
  PartRange span;
  bool is_shown;                    // The access has these bytes already.
  std::vector<std::byte> bytes{};   // Of all of the span.
  std::vector<ferry_piece> rows{};  // They point into `bytes`.
  std::vector<std::byte> expected{};  // As `bytes`, but without the stores. Only for a block that writes.

  // Returns false if the access begins or ends inside an element.
  bool work_out(const Patch& patch, const Effect& effect);
  bool is_for_rank_to_store() const { return access->writes_in_place(); }
  void store();
  void show();  // Stores if nobody else has, and keeps Access::agreed and what a block expects true.
};
using Outcomes = std::vector<Outcome>;

// Calls visit(local, range, bytes skipped before it) for what each row has within the access, in order.
template <class Visit>
void for_each_row_in(const Access& access, const Patch& patch, Visit visit) {
  patch.cut([&](const Piece& piece) {
    piece.for_each_row([&](std::byte* local, std::uint64_t offset, std::size_t bytes) {
      const PartRange common = access.range.within(offset, offset + bytes);
      if (common.size() > 0) visit(local + (common.begin - offset), common, common.begin - offset);
    });
    return true;
  });
}

}  // namespace ferry
