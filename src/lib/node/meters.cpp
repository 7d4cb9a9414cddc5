#include "lib/node/meters.h"

#include <pthread.h>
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

std::mutex stats_mutex;
const NodeMemory* node_memory;  // These two are null outside a job.
RankStats* rank_stats;
std::bitset<RankStats::kThreads> taken;

// What a thread needs only when it samples or sleeps. At its end, its ThreadStats go to the next thread, counts and
// all.
struct ThreadState {
  const RankStats* book = nullptr;
  std::uint32_t thread_stats = 0;
  Instant sampled[kCallKinds];
  Instant timed_out_at, timed_out_since;
};
thread_local ThreadState this_thread;

// Not a destructor, since glibc ends the process if it has no memory to note one. If this fails, the desk stays taken.
void release_desk_at_thread_exit() {
  constexpr auto release = [](void*) {
    const std::lock_guard lock(stats_mutex);
    if (this_thread.book == rank_stats) taken.reset(this_thread.thread_stats);
  };
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, release) == 0;
  if (has_key) pthread_setspecific(key, &this_thread);
}

}  // namespace

Meters::Meters(const NodeMemory& memory, std::uint32_t local_rank) {
  const std::lock_guard lock(stats_mutex);
  node_memory = &memory;
  rank_stats = &memory.rank_stats(local_rank);
  rank_stats->pid = getpid();
  // An earlier process of this rank may have died in a wait.
  for (ThreadStats& thread : std::span(rank_stats->threads, rank_stats->threads_used)) thread.wait.since = Instant{};
  rank_stats->names_used = 0;
  taken.reset();
  ++generation_;
}

Meters::~Meters() {
  const std::lock_guard lock(stats_mutex);
  node_memory = nullptr;
  rank_stats = nullptr;
}

ThreadStats& Meters::take_thread_stats() {
  const std::lock_guard lock(stats_mutex);
  std::uint32_t index = 0;
  while (index < RankStats::kThreads - 1 && taken[index]) ++index;
  taken.set(index);
  rank_stats->threads_used = std::max(rank_stats->threads_used.load(), index + 1);
  release_desk_at_thread_exit();
  this_thread.book = rank_stats;
  this_thread.thread_stats = index;
  thread_.generation = generation_;
  return *(thread_.thread_stats = &rank_stats->threads[index]);
}

void Meters::name(SegmentId segment, std::uint64_t bytes, const char* name) {
  const std::lock_guard lock(stats_mutex);
  const std::span used(rank_stats->names, rank_stats->names_used);
  const auto place_of = [&](SegmentId id) -> std::uint32_t {
    return std::ranges::find(used, id, [](const SegmentName& entry) { return entry.segment.load(); }) - used.begin();
  };
  if (const std::uint32_t old = place_of(segment); old < used.size()) used[old].segment = SegmentId{};
  const std::uint32_t place = place_of(SegmentId{});
  if (*name == 0 || place == RankStats::kNames) return;
  SegmentName& entry = rank_stats->names[place];
  entry.name.set(name);
  entry.bytes = bytes;
  entry.segment = segment;
  if (place == used.size()) rank_stats->names_used = place + 1;
}

// ---- Waits ----

Wait& Meters::begin_wait(ShardId shard) {
  Wait& wait = thread_stats().wait;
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
  Wait& wait = thread_.thread_stats->wait;
  if (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE) {
    this_thread.timed_out_at = Clock::now();
    this_thread.timed_out_since = wait.since.load(relaxed);
  }
  wait.since.store({}, relaxed);
  thread_.waiting = false;
}

void Meters::sleeping_on(const Op& op, ShardId shard, Wait::Cause cause) {
  Wait& wait = begin_wait(shard);
  wait.op.store(node_memory->place_of(&op), relaxed);
  wait.cause.store(cause, relaxed);
}

void Meters::sleeping_on_stripes(ShardId shard, StripeSet stripes) {
  Wait& wait = begin_wait(shard);
  wait.stripes.store(stripes, relaxed);
  wait.cause.store(Wait::Cause::stripes, relaxed);
}

void Meters::sleeping_on_value(ShardId shard) { begin_wait(shard).cause.store(Wait::Cause::value, relaxed); }

void Meters::sleeping_on_mutex(ShardId shard, Rank holder) {
  begin_wait(shard).mutex_holder.store(raw(holder) + 1, relaxed);
  Profile::begin_wait(Profile::Cause::mutex, raw(holder));
}

// ---- Samples ----

Instant Metered::begin_sample(CallKind kind, const ferry_address* address) {
  if (address == nullptr) return Clock::now();
  ThreadStats& thread_stats = Meters::thread_stats();
  Touch& touch = thread_stats.touches[thread_stats.touches_made.get() % ThreadStats::kTouches];
  thread_stats.touches_made += 1;
  touch.segment.store(SegmentId{address->segment.id}, relaxed);
  touch.offset.store(address->offset, relaxed);
  touch.rank.store(Rank(address->rank), relaxed);
  touch.weight.store(thread_stats.calls[raw(kind)].gap.get() + 1, relaxed);
  touch.kind.store(kind, relaxed);
  const Instant now = Clock::now();
  touch.when.store(now, relaxed);
  return now;
}

// The next gap is drawn at random, so that sampling cannot fall into step with a loop of the program's.
void Metered::end_sample(CallKind kind, Instant began) {
  const Instant now = Clock::now();
  ThreadStats& thread_stats = Meters::thread_stats();
  ThreadStats::Calls& calls = thread_stats.calls[raw(kind)];
  const std::uint64_t weight = calls.gap.get() + 1;
  thread_stats.latency[raw(kind)].add(now - began, weight);
  const Duration elapsed = std::max(now - std::exchange(this_thread.sampled[raw(kind)], now), Duration(1));
  const std::uint64_t usual = std::min<std::uint64_t>(weight * kSampleEvery / elapsed, kWidestGap);
  calls.gap.set(usual / 2 + scramble(now.time_since_epoch().count()) % (usual + 1));
  calls.next_sample.set(calls.count.get() + calls.gap.get() + 1);
}

}  // namespace ferry
