#include "armci/in_flight.h"

#include <algorithm>

#include "armci/completion.h"

namespace ferry::armci {
namespace {

// A request that is complete gets the id 0. Gives false if its target has been silent for a whole timeout.
bool poll(ferry_request& request) {
  int done = 0;
  const ferry_status status = ferry_test(&request, &done);
  if (status != FERRY_OK && status != FERRY_ERR_TIMEOUT) fail(ferry_last_error());
  return status == FERRY_OK;
}

}  // namespace

Batch InFlight::add(ferry_request request, int target, Batch batch) {
  const Lock lock(mutex_);
  if (entries_.size() >= sweep_at_) sweep();
  ++last_;
  if (first_of(batch) == entries_.end()) batch = Batch{last_};
  entries_.emplace_hint(entries_.end(), Key{batch, last_}, Entry{.request = request, .target = target});
  is_empty_.store(false, std::memory_order_release);
  return batch;
}

// After a timeout this waits, which says for whom, and ends the job after FERRY_GIVE_UP.
bool InFlight::test(Batch batch) {
  Lock lock(mutex_);
  for (auto entry = first_of(batch); entry != entries_.end(); entry = first_of(batch)) {
    if (entry->second.is_taken) return false;
    if (!poll(entry->second.request))
      finish(lock, entry);
    else if (entry->second.request.id == 0)
      erase(entry);
    else
      return false;
  }
  return true;
}

void InFlight::wait(Batch batch) {
  Lock lock(mutex_);
  for (auto entry = first_of(batch); entry != entries_.end(); entry = first_of(batch)) finish(lock, entry);
}

void InFlight::wait_for_target(std::optional<int> target) {
  if (is_empty_) return;
  Lock lock(mutex_);
  const auto is_awaited = [target, last = last_](const Entries::value_type& entry) {
    return entry.first.second <= last && (!target || entry.second.target == target);
  };
  for (auto entry = std::ranges::find_if(entries_, is_awaited); entry != entries_.end();) {
    const Key key = entry->first;
    finish(lock, entry);
    entry = std::find_if(entries_.upper_bound(key), entries_.end(), is_awaited);
  }
}

InFlight::Entries::iterator InFlight::first_of(Batch batch) {
  const auto entry = entries_.lower_bound({batch, 0});
  return entry != entries_.end() && entry->first.first == batch ? entry : entries_.end();
}

// ferry lets only one thread at a time have a request. On return the entry is gone.
void InFlight::finish(Lock& lock, Entries::iterator entry) {
  if (entry->second.is_taken) {
    has_finished_one_.wait(lock, [this, key = entry->first] { return !entries_.contains(key); });
    return;
  }
  entry->second.is_taken = true;
  lock.unlock();
  wait_for(entry->second.request);
  lock.lock();
  erase(entry);
  has_finished_one_.notify_all();
}

void InFlight::erase(Entries::iterator entry) {
  entries_.erase(entry);
  is_empty_.store(entries_.empty(), std::memory_order_release);
}

// A program need never wait for its handles.
void InFlight::sweep() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (!entry->second.is_taken && poll(entry->second.request) && entry->second.request.id == 0) erase(entry);
  }
  sweep_at_ = std::max(kFewestToSweep, 2 * entries_.size());
}

}  // namespace ferry::armci
