// What one rank, or a subtree of nodes, brings to a collective; at the root, its outcome.
#pragma once

#include <vector>

#include "memory/ops/collective_call.h"

namespace ferry {

struct Contribution {
  Tally tally;  // With no survivors, this is the contribution of nobody.
  std::vector<std::byte> values;

  // Contributions that do not match give a refusal.
  void add(const Tally& other, Bytes others);

  std::vector<std::byte> encode() const;
  static Contribution decode(Bytes bytes);  // Of a valid message.
};

// The same sizes, up to the last rank that has any. Empty if one is too large, or if that would not be shorter.
std::vector<DenseSize> densify(Bytes steps);

}  // namespace ferry
