// A private stand-in for the caller's side of a patch, for a transfer whose two sides are the same memory.
//
// Such a transfer must act as if it read all of its source before it wrote anything, as memmove does. Left alone, its
// result would depend on how it is cut into pieces and on when each is copied, and so on its route.
#pragma once

#include <memory>
#include <vector>

#include "lib/patch.h"

namespace ferry {

class PackedCopy {
 public:
  explicit PackedCopy(const Patch& original);  // Throws std::bad_alloc.
  PackedCopy(const PackedCopy&) = delete;

  // The same remote bytes as the original, with this copy as the local ones.
  const Patch& patch() const { return patch_; }
  void read_original();
  void write_original() const;

 private:
  const Patch& original_;
  const std::unique_ptr<std::byte[]> bytes_;
  ferry_shape shape_{};
  std::vector<ferry_piece> pieces_;
  Patch patch_;
};

}  // namespace ferry
