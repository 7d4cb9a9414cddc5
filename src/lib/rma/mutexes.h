// A mutex is a word that holds its owner's rank plus one, changed only by compare-and-swap. Thread-safe.
#pragma once

#include <map>
#include <thread>

#include "lib/rma/rma.h"

namespace ferry {

class Mutexes {
 public:
  Mutexes(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {}

  Status lock(const Target& target, std::size_t offset);
  Status unlock(const Target& target, std::size_t offset);

 private:
  // One thread's dealings with one mutex.
  struct Locker : Resumable {
    AtomicOperands swap{};
    std::atomic<bool> held = false;
  };
  using Key = std::tuple<SegmentId, ShardId, std::size_t, std::thread::id>;

  Status await_cut_off(Rank failed);
  Status ask(ShardId shard);
  Locker& locker(const Key& key);
  void let_go(const Key& key);
  void forget(const Key& key);
  Status swap(const Target& target, std::size_t offset, Locker& locker, AtomicOperands operands);
  std::int64_t me() const { return raw(attachment_.rank()) + 1; }

  const Attachment& attachment_;
  Rma& rma_;
  std::atomic<std::uint32_t> cut_off_ = 0;  // Every shard knows of this many failures.
  std::mutex mutex_;
  std::map<Key, Locker> lockers_;
};

}  // namespace ferry
