// A mutex is a word that names its holder (mutex_word.h), changed only by Verb::swap_mutex. Thread-safe.
//
// A lock that fails leaves nothing held: a swap that is not answered in time is followed by one that undoes it.
//
// Waiters poll, in no order. But a thread that has waited for long goes before those of its rank that came later.
// And one that keeps finding the same rank marks the word, so that this rank stays away for a while when it unlocks.
// No rank can then shut the others out, and a timeout needs only to count one hold.
#pragma once

#include <condition_variable>
#include <map>

#include "lib/rma/accesses.h"
#include "lib/rma/mutex_word.h"

namespace ferry {

class Mutexes {
 public:
  Mutexes(const Attachment& attachment, Rma& rma, Accesses& accesses)
      : attachment_(attachment), rma_(rma), accesses_(accesses) {}

  // With `is_busy` it waits for no live holder, but sets that and gives FERRY_OK or a warning.
  // It does the same where another thread goes first.
  Status lock(const Target& target, std::size_t offset, bool* is_busy = nullptr);
  Status unlock(const Target& target, std::size_t offset);  // To be called through Accesses::on_mutex.

 private:
  // One use of a mutex, from the lock to the end of the unlock. Each has a word of its own, so that undoing a swap
  // cannot free the mutex under another thread. A later use of that word is safe, since its swaps follow in order.
  struct Seat {
    enum State { locking, held, unlocking } state;
    std::uint64_t thread;  // Whose call it is. While the mutex is held, the one that locked it.
    Resumable swap;        // Under way between calls only after an unlock has timed out.
    Instant since;         // When it was taken.
    std::int64_t hold;     // The word that this rank saw last, or 0.
    Instant held_since;    // The answer that first showed it, unless the seat was taken later.
    bool has_moved_up;     // The mutex has changed hands since its thread last looked.
    bool only_tries;
  };
  using Place = std::tuple<SegmentId, ShardId, std::size_t>;
  using Key = std::tuple<SegmentId, ShardId, std::size_t, std::uint32_t>;  // The last is the seat's number.
  using Seats = std::map<Key, Seat>;

  // These six need `mutex_`.
  std::array<Seats::iterator, 2> seats_at(const Target& target, std::size_t offset);  // The first, and the end.
  Seats::iterator find_seat(const Target& target, std::size_t offset, Seat::State state, bool of_this_thread);
  Seats::iterator take_seat(const Target& target, std::size_t offset, Seat::State state);
  void leave(Seats::iterator seat);
  void note_hold(const Target& target, std::size_t offset, MutexWord hold);
  void leave_to_others(const Place& place, std::uint64_t mark);

  Status await_turn(const Target& target, std::size_t offset, Seat& seat, bool* is_busy, Instant& held_since);
  Status acquire(const Target& target, std::size_t offset, Seats::iterator seat, bool* is_busy);
  Status attempt(const Target& target, std::size_t offset, AtomicOperands operands, std::int64_t& old);
  Status release(const Target& target, std::size_t offset, MutexWord mine, Resumable& swap);
  Status await_cut_off(Rank failed);
  Status ask(ShardId shard);
  MutexWord word_of(const Key& key) const {
    return {std::get<0>(key), std::get<3>(key), attachment_.rank(), attachment_.incarnation()};
  }

  const Attachment& attachment_;
  Rma& rma_;
  Accesses& accesses_;
  std::atomic<std::uint32_t> cut_off_ = 0;  // Every shard knows of this many failures.
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  Seats seats_;
  std::uint32_t next_seat_ = 0;  // Numbers go round, so that a waiter can tell one hold from the next.
  std::map<Place, Instant> left_to_others_;  // Until when, for each mutex whose unlock found a mark.
};

}  // namespace ferry
