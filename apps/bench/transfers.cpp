// Rank 0 makes one transfer at a time, to a rank on its own node and to one on the next. All memory is mirrored, and
// a write is timed until its flush returns. Answers are checked with the clock stopped.
#include <cstring>

#include "bench/bench.h"

namespace bench {
namespace {

// A local array, and where it lies in the target's memory: rows with a gap after each, unless there is one row.
struct Patch {
  std::size_t rows, row_bytes;

  std::size_t length() const { return rows * row_bytes / sizeof(double); }
  std::size_t extent() const { return 2 * rows * row_bytes; }
  ferry_shape shape() const { return {2, {row_bytes, rows}, {0, row_bytes}, {0, 2 * row_bytes}}; }
};

constexpr Patch kWord{1, 8}, kBlock{1, 64 << 10}, kSmallPatch{16, 64};
constexpr Patch kTile{1, 4 << 20}, kStridedTile{512, 8 << 10};

// Calls `step`, which returns the time that it measured, for a part of the run's duration.
Histogram sample(const Run& run, auto&& step) {
  Histogram times;
  std::int64_t i = 0;
  step(i++);  // Opens the connection and touches the memory.
  const auto end = Clock::now() + run.duration / 10;
  do times.record(step(i++));
  while (Clock::now() < end);
  return times;
}

class Target {
 public:
  Target(Run& run, ferry_segment segment, int rank, std::span<double> buffer)
      : name(ferry_node_of(rank) == 0 ? "same" : "cross"), run_(run), segment_(segment), rank_(rank), buffer_(buffer) {}

  // Two patches alternate, so a get that did nothing is noticed.
  Histogram gets(Patch patch) {
    for (int which : {0, 1}) store(patch, which, Ramp{which * 1e9});
    return sample(run_, [&](std::int64_t i) {
      const Duration time = time_of([&] { get(patch, i % 2); });
      run_.wrong += Ramp{i % 2 * 1e9}.differs(local(patch));
      return time;
    });
  }

  // Gets and plain copies take turns on the very same bytes, since a copy's speed depends on which pages it has, and
  // changes from one millisecond to the next.
  double gets_against_memcpy(Patch patch) {
    void* from[2];
    for (int which : {0, 1}) store(patch, which, Ramp{which * 1e9});
    for (int which : {0, 1})
      patient::issue([&] { return ferry_access_begin(at(patch, which), patch.row_bytes, FERRY_READ, &from[which]); });
    void* (*volatile copy)(void*, const void*, std::size_t) = std::memcpy;
    Histogram times[2];
    sample(run_, [&](std::int64_t i) {
      const int which = i % 2, plain = i / 2 % 2;
      times[plain].record(
          time_of([&] { plain ? void(copy(buffer_.data(), from[which], patch.row_bytes)) : get(patch, which); }));
      run_.wrong += Ramp{which * 1e9}.differs(local(patch));
      return Duration{};
    });
    for (void* pointer : from) patient::issue([&] { return ferry_access_end(pointer); });
    return times[0].percentile_us(50) / times[1].percentile_us(50);
  }

  // For a get that takes about as long as reading the clock.
  double nanoseconds_per_word() {
    for (int which : {0, 1}) store(kWord, which, Ramp{1.0 * which});
    const auto thousand_gets = [&] {
      for (int i = 0; i < 1000; ++i) {
        patient::issue([&] { return ferry_get(buffer_.data(), at(kWord, i % 2), sizeof(double), nullptr); });
        run_.wrong += buffer_[0] != i % 2;
      }
    };
    return sample(run_, [&](std::int64_t) { return time_of(thousand_gets); }).percentile_us(50);
  }

  Histogram puts(Patch patch) {
    return sample(run_, [&](std::int64_t i) {
      const Duration time = store(patch, 0, Ramp{1.0 * i});
      expect(patch, Ramp{1.0 * i});
      return time;
    });
  }

  Histogram accumulates(Patch patch) {
    const ferry_shape shape = patch.shape();
    store(patch, 0, Ramp{0, 0});
    return sample(run_, [&](std::int64_t i) {
      Ramp{1.0 * i}.fill(local(patch));
      const Duration time = time_of([&] {
        patient::issue([&] {
          return ferry_accumulate_strided(at(patch, 0), buffer_.data(), &shape, FERRY_DOUBLE, nullptr, nullptr);
        });
        flush(rank_);
      });
      expect(patch, Ramp{i * (i + 1) / 2.0, i + 1.0});
      return time;
    });
  }

