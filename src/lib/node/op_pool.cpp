#include "lib/node/op_pool.h"

#include <new>

#include "memory/pages/pages.h"

namespace ferry {
namespace {

static_assert(kMaxPayload == 64 * kPageBytes, "a buffer lies within one word of the bitmap");
constexpr std::size_t kLendableWords = kHugePageBytes / kMaxPayload;
constexpr std::uint64_t kAllFree = ~std::uint64_t{0};
constexpr std::size_t kLeastWords = MiB / kMaxPayload;  // The least pool that works. It needs no grant.
constexpr std::size_t kRefusalsPerLook = 256, kRefusalsPerStretch = 8;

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
      free_pages_(kLendableWords + memory.shape().staging_bytes / kMaxPayload, kAllFree),
      whole_weight_(memory.shape().staging_bytes / kMaxPayload * 64),
      free_weight_(whole_weight_),
      least_weight_(round_up(free_weight_, memory.shape().ops_per_rank) / memory.shape().ops_per_rank),
      by_shard_(memory.shape().ops_per_rank),
      by_node_(memory.shape().ops_per_rank) {
  for (std::uint32_t index = memory.shape().ops_per_rank; index-- > 0;) free_ops_.push_back(index);
}

// Lending from a huge page is cheaper, but only a rank that moves bulk data should pay for one. Pages can be gathered
// only while none of them is lent.
void OpPool::consider_huge_page(std::size_t bytes) {
  if (huge_ || (staged_ += bytes) < 8 * kHugePageBytes || by_shard_.total() > 0) return;
  staged_ = 0;
  if (!machine_has_room()) return;
  huge_ = true;
  granted_lendable_ = kLendableWords;
  (void)reserve_pages(staging_, kHugePageBytes);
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

// All ranks of the machine may ask at once, and each may then take a huge page. As much again stays free.
bool OpPool::machine_has_room() const try {
  return spare_memory() > memory_.header().ranks_on_machine.get() * 2 * kHugePageBytes;
} catch (const std::bad_alloc&) {
  return false;
}

// Among healthy nodes room soon comes back. If none does, stuck ops hold it, and may do so until an expulsion.
void OpPool::consider_stretch() try {
  if (++refusals_in_need_ % kRefusalsPerStretch != 0) return;
  if (spare_memory_in_need() > memory_.header().ranks_on_machine.get() * kMaxPayload) ++ungranted_words_;
} catch (const std::bad_alloc&) {
}

// The word gets its memory at once, so that whoever asks next finds it taken. A get would touch it only much later.
bool OpPool::grant(std::size_t word) {
  std::size_t& granted = word < kLendableWords ? granted_lendable_ : granted_others_;
  const std::size_t index = word < kLendableWords ? word : word - kLendableWords;
  if (index < granted) return true;
  if (!machine_has_room()) return false;
  (void)reserve_pages(staging_ + word * kMaxPayload, kMaxPayload);
  granted = index + 1;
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
  return weight(slot) + (slot.use == OpUse::undo ? 0 : for_others + for_sealed_gets) <= free;
}

std::optional<OpSlot> OpPool::take(ShardId shard, std::size_t bytes, OpUse use, bool has_just_answered) {
  renew_lendable_page();
  consider_huge_page(bytes);
  OpSlot slot{.pages = bytes <= sizeof(Op::small) ? 0 : std::bit_ceil(std::uint32_t((bytes - 1) / kPageBytes + 1)),
              .shard = shard,
              .node = memory_.entry(owner_of(shard)).home,
              .use = use};
  const std::uint64_t node_account = account_of(slot.node, use), shard_account = account_of(shard, use);
  const std::size_t need = weight(slot);
  const Claim claim{by_node_.of(node_account), by_shard_.of(shard_account), has_just_answered};
  if (!is_within_share(slot, claim, whole_weight_, free_weight_)) return std::nullopt;
  if (slot.pages > 0 && !take_pages(slot, claim)) return std::nullopt;
  by_node_.add(node_account, need);
  by_shard_.add(shard_account, need);
  slot.index = free_ops_.back();
  free_ops_.pop_back();
  free_weight_ -= need;
  return slot;
}

std::optional<std::uint32_t> OpPool::find_pages(const OpSlot& slot, const Claim& claim) const {
  const std::size_t first = lendable_.forfeited ? kLendableWords : 0;
  std::size_t end = free_pages_.size();
  if (is_cramped_) {
    end = std::min(end, (first == 0 ? granted_lendable_ : first) + granted_others_ + ungranted_words_);
    std::size_t free = 0;
    for (std::size_t word = first; word < end; ++word) free += std::popcount(free_pages_[word]);
    if (!is_within_share(slot, claim, std::min(whole_weight_, (end - first) * 64), free)) return std::nullopt;
  }
  const std::uint64_t aligned = kAllFree / (kAllFree >> (64 - slot.pages));  // Every slot.pages-th bit.
  for (std::size_t word = first; word < end - (claim.of_node > 0); ++word) {
    std::uint64_t starts = free_pages_[word];  // Bits from which `run` pages are free.
    for (std::uint32_t run = 1; run < slot.pages && starts != 0; run *= 2) starts &= starts >> run;
    starts &= aligned;
    if (starts != 0) return word * 64 + std::countr_zero(starts);
  }
  return std::nullopt;
}

bool OpPool::take_pages(OpSlot& slot, const Claim& claim) {
  std::optional<std::uint32_t> page = find_pages(slot, claim);
  if (page && !is_cramped_ && !grant(*page / 64)) {
    is_cramped_ = true;
    ungranted_words_ = kLeastWords;
    page = find_pages(slot, claim);
  }
  const bool is_in_need = claim.of_shard == 0 && (claim.has_just_answered || slot.use == OpUse::sealed_get);
  if (!page) {
    if (is_cramped_ && is_in_need) consider_stretch();
    if (is_cramped_ && ++refusals_ % kRefusalsPerLook == 0) is_cramped_ = !machine_has_room();
    return false;
  }
  if (is_in_need) refusals_in_need_ = 0;
  slot.first_page = *page;
  free_pages_[*page / 64] &= ~page_bits(slot);
  return true;
}

void OpPool::give_back(const OpSlot& slot) {
  if (slot.pages > 0) free_pages_[slot.first_page / 64] |= page_bits(slot);
  free_ops_.push_back(slot.index);
  free_weight_ += weight(slot);
  by_node_.remove(account_of(slot.node, slot.use), weight(slot));
  by_shard_.remove(account_of(slot.shard, slot.use), weight(slot));
}

}  // namespace ferry
