// Bounds the sealed gets that one lane has under way, so that they wait here and not in the network.
//
// Ranks that fetch ahead can ask for far more than the links hold. All of that would queue before the slowest link, in
// front of writes and confirmations, and overflow there. So a late answer takes half its bytes off the window, and
// answers in time let it grow a little in each round trip. A node whose own link is full gets only late answers: its
// ranks fetch less, which leaves the link to what the node must serve to others.
//
// Ranks take turns. None is held up by another's slow target: one that has nothing under way may always send a get,
// unless it has several waiting and its own last answer was late.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/job/ids.h"

namespace ferry {

class GetWindow {
 public:
  // Names a get that waits for its turn.
  struct Ticket {
    std::uint32_t local_rank;
    ShardId shard;
    std::uint64_t tag;
  };

  GetWindow(std::uint32_t local_ranks, std::size_t least_bytes);

  // Whether a new get of that rank may go at once. If not, it waits.
  bool admits(std::uint32_t local_rank) const;
  void wait(const Ticket& ticket);
  // Takes the next get that may go now, if there is one.
  std::optional<Ticket> next();

  // A get counts against the window between these two.
  void enter(std::uint32_t local_rank, std::size_t bytes);
  void leave(std::uint32_t local_rank, std::size_t bytes);
  void on_answer(std::uint32_t local_rank, std::size_t bytes, bool is_late);

 private:
  struct Asker {
    std::deque<Ticket> waiting;
    std::size_t bytes = 0;  // Under way.
    bool was_late = false;
  };
  bool has_room() const { return bytes_ < size_; }

  const std::size_t least_size_;
  std::size_t size_;
  std::size_t bytes_ = 0;    // Of all askers.
  bool is_doubling_ = true;  // Until the first late answer, as in TCP's slow start.
  std::vector<Asker> askers_;
  std::deque<std::uint32_t> turns_;  // The local ranks that have gets waiting, each once.
};

}  // namespace ferry