  Histogram fetch_adds() {
    store(kWord, 0, Ramp{0});
    return sample(
        run_, [&](std::int64_t i) { return time_of([&] { run_.wrong += patient::fetch_add(at(kWord, 0), 1) != i; }); });
  }

  const std::string name;

 private:
  ferry_address at(Patch patch, int which) const { return {segment_, rank_, which * patch.extent()}; }
  std::span<double> local(Patch patch) const { return buffer_.first(patch.length()); }

  void get(Patch patch, int which) {
    patient::issue([&] {
      if (patch.rows == 1) return ferry_get(buffer_.data(), at(patch, which), patch.row_bytes, nullptr);
      const ferry_shape shape = patch.shape();
      return ferry_get_strided(buffer_.data(), at(patch, which), &shape, nullptr);
    });
  }

  Duration store(Patch patch, int which, Ramp values) {
    const ferry_shape shape = patch.shape();
    values.fill(local(patch));
    return time_of([&] {
      patient::issue([&] { return ferry_put_strided(at(patch, which), buffer_.data(), &shape, nullptr); });
      flush(rank_);
    });
  }

  void expect(Patch patch, Ramp values) {
    std::ranges::fill(local(patch), -1);
    get(patch, 0);
    run_.wrong += values.differs(local(patch));
  }

  Run& run_;
  ferry_segment segment_;
  int rank_;
  std::span<double> buffer_;
};

// Collective. Rank 0 visits both targets while the others wait.
void with_targets(Run& run, Patch largest, auto&& visit) {
  const int across = ranks_per_node(2, 2);
  const ferry_segment segment = patient::alloc(2 * largest.extent());
  if (ferry_rank() == 0) {
    const std::span<double> buffer = patient::buffer(largest.length());
    for (int rank : {1, across}) visit(Target(run, segment, rank, buffer));
  }
  barrier();
}

}  // namespace

void latency(Run& run) {
  with_targets(run, kBlock, [&](Target target) {
    const auto add = [&](const char* name, double value, const char* what) {
      run.add(fmt::format("{}_{}", target.name, name), value, fmt::format("{}-node {}", target.name, what));
    };
    const auto median = [](const Histogram& times) { return times.percentile_us(50); };
    const bool same = target.name == "same";
    add("get_8_us", same ? target.nanoseconds_per_word() / 1e3 : median(target.gets(kWord)), "get of 8 B");
    add("get_64k_us", median(target.gets(kBlock)), "get of 64 KiB");
    if (same) add("get_64k_to_memcpy_ratio", target.gets_against_memcpy(kBlock), "get of 64 KiB against memcpy");

    add("get_patch_us", median(target.gets(kSmallPatch)), "get of a 1 KiB patch in 16 rows");
    add("accumulate_8_us", median(target.accumulates(kWord)), "accumulate of 8 B, and flush");
    add("accumulate_64k_us", median(target.accumulates(kBlock)), "accumulate of 64 KiB, and flush");
    add("accumulate_patch_us", median(target.accumulates(kSmallPatch)), "accumulate of that patch, and flush");
    add("fetch_add_us", median(target.fetch_adds()), "fetch-add");
  });

  const auto thousand_fences = [] {
    for (int i = 0; i < 1000; ++i) patient::fence();
  };
  if (ferry_rank() == 0)
    run.add("idle_fence_us",
            sample(run, [&](std::int64_t) { return time_of(thousand_fences); }).percentile_us(50) / 1e3,
            "fence with nothing to complete");
  time_collectives(run);
}

void bandwidth(Run& run) {
  with_targets(run, kTile, [&](Target target) {
    for (const Patch& patch : {kTile, kStridedTile}) {
      const auto add = [&](const char* operation, const Histogram& times) {
        run.add(fmt::format("{}_{}_{}_mb_per_s", target.name, operation, patch.rows == 1 ? "tile" : "strided_tile"),
                patch.rows * patch.row_bytes / times.percentile_us(50),
                fmt::format("{}-node {} of 4 MiB{}", target.name, operation, patch.rows == 1 ? "" : " in 512 rows"));
      };
      add("get", target.gets(patch));
      add("put", target.puts(patch));
      add("accumulate", target.accumulates(patch));
    }
  });
}

}  // namespace bench
