#include "faults/steps.h"

#include <sys/mman.h>

#include <csignal>

namespace ferry::test {
namespace {

// A write that timed out belongs to the library. Only one that was not accepted is issued again.
void write(auto call) {
  ferry_status status;
  do status = call();
  while (status == FERRY_ERR_UNREACHABLE);
  if (status != FERRY_ERR_TIMEOUT) {
    EXPECT_OK(status);
  }
}

}  // namespace

uint64_t get(ferry_address from) {
  uint64_t value = 0;
  EXPECT_OK(patiently([&] { return ferry_get(&value, from, sizeof value, nullptr); }));
  return value;
}

void put(ferry_address to, uint64_t value) { put_pattern(to, sizeof value, value); }

void flush(int rank) {
  EXPECT_OK(patiently([&] { return ferry_flush(rank); }));
}

std::vector<uint64_t> pattern(size_t bytes, uint64_t identity) {
  std::vector<uint64_t> words(bytes / 8);
  for (size_t i = 0; i < words.size(); ++i) words[i] = identity * (2 * i + 1);
  return words;
}

void put_pattern(ferry_address to, size_t bytes, uint64_t identity) {
  write([&] { return ferry_put(to, pattern(bytes, identity).data(), bytes, nullptr); });
}

void add_pattern(ferry_address to, size_t bytes, uint64_t identity) {
  write([&] { return ferry_accumulate(to, pattern(bytes, identity).data(), bytes, FERRY_INT64, nullptr, nullptr); });
}

testing::AssertionResult holds_pattern(ferry_address at, size_t bytes, uint64_t identity) {
  std::vector<uint64_t> words(bytes / 8);
  if (patiently([&] { return ferry_get(words.data(), at, bytes, nullptr); }) != FERRY_OK)
    return testing::AssertionFailure() << ferry_last_error();
  for (size_t i = 0; i < words.size(); ++i)
    if (words[i] != identity * (2 * i + 1))
      return testing::AssertionFailure() << "word " << i << " on rank " << at.rank << " is " << words[i] << ", not "
                                         << identity * (2 * i + 1);
  return testing::AssertionSuccess();
}

void run_large_transfers_and_collectives(int64_t rounds) {
  const int me = ferry_rank(), ranks = ferry_size();
  for (int64_t round = 1; round <= rounds; ++round) {
    ferry_segment segment;
    ASSERT_OK(ferry_alloc(2 * MiB, nullptr, &segment));
    add_pattern({segment, (me + 2) % ranks, 0}, 2 * MiB, round);
    ASSERT_OK(ferry_seal(segment));
    ASSERT_TRUE(holds_pattern({segment, (me + 3) % ranks, 0}, 2 * MiB, round));
    std::vector<uint64_t> values = pattern(100 * KiB, round << me);
    ASSERT_OK(ferry_allreduce(values.data(), values.size(), FERRY_INT64, FERRY_SUM));
    ASSERT_TRUE(values == pattern(100 * KiB, round * ((1 << ranks) - 1)));
    ASSERT_OK(ferry_free(segment));
  }
}

uint32_t failed_ranks() {
  uint32_t failed = 0;
  for (int rank = 0; rank < ferry_size(); ++rank) failed |= (ferry_rank_failed(rank) ? 1u : 0u) << rank;
  return failed;
}

ferry_counters node_counters() {
  ferry_counters counters = {sizeof counters};
  EXPECT_OK(ferry_node_counters(&counters));
  return counters;
}

// Two read accesses of one range have the same pointer if both are in place.
void await_in_place(ferry_address memory, void** place) {
  for (void *first = nullptr, *second = &first; first != second;) {
    ASSERT_OK(patiently([&] { return ferry_access_begin(memory, 8, FERRY_READ, &first); }));
    ASSERT_OK(patiently([&] { return ferry_access_begin(memory, 8, FERRY_READ, &second); }));
    EXPECT_OK(ferry_access_end(second));
    EXPECT_OK(ferry_access_end(first));
    if (place) *place = first;
  }
}

void stop_at_first_store(ferry_address page) {
  void* address = nullptr;
  await_in_place(page, &address);  // Without a lease, an access lends a copy and the agent makes the write.
  stop_at_first_store(address);
}

void stop_at_first_store(void* page) {
  static void* address;
  address = page;
  std::signal(SIGSEGV, [](int) {
    std::signal(SIGSEGV, SIG_DFL);
    mprotect(address, 4096, PROT_READ | PROT_WRITE);
    std::raise(SIGSTOP);
  });
  EXPECT_EQ(mprotect(address, 4096, PROT_READ), 0);
}

}  // namespace ferry::test
