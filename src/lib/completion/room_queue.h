// The threads that wait for an op and its buffer. Of those that want the same share of the pool, only the first watches
// the ops in flight, so that one which comes back wakes one thread. InFlight's lock guards it, and it needs no heap.
#pragma once

#include <condition_variable>

#include "lib/completion/pending_op.h"

namespace ferry {

class RoomQueue {
 public:
  class Waiter {
   public:
    Waiter(RoomQueue& queue, ShardId shard, OpUse use) : queue_(queue), shard_(shard), use_(use) {
      *queue_.link_to(nullptr) = this;
    }
    Waiter(const Waiter&) = delete;
    ~Waiter() {
      const bool was_first = is_first();
      *queue_.link_to(this) = later_;
      if (Waiter* next = first_of_its_kind(); next != nullptr && was_first) next->turn_.notify_one();
    }

    bool is_first() const { return first_of_its_kind() == this; }
    void sleep_until_first(Lock& lock, Duration limit) { turn_.wait_for(lock, limit); }

   private:
    friend class RoomQueue;
    Waiter* first_of_its_kind() const {
      Waiter* other = queue_.first_;
      while (other != nullptr && (other->shard_ != shard_ || other->use_ != use_)) other = other->later_;
      return other;
    }

    RoomQueue& queue_;
    const ShardId shard_;
    const OpUse use_;
    Waiter* later_ = nullptr;
    std::condition_variable turn_;
  };

 private:
  Waiter** link_to(const Waiter* waiter) {
    Waiter** link = &first_;
    while (*link != waiter) link = &(*link)->later_;
    return link;
  }

  Waiter* first_ = nullptr;
};

}  // namespace ferry
