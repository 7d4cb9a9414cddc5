// libarmci's interface, on 4 ranks however they are split into nodes.
#include <armcix.h>
#include <gmock/gmock.h>
#include <signal.h>

#include <atomic>
#include <cmath>
#include <complex>
#include <numeric>
#include <thread>
#include <vector>

#include "agents.h"
#include "ferry.h"

namespace {
thread_local int probes = 0;
}

extern "C" int MPI_Iprobe(int source, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  ++probes;
  return PMPI_Iprobe(source, tag, comm, found, status);
}

namespace {

using testing::Each;
using testing::ElementsAre;

constexpr int kRanks = 4;
int me, next, previous;

class Job : public testing::Environment {
  void SetUp() override {
    ARMCI_Init();
    ASSERT_EQ(armci_msg_nproc(), kRanks);
    me = armci_msg_me(), next = (me + 1) % kRanks, previous = (me + kRanks - 1) % kRanks;
  }
  void TearDown() override {
    auto* outlasting = static_cast<char*>(ARMCI_Malloc_local(64 * 1024));
    outlasting[0] = 42;
    ARMCI_Finalize();
    EXPECT_EQ(outlasting[0], 42);
    ARMCI_Free_local(outlasting);
  }
};
const auto* job = testing::AddGlobalTestEnvironment(new Job);

// Zeroed memory on every rank.
template <class Value>
class Shared {
 public:
  explicit Shared(int count) {
    ARMCI_Malloc(bases_, count * sizeof(Value));
    std::fill_n((*this)[me], count, Value{});
    ARMCI_Barrier();
  }
  ~Shared() { ARMCI_Free(bases_[me]); }
  Value* operator[](int rank) const { return static_cast<Value*>(bases_[rank]); }

