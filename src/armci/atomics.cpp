// Read-modify-write, and mutexes.
#include <armcix.h>

#include <utility>

#include "armci/completion.h"
#include "armci/memory.h"
#include "armci/waiting.h"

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

ferry_address word_of(armcix_mutex_hdl_t set, int mutex, int rank) {
  if (!set) fail("no mutexes have been created");
  return {set->words, rank, mutex * sizeof(std::int64_t)};
}

bool try_lock(ferry_address word) {
  keep_mpi_moving();
  int taken = 0;
  patiently([&] {
    const ferry_status status = ferry_try_lock(word, &taken);
    return status == FERRY_ERR_STATE ? FERRY_OK : status;  // This thread has it already.
  });
  return taken;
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

int ARMCIX_Trylock_hdl(armcix_mutex_hdl_t set, int mutex, int rank) { return !try_lock(word_of(set, mutex, rank)); }

// A holder is waited for without limit. Only a silent node makes a try time out, so that is what tells the two apart.
void ARMCIX_Lock_hdl(armcix_mutex_hdl_t set, int mutex, int rank) {
  const ferry_address word = word_of(set, mutex, rank);
  while (!try_lock(word)) {
    is_in_lock = true;
    const ferry_status status = ferry_lock(word);
    is_in_lock = false;
    if (status == FERRY_OK) return;
    if (status != FERRY_ERR_UNREACHABLE) fail(ferry_last_error());
  }
}

void ARMCIX_Unlock_hdl(armcix_mutex_hdl_t set, int mutex, int rank) {
  keep_mpi_moving();
  fence_all();
  patiently([&] { return ferry_unlock(word_of(set, mutex, rank)); });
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
