#include "lib/node/meters.h"

#include <unistd.h>

#include <bitset>
#include <mutex>
#include <utility>

namespace ferry {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;

// Each kind of call is timed about this often on each thread, so that slow calls are all timed and fast ones rarely.
constexpr Duration kSampleEvery = 500us;
constexpr std::uint64_t kWidestGap = 512;
// A call that is made again this soon after it timed out continues the same wait.
constexpr Duration kRetriedWithin = 1s;

std::mutex desks_mutex;
const NodeMemory* node_memory;  // These two are null outside a job.
Logbook* logbook;
std::bitset<Logbook::kDesks> taken;

// What a thread needs only when it samples or sleeps. At its end, its desk goes to the next thread, counts and all.
struct ThreadState {
  const Logbook* book = nullptr;
  std::uint32_t desk = 0;
  Instant sampled[kCallKinds];
  Instant timed_out_at, timed_out_since;

  ~ThreadState() {
    const std::lock_guard lock(desks_mutex);
    if (book == logbook) taken.reset(desk);
  }
};
thread_local ThreadState this_thread;

}  // namespace

Meters::Meters(const NodeMemory& memory, std::uint32_t seat) {
  const std::lock_guard lock(desks_mutex);
  node_memory = &memory;
  logbook = &memory.logbook(seat);
  logbook->pid = getpid();
  taken.reset();
  ++generation_;
}

Meters::~Meters() {
  const std::lock_guard lock(desks_mutex);
  node_memory = nullptr;
  logbook = nullptr;
}

Desk& Meters::take_desk() {
  const std::lock_guard lock(desks_mutex);
  std::uint32_t index = 0;
  while (index < Logbook::kDesks - 1 && taken[index]) ++index;
  taken.set(index);
  logbook->desks_used = std::max(logbook->desks_used.load(), index + 1);
  this_thread.book = logbook;
  this_thread.desk = index;
  thread_.generation = generation_;
  return *(thread_.desk = &logbook->desks[index]);
}

// ---- Waits ----

Wait& Meters::begin_wait(ShardId shard) {
  Wait& wait = desk().wait;
  const bool same_shard = wait.shard.load(relaxed) == shard;
  wait.shard.store(shard, relaxed);
  if (std::exchange(thread_.waiting, true)) return wait;
  const Instant now = Clock::now();
  const bool retried = now - std::exchange(this_thread.timed_out_at, {}) < kRetriedWithin && same_shard;
  wait.call.set(thread_.call);
  wait.mutex_holder.store(0, relaxed);
  wait.since.store(retried ? this_thread.timed_out_since : now, std::memory_order_release);
  return wait;
}

void Meters::end_wait(Status status) {
  Wait& wait = thread_.desk->wait;
  if (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE) {
    this_thread.timed_out_at = Clock::now();
    this_thread.timed_out_since = wait.since.load(relaxed);
  }
  wait.since.store({}, relaxed);
  thread_.waiting = false;
}

void Meters::sleeping_on(const Op& op, ShardId shard) {
  Wait& wait = begin_wait(shard);
  wait.op.store(node_memory->place_of(&op), relaxed);
  wait.cause.store(Wait::Cause::op, relaxed);
}

void Meters::sleeping_on_stripes(ShardId shard, StripeSet stripes) {
  Wait& wait = begin_wait(shard);
  wait.stripes.store(stripes, relaxed);
  wait.cause.store(Wait::Cause::stripes, relaxed);
}

void Meters::sleeping_on_mutex(ShardId shard, Rank holder) {
  begin_wait(shard).mutex_holder.store(raw(holder) + 1, relaxed);
}

// ---- Samples ----

Instant Metered::begin_sample(CallKind kind, const ferry_address* address) {
  if (address == nullptr) return Clock::now();
  Desk& desk = Meters::desk();
  Touch& touch = desk.touches[desk.touches_made.get() % Desk::kTouches];
  desk.touches_made += 1;
  touch.segment.store(SegmentId{address->segment.id}, relaxed);
  touch.offset.store(address->offset, relaxed);
  touch.rank.store(Rank(address->rank), relaxed);
  touch.weight.store(desk.calls[raw(kind)].gap.get() + 1, relaxed);
  touch.kind.store(kind, relaxed);
  const Instant now = Clock::now();
  touch.when.store(now, relaxed);
  return now;
}

// The next gap is drawn at random, so that sampling cannot fall into step with a loop of the program's.
void Metered::end_sample(CallKind kind, Instant began) {
  const Instant now = Clock::now();
  Desk& desk = Meters::desk();
  Desk::Calls& calls = desk.calls[raw(kind)];
  const std::uint64_t weight = calls.gap.get() + 1;
  desk.latency[raw(kind)].add(now - began, weight);
  const Duration elapsed = std::max(now - std::exchange(this_thread.sampled[raw(kind)], now), Duration(1));
  const std::uint64_t usual = std::min<std::uint64_t>(weight * kSampleEvery / elapsed, kWidestGap);
  calls.gap.set(usual / 2 + scramble(now.time_since_epoch().count()) % (usual + 1));
  calls.next_sample.set(calls.count.get() + calls.gap.get() + 1);
}

}  // namespace ferry
