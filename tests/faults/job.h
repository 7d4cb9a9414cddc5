// A job whose ranks do what the test tells them, so that a scenario reads from top to bottom:
//
//   Job job({.nodes = 3, .ranks_per_node = 1});
//   const ferry_segment segment = job.allocate(8);
//   job.on(0, [=] { put({segment, 1, 0}, 42); EXPECT_OK(ferry_flush(1)); });
//   job.crash_node(1);
//   job.on(2, [=] { EXPECT_EQ(get({segment, 1, 0}), 42); });
//
// The ranks are copies of the test program. A step travels as the bytes of its lambda and the offset of its code, so
// it captures by value, and no pointers but the rank's own. Expectations that fail in a rank fail the test.
#pragma once

#include <cstring>
#include <type_traits>

#include "faults/board.h"
#include "faults/cluster.h"
#include "support/expect.h"

namespace ferry::test {

class Job : public Cluster {
 public:
  explicit Job(Shape shape);
  ~Job();  // Unless the test has failed, the survivors must finalize and the launcher must exit with 0.

  // Starts a step, which runs until finish(rank).
  template <class Step>
  void start(int rank, Step step) {
    static_assert(std::is_trivially_copyable_v<Step>);
    send(rank, &run<Step>, &step, sizeof step);
  }
  int64_t finish(int rank);  // The step's result, if it has one.
  bool has_finished(int rank) const;

  int64_t on(int rank, auto step) { return start(rank, step), finish(rank); }

  // The same for all ranks that are still there.
  void start_all(auto step) {
    for (int rank : survivors()) start(rank, step);
  }
  void finish_all();
  void on_all(auto step) { start_all(step), finish_all(); }

  std::vector<int> survivors() const;
  uint32_t dead_ranks() const;  // The others, one bit for each.
  void await_newcomer(int rank);  // Until a new process of it has come through ferry_init.
  void expect_heirs() { has_heirs_ = true; }  // The job then ends with 1, and nobody finalizes.
  void dismiss(int rank);       // The rank exits without ferry_finalize.

  ferry_segment allocate(size_t bytes, ferry_alloc_options options = {});
  // A barrier that must report the ranks that were killed, and no others.
  void expect_failures_reported();
  uint64_t counter(int rank, uint64_t ferry_counters::*which);
  void await_mirrors();  // In the view of the first survivor.
  // Until the memory is served by its own node again, as a rank on another node finds. The job must be quiet.
  void await_home(ferry_address memory, int stranger);
  // Until each survivor has completed this many more rounds of its loop.
  void await_rounds(uint64_t rounds, std::vector<int> except = {});

  static int serve();  // The main function of a rank.

 private:
  using Code = int64_t (*)(const void* step);

  template <class Step>
  static int64_t run(const void* bytes) {
    const Step& step = *static_cast<const Step*>(bytes);
    if constexpr (std::is_void_v<decltype(step())>)
      return step(), 0;
    else
      return step();
  }
  void send(int rank, Code code, const void* step, size_t bytes);

  std::vector<int> sockets_;  // By rank; -1 once it is dismissed.
  bool has_heirs_ = false;
};

}  // namespace ferry::test
