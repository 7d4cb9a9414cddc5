#include "armci/completion.h"

#include <armcix.h>

#include <bit>

#include "armci/in_flight.h"
#include "armci/meeting.h"
#include "armci/waiting.h"

namespace ferry::armci {
namespace {

InFlight in_flight;
thread_local bool has_called_all_fence = false;

Batch batch_of(const armci_hdl_t* handle) { return handle ? std::bit_cast<Batch>(*handle) : Batch{}; }

void wait_for_all() { in_flight.wait_for_target(std::nullopt); }

}  // namespace

void remember(ferry_request request, int target, armci_hdl_t* handle) {
  const Batch batch = in_flight.add(request, target, batch_of(handle));
  if (handle) *handle = std::bit_cast<armci_hdl_t>(batch);
}

void wait_for(ferry_request& request) {
  if (request.id) patiently([&] { return ferry_wait(&request); });
}

void fence_all() {
  wait_for_all();
  patiently(ferry_fence);
}

// Everything is fenced even for a group, because Global Arrays writes to outsiders and then syncs only the members.
void begin_collective(Collective collective, std::initializer_list<int> arguments) {
  fence_all();
  set_purpose(collective, arguments);
  has_called_all_fence = false;
}

void barrier(const ARMCI_Group& group, Collective collective) {
  begin_collective(collective);
  meet(group);
}

bool follows_all_fence() { return has_called_all_fence; }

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
  else if (batch_of(handle) != Batch{})
    in_flight.wait(batch_of(handle));
  return 0;
}

int ARMCI_Test(armci_hdl_t* handle) {
  keep_mpi_moving();
  return !in_flight.test(batch_of(handle));
}

int ARMCI_WaitProc(int rank) {
  in_flight.wait_for_target(rank);
  return 0;
}

int ARMCI_WaitAll() {
  wait_for_all();
  return 0;
}

void ARMCI_Fence(int rank) {
  keep_mpi_moving();
  in_flight.wait_for_target(rank);
  patiently([&] { return ferry_flush(rank); });
}

void ARMCI_AllFence() {
  keep_mpi_moving();
  fence_all();
  has_called_all_fence = true;
}

void ARMCI_GroupFence(ARMCI_Group* group) {
  for (int i = 0; i < group->size; ++i) PARMCI_Fence(group->members[i]);
}

void ARMCI_Barrier() { barrier(job.world); }

void ARMCIX_Progress() {
  if (may_call_mpi()) let_mpi_progress();
}

FERRY_ARMCI_COMPLETION_CALLS(FERRY_ARMCI_ALIAS)
