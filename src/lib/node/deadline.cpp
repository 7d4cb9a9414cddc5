#include "lib/node/deadline.h"

#include <cstdio>

namespace ferry {
namespace {

// One number that changes with all news of a shard. That of its queue is in the lower half.
constexpr std::uint32_t kHalf = 1U << 16U;
std::uint32_t news_of(const ShardEntry& entry) { return entry.repair_news * kHalf + entry.queue_news % kHalf; }

// A log that is silent cannot say what memory awaits a holder, so all is taken to, for as long as a pause may last.
bool may_await_holder(const Attachment& attachment, ShardId shard) {
  if (is_unmirrored(shard)) return false;
  const Instant now = Clock::now(), until = attachment.memory().header().in_job_until;
  return attachment.memory().entry(shard).awaits_holder || (now >= until && now - attachment.settings().expel < until);
}

// It outlasts a call, since each test of a request that has timed out is a new call, and times out at once.
[[gnu::tls_model("initial-exec")]] constinit thread_local Instant quiet_until{};

void announce_silence(const Attachment& attachment, ShardId shard) try {
  if (Clock::now() < quiet_until) return;
  say_still_waiting(attachment, ("no answer from " + attachment.describe(shard)).c_str());
} catch (const std::bad_alloc&) {
  say_still_waiting(attachment, "no answer from a node");
}

}  // namespace

void say_still_waiting(const Attachment& attachment, const char* reason) {
  const Settings& settings = attachment.settings();
  const Instant now = Clock::now();
  if (now < quiet_until || settings.log == "error" || settings.log == "off") return;
  quiet_until = now + settings.timeout / 2;
  std::fprintf(stderr, "ferry: rank %u still waits: %s\n", raw(attachment.rank()), reason);
}

void Deadline::outside_call(void (*program)()) {
  const Call call = call_;
  const AmongRanks::Stage stage = std::exchange(AmongRanks::stage_, AmongRanks::Stage::outside);
  program();
  call_ = call;
  AmongRanks::stage_ = stage;
}

Status Deadline::advance(const Attachment& attachment, std::optional<ShardId> shard, Duration step, Duration limit,
                         Waiting waiting) {
  if (!std::exchange(has_begun_, true) && (!shard || call_.answered_last != shard)) charged_ = call_.slowest_piece;
  waited_ += step;
  stuck_ += step;
  call_.has_seen_risk |= attachment.memory().header().shards_at_risk.get() != 0;
  const bool is_transfer = AmongRanks::stage() == AmongRanks::Stage::outside && limit != Duration::max();
  const std::uint32_t earlier_news = news_;
  if (shard && sees_life(attachment, *shard) && !(is_transfer && waiting == Waiting::outside_queue)) {
    // A shard that answers the requests ahead of this one, and lacks no holder, is neither paused nor unreachable.
    const bool has_moved_up = waiting == Waiting::in_queue && news_ % kHalf != earlier_news % kHalf;
    if (has_moved_up && !awaited_holder_) extend(), note_piece(shard);
    has_seen_life_ = true;
    call_.has_seen_repair |= news_ / kHalf != earlier_news / kHalf;
    stuck_ = {};
    if (!is_transfer) waited_ = {};
  }
  return is_transfer ? judge_transfer(attachment, limit) : judge_collective(attachment, shard, limit);
}

// News of a repair is rare, so its end counts as a step too.
bool Deadline::sees_life(const Attachment& attachment, ShardId shard) {
  call_.awaited = shard;
  ShardEntry& entry = attachment.memory().entry(shard);
  if (stuck_ >= attachment.settings().timeout / 4) entry.wants_repair_news = true;
  const bool awaits_holder = entry.awaits_holder;
  const std::uint32_t news = news_of(entry);
  const bool has_news = std::exchange(news_, news) != news;
  const bool has_found_holder = std::exchange(awaited_holder_, awaits_holder) && !awaits_holder;
  return std::exchange(watched_, shard) == shard && (has_news || has_found_holder);
}

Status Deadline::judge_transfer(const Attachment& attachment, Duration limit) const {
  call_.spent = std::max(call_.spent, spent_before_ + waited_);
  const Duration timeout = attachment.settings().timeout;
  const Duration allowed = call_.limit != Duration{} ? std::min(call_.limit, timeout) : timeout;
  if (waited_ < limit && charged_ + spent_before_ + waited_ < allowed) return FERRY_OK;
  call_.delay = reason(timeout);
  return FERRY_ERR_TIMEOUT;
}

// The last wait of a call may have had too little time to tell, so what took the rest counts too.
Delay Deadline::reason(Duration timeout) const {
  if (stuck_ >= timeout) return Delay::silence;
  if (has_seen_life_ || call_.has_seen_repair) return Delay::queue;
  return call_.spent_at_start > timeout / 8 ? Delay::other : Delay::silence;
}

Status Deadline::judge_collective(const Attachment& attachment, std::optional<ShardId> shard, Duration limit) {
  const Settings& settings = attachment.settings();
  if (limit == Duration::max() || AmongRanks::stage() == AmongRanks::Stage::midway) {
    if (stuck_ < time_to_leave(settings)) return FERRY_OK;
    return leave_job(attachment, [&] { return shard ? attachment.describe(*shard) : "the event log"; });
  }
  if (shard && may_await_holder(attachment, *shard)) waited_ = {};
  const bool gives_up = stuck_ >= settings.timeout + settings.longest_wait;
  if (!gives_up && waited_ < limit) {
    if (call_.announces_delays && shard && stuck_ >= settings.timeout && awaited_holder_)
      announce_silence(attachment, *shard);
    return FERRY_OK;
  }
  call_.delay = gives_up ? Delay::given_up : Delay::silence;
  return FERRY_ERR_TIMEOUT;
}

}  // namespace ferry
