// How a rank waits for stripes.
#pragma once

#include <thread>

#include "base/time/spinner.h"
#include "lib/node/meters.h"
#include "lib/node/timeout.h"
#include "lib/patch.h"
#include "memory/shard/local_path.h"

namespace ferry {

// A lane that is waiting goes first.
inline bool try_lock_once(LocalPath& path, StripeSet stripes) {
  return (path.gate().wanted.load(std::memory_order_relaxed) & stripes) == 0 && path.try_lock(stripes);
}

// For about as long as a holder that is running needs.
inline bool try_lock_briefly(LocalPath& path, StripeSet stripes) {
  if (try_lock_once(path, stripes)) return true;
  for (const Instant end = Clock::now() + 25us; Clock::now() < end; relax_cpu())
    if (try_lock_once(path, stripes)) return true;
  return false;
}

// Until the timeout, if a holder has announced bytes of the piece. After a while even a waiting lane is passed, since
// it may have been stopped. FERRY_OK means that the stripes are held. If a stalled holder only shares a stripe, this
// gives no status: the agent can pass it.
inline std::optional<Status> lock_or_wait(const Attachment& attachment, LocalPath& path, ShardId shard,
                                          SegmentId segment, const Piece& piece) {
  const StripeSet stripes = piece.stripes(segment);
  const auto is_wanted = [&](const ByteRange& range) { return piece.touches(segment, range); };
  Timeout timeout = Timeout::usual(attachment);
  for (Duration nap = 10us; !try_lock_briefly(path, stripes) && !(nap > 500us && path.try_lock(stripes));) {
    if ((nap >= 2ms || !path.is_open()) && !path.gate().is_announced(stripes, is_wanted)) return std::nullopt;
    const Status status = timeout.check(attachment, shard);
    if (status == FERRY_ERR_EXPELLED) return status;
    if (status != FERRY_OK)
      return explain_if_possible(FERRY_ERR_UNREACHABLE,
                                 [&] { return "a stopped process holds a lock on " + attachment.describe(shard); });
    Meters::sleeping_on_stripes(shard, stripes);
    std::this_thread::sleep_for(nap);
    nap = std::min<Duration>(nap + nap / 4, 2ms);
  }
  Deadline::note_piece(shard);
  return FERRY_OK;
}

}  // namespace ferry
