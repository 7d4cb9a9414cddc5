// Reads a save into a new segment. Every rank reads its own part at the same time, and the survivors those of the
// failed.
#pragma once

#include "lib/saves/format.h"
#include "lib/saves/steps.h"

namespace ferry {

// Both calls are collective, and give the same status on every rank.
class Restore {
 public:
  Restore(const Attachment& attachment, Rma& rma, Rounds& rounds, const Team& world, SaveFolder folder)
      : attachment_(attachment),
        rma_(rma),
        rounds_(rounds),
        steps_(attachment, rounds, world),
        folder_(std::move(folder)) {}

  Status open();
  const Manifest& manifest() const { return manifest_; }
  // The segment has just been allocated as the manifest says. After an error it holds garbage, and must be freed.
  Status read_into(Segment& segment);

 private:
  void read_part(const Segment& segment, Rank rank);

  const Attachment& attachment_;
  Rma& rma_;
  Rounds& rounds_;
  Steps steps_;
  const SaveFolder folder_;
  std::uint64_t attempt_ = 0;
  Manifest manifest_{};
};

}  // namespace ferry
