// The armci_msg_ calls, on MPI.
#include <algorithm>
#include <climits>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <list>
#include <span>
#include <vector>

#include "armci/completion.h"
#include "armci/float_reductions.h"
#include "armci/meeting.h"
#include "armci/memory.h"
#include "armci/waiting.h"

namespace ferry::armci {
namespace {

const ARMCI_Group& in_scope(int scope, const ARMCI_Group& group) {
  if (scope == SCOPE_ALL) return group;
  if (group.size != job.world.size) fail("only the world group has scopes other than SCOPE_ALL");
  return scope == SCOPE_NODE ? job.domain : job.masters;
}

int rank_in(const ARMCI_Group& group, int world_rank) {
  const int rank = std::find(group.members, group.members + group.size, world_rank) - group.members;
  if (rank == group.size) fail("rank " + std::to_string(world_rank) + " is not in the group");
  return rank;
}

// Calls `use` with the values as their own type, and with MPI's name for it.
void with_type(int type, void* values, auto use) {
  switch (type) {
    case ARMCI_INT:
      return use(static_cast<int*>(values), MPI_INT);
    case ARMCI_LONG:
      return use(static_cast<long*>(values), MPI_LONG);
    case ARMCI_LONG_LONG:
      return use(static_cast<long long*>(values), MPI_LONG_LONG);
    case ARMCI_FLOAT:
      return use(static_cast<float*>(values), MPI_FLOAT);
    case ARMCI_DOUBLE:
      return use(static_cast<double*>(values), MPI_DOUBLE);
  }
  fail("a reduction of unknown type " + std::to_string(type));
}

// Names match as prefixes, because those from Fortran are padded.
MPI_Op reduction_named(std::string_view name) {
  static const std::pair<std::string_view, MPI_Op> kReductions[] = {
      {"+", MPI_SUM},      {"*", MPI_PROD},     {"max", MPI_MAX}, {"min", MPI_MIN},
      {"absmax", MPI_MAX}, {"absmin", MPI_MIN}, {"&&", MPI_LAND}, {"land", MPI_LAND},
      {"||", MPI_LOR},     {"lor", MPI_LOR},    {"&", MPI_BAND},  {"band", MPI_BAND},
      {"and", MPI_BAND},   {"|", MPI_BOR},      {"bor", MPI_BOR}, {"or", MPI_BOR}};
  for (const auto& [prefix, reduction] : kReductions)
    if (name.starts_with(prefix)) return reduction;
  fail("there is no reduction " + std::string(name));
}

void reduce(const ARMCI_Group& group, void* values, int count, std::string_view name, int type) {
  if (group.rank < 0) return;
  begin_collective(Collective::reduction, {count, type, MPI_Op_c2f(reduction_named(name))});
  with_type(type, values, [&]<class T>(T* typed, MPI_Datatype datatype) {
    if (name.starts_with("abs"))
      for (auto& value : std::span(typed, count)) value = std::abs(value);
    if constexpr (std::is_floating_point_v<T>)
      combine_floats(group, std::span(typed, count), reduction_named(name));
    else
      combine(group, values, count, datatype, reduction_named(name));
  });
}

void broadcast(const ARMCI_Group& group, void* data, int bytes, int root) {
  if (group.rank < 0) return;
  begin_collective(Collective::broadcast, {root});
  meet(group);
  await([&](MPI_Request* request) { MPI_Ibcast(data, bytes, MPI_BYTE, rank_in(group, root), group.comm, request); });
}

void select(const ARMCI_Group& group, void* record, int bytes, std::string_view name, int type, bool contribute) {
  if (group.rank < 0) return;
  if (!name.starts_with("min") && !name.starts_with("max")) fail("there is no selection " + std::string(name));
  begin_collective(Collective::selection, {type, name.starts_with("min")});
  meet(group);
  struct {
    long double key;  // Holds every type exactly.
    int rank;
  } least{INFINITY, INT_MAX};
  if (contribute)
    with_type(type, record, [&](auto* first, MPI_Datatype) {
      least = {(name.starts_with("min") ? 1.0L : -1.0L) * *first, job.world.rank};
    });
  if (std::isnan(least.key)) least.key = -INFINITY;  // A NaN has no order, so the ranks would choose different roots.
  await([&](MPI_Request* request) {
    MPI_Iallreduce(MPI_IN_PLACE, &least, 1, MPI_LONG_DOUBLE_INT, MPI_MINLOC, group.comm, request);
  });
  if (least.rank != INT_MAX) broadcast(group, record, bytes, least.rank);
}

// Where a call names no group, it is among those whom Global Arrays means by it (journal/calls-without-a-group.md).
// It syncs the world with ARMCI_AllFence and a barrier. A barrier alone is that of the default group's ghost cells.
const ARMCI_Group& at_barrier() { return follows_all_fence() ? job.world : job.default_group; }
// Its norms mean the group of an array that they do not name. That is the world if the default group has none.
const ARMCI_Group& reducing() {
  const ARMCI_Group& group = job.default_group;
  return group.size < job.world.size && !has_arrays(group) && has_arrays(job.world) ? job.world : group;
}
const ARMCI_Group& selecting(int scope) { return scope == SCOPE_ALL ? job.default_group : in_scope(scope, job.world); }

// A rank cannot wait until it has itself received, so MPI gets a copy, which stays until it has been read.
void send_to_self(int tag, const char* data, int bytes) {
  struct Message {
    std::vector<char> data;
    MPI_Request request;
  };
  static std::list<Message> unread;
  unread.remove_if([](Message& message) {
    int is_read;
    MPI_Test(&message.request, &is_read, MPI_STATUS_IGNORE);
    return is_read;
  });
  Message& message = unread.emplace_back(Message{{data, data + bytes}});
  MPI_Isend(message.data.data(), bytes, MPI_BYTE, job.world.rank, tag, job.world.comm, &message.request);
}

int receive(int tag, void* buffer, int capacity, int* bytes, int from) {
  const MPI_Status status =
      await([&](MPI_Request* request) { MPI_Irecv(buffer, capacity, MPI_BYTE, from, tag, job.world.comm, request); });
  if (bytes) MPI_Get_count(&status, MPI_BYTE, bytes);
  return status.MPI_SOURCE;
}

}  // namespace
}  // namespace ferry::armci

