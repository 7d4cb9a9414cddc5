// What a job costs before it moves any data.
#include <unistd.h>

#include <fstream>

#include "bench/bench.h"

namespace bench {
namespace {

constexpr int kRepeats = 64;

// The median over all ranks and repeats.
double median_us(auto&& call) {
  Histogram times;
  barrier();
  for (int i = 0; i < kRepeats; ++i) times.record(time_of([&] { call(i); }));
  allreduce(times.counts(), FERRY_SUM);
  return times.percentile_us(50);
}

std::int64_t status_kib(std::string_view field, pid_t process = getpid()) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string word; status >> word;)
    if (std::int64_t kib; word == field && status >> kib) return kib;
  throw std::runtime_error(fmt::format("/proc/{}/status has no {}", process, field));
}

}  // namespace

void time_collectives(Run& run) {
  const std::int64_t me = ferry_rank(), size = ferry_size();
  run.add("barrier_us", median_us([](int) { barrier(); }), "barrier");
  run.add("allreduce_us",
          median_us([&](int i) { run.wrong += reduced(me + i, FERRY_SUM) != size * (size - 1) / 2 + size * i; }),
          "sum of one integer");

  ferry_segment segments[kRepeats];
  run.add("alloc_us", median_us([&](int i) { segments[i] = patient::alloc(16 << 10); }),
          "allocation of 16 KiB per rank, mirrored");
  for (const ferry_segment& segment : segments) {
    double first = -1;
    ferry_request request = patient::start_get({&first, 1}, {segment, static_cast<int>((me + 1) % size), 0});
    patient::wait(request);
    run.wrong += first != 0;
  }
}

void footprint(Run& run) {
  barrier();
  run.add("start_up_ms", apps::in_seconds(Clock::now() - run.launched) * 1e3,
          "from the launch to the first barrier's end");
  time_collectives(run);
  run.add("private_kib", reduced(status_kib("RssAnon:"), FERRY_MAX),
          "a rank's private memory after 64 allocations, at most");
  run.add("page_tables_kib", reduced(status_kib("VmPTE:"), FERRY_MAX), "a rank's page tables, at most");
}

// All that could grow with the job: neighbours' sizes differ in every segment, and every node writes to every rank.
// A node's own data and traffic are the same in any job up to 256 nodes, so the difference between two jobs is tables.
void tables(Run& run) {
  const int me = ferry_rank(), size = ferry_size(), per_node = ranks_per_node(2, 1);
  ferry_segment segment;
  for (int i = 0; i < kRepeats; ++i) segment = patient::alloc(sizeof(double) * (1 + (me + i) % 7));
  const double one = 1;
  const int writes = std::max(size / per_node, 256);
  for (int i = 0; i < writes; ++i) patient::accumulate({segment, (me + i * per_node) % size, 0}, {&one, 1});
  barrier();
  double sum = 0;
  ferry_request request = patient::start_get({&sum, 1}, {segment, me, 0});
  patient::wait(request);
  run.wrong += sum != writes;

  const pid_t agent = getpgrp();  // Under `ferry run`, it leads its node's process group.
  run.add("private_kib", reduced(status_kib("RssAnon:"), FERRY_MAX), "a rank's private memory, at most");
  run.add("agent_private_kib", reduced(status_kib("RssAnon:", agent), FERRY_MAX), "an agent's, at most");
  run.add("agent_shared_kib", reduced(status_kib("RssShmem:", agent), FERRY_MAX), "the shared memory that it uses");

  // Values so long that headers and pings hardly count.
  constexpr int kRounds = 8;
  std::vector<std::int64_t> values(2048);
  const std::int64_t before = patient::node_counters().bytes_sent;
  for (int i = 0; i < kRounds; ++i) allreduce(values, FERRY_SUM);
  const double most = reduced(patient::node_counters().bytes_sent - before, FERRY_MAX);
  run.add("messages_per_collective", most / kRounds / std::span(values).size_bytes(), "sent by the busiest node");
}

}  // namespace bench
