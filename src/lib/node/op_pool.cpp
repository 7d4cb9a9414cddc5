#include "lib/node/op_pool.h"

#include "memory/node/surplus.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

static_assert(kMaxPayload == 64 * kPageBytes, "a buffer lies within one word of the bitmap");
constexpr std::size_t kLendableWords = kHugePageBytes / kMaxPayload;
constexpr std::uint64_t kAllFree = ~std::uint64_t{0};
constexpr std::size_t kLeastWords = kLeastStaging / kMaxPayload;
constexpr std::size_t kTakesPerLook = 256;

std::uint64_t page_bits(const OpSlot& slot) { return ~std::uint64_t{0} >> (64 - slot.pages) << slot.first_page % 64; }

template <class Id>
std::uint64_t account_of(Id id, OpUse use) {
  return std::uint64_t{raw(id)} << 1 | (use == OpUse::sealed_get);
}

}  // namespace

OpPool::OpPool(const NodeMemory& memory, std::uint32_t local_rank)
    : memory_(memory),
      local_rank_(local_rank),
      ops_(memory.ops(local_rank)),
      staging_(memory.at(memory.staging(local_rank))),
      lendable_(memory.local_rank(local_rank).first_staging_page),
      extra_(memory.local_rank(local_rank).extra_buffers),
      free_pages_(kLendableWords + memory.shape().staging_bytes / kMaxPayload, kAllFree),
      whole_weight_(memory.shape().staging_bytes / kMaxPayload * 64),
      free_weight_(whole_weight_),
      least_weight_(round_up(free_weight_, memory.shape().ops_per_rank) / memory.shape().ops_per_rank),
      by_shard_(memory.shape().ops_per_rank),
      by_node_(memory.shape().ops_per_rank),
      by_mirror_(memory.shape().ops_per_rank) {
  for (std::uint32_t index = memory.shape().ops_per_rank; index-- > 0;) free_ops_.push_back(index);
  // An earlier process of this rank may have died with them. Its ops are all done.
  holds_extras_ = extra_.state == ExtraBuffers::in_use || extra_.state == ExtraBuffers::recalled;
  let_go_of_extras();
}

// Lending from a huge page is cheaper, but only a rank that moves bulk data should pay for one. Pages can be gathered
// only while none of them is lent.
void OpPool::consider_huge_page(std::size_t bytes) {
  huge_ &= extra_.lendable.load(std::memory_order_relaxed) > 0;
  if (huge_ || (staged_ += bytes) < 8 * kHugePageBytes || by_shard_.total() > 0) return;
  staged_ = 0;
  if (!may_borrow(memory_, kHugePageBytes)) return;
  huge_ = true;
  extra_.lendable = kLendableWords;
  (void)reserve_pages(staging_, kHugePageBytes);
}

// The agent forfeits the page only while an op uses a buffer in it, so nobody can set the flag while this clears it.
void OpPool::renew_lendable_page() {
  const auto words = std::span(free_pages_).first(kLendableWords);
  if (!lendable_.forfeited || std::ranges::count(words, kAllFree) != kLendableWords) return;
  discard_pages(staging_, kHugePageBytes);
  lendable_.forfeited = false;
  extra_.lendable = 0;
  staged_ = 0;
}

// Whether new ops may go beyond the least buffers.
bool OpPool::hold_extras() {
  if (holds_extras_) return extra_.state.load(std::memory_order_relaxed) == ExtraBuffers::in_use;
  return holds_extras_ = extra_.change(ExtraBuffers::idle, ExtraBuffers::in_use);
}

void OpPool::let_go_of_extras() {
  if (ops_in_extras_ > 0 || !std::exchange(holds_extras_, false)) return;
  if (!extra_.change(ExtraBuffers::in_use, ExtraBuffers::idle)) discard_extra_buffers(memory_, local_rank_);
}

bool OpPool::is_extra(std::size_t word) const { return word < kLendableWords || word >= kLendableWords + kLeastWords; }

// The word gets its memory at once, so that whoever asks next finds it taken. A get would touch it only much later.
bool OpPool::borrow(std::size_t word) {
  std::atomic<std::uint32_t>& borrowed = word < kLendableWords ? extra_.lendable : extra_.others;
  const std::size_t index = word < kLendableWords ? word : word - kLendableWords - kLeastWords;
  if (!is_extra(word) || index < borrowed.load(std::memory_order_relaxed)) return true;
  if (!may_borrow(memory_, kMaxPayload) || !reserve_pages(staging_ + word * kMaxPayload, kMaxPayload)) return false;
  borrowed = index + 1;
  return true;
}

std::size_t OpPool::kept_for_the_idle(const OpSlot& slot, const Claim& claim, std::size_t whole) const {
  if (claim.of_shard > 0) return whole / 4;
  if (claim.of_node > 0) return whole / 8;
  const bool needs_no_answer = weight(slot) == least_weight_ || slot.use == OpUse::sealed_get;
  return claim.has_just_answered || needs_no_answer ? 0 : kMaxPayload / kPageBytes + whole / 16;
}

