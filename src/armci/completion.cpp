#include "armci/completion.h"

#include <armcix.h>

#include <bit>
#include <deque>
#include <mutex>

#include "armci/meeting.h"
#include "armci/waiting.h"
#include "base/job/ids.h"

namespace ferry::armci {
namespace {

// Requests are numbered as they are issued. A handle holds the number of its latest, which names the one before.
// A handle is never written except by its owner's calls, since Global Arrays moves and drops them freely.
enum class Serial : std::uint64_t {};

class InFlight {
 public:
  Serial add(ferry_request request, int target, Serial previous) {
    const std::lock_guard lock(mutex_);
    if (entries_.size() == kMost) wait_for(entries_.front().request);
    trim();
    if (!find(previous)) previous = {};  // So chains run backwards, even from a handle that was never initialised.
    entries_.push_back({request, target, previous});
    is_empty_.store(false, std::memory_order_release);
    return Serial{first_ + entries_.size() - 1};
  }

  void wait(Serial latest) {
    const std::lock_guard lock(mutex_);
    for (Entry* entry = find(latest); entry; entry = find(entry->previous)) wait_for(entry->request);
    trim();
  }

  bool test(Serial latest) {
    const std::lock_guard lock(mutex_);
    int done = 1;
    for (Entry* entry = find(latest); entry && done; entry = find(entry->previous))
      if (entry->request.id) patiently([&] { return ferry_test(&entry->request, &done); });
    trim();
    return done;
  }

  template <class Predicate>
  void wait_for_targets(Predicate wanted) {
    if (is_empty_) return;
    const std::lock_guard lock(mutex_);
    for (Entry& entry : entries_)
      if (wanted(entry.target)) wait_for(entry.request);
    trim();
  }

 private:
  struct Entry {
    ferry_request request;
    int target;
    Serial previous;
  };
  static constexpr std::size_t kMost = 4096;  // Beyond that, issuing waits for the oldest.

  Entry* find(Serial serial) {
    return raw(serial) - first_ < entries_.size() ? &entries_[raw(serial) - first_] : nullptr;
  }
  void trim() {
    for (; !entries_.empty() && entries_.front().request.id == 0; ++first_) entries_.pop_front();
    is_empty_.store(entries_.empty(), std::memory_order_release);
  }

  std::mutex mutex_;
  std::deque<Entry> entries_;
  std::atomic<bool> is_empty_ = true;  // For those without the lock.
  std::uint64_t first_ = 1;            // The serial of entries_.front(). All before it have completed.
} in_flight;

Serial latest_of(const armci_hdl_t* handle) { return handle ? std::bit_cast<Serial>(*handle) : Serial{}; }

void wait_for_target(int rank) {
  in_flight.wait_for_targets([&](int target) { return target == rank; });
}

void wait_for_all() {
  in_flight.wait_for_targets([](int) { return true; });
}

}  // namespace

void remember(ferry_request request, int target, armci_hdl_t* handle) {
  const Serial serial = in_flight.add(request, target, latest_of(handle));
  if (handle) *handle = std::bit_cast<armci_hdl_t>(serial);
}

void wait_for(ferry_request& request) {
  if (request.id) patiently([&] { return ferry_wait(&request); });
}

void fence_all() {
  wait_for_all();
  patiently(ferry_fence);
}

// Everything is fenced even for a group, because Global Arrays writes to outsiders and then syncs only the members.
void barrier(const ARMCI_Group& group) {
  fence_all();
  meet(group);
}

}  // namespace ferry::armci

using namespace ferry::armci;

void ARMCI_INIT_HANDLE(armci_hdl_t* handle) {
  if (handle) *handle = {};
}
void ARMCI_SET_AGGREGATE_HANDLE(armci_hdl_t*) {}
void ARMCI_UNSET_AGGREGATE_HANDLE(armci_hdl_t*) {}

int ARMCI_Wait(armci_hdl_t* handle) {
  if (!handle)
    wait_for_all();
  else if (latest_of(handle) != Serial{})
    in_flight.wait(latest_of(handle));
  return 0;
}

int ARMCI_Test(armci_hdl_t* handle) { return !in_flight.test(latest_of(handle)); }

int ARMCI_WaitProc(int rank) {
  wait_for_target(rank);
  return 0;
}

int ARMCI_WaitAll() {
  wait_for_all();
  return 0;
}

void ARMCI_Fence(int rank) {
  wait_for_target(rank);
  patiently([&] { return ferry_flush(rank); });
}

void ARMCI_AllFence() { fence_all(); }
void ARMCI_Barrier() { barrier(job.world); }
void ARMCIX_Progress() {}

FERRY_ARMCI_COMPLETION_CALLS(FERRY_ARMCI_ALIAS)
