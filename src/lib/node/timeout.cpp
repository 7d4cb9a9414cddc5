#include "lib/node/timeout.h"

#include <utility>

namespace ferry {
namespace {

[[gnu::tls_model("initial-exec")]] constinit thread_local int patience = 0;

bool store_may_be_paused(const Attachment& attachment) {
  const Instant now = Clock::now(), until = attachment.memory().header().in_job_until;
  return now >= until && now - attachment.settings().expel < until;
}

}  // namespace

Patience::Patience() { ++patience; }
Patience::~Patience() { --patience; }

bool RecoveryWatch::has_news(const Attachment& attachment, ShardId shard) {
  const RankEntry& entry = attachment.memory().entry(owner_of(shard));
  const std::uint32_t news =
      entry.queue_news[is_unmirrored(shard)] + (is_unmirrored(shard) ? 0 : entry.repair_news.load());
  if (std::exchange(seen_, news).value_or(news) != news) return true;
  if (is_unmirrored(shard)) return false;
  return patience > 0 && (entry.awaits_holder || store_may_be_paused(attachment));
}

Status Timeout::check(const Attachment& attachment) {
  const Instant now = Clock::now();
  const Duration step = last_check_ == kNever ? Duration{} : std::min(now - last_check_, 4 * kSlice);
  last_check_ = now;
  waited_ += step;
  since_agent_seen_ += step;

  // Looking for the agent costs a system call, so short waits do without.
  const bool timed_out = waited_ >= limit_;
  if (timed_out || since_agent_seen_ >= kSlice) {
    since_agent_seen_ = {};
    if (attachment.has_lost_agent()) return FERRY_ERR_EXPELLED;
  }
  if (attachment.is_expelled()) return FERRY_ERR_EXPELLED;
  return timed_out ? FERRY_ERR_TIMEOUT : FERRY_OK;
}

}  // namespace ferry