bool OpPool::is_within_share(const OpSlot& slot, const Claim& claim, std::size_t whole, std::size_t free) const {
  const std::size_t for_others = std::max(claim.of_node + claim.of_shard, kept_for_the_idle(slot, claim, whole));
  const std::size_t for_sealed_gets = slot.use == OpUse::sealed_get ? 0 : whole / 16;
  // The least weight in a large pool can exceed all that is left of it when it is cramped.
  const std::size_t need = std::min(weight(slot), whole / kLeastWords);
  return need + (slot.use == OpUse::undo ? 0 : for_others + for_sealed_gets) <= free;
}

std::optional<OpSlot> OpPool::take(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered) {
  OpSlot slot{.pages = bytes <= sizeof(Op::small) ? 0 : std::bit_ceil(std::uint32_t((bytes - 1) / kPageBytes + 1)),
              .shard = shard,
              .node = memory_.entry(owner_of(shard)).home,
              .mirror = kNoNode,
              .use = use};
  const std::uint64_t node_account = account_of(slot.node, use), shard_account = account_of(shard, use);
  const std::size_t need = weight(slot);
  const Claim claim{by_node_.of(node_account), by_shard_.of(shard_account), has_just_answered};
  if (!is_within_share(slot, claim, whole_weight_, free_weight_)) return std::nullopt;
  if (slot.pages > 0) {
    if (use == OpUse::ordinary && !is_unmirrored(shard)) slot.mirror = memory_.entry(shard).mirror;
    const bool has_pages = take_pages(slot, claim);
    let_go_of_extras();
    if (!has_pages) return std::nullopt;
  }
  if (slot.mirror != kNoNode) by_mirror_.add(raw(slot.mirror), 1);
  by_node_.add(node_account, need);
  by_shard_.add(shard_account, need);
  slot.index = free_ops_.back();
  free_ops_.pop_back();
  free_weight_ -= need;
  return slot;
}

// In a cramped pool. A shard that has just answered still waits for its mirror, but only in a write.
std::size_t OpPool::words_kept_from(const OpSlot& slot, const Claim& claim) const {
  const bool is_clear = claim.has_just_answered && claim.of_shard == 0 && by_mirror_.of(raw(slot.mirror)) == 0;
  return is_clear || !needs_sign_of_life(slot.use) ? 0 : weight(slot) == least_weight_ ? 1 : 2;
}

std::optional<std::uint32_t> OpPool::find_pages(const OpSlot& slot, const Claim& claim, bool has_extras) const {
  std::size_t lendable = has_extras && !lendable_.forfeited ? kLendableWords : 0;
  std::size_t end = free_pages_.size() - (claim.of_node > 0);
  const auto next = [&](std::size_t word) { return word == lendable ? kLendableWords : word; };
  if (is_cramped_ || !has_extras) {
    lendable = std::min<std::size_t>(lendable, extra_.lendable);
    end = kLendableWords + kLeastWords + (has_extras ? extra_.others.load() : 0);
    std::size_t whole = 0, free = 0;
    for (std::size_t word = next(0); word < end; word = next(word + 1), whole += 64)
      free += std::popcount(free_pages_[word]);
    const std::size_t kept = words_kept_from(slot, claim);
    const bool is_shared = kept > 0 || !needs_sign_of_life(slot.use);
    if (is_shared && !is_within_share(slot, claim, std::min(whole_weight_, whole), free)) return std::nullopt;
    end -= kept;
  }
  const std::uint64_t aligned = kAllFree / (kAllFree >> (64 - slot.pages));  // Every slot.pages-th bit.
  for (std::size_t word = next(0); word < end; word = next(word + 1)) {
    std::uint64_t starts = free_pages_[word];  // Bits from which `run` pages are free.
    for (std::uint32_t run = 1; run < slot.pages && starts != 0; run *= 2) starts &= starts >> run;
    starts &= aligned;
    if (starts != 0) return word * 64 + std::countr_zero(starts);
  }
  return std::nullopt;
}

bool OpPool::take_pages(OpSlot& slot, const Claim& claim) {
  const bool has_extras = hold_extras();
  if (has_extras) {
    renew_lendable_page();
    consider_huge_page(slot.pages * kPageBytes);
  }
  if ((is_cramped_ || !has_extras) && ++takes_ % kTakesPerLook == 0 && may_borrow(memory_, kMaxPayload)) {
    is_cramped_ = false;
    extra_.change(ExtraBuffers::recalled, ExtraBuffers::in_use);  // Stuck ops have outlasted the need.
  }
  std::optional<std::uint32_t> page = find_pages(slot, claim, has_extras);
  if (page && !borrow(*page / 64)) {
    is_cramped_ = true;
    page = find_pages(slot, claim, has_extras);
  }
  if (!page) return false;
  slot.first_page = *page;
  free_pages_[*page / 64] &= ~page_bits(slot);
  ops_in_extras_ += is_extra(*page / 64);
  return true;
}

void OpPool::give_back(const OpSlot& slot) {
  if (slot.pages > 0) {
    free_pages_[slot.first_page / 64] |= page_bits(slot);
    ops_in_extras_ -= is_extra(slot.first_page / 64);
    let_go_of_extras();
  }
  if (slot.mirror != kNoNode) by_mirror_.remove(raw(slot.mirror), 1);
  free_ops_.push_back(slot.index);
  free_weight_ += weight(slot);
  by_node_.remove(account_of(slot.node, slot.use), weight(slot));
  by_shard_.remove(account_of(slot.shard, slot.use), weight(slot));
}

}  // namespace ferry
