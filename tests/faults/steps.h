// Short names for what ranks do in the scenarios. Memory is treated as 64-bit words.
#pragma once

#include <chrono>
#include <cstdint>

#include "support/expect.h"

namespace ferry::test {

inline constexpr size_t KiB = 1 << 10, MiB = 1 << 20;

inline bool is_done(ferry_status status) {
  return status == FERRY_OK || (status >= FERRY_ERR_UNPROTECTED && status <= FERRY_ERR_RANKS_FAILED);
}

// Repeats a get, a wait, a flush or a collective that timed out. Scenarios with a short FERRY_TIMEOUT need this where
// nothing is wrong but a busy machine.
ferry_status patiently(auto call) {
  ferry_status status;
  do status = call();
  while (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_TIMEOUT);
  return status;
}

// All of these are patient.
uint64_t get(ferry_address from);
void put(ferry_address to, uint64_t value);
void flush(int rank);
// A pattern is a run of words that all depend on its identity and their place. The sum of two patterns is the pattern
// of the sum of their identities, and memory that is zero holds pattern 0.
void put_pattern(ferry_address to, size_t bytes, uint64_t identity);
void add_pattern(ferry_address to, size_t bytes, uint64_t identity);
testing::AssertionResult holds_pattern(ferry_address at, size_t bytes, uint64_t identity);
std::vector<uint64_t> pattern(size_t bytes, uint64_t identity);
// Collective. In each round every rank adds to a new segment, reads it sealed, and reduces a long vector, and checks
// both.
void run_large_transfers_and_collectives(int64_t rounds);

// Expects the call to give this status after FERRY_TIMEOUT=1s, and not many times later.
void expect_timeout(ferry_status expected, auto call) {
  const auto start = std::chrono::steady_clock::now();
  EXPECT_STATUS(call(), expected);
  EXPECT_LT(std::chrono::steady_clock::now() - start, std::chrono::seconds(5));
}

// Until accesses to this memory of the caller's node are in place. None is before the node has its first lease.
void await_in_place(ferry_address memory, void** place = nullptr);

uint32_t failed_ranks();  // One bit for each.
ferry_counters node_counters();

// The process stops itself, as if by SIGSTOP, when it first stores into this page of memory on its own node. In an
// accumulate it then holds the stripe's lock, and has applied what comes before the page.
void stop_at_first_store(ferry_address page);
void stop_at_first_store(void* page);  // The same for a page of its own, such as one that a get will fill.

}  // namespace ferry::test
