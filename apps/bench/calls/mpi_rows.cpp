// The references in MPI, which keeps one copy. One-sided calls work on a window that is always open.
#include <mpi.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "bench/calls/collective_rows.h"
#include "bench/calls/runtime.h"

namespace calls {
namespace {

// One window has all ranks, and the other those of the caller's node, in shared memory.
struct Memory {
  MPI_Win window;
  double* own;
} whole, near;
MPI_Win window;  // Of the one that is chosen.
double* own;
// The scene's elements, as they lie at the target: that many of that type.
int spreads;
MPI_Datatype spread = MPI_DOUBLE;
MPI_Comm half;

int length(const Scene& s) { return static_cast<int>(s.count); }

Row& row(const std::string& work, Step step) { return add({"MPI", kEverywhere & ~kNear, true}, "", work, step); }

void flush(const Scene& s) { MPI_Win_flush(s.target, window); }

void add_to(int rank, std::size_t offset, const void* one, MPI_Datatype type) {
  MPI_Accumulate(one, 1, type, rank, static_cast<MPI_Aint>(offset), 1, type, MPI_SUM, window);
}

void put(Scene& s, const double* from) {
  MPI_Put(from, length(s), MPI_DOUBLE, s.target, 0, spreads, spread, window), flush(s);
}

// MPI gathers small accumulates by itself. Its gets are quick only with a datatype for each target.
void bid_and_look_up(Scene& s) {
  std::vector<std::vector<int>> keys(s.ranks), bins(s.ranks);
  for (int i = 0; i < length(s); ++i) {
    const int owner = s.bin_owner(i), bin = static_cast<int>(s.bin(i));
    keys[owner].push_back(i), bins[owner].push_back(bin);
    MPI_Accumulate(s.source + i, 1, MPI_DOUBLE, owner, bin, 1, MPI_DOUBLE, MPI_MAX, window);
  }
  MPI_Win_flush_all(window);
  std::vector<double> found(s.count);
  double* next = found.data();
  for (int owner = 0; owner < s.ranks; next += bins[owner++].size()) {
    const int count = static_cast<int>(bins[owner].size());
    MPI_Datatype there;
    MPI_Type_create_indexed_block(count, 1, bins[owner].data(), MPI_DOUBLE, &there), MPI_Type_commit(&there);
    MPI_Get(next, count, MPI_DOUBLE, owner, 0, 1, there, window), MPI_Type_free(&there);
  }
  MPI_Win_flush_all(window);
  next = found.data();
  for (const std::vector<int>& of_owner : keys)
    for (const int i : of_owner) s.expect(*next++ >= s.source[i]);
}

void add_transfers() {
  for (const std::string layout : {"", " a word", " short rows", " a patch", " scattered"}) {
    row("get" + layout, [](Scene& s) {
      MPI_Request request = MPI_REQUEST_NULL;
      MPI_Rget(s.local, length(s), MPI_DOUBLE, s.target, 0, spreads, spread, window, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    });
    row("get" + layout,
        [](Scene& s) { MPI_Get(s.local, length(s), MPI_DOUBLE, s.target, 0, spreads, spread, window), flush(s); });
    row("put" + layout, [](Scene& s) { put(s, s.source); });
    if (layout != " a word")
      row("accumulate" + layout, [](Scene& s) {
        MPI_Accumulate(s.source, length(s), MPI_DOUBLE, s.target, 0, spreads, spread, MPI_SUM, window), flush(s);
      });
    if (layout != " a word")
      row("maximum" + layout, [](Scene& s) {
        MPI_Accumulate(s.source, length(s), MPI_DOUBLE, s.target, 0, spreads, spread, MPI_MAX, window), flush(s);
      });
  }
  row("accumulate scattered", [](Scene& s) {
    for (std::size_t i = 0; i < s.count; ++i) add_to(s.target, s.offsets[i], s.source + i, MPI_DOUBLE);
    flush(s);
  });
  row("fill", [](Scene& s) {
    static std::vector<double> values;
    if (s.step == 0) values.assign(s.count, *s.source);
    put(s, values.data());
  });
  row("hash table", bid_and_look_up);
  row("histogram", [](Scene& s) {
    const double one = 1;
    for (std::size_t i = 0; i < s.count; ++i) add_to(s.bin_owner(i), s.bin(i), &one, MPI_DOUBLE);
    MPI_Win_flush_all(window);
  });
  row("ping-pong", [](Scene& s) {
    if (s.rank != 0 && s.rank != s.target) return;
    const std::int64_t flag = s.step + 1;
    if (s.rank == 0) MPI_Send(s.source, length(s), MPI_DOUBLE, s.target, 0, MPI_COMM_WORLD);
    MPI_Recv(own, length(s), MPI_DOUBLE, s.target - s.rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (s.rank != 0) MPI_Send(s.source, length(s), MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    std::memcpy(own + s.count, &flag, sizeof flag);
  });
  row("halo step", [](Scene& s) {
    for (const int side : {0, 1}) {
      MPI_Sendrecv(s.source, length(s), MPI_DOUBLE, s.neighbour(side), side, own + side * s.count, length(s),
                   MPI_DOUBLE, s.neighbour(1 - side), side, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      const std::int64_t flag = s.step + 1;
      std::memcpy(own + 2 * s.count + side, &flag, sizeof flag);
    }
  });
}

std::int64_t fetch_add(const Scene& s, std::int64_t add, MPI_Aint offset) {
  std::int64_t old = 0;
  MPI_Fetch_and_op(&add, &old, MPI_INT64_T, s.target, offset, MPI_SUM, window), MPI_Win_flush_local(s.target, window);
  return old;
}

void locked_increment(Scene& s) {
  std::int64_t value = 0;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, s.target, 0, window);
  MPI_Get(&value, 1, MPI_INT64_T, s.target, 0, 1, MPI_INT64_T, window), flush(s);
  ++value;
  MPI_Put(&value, 1, MPI_INT64_T, s.target, 0, 1, MPI_INT64_T, window);
  MPI_Win_unlock(s.target, window);
}

// Ranks claim tasks from a counter, and each task adds 1.
void pool(Scene& s) {
  const std::int64_t one = 1, tasks = length(s);
  while (fetch_add(s, 1, 1) < tasks) add_to(s.target, 0, &one, MPI_INT64_T);
  MPI_Barrier(MPI_COMM_WORLD);
  if (s.rank == s.target) own[1] = 0;
  runtime::barrier();
}

void add_atomics() {
  row("atomic", [](Scene& s) { s.expect(fetch_add(s, 1, 0) == s.step); });
  for (const char* work : {"locked increment", "contended increment"})
    row(work, locked_increment)
        .around([](Scene&) { MPI_Win_unlock_all(window); }, [](Scene&) { MPI_Win_lock_all(0, window); });
  row("pool", pool);
  row("long pool", pool);
}

// ferry's memory is zeroed and reserved, so this is too.
void allocate(Scene& s, MPI_Comm comm) {
  MPI_Win made = MPI_WIN_NULL;
  void* memory = nullptr;
  MPI_Win_allocate(static_cast<MPI_Aint>(s.bytes()), 1, MPI_INFO_NULL, comm, &memory, &made);
  std::memset(memory, 0, s.bytes());
  MPI_Win_free(&made);
}

void split(Scene& s) { MPI_Comm_split(MPI_COMM_WORLD, s.rank % 2, s.rank, &half); }
void unsplit(Scene& /*scene*/) { MPI_Comm_free(&half); }

void allgather(Scene& s, MPI_Comm comm) {
  int member = 0, members = 0;
  MPI_Comm_rank(comm, &member), MPI_Comm_size(comm, &members);
  gather_shares(s, member, members, [&](const double* mine, double* all, std::size_t doubles) {
    MPI_Allgather(mine, static_cast<int>(doubles), MPI_DOUBLE, all, static_cast<int>(doubles), MPI_DOUBLE, comm);
  });
}

void ring_of_messages(Scene& s) {
  const auto receive = [&](int from) {
    MPI_Recv(s.local, length(s), MPI_DOUBLE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  };
  const auto send = [&](int to) { MPI_Send(s.source, length(s), MPI_DOUBLE, to, 0, MPI_COMM_WORLD); };
  s.exchange(send, receive);
}

void add_collectives() {
  row("start", nullptr);
  row("ask", [](Scene& s) { s.expect(runtime::rank() == s.rank); });
  row("barrier", [](Scene&) { MPI_Barrier(MPI_COMM_WORLD); });
  row("two barriers", [](Scene&) { MPI_Barrier(MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD); });
  row("allreduce",
      [](Scene& s) { MPI_Allreduce(MPI_IN_PLACE, s.summands(), length(s), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD); });
  row("allreduce a word", [](Scene& s) { s.expect(runtime::largest(s.rank) == s.ranks - 1); });
  row("broadcast",
      [](Scene& s) { MPI_Bcast(s.rank == 0 ? s.summands() : s.local, length(s), MPI_DOUBLE, 0, MPI_COMM_WORLD); });
  row("allgather", [](Scene& s) { allgather(s, MPI_COMM_WORLD); });
  row("barrier in halves", [](Scene&) { MPI_Barrier(half); }).around(split, unsplit);
  row("allreduce in halves", [](Scene& s) {
    MPI_Allreduce(MPI_IN_PLACE, s.summands(), length(s), MPI_DOUBLE, MPI_MAX, half);
  }).around(split, unsplit);
  row("broadcast in halves", [](Scene& s) {
    MPI_Bcast(s.rank < 2 ? s.summands() : s.local, length(s), MPI_DOUBLE, 0, half);
  }).around(split, unsplit);
  row("allgather in halves", [](Scene& s) { allgather(s, half); }).around(split, unsplit);
  row("ring of messages", ring_of_messages);
  row("allocate", [](Scene& s) { allocate(s, MPI_COMM_WORLD); });
  row("allocate in halves", [](Scene& s) { allocate(s, half); }).around(split, unsplit);
  row("make a group", [](Scene& s) { split(s), unsplit(s); });
}

}  // namespace

int runtime::rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

int runtime::ranks() {
  int ranks = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  return ranks;
}

void runtime::barrier() { MPI_Barrier(MPI_COMM_WORLD); }

double runtime::largest(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return value;
}

void runtime::allocate(std::size_t doubles) {
  const auto bytes = static_cast<MPI_Aint>(doubles * sizeof(double));
  MPI_Comm node = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Win_allocate(bytes, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &whole.own, &whole.window);
  MPI_Win_allocate_shared(bytes, sizeof(double), MPI_INFO_NULL, node, &near.own, &near.window);
  MPI_Comm_free(&node);
  for (const Memory& memory : {whole, near}) MPI_Win_lock_all(0, memory.window);
}

void runtime::release() {
  for (Memory memory : {whole, near}) MPI_Win_unlock_all(memory.window), MPI_Win_free(&memory.window);
}

void runtime::aim(Scene& scene, Place place) {
  const Memory& chosen = place == kNearUnmirrored ? near : whole;
  window = chosen.window;
  own = chosen.own;
  if (spread != MPI_DOUBLE) MPI_Type_free(&spread);
  spread = MPI_DOUBLE;
  spreads = scene.rows == 1 ? length(scene) : 1;
  if (scene.rows == 1) return;
  const std::vector<int> offsets(scene.offsets, scene.offsets + scene.count);
  if (scene.stride == 0)
    MPI_Type_create_indexed_block(length(scene), 1, offsets.data(), MPI_DOUBLE, &spread);
  else
    MPI_Type_vector(static_cast<int>(scene.rows), static_cast<int>(scene.row), static_cast<int>(scene.stride),
                    MPI_DOUBLE, &spread);
  MPI_Type_commit(&spread);
}

void runtime::store(std::span<const double> values) { std::ranges::copy(values, own); }
void runtime::load(std::span<double> values) { std::copy_n(own, values.size(), values.begin()); }

void join_job() { MPI_Init(nullptr, nullptr); }
void leave_job() { MPI_Finalize(); }

void add_rows() {
  add_transfers();
  add_atomics();
  add_collectives();
}

}  // namespace calls