using namespace ferry::armci;

int armci_msg_me() { return job.world.rank; }
int armci_msg_nproc() { return job.world.size; }
double armci_timer() { return MPI_Wtime(); }

void armci_msg_snd(int tag, void* data, int bytes, int to) {
  fence_all();
  if (to == job.world.rank) return send_to_self(tag, static_cast<char*>(data), bytes);
  await([&](MPI_Request* request) { MPI_Isend(data, bytes, MPI_BYTE, to, tag, job.world.comm, request); });
}
void armci_msg_rcv(int tag, void* buffer, int capacity, int* bytes, int from) {
  receive(tag, buffer, capacity, bytes, from);
}
int armci_msg_rcvany(int tag, void* buffer, int capacity, int* bytes) {
  return receive(tag, buffer, capacity, bytes, MPI_ANY_SOURCE);
}

void armci_msg_bintree(int scope, int* root, int* up, int* left, int* right) {
  const ARMCI_Group& group = in_scope(scope, job.world);
  const auto member = [&](int index) { return index >= 0 && index < group.size ? group.members[index] : -1; };
  *root = member(0);
  *up = member((group.rank + 1) / 2 - 1);
  *left = member(2 * group.rank + 1);
  *right = member(2 * group.rank + 2);
}

void armci_msg_barrier() { barrier(at_barrier()); }
void armci_msg_group_barrier(ARMCI_Group* group) { barrier(*group); }
void parmci_msg_barrier() { barrier(at_barrier()); }
void parmci_msg_group_barrier(ARMCI_Group* group) { barrier(*group); }

void armci_msg_bcast(void* data, int bytes, int root) { broadcast(job.world, data, bytes, root); }
void armci_msg_brdcst(void* data, int bytes, int root) { broadcast(job.world, data, bytes, root); }
void armci_msg_bcast_scope(int scope, void* data, int bytes, int root) {
  broadcast(in_scope(scope, job.world), data, bytes, root);
}
void armci_msg_group_bcast_scope(int scope, void* data, int bytes, int root, ARMCI_Group* group) {
  broadcast(in_scope(scope, *group), data, bytes, root);
}

void armci_msg_gop_scope(int scope, void* values, int count, const char* operation, int type) {
  reduce(in_scope(scope, job.world), values, count, operation, type);
}
void armci_msg_group_gop_scope(int scope, void* values, int count, const char* operation, int type,
                               ARMCI_Group* group) {
  reduce(in_scope(scope, *group), values, count, operation, type);
}
void armci_msg_reduce(void* values, int count, const char* operation, int type) {
  reduce(job.world, values, count, operation, type);
}
void armci_msg_reduce_scope(int scope, void* values, int count, const char* operation, int type) {
  reduce(in_scope(scope, job.world), values, count, operation, type);
}

#define FERRY_ARMCI_REDUCTIONS(name, Value, type)                                                    \
  void armci_msg_##name(Value* values, int count, const char* operation) {                           \
    reduce(reducing(), values, count, operation, type);                                              \
  }                                                                                                  \
  void armci_msg_group_##name(Value* values, int count, const char* operation, ARMCI_Group* group) { \
    reduce(*group, values, count, operation, type);                                                  \
  }
FERRY_ARMCI_REDUCTIONS(igop, int, ARMCI_INT)
FERRY_ARMCI_REDUCTIONS(lgop, long, ARMCI_LONG)
FERRY_ARMCI_REDUCTIONS(llgop, long long, ARMCI_LONG_LONG)
FERRY_ARMCI_REDUCTIONS(fgop, float, ARMCI_FLOAT)
FERRY_ARMCI_REDUCTIONS(dgop, double, ARMCI_DOUBLE)

void armci_msg_sel(void* record, int bytes, const char* operation, int type, int contribute) {
  select(selecting(SCOPE_ALL), record, bytes, operation, type, contribute);
}
void armci_msg_sel_scope(int scope, void* record, int bytes, const char* operation, int type, int contribute) {
  select(selecting(scope), record, bytes, operation, type, contribute);
}
