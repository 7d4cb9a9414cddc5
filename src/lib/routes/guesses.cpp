#include "lib/routes/guesses.h"

#include <sys/random.h>

#include "memory/ops/guess.h"

namespace ferry {
namespace {

constexpr std::size_t kFewestBytes = 16 * KiB;  // A shorter reply costs little more than an empty one.

// Calls visit(key, offset, bytes) for each line of the piece. Two pieces with the same key only guess wrong.
void for_each_line(ShardId shard, const Action& get, std::span<const Rows> piece, auto visit) {
  std::uint64_t name = 0;
  for (const Rows& rows : piece)
    for (const std::uint64_t word : load<std::array<std::uint64_t, 3>>(&rows.remote)) name = scramble(name + word);
  for (std::size_t at = 0; at < get.bytes; at += Cache::kLineBytes)
    visit(CacheKey{get.segment, 0, name + at, raw(owner_of(shard))}, at, std::min(Cache::kLineBytes, get.bytes - at));
}

}  // namespace

void Guesses::turn_on() {
  std::uint64_t seed = 0;
  if (getrandom(&seed, sizeof seed, GRND_NONBLOCK) != sizeof seed) return;
  seed_ = seed;
  is_on_ = true;
}

bool Guesses::concerns(ShardId shard, const Action& get, const Piece& piece) {
  if (!is_on_ || get.bytes < kFewestBytes || get.flags != 0 || get.in_stretch) return false;
  if (attachment_.holders_of(shard)[0] == attachment_.memory().shape().node) return false;
  bool is_worth_keeping = true;
  try {
    for_each_line(shard, get, piece.rows,
                  [&](const CacheKey& key, auto...) { is_worth_keeping &= cache_.is_popular(key); });
  } catch (const std::bad_alloc&) {
    return false;
  }
  return is_worth_keeping;
}

void Guesses::attend(PendingOp& get) try {
  get.handler = this;
  Action& action = get.op->action;
  auto guess = std::make_unique_for_overwrite<std::byte[]>(action.bytes);
  const MutableBytes whole(guess.get(), action.bytes);
  bool has_all = true;
  for_each_line(get.slot.shard, action, get.rows, [&](const CacheKey& key, std::size_t at, std::size_t bytes) {
    const sanitizer::OptimisticReads optimistic;
    has_all = has_all && cache_.peek(key, whole.subspan(at, bytes));
  });
  if (!has_all) return;
  attach_guess(action, whole, scramble(++seed_));
  get.guess = std::move(guess);
} catch (const std::bad_alloc&) {
  // It goes without.
}

// So the get had no guess, or a wrong one.
void Guesses::on_data(const Op& op, Bytes data, const Piece& wanted) {
  wanted.unpack(data.data());
  try {
    for_each_line(op.shard, op.action, wanted.rows, [&](const CacheKey& key, std::size_t at, std::size_t bytes) {
      if (op.action.has(Action::conditional))
        cache_.forget(key);
      else
        cache_.insert(key, data.subspan(at, bytes));
    });
  } catch (const std::bad_alloc&) {
    // The get is complete without it.
  }
}

}  // namespace ferry
