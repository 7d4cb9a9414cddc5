// The requests of non-blocking transfers. Any thread may call this, and one that waits holds up only those that need
// the same request.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "ferry.h"

namespace ferry::armci {

// What a handle holds: the number that its requests share. A handle is never written except by its owner's calls, since
// Global Arrays moves and drops them freely.
enum class Batch : std::uint64_t {};

class InFlight {
 public:
  // Adds it to that batch if some of that is still in flight, and otherwise to a new one.
  Batch add(ferry_request request, int target, Batch batch);
  bool test(Batch batch);
  void wait(Batch batch);
  void wait_for_target(std::optional<int> target);  // Or for all. Requests that are added meanwhile do not count.

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Key = std::pair<Batch, std::uint64_t>;  // With the request's own number.
  struct Entry {
    ferry_request request{};
    int target = 0;
    bool is_taken = false;  // A thread waits for it.
  };
  using Entries = std::map<Key, Entry>;
  static constexpr std::size_t kFewestToSweep = 4096;

  Entries::iterator first_of(Batch batch);
  void finish(Lock& lock, Entries::iterator entry);
  void erase(Entries::iterator entry);
  void sweep();

  std::mutex mutex_;
  std::condition_variable has_finished_one_;
  Entries entries_;
  std::atomic<bool> is_empty_ = true;  // For those without the lock.
  std::uint64_t last_ = 0;
  std::size_t sweep_at_ = kFewestToSweep;
};

}  // namespace ferry::armci
