// What a job costs before it moves any data.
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

std::int64_t status_kib(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;)
    if (std::int64_t kib; word == field && status >> kib) return kib;
  throw std::runtime_error(fmt::format("/proc/self/status has no {}", field));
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

}  // namespace bench
