// ferry's calls for a program that would rather wait than fail.
//
// ferry gives up on a silent node after FERRY_TIMEOUT, and its status says what became of the operation:
//   FERRY_ERR_UNREACHABLE  it was not accepted, so issue it again;
//   FERRY_ERR_TIMEOUT      it was accepted, so issuing it again would apply it twice: wait again instead.
// The waiting ends, because a node that stays silent is expelled. Whatever cannot be mended is thrown.
#pragma once

#include <ferry.h>
#include <fmt/format.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>

namespace apps::patient {

inline bool accepts_inexact_sums = false;  // For a program that lets exact sums leave their range on purpose.

// Passes success, warns once that the mirror is gone, and throws anything else.
inline void require(ferry_status status) {
  static std::atomic_flag warned;
  if (status == FERRY_OK || (status == FERRY_ERR_INEXACT && accepts_inexact_sums)) return;
  if (status != FERRY_ERR_UNPROTECTED)
    throw std::runtime_error(fmt::format("{}: {}", ferry_status_name(status), ferry_last_error()));
  if (!warned.test_and_set()) fmt::print(stderr, "rank {}: warning: {}\n", ferry_rank(), ferry_last_error());
}

// Issues an operation until it has been accepted, which happens exactly once.
void issue(auto&& operation) {
  ferry_status status;
  do status = operation();
  while (status == FERRY_ERR_UNREACHABLE);
  if (status != FERRY_ERR_TIMEOUT) require(status);
}

// For waits, fences and collectives, which may be called again whichever way they timed out.
ferry_status repeat(auto&& call) {
  ferry_status status;
  do status = call();
  while (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_TIMEOUT);
  return status;
}

inline void wait(ferry_request& request) {
  ferry_status status;
  do status = ferry_wait(&request);
  while (status == FERRY_ERR_TIMEOUT);
  require(status);
}

inline void fence() { require(repeat(ferry_fence)); }

[[nodiscard]] inline ferry_request start_get(std::span<double> to, ferry_address from) {
  ferry_request request{};
  issue([&] { return ferry_get(to.data(), from, to.size_bytes(), &request); });
  return request;
}

// Puts and accumulates return when their buffer is free. The next fence or collective completes them.
inline void put(ferry_address to, std::span<const double> from) {
  issue([&] { return ferry_put(to, from.data(), from.size_bytes(), nullptr); });
}

inline void clear(ferry_address to, std::size_t bytes) {
  issue([&] { return ferry_fill(to, bytes, FERRY_DOUBLE, nullptr, nullptr); });
}

inline void accumulate(ferry_address to, std::span<const double> from) {
  issue([&] { return ferry_accumulate(to, from.data(), from.size_bytes(), FERRY_DOUBLE, nullptr, nullptr); });
}

inline std::int64_t fetch_add(ferry_address at, std::int64_t add) {
  std::int64_t old = 0;
  ferry_request request{};
  issue([&] { return ferry_fetch_add(at, FERRY_INT64, add, &old, &request); });
  wait(request);
  return old;
}

// Carries out a collective. Returns false, on all survivors alike, if ranks have failed since the previous one.
bool collective(auto&& call) {
  const ferry_status status = repeat(call);
  if (status == FERRY_ERR_RANKS_FAILED) return false;
  require(status);
  return true;
}

// For a program that has no work of failed ranks left to finish.
void save(auto&& call) {
  ferry_status status;
  do status = repeat(call);
  while (status == FERRY_ERR_NOT_SAVED);
  if (status != FERRY_ERR_RANKS_FAILED) require(status);
}

inline bool barrier() { return collective(ferry_barrier); }

inline bool allreduce(std::span<std::int64_t> values, ferry_reduction reduction) {
  return collective([&] { return ferry_allreduce(values.data(), values.size(), FERRY_INT64, reduction); });
}

// Returns false once every task of the pool has counted.
inline bool next_task(ferry_tasks pool, std::int64_t& task) {
  require(repeat([&] { return ferry_tasks_next(pool, &task); }));
  return task >= 0;
}

inline ferry_tasks_report progress(ferry_tasks pool) {
  ferry_tasks_report report{.size = sizeof report};
  require(ferry_tasks_progress(pool, &report));
  return report;
}

inline ferry_segment alloc(std::size_t bytes, ferry_alloc_options options = {}) {
  ferry_segment segment;
  options.size = sizeof options;
  collective([&] { return ferry_alloc(bytes, &options, &segment); });
  return segment;
}

// Doubles that the agent can fill without a bounce buffer. They last until ferry_finalize.
inline std::span<double> buffer(std::size_t count) {
  void* memory;
  require(ferry_buffer_alloc(count * sizeof(double), &memory));
  return {static_cast<double*>(memory), count};
}

inline ferry_counters node_counters() {
  ferry_counters counters{.size = sizeof counters};
  require(ferry_node_counters(&counters));
  return counters;
}

// True on the lowest surviving rank of each node, which speaks for the node's counters.
inline bool leads_node() {
  const int me = ferry_rank(), node = ferry_node_of(me);
  for (int rank = me - 1; rank >= 0; --rank)
    if (ferry_node_of(rank) == node && !ferry_rank_failed(rank)) return false;
  return true;
}

}  // namespace apps::patient
