#include "lib/node/op_pool.h"

#include "memory/pages/pages.h"

namespace ferry {
namespace {

static_assert(kMaxPayload == 64 * kPageBytes, "a buffer lies within one word of the bitmap");
constexpr std::size_t kLendableWords = kHugePageBytes / kMaxPayload;
constexpr std::uint64_t kAllFree = ~std::uint64_t{0};

std::uint64_t page_bits(const OpSlot& slot) { return ~std::uint64_t{0} >> (64 - slot.pages) << slot.first_page % 64; }

template <class Id>
std::uint64_t account_of(Id id, OpUse use) {
  return std::uint64_t{raw(id)} << 1 | (use == OpUse::sealed_get);
}

}  // namespace

OpPool::OpPool(const NodeMemory& memory, std::uint32_t local_rank)
    : memory_(memory),
      ops_(memory.ops(local_rank)),
      staging_(memory.at(memory.staging(local_rank))),
      lendable_(memory.local_rank(local_rank).first_staging_page),
      used_pages_(memory.local_rank(local_rank).staging_pages),
      free_pages_(kLendableWords + memory.shape().staging_bytes / kMaxPayload, kAllFree),
      whole_weight_(memory.shape().staging_bytes / kMaxPayload * 64),
      free_weight_(whole_weight_),
      least_weight_(round_up(free_weight_, memory.shape().ops_per_rank) / memory.shape().ops_per_rank),
      kept_for_sealed_gets_(free_weight_ / 16),
      by_shard_(memory.shape().ops_per_rank),
      by_node_(memory.shape().ops_per_rank) {
  for (std::uint32_t index = memory.shape().ops_per_rank; index-- > 0;) free_ops_.push_back(index);
}

// Lending from a huge page is cheaper, but only a rank that moves bulk data should pay for one. Pages can be gathered
// only while none of them is lent.
void OpPool::consider_huge_page(std::size_t bytes) {
  if (huge_ || (staged_ += bytes) < 8 * kHugePageBytes || by_shard_.total() > 0) return;
  huge_ = true;
  (void)reserve_pages(staging_, kHugePageBytes);
  note_use(kHugePageBytes / kPageBytes);
}

// The lowest free pages go first, so nearly all below the highest have been used too.
void OpPool::note_use(std::uint32_t pages) {
  if (pages > used_pages_.load(std::memory_order_relaxed)) used_pages_.store(pages, std::memory_order_relaxed);
}

// The agent forfeits the page only while an op uses a buffer in it, so nobody can set the flag while this clears it.
void OpPool::renew_lendable_page() {
  const auto words = std::span(free_pages_).first(kLendableWords);
  if (!lendable_.forfeited || std::ranges::count(words, kAllFree) != kLendableWords) return;
  discard_pages(staging_, kHugePageBytes);
  lendable_.forfeited = false;
  huge_ = false;
  staged_ = 0;
}

std::size_t OpPool::kept_for_the_idle(const OpSlot& slot, std::size_t of_node, std::size_t of_shard,
                                      bool has_just_answered) const {
  if (of_shard > 0) return whole_weight_ / 4;
  if (of_node > 0) return whole_weight_ / 8;
  const bool needs_no_answer = weight(slot) == least_weight_ || slot.use == OpUse::sealed_get;
  return has_just_answered || needs_no_answer ? 0 : kMaxPayload / kPageBytes + whole_weight_ / 16;
}

std::optional<OpSlot> OpPool::take(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered) {
  renew_lendable_page();
  consider_huge_page(bytes);
  OpSlot slot{.pages = bytes <= sizeof(Op::small) ? 0 : std::bit_ceil(std::uint32_t((bytes - 1) / kPageBytes + 1)),
              .shard = shard,
              .node = memory_.entry(owner_of(shard)).home,
              .use = use};
  const std::uint64_t node_account = account_of(slot.node, use), shard_account = account_of(shard, use);
  const std::size_t need = weight(slot), of_node = by_node_.of(node_account), of_shard = by_shard_.of(shard_account);
  const std::size_t for_the_idle = kept_for_the_idle(slot, of_node, of_shard, has_just_answered);
  const std::size_t kept = use == OpUse::sealed_get ? 0 : kept_for_sealed_gets_;
  const std::size_t slack = use == OpUse::undo ? 0 : std::max(of_node + of_shard, for_the_idle) + kept;
  if (need + slack > free_weight_) return std::nullopt;
  if (slot.pages > 0 && !take_pages(slot, free_pages_.size() - (of_node > 0))) return std::nullopt;
  by_node_.add(node_account, need);
  by_shard_.add(shard_account, need);
  slot.index = free_ops_.back();
  free_ops_.pop_back();
  free_weight_ -= need;
  return slot;
}

bool OpPool::take_pages(OpSlot& slot, std::size_t words) {
  const std::uint64_t aligned = kAllFree / (kAllFree >> (64 - slot.pages));  // Every slot.pages-th bit.
  for (std::size_t word = lendable_.forfeited ? kLendableWords : 0; word < words; ++word) {
    std::uint64_t starts = free_pages_[word];  // Bits from which `run` pages are free.
    for (std::uint32_t run = 1; run < slot.pages && starts != 0; run *= 2) starts &= starts >> run;
    starts &= aligned;
    if (starts == 0) continue;
    slot.first_page = word * 64 + std::countr_zero(starts);
    free_pages_[word] &= ~page_bits(slot);
    note_use(slot.first_page + slot.pages);
    return true;
  }
  return false;
}

void OpPool::give_back(const OpSlot& slot) {
  if (slot.pages > 0) free_pages_[slot.first_page / 64] |= page_bits(slot);
  free_ops_.push_back(slot.index);
  free_weight_ += weight(slot);
  by_node_.remove(account_of(slot.node, slot.use), weight(slot));
  by_shard_.remove(account_of(slot.shard, slot.use), weight(slot));
}

}  // namespace ferry
