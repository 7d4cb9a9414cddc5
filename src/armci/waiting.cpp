#include "armci/waiting.h"

#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <string>
#include <thread>
#include <utility>

#include "base/sys/futex.h"
#include "lib/api/for_bindings.h"

namespace ferry::armci {
namespace {

int thread_level() {
  int level = MPI_THREAD_SINGLE;
  MPI_Query_thread(&level);
  return level;
}

// The fine clock costs a third of a small get within a node, and the kernel's last tick next to nothing. Quick calls
// look at the clock every so often, and slow ones once a tick.
bool should_look_at_clock() {
  constexpr unsigned kCallsPerLook = 16;
  thread_local unsigned calls = 0;
  thread_local long last_tick = 0;
  timespec tick{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &tick);
  return std::exchange(last_tick, tick.tv_nsec) != tick.tv_nsec || ++calls % kCallsPerLook == 0;
}

}  // namespace

void Patience::endure(ferry_status status) {
  std::string what = ferry_last_error();
  if (status != FERRY_ERR_TIMEOUT && status != FERRY_ERR_UNREACHABLE) fail(what);
  what = what.substr(0, what.find(": ", what.find("node")));  // The rest is advice, and that is for us to follow.
  const Instant now = Clock::now();
  // A far longer gap than a timeout means that this rank was stopped, as when its job is suspended.
  const Duration timeout = job.settings.timeout, gap = now - std::exchange(last_timeout_, now);
  waited_ += waited_ == Duration{} ? timeout : std::min(gap, 2 * timeout);
  char waited[32];
  std::snprintf(waited, sizeof waited, "%.1f s", std::chrono::duration<double>(waited_).count());
  if (ferry_was_only_queued() != 0) excused_ = waited_;
  if (waited_ - excused_ >= job.settings.give_up || ferry_has_given_up() != 0)
    fail("gave up after " + std::string(waited) + " (FERRY_GIVE_UP): " + what);
  std::fprintf(stderr, "ferry: rank %d is still waiting after %s: %s\n", job.world.rank, waited, what.c_str());
}

// Yielding is quickest while cores are free. On a crowded machine it gives away a whole time slice, whereas a thread
// that naps is let back in at once. Returns false if it is time to nap instead.
bool Backoff::yield(Duration for_at_most) {
  constexpr Duration kSlowYield = 500us, kCrowdedFor = 50ms;
  thread_local Instant crowded_until;
  const Instant now = Clock::now();
  if (now - start_ >= for_at_most || now < crowded_until) return false;
  sched_yield();
  if (Clock::now() - now > kSlowYield) crowded_until = now + kCrowdedFor;
  return true;
}

// Nobody wakes a rank from this nap, so it begins late, and is a small part of the wait so far.
void Backoff::pause() {
  if (!yield(64 * job.settings.spin))
    std::this_thread::sleep_for(std::clamp<Duration>((Clock::now() - start_) / 64, 1us, kLongestNap));
}

void Backoff::pause(std::atomic<std::uint32_t>& word, std::uint32_t value) {
  if (!yield(job.settings.spin)) sleep_while(word, value, kLongestNap);
}

// Every thread may ask these. At any lower level, the main thread may be in MPI meanwhile.
bool may_call_mpi() {
  int has_ended = 0, is_main = 0;
  MPI_Finalized(&has_ended);
  if (job.depth == 0 || has_ended) return false;
  MPI_Is_thread_main(&is_main);
  return is_main || thread_level() == MPI_THREAD_MULTIPLE;
}

// With MPI_THREAD_SERIALIZED, the program may have let another thread into MPI while the main one transfers.
void keep_mpi_moving() {
  thread_local Instant due;
  if (!should_look_at_clock()) return;
  const Instant now = Clock::now();
  if (now < due) return;
  if (may_call_mpi() && thread_level() != MPI_THREAD_SERIALIZED) let_mpi_progress();
  // On a crowded machine MPI gives away a whole time slice. That must stay a small part of the time.
  due = now + std::clamp<Duration>(32 * (Clock::now() - now), 1ms, 100ms);
}

}  // namespace ferry::armci
