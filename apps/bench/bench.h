// What the benchmarks share. Each is collective, and checks every answer that it gets.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/patient.h"
#include "common/timing.h"

namespace bench {

namespace patient = apps::patient;
using apps::Clock;
using apps::Duration;
using apps::Histogram;

struct Figure {
  std::string name;  // Ends in its unit.
  double value;
  std::string meaning;
};

struct Run {
  Duration duration;  // Of each measurement.
  Clock::time_point launched;
  std::vector<Figure> figures;  // Only rank 0's are printed.
  std::int64_t wrong = 0;       // Values that this rank found wrong.

  void add(std::string name, double value, std::string meaning) {
    figures.push_back({std::move(name), value, std::move(meaning)});
  }
};

void latency(Run& run);
void bandwidth(Run& run);
void footprint(Run& run);
void tables(Run& run);
void agent_small(Run& run);
void agent_large(Run& run);
void idle(Run& run);
void hot(Run& run);
void hot_counter(Run& run);
void hot_neighbours(Run& run);

// Adds the times of a barrier, a reduction and an allocation. The 64 segments stay allocated.
void time_collectives(Run& run);

// A benchmark that lost ranks means nothing, so here their failure is an error like any other.
inline void barrier() { patient::require(patient::repeat(ferry_barrier)); }

inline void allreduce(std::span<std::int64_t> values, ferry_reduction reduction) {
  patient::require(
      patient::repeat([&] { return ferry_allreduce(values.data(), values.size(), FERRY_INT64, reduction); }));
}

inline std::int64_t reduced(std::int64_t value, ferry_reduction reduction) {
  allreduce({&value, 1}, reduction);
  return value;
}

inline void flush(int rank) {
  patient::require(patient::repeat([&] { return ferry_flush(rank); }));
}

// The launcher numbers ranks node by node. Throws if the job is smaller than this.
inline int ranks_per_node(int least_nodes, int least_ranks_per_node) {
  const int nodes = ferry_node_of(ferry_size() - 1) + 1, ranks = ferry_size() / nodes;
  if (nodes < least_nodes || ranks < least_ranks_per_node)
    throw std::runtime_error(
        fmt::format("this needs at least {} nodes of {} ranks", least_nodes, least_ranks_per_node));
  return ranks;
}

Duration time_of(auto&& call) {
  const auto begin = Clock::now();
  call();
  return Clock::now() - begin;
}

// The values first, first + step, and so on. All are whole numbers, so they and their sums are exact.
struct Ramp {
  double first, step = 1;

  void fill(std::span<double> values) const {
    for (int i = 0, size = values.size(); i < size; ++i) values[i] = first + step * i;
  }
  // 1 if any value differs.
  int differs(std::span<const double> values) const {
    std::uint64_t bits = 0;
    for (int i = 0, size = values.size(); i < size; ++i)
      bits |= std::bit_cast<std::uint64_t>(values[i]) ^ std::bit_cast<std::uint64_t>(first + step * i);
    return bits != 0;
  }
};

}  // namespace bench
