// A number of bytes that the connections to other machines share, and the line in which they wait for some of it.
//
// No machine may take more than is left. So one alone gets half, and a few slow ones still leave room to the others.
// A charge that stands still for too long is written off, so that a paused or silent peer keeps nothing.
#pragma once

#include <list>
#include <unordered_map>

#include "base/debug/check.h"
#include "base/time/clock.h"

namespace ferry {

template <class Holder>  // It has a `machine`, and says whether it `is_clogged()`.
class Budget {
 public:
  void set_limit(std::size_t bytes) { limit_ = bytes; }
  std::size_t limit() const { return limit_; }
  std::size_t total() const { return total_; }

  std::size_t largest_share() const {  // Of one machine.
    std::size_t most = 0;
    for (const auto& [holder, charge] : charges_) most = std::max(most, by_machine_.at(holder->machine));
    return most;
  }

  // After this many bytes more, its machine has as much as is left.
  std::size_t room_for(const Holder& holder) const {
    const auto machine = by_machine_.find(holder.machine);
    return (limit_ - std::min(limit_, total_ + (machine == by_machine_.end() ? 0 : machine->second))) / 2;
  }
  // A message is charged whole, however large. So the limit can be passed by one message, and none is too large.
  bool admits(const Holder& holder) const { return room_for(holder) > 0; }

  void charge(Holder& holder, std::size_t bytes, Instant now) {
    charges_.try_emplace(&holder, Charge{0, now}).first->second.bytes += bytes;
    by_machine_[holder.machine] += bytes;
    total_ += bytes;
  }

  // Of that holder's charge, as far as it goes.
  void refund(Holder& holder, std::size_t bytes, Instant now) {
    if (const auto found = charges_.find(&holder); found != charges_.end()) refund(found, bytes, now);
  }

  // A holder waits in line at most once.
  void wait(Holder& holder) { line_.push_back(&holder); }
  const std::list<Holder*>& line() const { return line_; }

  // Calls take_turn(holder) for those in line that are admitted and not clogged, in order. It may put the holder back.
  template <class TakeTurn>
  void serve(TakeTurn take_turn) {
    for (auto turn = line_.begin(); turn != line_.end() && total_ < limit_;) {
      const bool is_admitted = admits(**turn) && !(*turn)->is_clogged();
      if (is_admitted) take_turn(**turn);
      turn = is_admitted ? line_.erase(turn) : std::next(turn);
    }
  }

  void forget(Holder& holder, Instant now) {
    refund(holder, SIZE_MAX, now);
    line_.remove(&holder);
  }

  // Lowers each charge to `still_owed(holder)`, and to nothing if it has not moved since `stale`.
  template <class StillOwed>
  void review(Instant now, Instant stale, StillOwed still_owed) {
    for (auto next = charges_.begin(); next != charges_.end();) {
      const auto one = next++;
      const std::size_t charged = one->second.bytes, owed = still_owed(*one->first);
      if (owed < charged)
        refund(one, charged - owed, now);
      else if (one->second.moved_at < stale)
        refund(one, charged, now);
    }
  }

 private:
  struct Charge {
    std::size_t bytes;
    Instant moved_at;
  };
  using Charges = std::unordered_map<Holder*, Charge>;

  void refund(typename Charges::iterator one, std::size_t bytes, Instant now) {
    bytes = std::min(bytes, one->second.bytes);
    std::size_t& of_machine = by_machine_[one->first->machine];
    FERRY_CHECK(bytes <= of_machine && of_machine <= total_);
    of_machine -= bytes;
    total_ -= bytes;
    one->second = {one->second.bytes - bytes, now};
    if (one->second.bytes == 0) charges_.erase(one);
  }

  std::size_t limit_ = 0, total_ = 0;
  Charges charges_;
  std::list<Holder*> line_;
  std::unordered_map<std::uint64_t, std::size_t> by_machine_;
};

}  // namespace ferry
