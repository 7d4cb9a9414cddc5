// The part of Transfers that keeps the rest of a write which timed out midway, and hands it over later.
#include "lib/transfers.h"

namespace ferry {

bool Transfers::defer(const Write& write, const Piece& piece) try {
  Deferred rest{write, {piece.rows.begin(), piece.rows.end()}, std::vector<std::byte>(piece.bytes)};
  std::byte* copy = rest.bytes.data();
  for (Rows& rows : rest.rows) {
    const Rows original = rows;
    rows.local = copy;
    rows.local_stride = rows.remote.bytes;
    for (std::uint32_t row = 0; row < rows.remote.count; ++row, copy += rows.remote.bytes)
      std::memcpy(copy, original.local + row * original.local_stride, rows.remote.bytes);
  }
  const std::lock_guard lock(backlog_mutex_);
  backlog_.push_back(std::move(rest));
  ++backlog_size_;
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

// Only the oldest piece for a target is ever taken, which keeps their order.
Status Transfers::drain_backlog(std::optional<Rank> target) {
  const auto covers = [&](const Deferred& rest) {
    return !target || owner_of(rest.write.shard) == *target || owner_of(rest.write.owed) == *target;
  };
  std::unique_lock lock(backlog_mutex_);
  std::size_t before = 0;
  for (Patience waiting = patience();;) {
    const auto rest = std::ranges::find_if(backlog_, covers);
    if (rest == backlog_.end()) return FERRY_OK;
    if (rest->taken) {
      if (std::exchange(before, backlog_.size()) > backlog_.size()) waiting.renew();
      if (const Status status = waiting.check(attachment_))
        return status != FERRY_ERR_TIMEOUT
                   ? status
                   : explain(FERRY_ERR_UNREACHABLE, "no answer from " + attachment_.describe(rest->write.shard));
      backlog_changed_.wait_for(lock, waiting.slice());
      continue;
    }
    rest->taken = true;
    lock.unlock();
    const Status status = write_deferred(*rest);
    lock.lock();
    rest->taken = false;
    backlog_changed_.notify_all();
    if (status != FERRY_OK) return status;
    backlog_.erase(rest);
    --backlog_size_;
    waiting.renew();
  }
}

Status Transfers::write_deferred(const Deferred& rest) try {
  return write_piece(rest.write, {rest.rows, std::uint32_t(rest.bytes.size())});
} catch (const std::bad_alloc&) {
  return FERRY_ERR_UNREACHABLE;  // It stays in the backlog.
}

}  // namespace ferry
