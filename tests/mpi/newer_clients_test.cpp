// What Global Arrays 5.9 and direct users of ARMCI ask for beyond Global Arrays 5.8.
#include <armci.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <complex>
#include <cstring>
#include <vector>

namespace {

TEST(NewerClients, EachHalfOfTheWorldCanBeAJob) {
  int rank;
  MPI_Comm half;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
  ASSERT_NE(ARMCI_Init_mpi_comm(half), 0);
  EXPECT_EQ(armci_msg_nproc(), 2);
  int sum = rank;
  armci_msg_reduce(&sum, 1, "+", ARMCI_INT);
  EXPECT_EQ(sum, rank % 2 == 0 ? 0 + 2 : 1 + 3);
  ARMCI_Finalize();
  MPI_Comm_free(&half);
}

// Every rank adds into the same three elements of every rank, in each form of call. Only the last is aligned.
template <class Value>
void add_misaligned(int type, Value scale) {
  constexpr int kRanks = 4, kRounds = 5, kSize = sizeof(Value), kFirst = 2, kStride = 31;
  void* bases[kRanks];
  ARMCI_Malloc(bases, 128);
  char* own = static_cast<char*>(bases[armci_msg_me()]);
  std::memset(own, 0, 128);
  ARMCI_Barrier();

  Value terms[3] = {Value(1), Value(2), Value(3)};
  for (int round = 0; round < kRounds; ++round)
    for (int rank = 0; rank < kRanks; ++rank) {
      char* first = static_cast<char*>(bases[rank]) + kFirst;
      void *from[] = {terms, terms + 1, terms + 2}, *to[] = {first, first + kStride, first + 2 * kStride};
      for (int i = 0; i < 3; ++i) ARMCI_NbAcc(type, &scale, from[i], to[i], kSize, rank, nullptr);
      int from_stride[] = {kSize}, to_stride[] = {kStride}, count[] = {kSize, 3};
      ARMCI_AccS(type, &scale, terms, from_stride, first, to_stride, count, 1, rank);
      armci_giov_t pieces{from, to, kSize, 3};
      ARMCI_AccV(type, &scale, &pieces, 1, rank);
    }
  ARMCI_Barrier();

  for (int i = 0; i < 3; ++i) {
    Value sum;
    std::memcpy(&sum, own + kFirst + i * kStride, kSize);
    EXPECT_EQ(sum, Value(3 * kRounds * kRanks) * scale * terms[i]) << "type " << type << ", element " << i;
  }
  ARMCI_Free(own);
}

TEST(NewerClients, MisalignedAccumulatesLoseNothing) {
  ARMCI_Init();
  add_misaligned(ARMCI_ACC_INT, -2);
  add_misaligned(ARMCI_ACC_LNG, 1L << 40);
  add_misaligned(ARMCI_ACC_FLT, 0.5f);
  add_misaligned(ARMCI_ACC_DBL, 1.0);
  add_misaligned(ARMCI_ACC_CPL, std::complex<float>(1, 2));
  add_misaligned(ARMCI_ACC_DCP, std::complex<double>(0, -1));
  ARMCI_Finalize();
}

// The other ranks, near and far, keep adding 1 to an element of rank 0 that lies in two stripes. Each value that rank 0
// puts there is larger than all their terms together.
TEST(NewerClients, MisalignedAccumulatesUndoNoPut) {
  constexpr int kSums = 5000, kAt = 64 * 1024 - 4;
  ARMCI_Init();
  void* bases[4];
  ARMCI_Malloc(bases, 128 * 1024);
  char *own = static_cast<char*>(bases[armci_msg_me()]), *first = static_cast<char*>(bases[0]);
  int* finished = reinterpret_cast<int*>(first);
  double one = 1, value = 0, found = 0;
  int undone = 0;
  if (armci_msg_me() == 0) {
    while (ARMCI_GetValueInt(finished, 0) < 3) {
      value += 1e6;
      ARMCI_Put(&value, first + kAt, sizeof value, 0);
      ARMCI_Fence(0);
      ARMCI_Get(first + kAt, &found, sizeof found, 0);
      undone += found < value || found > value + 3 * kSums;
    }
  } else {
    for (int i = 0; i < kSums; ++i) ARMCI_Acc(ARMCI_ACC_DBL, &one, &one, first + kAt, sizeof one, 0);
    int before;
    ARMCI_Rmw(ARMCI_FETCH_AND_ADD, &before, finished, 1, 0);
  }
  ARMCI_Barrier();
  EXPECT_EQ(undone, 0);
  ARMCI_Free(own);
  ARMCI_Finalize();
}

// An MPI may hook the functions that change mappings, as UCX does.
TEST(NewerClients, AForkedChildHasItsOwnLocalMemory) {
  ARMCI_Init();
  auto* local = static_cast<char*>(ARMCI_Malloc_local(1 << 20));
  const auto expect_a_copy = [byte = static_cast<volatile char*>(local)] {
    *byte = 1;
    const pid_t child = fork();
    if (child == 0) {
      *byte = *byte + 1;
      _exit(*byte == 2 ? 0 : 1);
    }
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
    EXPECT_EQ(char(*byte), 1);
  };
  expect_a_copy();
  ARMCI_Finalize();
  expect_a_copy();
  ARMCI_Free_local(local);
}

// The row takes several pieces, and follows a put of the same rank without a fence.
TEST(NewerClients, ALongMisalignedRowIsAddedWhole) {
  constexpr int kCount = 50'001, kBytes = kCount * sizeof(std::complex<double>), kAt = 3;
  ARMCI_Init();
  void* bases[4];
  ARMCI_Malloc(bases, kAt + kBytes);
  const int next = (armci_msg_me() + 1) % 4;
  char* row = static_cast<char*>(bases[next]) + kAt;
  std::complex<double> scale(0, 2);
  std::vector<std::complex<double>> terms(kCount), expected(kCount), found(kCount);
  for (int i = 0; i < kCount; ++i) {
    terms[i] = {i + 0.5, -3.0 * i};
    expected[i] = terms[i] + scale * terms[i];
  }
  ARMCI_Put(terms.data(), row, kBytes, next);
  ARMCI_Acc(ARMCI_ACC_DCP, &scale, terms.data(), row, kBytes, next);
  ARMCI_Get(row, found.data(), kBytes, next);
  EXPECT_TRUE(found == expected);
  ARMCI_Free(bases[armci_msg_me()]);
  ARMCI_Finalize();
}

}  // namespace
