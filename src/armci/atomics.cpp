// Read-modify-write, and mutexes.
#include <armcix.h>

#include <algorithm>
#include <utility>

#include "armci/completion.h"
#include "armci/memory.h"
#include "armci/waiting.h"

// A mutex is a word that is 1 while it is held. This is not ferry_lock, which has no way to try once, and would keep
// MPI from making progress; what that adds, taking over from a failed rank, cannot happen under MPI.
struct armcix_mutex_hdl_s {
  ferry_segment words;
  ARMCI_Group group;  // Our own copy: the caller may free theirs first.
};

namespace ferry::armci {
namespace {

using Atomic = decltype(ferry_swap);

std::int64_t update(Atomic atomic, ferry_address at, ferry_type type, std::int64_t operand) {
  keep_mpi_moving();
  std::int64_t old;
  ferry_request request{};
  exactly_once(at.rank, [&] { return atomic(at, type, operand, &old, &request); });
  wait_for(request);
  return old;
}

armcix_mutex_hdl_t default_mutexes;

std::int64_t swap_mutex(armcix_mutex_hdl_t set, int mutex, int rank, std::int64_t value) {
  if (!set) fail("no mutexes have been created");
  return update(ferry_swap, {set->words, rank, mutex * sizeof value}, FERRY_INT64, value);
}

}  // namespace
}  // namespace ferry::armci

using namespace ferry::armci;

int ARMCI_Rmw(int operation, void* local, void* remote, int add, int rank) {
  const bool is_long = operation == ARMCI_FETCH_AND_ADD_LONG || operation == ARMCI_SWAP_LONG;
  const ferry_address at = locate(remote, is_long ? sizeof(long) : sizeof(int), rank);
  int* as_int = static_cast<int*>(local);
  long* as_long = static_cast<long*>(local);
  switch (operation) {
    case ARMCI_FETCH_AND_ADD:
      *as_int = update(ferry_fetch_add, at, FERRY_INT32, add);
      return 0;
    case ARMCI_FETCH_AND_ADD_LONG:
      *as_long = update(ferry_fetch_add, at, FERRY_INT64, add);
      return 0;
    case ARMCI_SWAP:
      *as_int = update(ferry_swap, at, FERRY_INT32, *as_int);
      return 0;
    case ARMCI_SWAP_LONG:
      *as_long = update(ferry_swap, at, FERRY_INT64, *as_long);
      return 0;
  }
  fail("ARMCI_Rmw has no operation " + std::to_string(operation));
}

armcix_mutex_hdl_t ARMCIX_Create_mutexes_hdl(int count, ARMCI_Group* group) {
  auto* set = new armcix_mutex_hdl_s{allocate_segment(count * sizeof(std::int64_t), *group)};
  ARMCIX_Group_dup(group, &set->group);
  return set;
}

int ARMCIX_Destroy_mutexes_hdl(armcix_mutex_hdl_t set) {
  free_segment(set->words, set->group);
  ARMCI_Group_free(&set->group);
  delete set;
  return 0;
}

int ARMCIX_Trylock_hdl(armcix_mutex_hdl_t set, int mutex, int rank) { return swap_mutex(set, mutex, rank, 1); }

// Every attempt keeps agents awake for a while, so attempts grow rare in a long wait. MPI is served in between.
void ARMCIX_Lock_hdl(armcix_mutex_hdl_t set, int mutex, int rank) {
  using namespace ferry;
  const Instant began = Clock::now();
  for (armci::Backoff backoff; swap_mutex(set, mutex, rank, 1);) {
    const Instant now = Clock::now(), next_attempt = now + std::min<Duration>((now - began) / 64, 50ms);
    do {
      if (may_call_mpi()) let_mpi_progress();
      backoff.pause();
    } while (Clock::now() < next_attempt);
  }
}

void ARMCIX_Unlock_hdl(armcix_mutex_hdl_t set, int mutex, int rank) {
  fence_all();
  if (!swap_mutex(set, mutex, rank, 0)) fail("unlocking a mutex that was not locked");
}

int ARMCI_Create_mutexes(int count) {
  if (default_mutexes) fail("ARMCI_Create_mutexes was called twice");
  default_mutexes = ARMCIX_Create_mutexes_hdl(count, &job.world);
  return 0;
}

int ARMCI_Destroy_mutexes() {
  return default_mutexes ? ARMCIX_Destroy_mutexes_hdl(std::exchange(default_mutexes, nullptr)) : 0;
}

void ARMCI_Lock(int mutex, int rank) { ARMCIX_Lock_hdl(default_mutexes, mutex, rank); }
void ARMCI_Unlock(int mutex, int rank) { ARMCIX_Unlock_hdl(default_mutexes, mutex, rank); }

FERRY_ARMCI_ATOMIC_CALLS(FERRY_ARMCI_ALIAS)
