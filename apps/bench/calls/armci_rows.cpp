// The rows of libarmci, whose memory is never mirrored.
#include <armci.h>
#include <armcix.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <thread>
#include <vector>

#include "bench/calls/runtime.h"

namespace calls {
namespace {

std::vector<void*> bases;
ARMCI_Group world, half;
armci_hdl_t handle;
double scale = 1;

// The scene's transfer, in the direction in which it goes.
struct Transfer {
  void *from, *to;
  int bytes, from_stride, to_stride, counts[2];
  std::vector<void*> froms, tos;
  armci_giov_t vector;
} t;

double* memory_of(int rank) { return static_cast<double*>(bases[rank]); }
int length(const Scene& s) { return static_cast<int>(s.count); }

Row& row(const std::string& calls, const std::string& work, Step step) {
  return add({"libarmci", kEverywhere & ~kNear}, calls, work, step);
}

void fence(const Scene& s) { ARMCI_Fence(s.target); }
void wait() { ARMCI_Wait(&handle); }

void add_contiguous() {
  row("ARMCI_Get", "get", [](Scene& s) { ARMCI_Get(t.from, t.to, t.bytes, s.target); });
  row("ARMCI_Put ARMCI_Fence", "put", [](Scene& s) { ARMCI_Put(t.from, t.to, t.bytes, s.target), fence(s); });
  row("ARMCI_Acc ARMCI_AllFence", "accumulate",
      [](Scene& s) { ARMCI_Acc(ARMCI_ACC_DBL, &scale, t.from, t.to, t.bytes, s.target), ARMCI_AllFence(); });
  row("ARMCI_NbGet ARMCI_INIT_HANDLE ARMCI_Wait", "get",
      [](Scene& s) { ARMCI_INIT_HANDLE(&handle), ARMCI_NbGet(t.from, t.to, t.bytes, s.target, &handle), wait(); });
  row("ARMCI_GroupFence", "put",
      [](Scene& s) { ARMCI_Put(t.from, t.to, t.bytes, s.target), ARMCI_GroupFence(&world); });
  row("ARMCI_NbPut", "put", [](Scene& s) { ARMCI_NbPut(t.from, t.to, t.bytes, s.target, &handle), wait(), fence(s); });
  row("ARMCI_NbAcc", "accumulate",
      [](Scene& s) { ARMCI_NbAcc(ARMCI_ACC_DBL, &scale, t.from, t.to, t.bytes, s.target, &handle), wait(), fence(s); });
  row("ARMCI_Test", "get a word", [](Scene& s) {
    ARMCI_NbGet(t.from, t.to, t.bytes, s.target, &handle);
    while (ARMCI_Test(&handle) != 0) continue;
  });
  row("ARMCI_WaitProc", "get a word",
      [](Scene& s) { ARMCI_NbGet(t.from, t.to, t.bytes, s.target, nullptr), ARMCI_WaitProc(s.target); });
  row("ARMCI_WaitAll", "get a word",
      [](Scene& s) { ARMCI_NbGet(t.from, t.to, t.bytes, s.target, nullptr), ARMCI_WaitAll(); });
}

void add_strided(const std::string& layout) {
  row("ARMCI_GetS", "get" + layout,
      [](Scene& s) { ARMCI_GetS(t.from, &t.from_stride, t.to, &t.to_stride, t.counts, 1, s.target); });
  row("ARMCI_PutS", "put" + layout,
      [](Scene& s) { ARMCI_PutS(t.from, &t.from_stride, t.to, &t.to_stride, t.counts, 1, s.target), fence(s); });
  row("ARMCI_AccS", "accumulate" + layout, [](Scene& s) {
    ARMCI_AccS(ARMCI_ACC_DBL, &scale, t.from, &t.from_stride, t.to, &t.to_stride, t.counts, 1, s.target), fence(s);
  });
  row("ARMCI_NbGetS", "get" + layout, [](Scene& s) {
    ARMCI_NbGetS(t.from, &t.from_stride, t.to, &t.to_stride, t.counts, 1, s.target, &handle), wait();
  });
  row("ARMCI_NbPutS", "put" + layout, [](Scene& s) {
    ARMCI_NbPutS(t.from, &t.from_stride, t.to, &t.to_stride, t.counts, 1, s.target, &handle), wait(), fence(s);
  });
  row("ARMCI_NbAccS", "accumulate" + layout, [](Scene& s) {
    ARMCI_NbAccS(ARMCI_ACC_DBL, &scale, t.from, &t.from_stride, t.to, &t.to_stride, t.counts, 1, s.target, &handle);
    wait(), fence(s);
  });
  row("armci_write_strided", "get" + layout, [](Scene&) {
    armci_write_strided(t.from, 1, &t.from_stride, t.counts, static_cast<char*>(t.to));
  }).only(kNearUnmirrored);
  row("armci_read_strided", "put" + layout, [](Scene&) {
    armci_read_strided(t.to, 1, &t.to_stride, t.counts, static_cast<char*>(t.from));
  }).only(kNearUnmirrored);
}

void add_vectors() {
  row("ARMCI_GetV", "get scattered", [](Scene& s) { ARMCI_GetV(&t.vector, 1, s.target); });
  row("ARMCI_PutV", "put scattered", [](Scene& s) { ARMCI_PutV(&t.vector, 1, s.target), fence(s); });
  row("ARMCI_AccV", "accumulate scattered",
      [](Scene& s) { ARMCI_AccV(ARMCI_ACC_DBL, &scale, &t.vector, 1, s.target), fence(s); });
  row("ARMCI_NbGetV", "get scattered", [](Scene& s) { ARMCI_NbGetV(&t.vector, 1, s.target, &handle), wait(); });
  row("ARMCI_NbPutV", "put scattered",
      [](Scene& s) { ARMCI_NbPutV(&t.vector, 1, s.target, &handle), wait(), fence(s); });
  row("ARMCI_NbAccV", "accumulate scattered",
      [](Scene& s) { ARMCI_NbAccV(ARMCI_ACC_DBL, &scale, &t.vector, 1, s.target, &handle), wait(), fence(s); });
}

// The word is a double that holds a small whole number, so its first four bytes are zeros, and its last four say all.
template <class T>
T* tail_of(const void* word) {
  return static_cast<T*>(const_cast<void*>(word)) + (sizeof(double) / sizeof(T) - 1);
}

template <class T, auto get, auto put, auto start_put>
void add_values(const std::string& type) {
  row("ARMCI_GetValue" + type, "get a word", [](Scene& s) { *tail_of<T>(t.to) = get(tail_of<T>(t.from), s.target); });
  row("ARMCI_PutValue" + type, "put a word",
      [](Scene& s) { put(*tail_of<T>(t.from), tail_of<T>(t.to), s.target), fence(s); });
  row("ARMCI_NbPutValue" + type, "put a word",
      [](Scene& s) { start_put(*tail_of<T>(t.from), tail_of<T>(t.to), s.target, &handle), wait(), fence(s); });
}

// `put` takes the data's place, the flag's, its value and the rank.
void halo_step(Scene& s, auto&& put) {
  const int flag = static_cast<int>(s.step) + 1;
  const auto flag_of = [&](int rank, int side) { return reinterpret_cast<int*>(memory_of(rank) + 2 * s.count + side); };
  for (const int side : {0, 1})
    put(memory_of(s.neighbour(side)) + side * s.count, flag_of(s.neighbour(side), side), flag, s.neighbour(side));
  for (const int side : {0, 1})
    while (std::atomic_ref(*flag_of(s.rank, side)) < flag) std::this_thread::yield();
}

void add_patterns() {
  row("ARMCI_Put_flag", "halo step", [](Scene& s) {
    halo_step(s,
              [](void* to, int* flag, int value, int rank) { ARMCI_Put_flag(t.from, to, t.bytes, flag, value, rank); });
  });
  row("ARMCI_PutS_flag", "halo step", [](Scene& s) {
    halo_step(s, [](void* to, int* flag, int value, int rank) {
      ARMCI_PutS_flag(t.from, &t.from_stride, to, &t.to_stride, t.counts, 1, flag, value, rank);
    });
  });
  row("ARMCI_Acc", "histogram", [](Scene& s) {
    for (std::size_t i = 0; i < s.count; ++i)
      ARMCI_Acc(ARMCI_ACC_DBL, &scale, &scale, memory_of(s.bin_owner(i)) + s.bin(i), sizeof scale, s.bin_owner(i));
    ARMCI_AllFence();
  });
}

void increment(const Scene& s) {
  ARMCI_PutValueLong(ARMCI_GetValueLong(bases[s.target], s.target) + 1, bases[s.target], s.target);
}

void add_atomics() {
  row("ARMCI_Rmw", "atomic", [](Scene& s) {
    long old = -1;
    ARMCI_Rmw(ARMCI_FETCH_AND_ADD_LONG, &old, bases[s.target], 1, s.target), s.expect(old == s.step);
  });
  static armcix_mutex_hdl_t set;
  const Step make_set = [](Scene&) { set = ARMCIX_Create_mutexes_hdl(1, &world); };
  const Step destroy_set = [](Scene&) { ARMCIX_Destroy_mutexes_hdl(set); };
  for (const char* work : {"locked increment", "contended increment"}) {
    row("ARMCI_Lock ARMCI_Unlock", work, [](Scene& s) {
      ARMCI_Lock(0, s.target), increment(s), ARMCI_Unlock(0, s.target);
    }).around([](Scene&) { ARMCI_Create_mutexes(1); }, [](Scene&) { ARMCI_Destroy_mutexes(); });
    row("ARMCIX_Lock_hdl ARMCIX_Unlock_hdl", work, [](Scene& s) {
      ARMCIX_Lock_hdl(set, 0, s.target), increment(s), ARMCIX_Unlock_hdl(set, 0, s.target);
    }).around(make_set, destroy_set);
  }
  row("ARMCIX_Trylock_hdl", "locked increment", [](Scene& s) {
    s.expect(ARMCIX_Trylock_hdl(set, 0, s.target) == 0), increment(s), ARMCIX_Unlock_hdl(set, 0, s.target);
  }).around(make_set, destroy_set);
  row("ARMCI_Create_mutexes ARMCI_Destroy_mutexes", "allocate", [](Scene& s) {
    ARMCI_Create_mutexes(length(s)), ARMCI_Destroy_mutexes();
  }).only(kSmall);
  row("ARMCIX_Create_mutexes_hdl ARMCIX_Destroy_mutexes_hdl", "allocate", [](Scene& s) {
    ARMCIX_Destroy_mutexes_hdl(ARMCIX_Create_mutexes_hdl(length(s), &world));
  }).only(kSmall);
}

void split(Scene& s) { ARMCIX_Group_split(&world, s.rank % 2, s.rank, &half); }
void unsplit(Scene& /*scene*/) { ARMCI_Group_free(&half); }

std::vector<int> half_of(const Scene& s) {
  std::vector<int> ranks;
  for (int rank = s.rank % 2; rank < s.ranks; rank += 2) ranks.push_back(rank);
  return ranks;
}

void expect_half(Scene& s) { s.expect(half.rank == s.rank / 2), unsplit(s); }

void add_groups() {
  row("ARMCIX_Group_split ARMCI_Group_free", "make a group", [](Scene& s) { split(s), expect_half(s); });
  row("ARMCI_Group_create", "make a group", [](Scene& s) {
    std::vector<int> ranks = half_of(s);
    ARMCI_Group_create(static_cast<int>(ranks.size()), ranks.data(), &half), expect_half(s);
  });
  row("ARMCI_Group_create_child", "make a group", [](Scene& s) {
    std::vector<int> ranks = half_of(s);
    ARMCI_Group_create_child(static_cast<int>(ranks.size()), ranks.data(), &half, &world), expect_half(s);
  });
  row("ARMCIX_Group_dup", "make a group",
      [](Scene& s) { ARMCIX_Group_dup(&world, &half), s.expect(half.rank == s.rank), unsplit(s); });
}

// `allocate` takes the bases and the size. The caller's part is written, as MPI's is.
void* own_part(Scene& s, int member, auto&& allocate) {
  std::vector<void*> parts(s.ranks);
  allocate(parts.data(), static_cast<armci_size_t>(s.bytes()));
  std::fill_n(static_cast<double*>(parts[member]), s.count, 0);
  return parts[member];
}

void add_memory() {
  row("ARMCI_Malloc ARMCI_Free", "allocate", [](Scene& s) { ARMCI_Free(own_part(s, s.rank, ARMCI_Malloc)); });
  row("ARMCI_Malloc_group ARMCI_Free_group", "allocate in halves", [](Scene& s) {
    const auto allocate = [](void** parts, armci_size_t bytes) { ARMCI_Malloc_group(parts, bytes, &half); };
    ARMCI_Free_group(own_part(s, half.rank, allocate), &half);
  }).around(split, unsplit);
  row("ARMCI_Malloc_local ARMCI_Free_local", "local buffer", [](Scene& s) {
    void* buffer = ARMCI_Malloc_local(t.bytes);
    s.pass_through(buffer), ARMCI_Free_local(buffer);
  });
  row("ARMCI_Copy", "local copy", [](Scene& s) { ARMCI_Copy(t.from, s.local, t.bytes); });
  row("ARMCI_Access_begin ARMCI_Access_end", "local copy", [](Scene& s) {
    ARMCI_Access_begin(bases[s.rank]), std::copy_n(s.source, s.count, s.local), ARMCI_Access_end(bases[s.rank]);
  }).only(kSmall);
}

template <class T, auto reduce, auto reduce_in_group>
void add_reductions(const std::string& letters) {
  row("armci_msg_" + letters + "gop", "allreduce a word", [](Scene& s) {
    T value = static_cast<T>(s.rank) + 1;
    reduce(&value, 1, "+"), s.expect(value == static_cast<T>(s.sum_of_ranks()));
  });
  row("armci_msg_group_" + letters + "gop", "allreduce a word", [](Scene& s) {
    T value = static_cast<T>(s.rank) + 1;
    reduce_in_group(&value, 1, "+", &world), s.expect(value == static_cast<T>(s.sum_of_ranks()));
  });
}

double* broadcast_buffer(const Scene& s) { return s.rank == 0 ? s.summands() : s.local; }

void send(int to) { armci_msg_snd(0, t.from, t.bytes, to); }

void add_messages() {
  row("armci_msg_init ARMCI_Init ARMCI_Finalize armci_msg_finalize", "start", nullptr);
  row("ARMCI_Barrier", "barrier", [](Scene&) { ARMCI_Barrier(); });
  row("armci_msg_barrier", "barrier", [](Scene&) { armci_msg_barrier(); });
  row("armci_msg_group_barrier", "barrier", [](Scene&) { armci_msg_group_barrier(&world); });
  row("armci_msg_bcast", "broadcast", [](Scene& s) { armci_msg_bcast(broadcast_buffer(s), t.bytes, 0); });
  row("armci_msg_brdcst", "broadcast", [](Scene& s) { armci_msg_brdcst(broadcast_buffer(s), t.bytes, 0); });
  row("armci_msg_bcast_scope", "broadcast",
      [](Scene& s) { armci_msg_bcast_scope(SCOPE_ALL, broadcast_buffer(s), t.bytes, 0); });
  row("armci_msg_group_bcast_scope", "broadcast",
      [](Scene& s) { armci_msg_group_bcast_scope(SCOPE_ALL, broadcast_buffer(s), t.bytes, 0, &world); });
  row("armci_msg_gop_scope", "allreduce",
      [](Scene& s) { armci_msg_gop_scope(SCOPE_ALL, s.summands(), length(s), "+", ARMCI_DOUBLE); });
  row("armci_msg_group_gop_scope", "allreduce",
      [](Scene& s) { armci_msg_group_gop_scope(SCOPE_ALL, s.summands(), length(s), "+", ARMCI_DOUBLE, &world); });
  row("armci_msg_reduce", "allreduce", [](Scene& s) { armci_msg_reduce(s.summands(), length(s), "+", ARMCI_DOUBLE); });
  row("armci_msg_reduce_scope", "allreduce",
      [](Scene& s) { armci_msg_reduce_scope(SCOPE_ALL, s.summands(), length(s), "+", ARMCI_DOUBLE); });
  add_reductions<int, armci_msg_igop, armci_msg_group_igop>("i");
  add_reductions<long, armci_msg_lgop, armci_msg_group_lgop>("l");
  add_reductions<long long, armci_msg_llgop, armci_msg_group_llgop>("ll");
  add_reductions<float, armci_msg_fgop, armci_msg_group_fgop>("f");
  add_reductions<double, armci_msg_dgop, armci_msg_group_dgop>("d");
  row("armci_msg_sel", "allreduce a word", [](Scene& s) {
    int record = s.rank;
    armci_msg_sel(&record, sizeof record, "max", ARMCI_INT, 1), s.expect(record == s.ranks - 1);
  });
  row("armci_msg_sel_scope", "allreduce a word", [](Scene& s) {
    int record = s.rank;
    armci_msg_sel_scope(SCOPE_ALL, &record, sizeof record, "max", ARMCI_INT, 1), s.expect(record == s.ranks - 1);
  });
  static int received;
  row("armci_msg_snd armci_msg_rcv", "ring of messages",
      [](Scene& s) { s.exchange(send, [&](int from) { armci_msg_rcv(0, s.local, t.bytes, &received, from); }); });
  row("armci_msg_rcvany", "ring of messages", [](Scene& s) {
    s.exchange(send, [&](int from) { s.expect(armci_msg_rcvany(0, s.local, t.bytes, &received) == from); });
  });
}

void add_questions() {
  static int answer;
  constexpr auto kNodes = ARMCI_DOMAIN_SMP;
  row("armci_msg_me", "ask", [](Scene& s) { s.expect(armci_msg_me() == s.rank); });
  row("armci_msg_nproc", "ask", [](Scene& s) { s.expect(armci_msg_nproc() == s.ranks); });
  row("armci_timer", "ask", [](Scene& s) { s.expect(armci_timer() >= 0); });
  row("ARMCI_Initialized", "ask", [](Scene& s) { s.expect(ARMCI_Initialized() != 0); });
  row("ARMCI_Group_rank", "ask", [](Scene& s) { ARMCI_Group_rank(&world, &answer), s.expect(answer == s.rank); });
  row("ARMCI_Group_size", "ask", [](Scene& s) { ARMCI_Group_size(&world, &answer), s.expect(answer == s.ranks); });
  row("armci_group_comm", "ask", [](Scene& s) { s.expect(armci_group_comm(&world) != MPI_COMM_NULL); });
  row("ARMCI_Group_get_world", "ask", [](Scene& s) { ARMCI_Group_get_world(&half), s.expect(half.size == s.ranks); });
  row("ARMCI_Group_set_default ARMCI_Group_get_default", "ask", [](Scene& s) {
    ARMCI_Group_set_default(&world), ARMCI_Group_get_default(&half), s.expect(half.size == s.ranks);
  });
  row("ARMCI_Absolute_id", "ask", [](Scene& s) { s.expect(ARMCI_Absolute_id(&world, s.target) == s.target); });
  row("ARMCI_Uses_shm", "ask", [](Scene& s) { s.expect(ARMCI_Uses_shm() != 0); });
  row("ARMCI_Uses_shm_grp", "ask", [](Scene& s) { s.expect(ARMCI_Uses_shm_grp(&world) != 0); });
  row("ARMCI_Same_node", "ask", [](Scene& s) { s.expect(ARMCI_Same_node(s.target) == 0); });
  row("armci_domain_count", "ask",
      [](Scene& s) { s.expect(armci_domain_count(kNodes) == s.ranks / s.ranks_per_node); });
  row("armci_domain_nprocs", "ask", [](Scene& s) { s.expect(armci_domain_nprocs(kNodes, 0) == s.ranks_per_node); });
  row("armci_domain_id", "ask", [](Scene& s) { s.expect(armci_domain_id(kNodes, s.ranks_per_node) == 1); });
  row("armci_domain_my_id", "ask", [](Scene& s) { s.expect(armci_domain_my_id(kNodes) == 0); });
  row("armci_domain_glob_proc_id", "ask",
      [](Scene& s) { s.expect(armci_domain_glob_proc_id(kNodes, 1, 0) == s.ranks_per_node); });
  row("armci_domain_same_id", "ask", [](Scene& s) { s.expect(armci_domain_same_id(kNodes, 1) != 0); });
  row("armci_msg_bintree", "ask", [](Scene& s) {
    int up = 0, left = 0, right = 0;
    armci_msg_bintree(SCOPE_ALL, &answer, &up, &left, &right), s.expect(answer == 0 && up == -1);
  });
}

}  // namespace

int runtime::rank() { return armci_msg_me(); }
int runtime::ranks() { return armci_msg_nproc(); }
void runtime::barrier() { ARMCI_Barrier(); }

double runtime::largest(double value) {
  armci_msg_dgop(&value, 1, "max");
  return value;
}

void runtime::allocate(std::size_t doubles) {
  ARMCI_Group_get_world(&world);
  ARMCI_INIT_HANDLE(&handle);
  bases.resize(ranks());
  ARMCI_Malloc(bases.data(), static_cast<armci_size_t>(doubles * sizeof(double)));
}

void runtime::release() { ARMCI_Free(bases[rank()]); }

void runtime::aim(Scene& scene, Place /*place*/) {
  const auto bytes = [](std::size_t doubles) { return static_cast<int>(doubles * sizeof(double)); };
  t = {scene.buffer(),   bases[scene.target], bytes(scene.count),
       bytes(scene.row), bytes(scene.stride), {bytes(scene.row), static_cast<int>(scene.rows)}};
  for (std::size_t i = 0; i < scene.count; ++i) {
    t.froms.push_back(scene.buffer() + i);
    t.tos.push_back(memory_of(scene.target) + scene.offsets[i]);
  }
  if (scene.reads != 0) std::swap(t.from, t.to), std::swap(t.from_stride, t.to_stride), std::swap(t.froms, t.tos);
  t.vector = {t.froms.data(), t.tos.data(), sizeof(double), length(scene)};
}

void runtime::store(std::span<const double> values) { std::ranges::copy(values, memory_of(rank())); }
void runtime::load(std::span<double> values) { std::copy_n(memory_of(rank()), values.size(), values.begin()); }

// Every step of a row gets the same bytes, which a cache would spare it from moving.
void join_job() { setenv("FERRY_CACHE", "0B", 0), armci_msg_init(nullptr, nullptr), ARMCI_Init(); }
void leave_job() { ARMCI_Finalize(), armci_msg_finalize(); }

void add_rows() {
  add_contiguous();
  add_strided(" short rows");
  add_strided(" a patch");
  add_vectors();
  add_values<int, ARMCI_GetValueInt, ARMCI_PutValueInt, ARMCI_NbPutValueInt>("Int");
  add_values<long, ARMCI_GetValueLong, ARMCI_PutValueLong, ARMCI_NbPutValueLong>("Long");
  add_values<float, ARMCI_GetValueFloat, ARMCI_PutValueFloat, ARMCI_NbPutValueFloat>("Float");
  add_values<double, ARMCI_GetValueDouble, ARMCI_PutValueDouble, ARMCI_NbPutValueDouble>("Double");
  add_patterns();
  add_atomics();
  add_groups();
  add_memory();
  add_messages();
  add_questions();
}

}  // namespace calls
