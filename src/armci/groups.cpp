// A group is an MPI communicator, and the world ranks of its members.
#include <armcix.h>

#include <numeric>
#include <vector>

#include "armci/completion.h"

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
  barrier(parent);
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

void ARMCI_Group_create_child(int size, int* ranks, ARMCI_Group* group, ARMCI_Group* parent) {
  MPI_Group all, chosen;
  MPI_Comm_group(parent->comm, &all);
  MPI_Group_incl(all, size, ranks, &chosen);
  *group = derive(*parent, MPI_Comm_create, chosen);
  if (group->comm == MPI_COMM_NULL) {  // Outsiders may still ask who is in it.
    group->size = size;
    group->members = world_ranks(chosen, size);
  }
  if (chosen != MPI_GROUP_EMPTY) MPI_Group_free(&chosen);
  MPI_Group_free(&all);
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
  drop_group(*group);
}

int ARMCI_Group_rank(ARMCI_Group* group, int* rank) {
  *rank = group->rank;
  return group->rank < 0 ? MPI_ERR_GROUP : 0;
}

void ARMCI_Group_size(ARMCI_Group* group, int* size) { *size = group->size; }
void ARMCI_Group_set_default(ARMCI_Group* group) { job.default_group = *group; }
void ARMCI_Group_get_default(ARMCI_Group* group) { *group = job.default_group; }
void ARMCI_Group_get_world(ARMCI_Group* group) { *group = job.world; }

int ARMCI_Absolute_id(ARMCI_Group* group, int group_rank) {
  return group_rank >= 0 && group_rank < group->size ? group->members[group_rank] : -1;
}
