#include "lib/node/silence.h"

#include <atomic>
#include <utility>

namespace ferry {
namespace {

[[gnu::tls_model("initial-exec")]] constinit thread_local int patience = 0;
constinit std::atomic<std::uint64_t> timeouts = 0;  // Grows whenever a thread has used up all of FERRY_TIMEOUT.

bool store_may_be_paused(const Attachment& attachment) {
  const Instant now = Clock::now(), until = attachment.memory().header().in_job_until;
  return now >= until && now - attachment.settings().expel < until;
}

}  // namespace

Patience::Patience() { ++patience; }
Patience::~Patience() { --patience; }

WaitForThread::WaitForThread() : began_(Clock::now()), timeouts_before_(timeouts) {}

WaitForThread::~WaitForThread() {
  Duration& longest = Silence::call_.longest_silence;
  if (timeouts != timeouts_before_) longest = std::max(longest, Clock::now() - began_);
}

Duration Silence::extend(const Attachment& attachment, ShardId shard, Awaiting awaiting, Duration step,
                         Duration limit) {
  const Duration used = measure(attachment, shard, awaiting, step, limit);
  if (used >= attachment.settings().timeout) ++timeouts;
  if (used >= limit / 4) attachment.memory().entry(owner_of(shard)).wants_repair_news = true;
  return used;
}

Duration Silence::measure(const Attachment& attachment, ShardId shard, Awaiting awaiting, Duration step,
                          Duration limit) {
  if (limit == Duration::max()) return {};
  if (call_.awaited != nullptr) *call_.awaited = shard;
  const RankEntry& entry = attachment.memory().entry(owner_of(shard));
  const std::uint32_t news = is_unmirrored(shard) ? 0 : entry.repair_news.load();
  if (!news_ && call_.answered_last != shard) earlier_ = call_.longest_silence;
  length_ += step;
  const std::uint32_t queue_news = entry.queue_news[is_unmirrored(shard)];
  const bool has_moved = std::exchange(queue_news_, queue_news).value_or(queue_news) != queue_news;
  const bool is_held = awaiting == Awaiting::write && !is_unmirrored(shard) && entry.awaits_holder;
  if (has_moved && !is_held) end(), note_answer(shard);
  // News is rare, so the end of a repair that has had some is its last step.
  const bool awaits_holder = entry.awaits_holder;
  if (std::exchange(news_, news).value_or(news) != news || (follows_repair_ && !awaits_holder)) {
    follows_repair_ = awaits_holder;
    earlier_ = std::max(earlier_, std::exchange(length_, {}));
    has_seen_repair_ = true;
  }
  if (patience > 0 && !is_unmirrored(shard) && (entry.awaits_holder || store_may_be_paused(attachment))) end();
  if (patience > 0) return length_;
  call_.longest_silence = std::max(call_.longest_silence, length_);
  if (has_seen_repair_ && awaits_holder) return length_;
  return length_ + std::min(earlier_, limit - limit / 8);
}

}  // namespace ferry
