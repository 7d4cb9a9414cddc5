// Collectives on the program's own data, of any length. They may take several rounds, and ranks may fail in between.
// Their results are those of the last round's survivors all the same, and are stored whole or not at all.
//
// A short vector travels in a round, and a long one in Slices. Those need memory, and every rank that they began with.
// Where they give up, the vector takes as many rounds as it fills, which need neither.
#pragma once

#include "lib/collectives/slices.h"

namespace ferry {

// Each call throws only before a round.
class Vectors {
 public:
  Vectors(const Attachment& attachment, Rma& rma, Scratch& scratch, Rounds& rounds)
      : attachment_(attachment), rma_(rma), scratch_(scratch), rounds_(rounds) {}

  Status allreduce(MutableBytes values, ferry_type type, ferry_reduction reduction);
  // Gives FERRY_ERR_LOST if the root has failed.
  Status broadcast(Rank root, MutableBytes data);
  // `all` has a block for each of the `members`, in their order, and that of a failed one is zeroed. No members stand
  // for the whole job. `mine` may lie anywhere, even in `all`.
  Status allgather(std::span<const int> members, Bytes mine, MutableBytes all);

 private:
  Status combine(Bytes values, ferry_type type, ferry_reduction reduction, MutableBytes result);
  template <class T>
  Status add_digits(Bytes terms, MutableBytes result);
  template <class T>
  std::optional<Status> add_slices(Bytes terms, MutableBytes result);
  template <class T>
  Status add_floats(MutableBytes values);
  Slices slices() { return {attachment_, rma_, scratch_, rounds_}; }

  const Attachment& attachment_;
  Rma& rma_;
  Scratch& scratch_;
  Rounds& rounds_;
};

}  // namespace ferry
