#include "bench/calls/collective_rows.h"

#include "bench/calls/on_ferry.h"

namespace calls {
namespace {

std::vector<int> half;

int members() { return static_cast<int>(half.size()); }

void row(const char* calls, const char* work, Step step) {
  add({"C"}, calls, work, step).around([](Scene& s) { half = half_of(s); }, nullptr);
}

}  // namespace

void add_collective_rows() {
  row("ferry_broadcast", "broadcast",
      [](Scene& s) { ok(ferry_broadcast(s.rank == 0 ? s.summands() : s.local, s.bytes(), 0)); });
  row("ferry_allgather", "allgather", [](Scene& s) {
    gather_shares(s, s.rank, s.ranks, [](const double* mine, double* all, std::size_t doubles) {
      ok(ferry_allgather(mine, all, doubles * sizeof(double)));
    });
  });
  row("ferry_barrier_group", "barrier in halves", [](Scene&) { ok(ferry_barrier_group(half.data(), members())); });
  row("ferry_allreduce_group", "allreduce in halves", [](Scene& s) {
    ok(ferry_allreduce_group(half.data(), members(), s.summands(), s.count, FERRY_DOUBLE, FERRY_MAX));
  });
  row("ferry_broadcast_group", "broadcast in halves", [](Scene& s) {
    ok(ferry_broadcast_group(half.data(), members(), s.rank == half[0] ? s.summands() : s.local, s.bytes(), half[0]));
  });
  row("ferry_allgather_group", "allgather in halves", [](Scene& s) {
    gather_shares(s, s.rank / 2, half.size(), [](const double* mine, double* all, std::size_t doubles) {
      ok(ferry_allgather_group(half.data(), members(), mine, all, doubles * sizeof(double)));
    });
  });
}

}  // namespace calls
