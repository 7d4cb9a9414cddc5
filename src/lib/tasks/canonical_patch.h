// An accumulate, described in the one way that follows from its bytes in the target. Receipts number a task's pieces,
// so every run must cut the same ones, however its caller's buffer is laid out and whichever call it makes.
//
// The rows ascend, and those that touch are joined. They make one row, or else a shape of the fewest dimensions, or
// else a vector. Rows that overlap keep their order, which decides how their sums round, and always make a vector.
// A vector of short rows that differ in length is cut into rows of one length.
#pragma once

#include <memory>
#include <vector>

#include "lib/patch.h"

namespace ferry {

class CanonicalPatch {
 public:
  // `given` has passed its check, and is a shape or a vector. Throws std::bad_alloc.
  explicit CanonicalPatch(const Patch& given);
  CanonicalPatch(const CanonicalPatch&) = delete;

  const Patch& patch() const { return patch_; }

 private:
  bool take_nested_shape(const Patch& given);
  void take_rows(const Patch& given);
  void list_rows(const Patch& given);
  void pack_rows(std::size_t bytes);
  void take_shape(const std::byte* local, std::size_t offset);

  Patch patch_{nullptr, 0, 0};  // It points into the rest.
  ferry_shape shape_{};
  std::vector<ferry_piece> rows_;
  std::unique_ptr<std::byte[]> packed_;  // The terms, unless the caller's buffer fits the description.
};

}  // namespace ferry
