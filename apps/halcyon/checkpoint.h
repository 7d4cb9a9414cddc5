// What a later job needs in order to go on where this one stopped: the input, and how many iterations are done.
#pragma once

#include <ferry.h>

#include <cstdint>
#include <string>

#include "halcyon/arrays.h"

namespace halcyon {

// Every call is collective. The input and the progress are two saves. The progress says whether the input beside it
// belongs to it, so a job may be killed between the two.
class Checkpoint {
 public:
  // Throws if the folder has no checkpoint for a job that resumes, or has one that another job would overwrite.
  explicit Checkpoint(const Options& options);
  // A newcomer's, which is not collective.
  Checkpoint(const Options& options, std::uint64_t blocks, Survivors holders)
      : options_(options), blocks_(blocks), holders_(std::move(holders)) {}
  const Survivors& holders() const { return holders_; }

  // Of the job that is resumed.
  std::optional<std::uint64_t> blocks() const { return blocks_; }
  int iterations_done() const { return iterations_done_; }
  // Into this job's own memory, so that it is mirrored as this job asks, and lies on ranks that this job still has.
  void restore_input(Arrays& arrays) const;

  void save_input(const Arrays& arrays);
  void save_progress(std::int64_t iterations_done) const;

 private:
  const Options& options_;
  std::optional<std::uint64_t> blocks_;
  Survivors holders_;  // Of the input on the disk.
  int iterations_done_ = 0;
};

}  // namespace halcyon
