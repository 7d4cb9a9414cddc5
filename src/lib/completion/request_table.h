// The requests that are open. Each stands for any number of ops, and its id is the program's ferry_request.
#pragma once

#include <optional>
#include <vector>

#include "base/job/ids.h"
#include "lib/completion/poll_clock.h"
#include "lib/status.h"

namespace ferry {

// A generation in the high half, and an index plus one in the low half.
enum class RequestId : std::uint64_t { none };

struct Request {
  std::uint32_t generation = 0;
  std::uint32_t unfinished_ops = 0;
  Status status = FERRY_OK;  // The worst of its finished ops.
  bool open = false;
  std::int64_t value = 0;            // The old value of an atomic.
  std::int64_t* old = nullptr;       // Only a wait stores `value` there, so a caller that never waits may free it.
  std::uint64_t list = 0;            // See Requests::number_list.
  std::optional<ShardId> unflushed;  // See Requests::leave_atomic.
  std::uint32_t node_failed_at = 0;  // As in PendingOp, of that shard.
  PollClock polls;
};

class RequestTable {
 public:
  RequestTable() { grow(); }

  RequestId open() {
    while (free_.size() < 2) grow();
    return open_spare();
  }
  // One request is kept for the thread that is in a collective, which must not depend on the heap.
  RequestId open_spare() {
    if (free_.empty()) grow();
    const std::uint32_t index = free_.back();
    free_.pop_back();
    requests_[index] = {.generation = ++generations_, .open = true};
    return id_of(index);
  }
  void close(RequestId id) {
    (*this)[id].open = false;
    free_.push_back(index_of(id));
  }

  // For any id, even one that the program made up.
  bool is_open(RequestId id) const {
    const std::uint32_t index = index_of(id);
    return index < requests_.size() && requests_[index].open && requests_[index].generation == raw(id) >> 32;
  }
  Request& operator[](RequestId id) { return requests_[index_of(id)]; }
  void for_each_open(auto visit) {
    for (Request& request : requests_)
      if (request.open) visit(request);
  }

 private:
  void grow() {
    if (free_.capacity() <= requests_.size()) free_.reserve(2 * requests_.size() + 1);  // Closing must not fail.
    requests_.emplace_back();
    free_.push_back(requests_.size() - 1);
  }
  RequestId id_of(std::uint32_t index) const {
    return RequestId{std::uint64_t{requests_[index].generation} << 32 | (index + 1)};
  }
  static std::uint32_t index_of(RequestId id) { return std::uint32_t(raw(id)) - 1; }

  // A handle may outlast its job, so this does too. A process has only one table at a time.
  static inline std::uint32_t generations_ = 0;
  std::vector<Request> requests_;
  std::vector<std::uint32_t> free_;
};

}  // namespace ferry
