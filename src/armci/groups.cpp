// A group is an MPI communicator, and the world ranks of its members.
#include <armcix.h>

#include <algorithm>
#include <numeric>
#include <string>
#include <vector>

#include "armci/completion.h"
#include "armci/meeting.h"

namespace ferry::armci {
namespace {

int* world_ranks(MPI_Group group, int size) {
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  int* members = new int[size];
  MPI_Group world;
  MPI_Comm_group(job.world.comm, &world);
  MPI_Group_translate_ranks(group, size, ranks.data(), world, members);
  MPI_Group_free(&world);
  return members;
}

// Like every collective it begins with a fence. It also meets, since MPI need not wait for all to make a communicator.
template <class... Choices>
ARMCI_Group derive(const ARMCI_Group& parent, auto make, Choices... choices) {
  barrier(parent, Collective::grouping);
  MPI_Comm comm;
  make(parent.comm, choices..., &comm);
  return adopt_group(comm);
}

}  // namespace

ARMCI_Group adopt_group(MPI_Comm comm) {
  ARMCI_Group group{.comm = comm, .reserved_comm = MPI_COMM_NULL, .rank = -1};
  if (comm == MPI_COMM_NULL) return group;
  MPI_Comm_rank(comm, &group.rank);
  MPI_Comm_size(comm, &group.size);
  MPI_Group members;
  MPI_Comm_group(comm, &members);
  group.members = world_ranks(members, group.size);
  MPI_Group_free(&members);
  return group;
}

void drop_group(ARMCI_Group& group) {
  if (group.comm != MPI_COMM_NULL) MPI_Comm_free(&group.comm);
  delete[] group.members;
  group = adopt_group(MPI_COMM_NULL);
}

}  // namespace ferry::armci

using namespace ferry::armci;

void ARMCI_Group_create(int size, int* ranks, ARMCI_Group* group) {
  ARMCI_Group_create_child(size, ranks, group, &job.default_group);
}

// Only the members meet, since outsiders need not call.
void ARMCI_Group_create_child(int size, int* ranks, ARMCI_Group* group, ARMCI_Group* parent) {
  int* members = new int[size];
  for (int i = 0; i < size; ++i) {
    members[i] = ARMCI_Absolute_id(parent, ranks[i]);
    if (members[i] < 0) fail("a group of " + std::to_string(parent->size) + " has no rank " + std::to_string(ranks[i]));
  }
  const int rank = std::find(members, members + size, job.world.rank) - members;
  *group = {.comm = MPI_COMM_NULL, .reserved_comm = MPI_COMM_NULL, .members = members, .rank = -1, .size = size};
  begin_collective(Collective::grouping);
  if (rank == size) return;
  MPI_Group world, chosen;
  MPI_Comm_group(job.founding, &world);
  MPI_Group_incl(world, size, members, &chosen);
  MPI_Comm_create_group(job.founding, chosen, 0, &group->comm);
  MPI_Group_free(&chosen);
  MPI_Group_free(&world);
  group->rank = rank;
  meet(*group);
}

int ARMCIX_Group_split(ARMCI_Group* parent, int color, int key, ARMCI_Group* group) {
  *group = derive(*parent, MPI_Comm_split, color, key);
  return 0;
}

int ARMCIX_Group_dup(ARMCI_Group* parent, ARMCI_Group* group) {
  *group = derive(*parent, MPI_Comm_dup);
  return 0;
}

// It waits for nobody, since programs free their groups in any order, and even after ARMCI_Finalize.
void ARMCI_Group_free(ARMCI_Group* group) {
  if (job.depth > 0) fence_all();
  if (group->members == job.default_group.members) job.default_group = job.world;
  drop_group(*group);
}

int ARMCI_Group_rank(ARMCI_Group* group, int* rank) {
  *rank = group->rank;
  return group->rank < 0 ? MPI_ERR_GROUP : 0;
}

MPI_Comm armci_group_comm(ARMCI_Group* group) { return group->comm; }
void ARMCI_Group_size(ARMCI_Group* group, int* size) { *size = group->size; }
void ARMCI_Group_set_default(ARMCI_Group* group) { job.default_group = *group; }
void ARMCI_Group_get_default(ARMCI_Group* group) { *group = job.default_group; }
void ARMCI_Group_get_world(ARMCI_Group* group) { *group = job.world; }

int ARMCI_Absolute_id(ARMCI_Group* group, int group_rank) {
  return group_rank >= 0 && group_rank < group->size ? group->members[group_rank] : -1;
}
