// What a rank that comes late needs in order to join an iteration, and to report on the whole job if it is the last.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "halcyon/arrays.h"

namespace halcyon {

// How far the job has come. The times are in nanoseconds, and add up the iterations that are done.
struct Standing {
  int first_iteration = 0, iteration = 0;
  std::int64_t tasks_done = 0, redone = 0;
  std::int64_t working = 0, clearing = 0, folding = 0, iterating = 0;
};

// The moment before an iteration's pool.
class EntryPoint {
 public:
  // Before any other collective. It gives the latest to a newcomer, and nothing to other ranks.
  static std::optional<EntryPoint> catch_up();
  // Collective. The times become those of the slowest rank.
  EntryPoint(const Standing& standing, Arrays::Layout layout, Survivors saved_holders);

  void admit() const;  // Collective.

  const Standing& standing() const { return head_.standing; }
  const Arrays::Layout& layout() const { return layout_; }
  const Survivors& saved_holders() const { return saved_holders_; }  // As in the Checkpoint.
  std::chrono::nanoseconds age() const;                              // As exact as the machines' clocks agree.

 private:
  // The state is this, the ranks that hold no blocks, and those that hold none in the checkpoint.
  struct Head {
    Standing standing;
    std::int64_t made_at = 0;
    std::uint64_t blocks = 0, blocks_per_rank = 0, without_blocks = 0;
  };
  static_assert(std::has_unique_object_representations_v<Head>);

  EntryPoint() = default;

  Head head_;
  Arrays::Layout layout_;
  Survivors saved_holders_;
};

}  // namespace halcyon
