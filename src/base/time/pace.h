// How long a node's requests take, which decides who polls (spinner.h). It lies in the node's memory.
#pragma once

#include <atomic>
#include <optional>

#include "base/time/clock.h"

namespace ferry {

// Only a hint: whatever a rank leaves here, it costs no more than time.
class alignas(64) Pace {
 public:
  // A rank waits for a transfer. Most calls change nothing, so that the cache line stays shared.
  void note_wait(Duration usual_wait, Instant now, Duration usual_work = {}) {
    if (noted_at_.load(std::memory_order_relaxed) > now - 500us) return;
    noted_at_.store(now, std::memory_order_relaxed);
    usual_wait_.store(usual_wait, std::memory_order_relaxed);
    usual_work_.store(usual_work, std::memory_order_relaxed);
  }
  // That of some rank which has lately waited.
  std::optional<Duration> usual_wait(Instant now) const {
    if (noted_at_.load(std::memory_order_relaxed) < now - 20ms) return std::nullopt;
    return usual_wait_.load(std::memory_order_relaxed);
  }
  // How long that rank works between two waits.
  Duration usual_work() const { return usual_work_.load(std::memory_order_relaxed); }

  // Whether a request to another node waits long however little else is under way: for the network, or for a core.
  bool are_other_nodes_far() const { return round_trip.load(std::memory_order_relaxed) > 150us || !ranks_have_cores; }

  std::atomic<Duration> round_trip;  // The least that it takes to the farthest partner.
  bool ranks_have_cores = false;     // Each has one. It is set before they attach.

 private:
  std::atomic<Duration> usual_wait_, usual_work_;
  std::atomic<Instant> noted_at_;
};

}  // namespace ferry
