// The calls of one thread that timed out during its task.
//
// A pool's loop need not look at statuses. One that does not would go on to add terms made of bytes that never came. So
// a run that goes on after such a lapse is spoilt: it adds nothing more, and its thread is handed the task again.
//
// Only a refused lock, or write to other memory than the outputs, can be made up for, if the thread's next transfer is
// the very same. A second get or accumulate may be the task's next step, and nothing tells that from a second try.
// But a binding that repeats every call itself can say so, right after each that has timed out.
#pragma once

#include "lib/completion/requests.h"

namespace ferry {

class Lapses {
 public:
  // The calling thread's. Those from outside a task are forgotten when the next run begins.
  static Lapses& mine() { return mine_; }

  void begin_run();

  // Makes a transfer, which is known by what name() gives.
  template <class Name, class Call>
  [[gnu::always_inline]] Status watch(Name name, Call call) {
    spoilt_ |= lapsed_;
    if (refused_) [[unlikely]]
      spoilt_ |= *std::exchange(refused_, {}) != name();
    const Status status = call();
    if (status == FERRY_ERR_UNREACHABLE) [[unlikely]]
      refused_ = name();
    return status;
  }
  // Passes on the status of a read, or of an accumulate into an output.
  Status must_not_fail(Status status) {
    if (status == FERRY_ERR_UNREACHABLE) [[unlikely]]
      note_lapse();
    return status;
  }
  // After a wait for it has timed out.
  void note_late(Requests& requests, RequestId request);
  void excuse_last() { lapsed_ = false; }

  // To be asked whenever the thread goes on to add, or to end its run. Once true it stays so.
  bool spoil_run() { return spoilt_ = spoilt_ || lapsed_ || refused_; }
  // Their data must not land in the midst of the next run.
  void abandon_late(Requests& requests);

 private:
  void note_lapse() { spoilt_ |= std::exchange(lapsed_, true); }

  std::uint64_t run_ = 0;  // Marks its late requests. No two runs in a process have the same.
  std::optional<std::uint64_t> refused_;
  bool lapsed_ = false;  // It can be excused until the next transfer or lapse.
  bool spoilt_ = false;

  [[gnu::tls_model("initial-exec")]] static constinit thread_local Lapses mine_;
};

}  // namespace ferry
