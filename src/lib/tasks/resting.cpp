#include "lib/tasks/resting.h"

#include "lib/completion/long_waits.h"

namespace ferry {
namespace {

constexpr double kSlowFrom = 2.5, kQuickUpTo = 1.5, kAimedAt = 1.25;  // Times as long as is usual.
constexpr std::uint32_t kSlowInARow = 3;                              // One or two may have met another node's trouble.
constexpr int kRestsForClaims = 8;                                    // For the time of so many like the last.

}  // namespace

Resting::Resting(const Attachment& attachment) : attachment_(attachment), shift_(attachment.memory().header().shift) {
  shift_.most_at_work = shift_.slow_claims = 0;
  shift_.has_run_out = false;
  shift_.is_open = true;
  set_at_work(false);
}

void Resting::set_at_work(bool is_at_work) {
  attachment_.memory().local_rank(attachment_.local_rank()).is_at_work = is_at_work;
}

void Resting::on_claim(Lap& lap, std::uint64_t task, std::size_t threads) {
  const Instant now = Clock::now();
  const Duration waited = LongWait::take_total();
  if (lap.began != kNever)
    judge(lap, now - lap.began, waited, double(task - lap.task) / double(attachment_.ranks() * threads));
  const std::uint32_t most = shift_.most_at_work.load(std::memory_order_relaxed);
  lap = {now, task, most != 0 ? most : local_ranks(), lap.was_slow};
}

// A claim of under half a lease holds nobody up for long, however quick the others are. Where tasks compute for longer
// than that, a rest by mistake is dear. So one stall, which all ranks of the node meet together, must not cause one.
void Resting::judge(Lap& lap, Duration took, Duration waited, double times_usual) {
  const Duration harmless = std::min<Duration>(attachment_.settings().lease, 1s) / 2;
  const double slowness = std::min(times_usual, kSlowFrom * took / harmless);
  const bool is_slow = slowness > kSlowFrom && waited > took / 2, is_long = took - waited > harmless;
  const bool counts = std::exchange(lap.was_slow, is_slow) || !is_long;
  std::uint32_t most = shift_.most_at_work.load(std::memory_order_relaxed);
  if (!is_slow && shift_.slow_claims.load(std::memory_order_relaxed) != 0) shift_.slow_claims = 0;
  if (is_slow && counts && ++shift_.slow_claims >= kSlowInARow) {
    const auto enough = std::max(std::uint32_t(lap.at_work * kAimedAt / slowness), 1U);
    most = most != 0 ? std::min(most, enough) : enough;
  } else if (most == 0) {
    return;
  } else if (!is_slow && is_long && waited < took / 2) {
    most = 0;
  } else if (!is_slow && (slowness <= kQuickUpTo || waited <= took / 2) && ++most >= local_ranks()) {
    most = 0;
  }
  shift_.rests_until = Clock::now() + kRestsForClaims * std::max(took, harmless);
  shift_.most_at_work = most;
}

// Those at work may have been stopped, or have come to tasks of another kind. Then nothing is known about the node.
bool Resting::is_due() {
  const std::uint32_t most = shift_.most_at_work.load(std::memory_order_relaxed);
  if (most == 0 || shift_.has_run_out) return false;
  if (Clock::now() >= shift_.rests_until.load()) {
    shift_.most_at_work = shift_.slow_claims = 0;
    return false;
  }
  std::uint32_t others = 0;
  for (std::uint32_t index = 0; index < local_ranks(); ++index) {
    const LocalRank& rank = attachment_.memory().local_rank(index);
    others += index != attachment_.local_rank() && rank.is_at_work && !rank.exited ? 1 : 0;
  }
  return others >= most;
}

}  // namespace ferry