 private:
  void* bases_[kRanks];
};

TEST(Armci, InitNests) {
  ARMCI_Init();
  ARMCI_Finalize();
  EXPECT_TRUE(ARMCI_Initialized());
}

TEST(Armci, PartsMayBeEmpty) {
  const Shared<long> nothing(0), counter(me == 1);
  EXPECT_EQ(nothing[next], nullptr);
  for (int rank = 0; rank < kRanks; ++rank) EXPECT_EQ(counter[rank] != nullptr, rank == 1);
  long ticket;
  ARMCI_Rmw(ARMCI_FETCH_AND_ADD_LONG, &ticket, counter[1], 1, 1);
  ticket = 1 << ticket;
  armci_msg_lgop(&ticket, 1, "or");
  EXPECT_EQ(ticket, 0b1111);
}

TEST(Armci, DomainsAreRegularAndTheirPointersCanBeFollowed) {
  const Shared<int> word(1);
  *word[me] = 10 + me;
  ARMCI_Barrier();
  const int size = armci_domain_nprocs(ARMCI_DOMAIN_SMP, -1), domain = armci_domain_my_id(ARMCI_DOMAIN_SMP);
  EXPECT_EQ(size * armci_domain_count(ARMCI_DOMAIN_SMP), kRanks);
  int expected = 0, sum = *word[me];
  for (int i = 0; i < size; ++i) expected += *word[armci_domain_glob_proc_id(ARMCI_DOMAIN_SMP, domain, i)];
  armci_msg_gop_scope(SCOPE_NODE, &sum, 1, "+", ARMCI_INT);
  EXPECT_EQ(sum, expected);
}

TEST(Armci, AGetSeesEarlierWritesWithoutAFence) {
  const Shared<int> words(kRanks);
  for (int round = 1, one = 1; round < 200; ++round)
    for (int rank = 0; rank < kRanks; ++rank) {
      ARMCI_PutValueInt(round, words[rank] + me, rank);
      ARMCI_NbAcc(ARMCI_ACC_INT, &one, &one, words[rank] + me, sizeof one, rank, nullptr);
      ASSERT_EQ(ARMCI_GetValueInt(words[rank] + me, rank), round + 1);
      ARMCI_WaitProc(rank);
    }
}

TEST(Armci, StridedCallsScaleAndIgnoreTheStrideOfASingleRow) {
  using Complex = std::complex<double>;
  const Shared<Complex> matrix(8);
  Complex values[4] = {1, 2, 3, 4}, scale(0, 1), back[4];
  int count[] = {2 * sizeof(Complex), 1, 2}, packed[] = {1, 2 * sizeof(Complex)}, spread[] = {1, 4 * sizeof(Complex)};
  ARMCI_PutS(values, packed, matrix[next], spread, count, 2, next);
  ARMCI_AccS(ARMCI_ACC_DCP, &scale, values, packed, matrix[next], spread, count, 2, next);
  ARMCI_GetS(matrix[next], spread, back, packed, count, 2, next);
  const auto expected = ElementsAre(Complex(1, 1), Complex(2, 2), Complex(3, 3), Complex(4, 4));
  EXPECT_THAT(back, expected);
  ARMCI_Barrier();
  armci_write_strided(matrix[me], 2, spread, count, reinterpret_cast<char*>(values));
  EXPECT_THAT(values, expected);
  EXPECT_EQ(matrix[me][2], 0.0);
}

TEST(Armci, RowsOfOneDoubleArePackedAndUnpacked) {
  double patch[] = {0, 1, 2, 3, 4, 5, 6, 7}, packed[4], back[8] = {};
  int count[] = {8, 2, 2}, stride[] = {-16, 40};
  armci_write_strided(patch + 2, 2, stride, count, reinterpret_cast<char*>(packed));
  EXPECT_THAT(packed, ElementsAre(2, 0, 7, 5));
  armci_read_strided(back + 2, 2, stride, count, reinterpret_cast<char*>(packed));
  EXPECT_THAT(back, ElementsAre(0, 0, 2, 0, 0, 5, 0, 7));
}

TEST(Armci, StridesMayBeNegative) {
  const Shared<long> memory(4);
  long values[] = {1, 2, 3, 4}, back[4], scale = 10;
  int count[] = {8, 2, 2}, forwards[] = {8, 16}, backwards[] = {-8, -16}, mixed[] = {-8, 16};
  ARMCI_PutS(values, forwards, memory[next] + 3, backwards, count, 2, next);
  ARMCI_AccS(ARMCI_ACC_LNG, &scale, values + 1, mixed, memory[next], forwards, count, 2, next);
  armci_hdl_t handle;
  ARMCI_INIT_HANDLE(&handle);
  ARMCI_NbGetS(memory[next] + 3, backwards, back, forwards, count, 2, next, &handle);
  ARMCI_Wait(&handle);
  EXPECT_THAT(back, ElementsAre(31, 42, 13, 24));
}

TEST(Armci, AVectorMaySpanAllocations) {
  const Shared<float> a(2), b(2);
  float values[] = {1, 2, 3}, two = 2;
  void *local[] = {values, values + 1, values + 2}, *remote[] = {a[next] + 1, b[next], a[next] + 1};
  armci_giov_t out{local, remote, sizeof(float), 3}, in{remote, local, sizeof(float), 3};
  ARMCI_AccV(ARMCI_ACC_FLT, &two, &out, 1, next);
  ARMCI_GetV(&in, 1, next);
  EXPECT_THAT(values, ElementsAre(8, 4, 8));
}

TEST(Armci, OneHandleCoversManyCalls) {
  constexpr int kCount = 10'000;  // More than may be in flight.
  const Shared<int> words(kCount);
  std::fill_n(words[me], kCount, me);
  ARMCI_Barrier();
  const int target = (me + 2) % kRanks;
  for (const bool poll : {false, true}) {
    std::vector<int> copy(kCount, -1);
    armci_hdl_t handle;
    ARMCI_INIT_HANDLE(&handle);
    for (int i = 0; i < kCount; ++i) ARMCI_NbGet(words[target] + i, &copy[i], sizeof(int), target, &handle);
    while (poll ? ARMCI_Test(&handle) : ARMCI_Wait(&handle)) std::this_thread::yield();
    EXPECT_THAT(copy, Each(target));
  }
}

TEST(Armci, AFlagArrivesAfterItsDataWithNoFurtherCall) {
  constexpr int kCount = 100'000;
  const Shared<int> data(kCount), flag(1);
  std::vector<int> values(kCount, me + 1);
  ARMCI_Put_flag(values.data(), data[next], kCount * sizeof(int), flag[next], 7, next);
  while (std::atomic_ref(*flag[me]) != 7) std::this_thread::yield();
  EXPECT_EQ(std::count(data[me], data[me] + kCount, previous + 1), kCount);
}

TEST(Armci, UnlockingCompletesEarlierPuts) {
  const Shared<long> counter(1);
  ARMCI_Create_mutexes(me == 0 ? 2 : 0);
  for (int i = 0; i < 50; ++i) {
    ARMCI_Lock(1, 0);
    ARMCI_PutValueLong(ARMCI_GetValueLong(counter[3], 3) + 1, counter[3], 3);
    ARMCI_Unlock(1, 0);
  }
  ARMCI_Destroy_mutexes();
  EXPECT_EQ(ARMCI_GetValueLong(counter[3], 3), 50 * kRanks);
}

TEST(Armci, DisjointGroupsAllocateAtOnceAndNameTargetsByWorldRank) {
  int members[] = {me % 2 + 2, me % 2};
  const int partner = (me + 2) % kRanks;
  ARMCI_Group group;
  ARMCI_Group_create(2, members, &group);
  EXPECT_EQ(ARMCI_Absolute_id(&group, group.rank), me);
  void* bases[2];
  ARMCI_Malloc_group(bases, sizeof(int), &group);
  ARMCI_PutValueInt(me, bases[1 - group.rank], partner);
  armci_msg_group_barrier(&group);
  EXPECT_EQ(*static_cast<int*>(bases[group.rank]), partner);
  int root = me;
  armci_msg_group_bcast_scope(SCOPE_ALL, &root, sizeof root, members[0], &group);
  EXPECT_EQ(root, members[0]);
  ARMCI_Free_group(bases[group.rank], &group);
  ARMCI_Group_free(&group);
}

// Meanwhile the outsiders wait in a barrier, and a message with the tag 0 waits unread.
TEST(Armci, MembersAloneMakeAGroupAndSelectInIt) {
  if (me == 1) armci_msg_snd(0, &me, sizeof me, 2);
  if (me == 1 || me == 2) {
    int members[] = {2, 1};
    ARMCI_Group world, group;
    ARMCI_Group_get_world(&world);
    ARMCI_Group_create(2, members, &group);
    int rank, largest = me;
    MPI_Comm_rank(armci_group_comm(&group), &rank);
    EXPECT_EQ(members[rank], me);
    ARMCI_Group_set_default(&group);
    armci_msg_sel_scope(SCOPE_ALL, &largest, sizeof largest, "max", ARMCI_INT, 1);
    EXPECT_EQ(largest, 2);
    ARMCI_Group_set_default(&world);
    ARMCI_Group_free(&group);
  }
  ARMCI_Barrier();
  int sender = 1;
  if (me == 2) armci_msg_rcv(0, &sender, sizeof sender, nullptr, 1);
  EXPECT_EQ(sender, 1);
}

TEST(Armci, AGroupsFenceCompletesWritesToItsMembers) {
  constexpr int kLength = 1 << 20;
  const Shared<int> memory(kLength);
  std::vector<int> sevens(kLength, 7);
  ARMCI_Group world;
  ARMCI_Group_get_world(&world);
  ARMCI_NbPut(sevens.data(), memory[next], kLength * sizeof(int), next, nullptr);
  ARMCI_GroupFence(&world);
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_EQ(memory[me][kLength - 1], 7);
}

TEST(Armci, ARankSendsLongMessagesToItself) {
  std::vector<int> sent(1 << 20), received(1 << 20);
  const int bytes = sent.size() * sizeof(int);
  for (int tag : {1, 2}) std::ranges::fill(sent, tag), armci_msg_snd(tag, sent.data(), bytes, me);
  for (int tag : {2, 1}) {
    armci_msg_rcv(tag, received.data(), bytes, nullptr, me);
    EXPECT_EQ(std::ranges::count(received, tag), std::ssize(received));
  }
}

TEST(Armci, ReducesAndSelects) {
  double value = me == 2 ? -9 : me;
  armci_msg_dgop(&value, 1, "absmax  ");
  EXPECT_EQ(value, 9);
  long record[] = {(1L << 60) + me, me};
  armci_msg_sel(record, sizeof record, "max", ARMCI_LONG, me != 3);
  EXPECT_EQ(record[1], 2);
}

TEST(Armci, ANaNIsSelectedOnEveryRank) {
  for (int holder = 0; holder < kRanks; ++holder)
    for (const bool alone : {false, true}) {
      double record[] = {me == holder ? NAN : 1.0 + me, 1.0 * me};
      armci_msg_sel(record, sizeof record, alone ? "min" : "max", ARMCI_DOUBLE, me == holder || !alone);
      EXPECT_EQ(record[1], holder);
    }
}

TEST(Armci, ReductionsOfAnyLengthFollowEachOther) {
  for (int round = 0; round < 50; ++round)
    for (const int count : {1, 1000, 100'000}) {
      if (count > 1000 && round % 10 != 0) continue;
      std::vector<long> values(count, long{round} << 8 * me);
      armci_msg_lgop(values.data(), count, "+");
      EXPECT_EQ(std::ranges::count(values, round * 0x01010101L), count);
    }
}

// Rank 1 alone varies its own, so the others must not reuse what fits only them.
TEST(Armci, MemoryThatIsUsedAgainIsZeroedAndFitsEveryRank) {
  for (int round = 0; round < 150; ++round) {
    const auto count = [&](int rank) { return rank == 1 ? 1 + (round % 2 ? round : round % 3) : 8; };
    void* bases[kRanks];
    ARMCI_Malloc(bases, count(me) * sizeof(int));
    std::vector<int> values(count(next), -1);
    ARMCI_Get(bases[next], values.data(), values.size() * sizeof(int), next);
    EXPECT_THAT(values, Each(0));
    std::ranges::fill(values, 7);
    ARMCI_Put(values.data(), bases[next], values.size() * sizeof(int), next);
    ARMCI_Free(bases[me]);
  }
}

TEST(Armci, LongVectorsAreReducedAndBroadcast) {
  constexpr int kCount = 70'001;
  const int rank = armci_msg_me(), last = armci_msg_nproc() - 1;
  const auto check = [&]<class Value>(void (*reduce)(Value*, int, const char*)) {
    for (const auto& [operation, right] :
         {std::pair{"+", -last * (last + 1) / 2}, {"min", -last}, {"absmax", last}, {"*", 0}}) {
      std::vector<Value> values(kCount, -rank);
      reduce(values.data(), kCount, operation);
      EXPECT_EQ(std::ranges::count(values, right), kCount) << operation;
    }
  };
  check(armci_msg_igop), check(armci_msg_lgop), check(armci_msg_fgop), check(armci_msg_dgop);
  std::vector<int> values(kCount, rank);
  armci_msg_bcast(values.data(), kCount * sizeof(int), last);
  EXPECT_EQ(std::ranges::count(values, last), kCount);
}

TEST(Armci, MpiMakesProgressInCollectives) {
  std::vector<char> large(1 << 24, me);
  MPI_Request request = MPI_REQUEST_NULL;
  if (me == 0) MPI_Isend(large.data(), large.size(), MPI_CHAR, 3, 0, MPI_COMM_WORLD, &request);
  if (me == 3) MPI_Recv(large.data(), large.size(), MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const Shared<int> allocation(1);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// Each of these is made by all ranks, and follows the one before it.
std::vector<std::function<void()>> every_collective() {
  static int all[] = {0, 1, 2, 3};
  static ARMCI_Group world, made[3];
  static void *small[kRanks], *large[kRanks];
  static double value;
  ARMCI_Group_get_world(&world);
  return {[] { ARMCI_Group_create(kRanks, all, &made[0]); },
          [] { ARMCIX_Group_split(&world, me % 2, 0, &made[1]); },
          [] { ARMCIX_Group_dup(&world, &made[2]); },
          [] { ARMCI_Create_mutexes(1); },
          [] { ARMCI_Destroy_mutexes(); },
          [] { ARMCI_Malloc_group(small, 8, &made[0]); },
          [] { ARMCI_Malloc(large, 33 << 20); },
          [] { ARMCI_Free_group(small[me], &made[0]); },
          [] { ARMCI_Free(large[me]); },
          [] { armci_msg_dgop(&value, 1, "+"); },
          [] { armci_msg_sel(&value, sizeof value, "min", ARMCI_DOUBLE, 1); },
          [] { armci_msg_bcast(&value, sizeof value, 0); },
          [] {
            for (ARMCI_Group& group : made) ARMCI_Group_free(&group);
            MPI_Barrier(MPI_COMM_WORLD);
          }};
}

TEST(Armci, EveryCollectiveBeginsWithAFence) {
  constexpr int kLength = 1 << 18;
  const Shared<int> memory(kLength);
  int step = 0, seen = 0;
  for (int round = 0; round < 3; ++round)
    for (const auto& collective : every_collective()) {
      std::vector<int> values(kLength, ++step);
      if (me == 0) ARMCI_Put(values.data(), memory[3], kLength * sizeof step, 3);
      collective();
      if (me == 3) ARMCI_Get(memory[3] + kLength - 1, &seen, sizeof seen, 3);
      EXPECT_TRUE(me != 3 || seen == step) << step;
      ARMCI_Barrier();
    }
}

TEST(Armci, MpiMakesProgressInEveryCollective) {
  std::vector<char> large(1 << 20);
  for (const auto& collective : every_collective()) {
    MPI_Request request = MPI_REQUEST_NULL;
    if (me == 3) MPI_Irecv(large.data(), large.size(), MPI_CHAR, 0, 0, MPI_COMM_WORLD, &request);
    if (me == 0) usleep(100'000), MPI_Send(large.data(), large.size(), MPI_CHAR, 3, 0, MPI_COMM_WORLD);
    collective();
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
}

TEST(Armci, MpiMakesProgressThoughAMessageWaitsUnread) {
  std::vector<char> large(1 << 24, me);
  char note = 1;
  int length;
  MPI_Request request = MPI_REQUEST_NULL;
  if (me == 0) armci_msg_snd(5, &note, 1, 3);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 3) MPI_Irecv(large.data(), large.size(), MPI_CHAR, 0, 0, MPI_COMM_WORLD, &request);
  if (me == 0) {
    usleep(200'000);
    MPI_Send(large.data(), large.size(), MPI_CHAR, 3, 0, MPI_COMM_WORLD);
  }
  ARMCI_Barrier();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (me == 3) armci_msg_rcv(5, &note, 1, &length, 0);
}

TEST(Armci, MpiMakesProgressWhileAMutexIsAwaited) {
  ARMCI_Create_mutexes(1);
  std::vector<char> large(1 << 24, me);
  if (me == 0) ARMCI_Lock(0, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) {
    usleep(200'000);
    MPI_Send(large.data(), large.size(), MPI_CHAR, 3, 0, MPI_COMM_WORLD);
    ARMCI_Unlock(0, 0);
  } else if (me == 3) {
    MPI_Request request;
    MPI_Irecv(large.data(), large.size(), MPI_CHAR, 0, 0, MPI_COMM_WORLD, &request);
    ARMCI_Lock(0, 0);
    ARMCI_Unlock(0, 0);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  ARMCI_Destroy_mutexes();
}

TEST(Armci, ARankThatLocksAgainAndAgainLetsTheOthersIn) {
  Shared<int> visitors(1);
  ARMCI_Create_mutexes(1);
  if (me == 0) ARMCI_Lock(0, 0);
  ARMCI_Barrier();
  int count = 0, turns = 0;
  if (me == 0) {
    for (; count < kRanks - 1 && turns < 300; ++turns) {
      usleep(20'000);
      ARMCI_Unlock(0, 0);
      ARMCI_Lock(0, 0);
      ARMCI_Get(visitors[0], &count, sizeof count, 0);
    }
    EXPECT_EQ(count, kRanks - 1);
  } else {
    ARMCI_Lock(0, 0);
    ARMCI_Rmw(ARMCI_FETCH_AND_ADD, &count, visitors[0], 1, 0);
  }
  ARMCI_Unlock(0, 0);
  ARMCI_Destroy_mutexes();
}

// MPI has been started for one thread.
TEST(Armci, AnotherThreadWaitsForAMutexWithoutMpiAndAsksRarely) {
  ARMCI_Create_mutexes(1);
  if (me == 0) ARMCI_Lock(0, 0);
  ARMCI_Barrier();
  int probes_of_thread = 0;
  std::thread waiter([&] {
    if (me == 3) ARMCI_Lock(0, 0), ARMCI_Unlock(0, 0);
    probes_of_thread = probes;
  });
  if (me == 0) {
    ferry_counters before{sizeof before}, after{sizeof after};
    sleep(1), ferry_node_counters(&before);
    sleep(1), ferry_node_counters(&after);
    EXPECT_LT(after.requests_served - before.requests_served, 400u);
    ARMCI_Unlock(0, 0);
  }
  waiter.join();
  EXPECT_EQ(probes_of_thread, 0);
  ARMCI_Destroy_mutexes();
}

// Each round adds to a place of its own, so a lost accumulate and a doubled one cannot cancel.
void accumulate_and_count(int rounds, const std::function<void(int round)>& before) {
  constexpr int kBlock = 1024;
  const Shared<double> sums(rounds * kBlock);
  const Shared<long> counter(1);
  std::vector<double> block(kBlock, 1 << 4 * me);
  double one = 1;
  long ticket;
  for (int round = 0; round < rounds; ++round) {
    before(round);
    for (int rank = 0; rank < kRanks; ++rank)
      ARMCI_Acc(ARMCI_ACC_DBL, &one, block.data(), sums[rank] + round * kBlock, kBlock * sizeof(double), rank);
    ARMCI_Rmw(ARMCI_FETCH_AND_ADD_LONG, &ticket, counter[3], 1, 3);
  }
  ARMCI_Barrier();
  EXPECT_EQ(std::count(sums[me], sums[me] + rounds * kBlock, 0x1111), rounds * kBlock);
  EXPECT_EQ(ARMCI_GetValueLong(counter[3], 3), rounds * kRanks);
}

// CMakeLists.txt runs each of these by itself, on two nodes, and checks what it prints.

TEST(Fault, Resets) {
  ASSERT_STREQ(getenv("FERRY_PORT"), "7000") << "run this through ctest, which gives it a network of its own";
  accumulate_and_count(500, [](int round) {
    if (me != 1 || round % 10 != 0) return;
    EXPECT_EQ(std::system("ss -KHtn '( dport = 7000 or dport = 7001 )'"), 0);
  });
}

TEST(Armci, HasNoStandby) { EXPECT_EQ(own_standby(), 0); }

TEST(Fault, Pause) {
  std::jthread resume;
  accumulate_and_count(500, [&](int round) {
    if (me != 2 || round != 100) return;
    const pid_t agent = own_agent();
    ASSERT_NE(agent, 0);
    kill(agent, SIGSTOP);
    resume = std::jthread([agent] {
      sleep(3);
      kill(agent, SIGCONT);
    });
  });
}

// For longer than FERRY_GIVE_UP, while the ranks that watch node 1 are waiting for it.
TEST(Fault, Suspension) {
  const pid_t agent = own_agent();
  ARMCI_Barrier();
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 2) {
    ASSERT_NE(agent, 0);
    kill(agent, SIGSTOP);
  }
  sleep(1);
  sigevent wake{.sigev_signo = SIGCONT, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer;
  const itimerspec later{.it_interval = {1}, .it_value = {8}};
  ASSERT_EQ(timer_create(CLOCK_MONOTONIC, &wake, &timer), 0);
  timer_settime(timer, 0, &later, nullptr);
  raise(SIGSTOP);
  timer_delete(timer);
  sleep(1);
  if (me == 2) kill(agent, SIGCONT);
  ARMCI_Barrier();
}

TEST(Fault, ASelectionWaitsForEverybodysWrites) {
  const Shared<int> word(1);
  std::jthread resume;
  if (me == 2) {
    const pid_t agent = own_agent();
    ASSERT_NE(agent, 0);
    kill(agent, SIGSTOP);
    resume = std::jthread([agent] { usleep(500'000), kill(agent, SIGCONT); });
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 1) ARMCI_PutValueInt(7, word[3], 3);
  int record = me;
  armci_msg_sel(&record, sizeof record, "max", ARMCI_INT, true);
  EXPECT_EQ(*word[me], me == 3 ? 7 : 0);
}

TEST(Fault, SilentNodeDuringABarrier) {
  ARMCI_Barrier();
  if (me == 2) {
    ASSERT_NE(own_agent(), 0);
    kill(own_agent(), SIGSTOP);
  }
  if (me >= 2) sleep(1000);
  ARMCI_Barrier();
}

void mix_up(bool reduces) {
  int value = 1;
  reduces ? armci_msg_igop(&value, 1, "+") : ARMCI_Barrier();
}

TEST(Mixup, OnOneNode) { mix_up(me % 2 == 1); }
TEST(Mixup, BetweenNodes) { mix_up(me >= 2); }

TEST(Fault, WildPointer) {
  int local;
  ARMCI_Get(&local, &local, sizeof local, next);
}

}  // namespace
