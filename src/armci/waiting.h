// ARMCI's callers ignore errors, so here every wait ends in success, or in the end of the job with a message.
#pragma once

#include <atomic>

#include "armci/job.h"
#include "base/time/clock.h"
#include "lib/api/for_armci.h"

namespace ferry::armci {

// The timeouts of one call.
class Patience {
 public:
  // Says whom the call is waiting for. Ends the job after FERRY_GIVE_UP, or if waiting cannot help.
  [[gnu::cold]] void endure(ferry_status status);

 private:
  Duration waited_{};
  Duration excused_{};  // As much of that as had passed when a repair or a queue last advanced.
  Instant last_timeout_{};
};

// For calls that may be made again after any timeout: gets, waits, flushes and collectives.
template <class Call>
[[gnu::always_inline]] inline void patiently(Call call) {
  Patience patience;
  for (ferry_status status; (status = call()) != FERRY_OK;) patience.endure(status);
}

// For writes and atomics. One that timed out after it was accepted must never be issued again.
template <class Call>
[[gnu::always_inline]] inline void exactly_once(int target, Call call) {
  Patience patience;
  ferry_status status;
  while ((status = call()) == FERRY_ERR_UNREACHABLE) patience.endure(status);
  for (; status != FERRY_OK; status = ferry_flush(target)) patience.endure(status);
}

// Between two polls for something that another rank will do in its own time. It leaves the processor to the agents and
// to ranks with work.
class Backoff {
 public:
  void pause();
  // The same, where the other rank will change `word` from `value` and wake this one.
  void pause(std::atomic<std::uint32_t>& word, std::uint32_t value);

 private:
  static constexpr Duration kLongestNap = 1ms;  // MPI makes no progress meanwhile.

  bool yield(Duration for_at_most);

  Instant start_ = Clock::now();
};

// For a rank that waits outside MPI: whoever it waits for may be waiting for a message from here.
// A probe makes progress only if it finds nothing, and in MPICH only on a communicator of several ranks.
inline void let_mpi_progress() {
  int found;
  MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, job.silent, &found, MPI_STATUS_IGNORE);
}

bool may_call_mpi();  // Whether this thread may, now.

// ARMCI_Lock lets MPI progress even with MPI_THREAD_SERIALIZED, which ferry's own waits do not.
inline thread_local bool is_in_lock = false;

// For every call with which a program can poll for what another rank does. It lets MPI progress now and then.
void keep_mpi_moving();

// While it lives, a profile shows the thread as waiting for other ranks in that call. With null, it shows nothing.
struct ProfiledWait {
  explicit ProfiledWait(const char* call) { ferry_profile_begin_wait(call); }
  ProfiledWait(const ProfiledWait&) = delete;
  ~ProfiledWait() { ferry_profile_end_wait(); }
};

// Completes the non-blocking MPI call that `start` makes with the request that it is given.
template <class Start>
MPI_Status await(Start start) {
  const ProfiledWait profiled("ARMCI message");
  MPI_Request request;
  MPI_Status status;
  start(&request);
  int done;
  for (Backoff backoff; MPI_Test(&request, &done, &status), !done;) backoff.pause();
  return status;
}

}  // namespace ferry::armci
