// The rows of `ferry bench calls`. A row is one interface's way to do a piece of work. works.cpp knows where each work
// is done, on which input, what it is compared with, and the right answer. So a row is only the step that is timed.
#pragma once

#include <ferry.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>

namespace calls {

// What a step works on. fortran_rows.f90 has the same layout.
struct Scene {
  const double* source;  // What a write sends, the same on every rank.
  double* local;         // Where a get or a collective leaves its answer.
  std::size_t count;     // Of doubles, or of tasks.
  // A strided transfer has `rows` of `row` doubles, which are `stride` doubles apart at the target; 0 if scattered.
  std::size_t row, rows, stride;
  const std::size_t* offsets;  // Where each double lies at the target, in doubles.
  const ferry_piece* pieces;   // The same as a vector. Only on ferry's own interface, like `at`.
  ferry_address at;
  std::int64_t step;   // How many steps came before this one.
  std::int64_t wrong;  // Answers that a step has found wrong.
  int target, rank, ranks, ranks_per_node;
  int reads;          // Whether the local side of a transfer is `local`, or else `source`.
  char folder[1024];  // For saves. It may not exist yet, and is this row's own.

  [[nodiscard]] std::size_t bytes() const { return count * sizeof(double); }
  [[nodiscard]] double* buffer() const { return reads != 0 ? local : const_cast<double*>(source); }
  void expect(bool is_right) { wrong += is_right ? 0 : 1; }

  // A reduction works in place, so each step begins with a copy of `source`.
  [[nodiscard]] double* summands() const;
  // Uses a buffer: copies `source` into it, and that into `local`.
  void pass_through(void* buffer) const;
  // The sum of rank + 1 over all ranks.
  [[nodiscard]] int sum_of_ranks() const { return ranks * (ranks + 1) / 2; }
  // Of a histogram: where this rank adds its i-th 1.
  [[nodiscard]] int bin_owner(std::size_t i) const { return static_cast<int>((offsets[i] + rank) % ranks); }
  [[nodiscard]] std::size_t bin(std::size_t i) const { return offsets[i] / ranks % count; }
  // Of a halo: the neighbour on side 0 or 1, a node away. It takes our data at side * count, and our flag after both.
  [[nodiscard]] int neighbour(int side) const {
    return (rank + (side == 0 ? ranks_per_node : ranks - ranks_per_node)) % ranks;
  }
  // Each rank sends to its neighbour on side 0 and receives from the other. Those of odd nodes receive first.
  void exchange(auto&& send, auto&& receive) const {
    const bool sends_first = rank / ranks_per_node % 2 == 0;
    if (sends_first) send(neighbour(0));
    receive(neighbour(1));
    if (!sends_first) send(neighbour(0));
  }
};
using Step = void (*)(Scene&);

// Rank 0 aims at rank 1, in unmirrored or mirrored memory, or at the last rank; or it calls alone; or all ranks do.
enum Place : unsigned { kNearUnmirrored = 1, kNear = 2, kFar = 4, kAlone = 8, kAll = 16, kEverywhere = 31 };
enum Size : unsigned { kSmall = 1, kLarge = 2, kBothSizes = 3 };

struct Interface {
  const char* name;
  unsigned places = kEverywhere;
  bool is_reference = false;  // Where several of its rows do one work, the quickest counts.
};

struct Row {
  Interface interface;
  std::string calls;  // Those that the step times, with spaces between them.
  std::string work;
  Step step;
  Step before = nullptr, after = nullptr;  // Not timed, and called by every rank.
  unsigned places = kEverywhere, sizes = kBothSizes;

  Row& around(Step first, Step last) { return before = first, after = last, *this; }
  Row& only(Place place) { return places = place, *this; }
  Row& only(Size size) { return sizes = size, *this; }
};

std::deque<Row>& rows();

inline Row& add(const Interface& interface, std::string calls, std::string work, Step step) {
  return rows().emplace_back(Row{interface, std::move(calls), std::move(work), step});
}

// Each program has its own. The row of the work "start" has no step: its time is that of the last two together.
extern "C" void add_rows();
extern "C" void join_job();
extern "C" void leave_job();

}  // namespace calls
