#include "memory/node/heap.h"

#include <thread>

#include "base/debug/check.h"
#include "memory/node/surplus.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSweepBytes = 4 * MiB;
constexpr std::uint64_t kCheckEvery = 16 * MiB;  // Asking the kernel what is spare costs tens of microseconds.

std::uint64_t alignment_for(std::uint64_t bytes) { return bytes >= kHugePageBytes ? kHugePageBytes : kPageBytes; }

// The kernel's figure never stands still. Rounding it keeps a full node from reporting every flicker.
std::uint64_t unpromised(std::uint64_t spare, std::uint64_t promised) {
  spare -= spare % kCheckEvery;
  return spare - std::min(spare, promised);
}

}  // namespace

Heap::Heap(const NodeMemory& memory, std::uint64_t limit)
    : memory_(memory),
      promised_(memory.header().promised),
      free_(raw(memory.heap()), memory.shape().heap_bytes),
      allowance_(memory.header().allowance) {
  allowance_.set(limit);
}

Place Heap::allocate(std::uint64_t bytes, Room& earmarked) {
  bytes = round_up(bytes, kPageBytes);
  if (const Place warm = earmarked.allowance == 0 ? warm_.take(bytes) : Place{}; warm != Place{}) return warm;
  std::unique_lock lock(mutex_);
  const std::uint64_t prepaid = std::min(bytes, earmarked.allowance);
  earmarked.allowance -= prepaid;
  allowance_ += prepaid;
  if (bytes > allowance_.get()) return {};
  use_allowance(bytes);
  lock.unlock();
  const Place place = take(bytes);
  lock.lock();
  if (place == Place{}) allowance_ += bytes;
  return place;
}

Place Heap::overdraw(std::uint64_t bytes) {
  bytes = round_up(bytes, kPageBytes);
  std::unique_lock lock(mutex_);
  if (overdrawn_ + bytes > memory_.shape().local_ranks * kOverdraftPerRank) return {};
  overdrawn_ += bytes;
  lock.unlock();
  Room loan{.allowance = bytes};
  return allocate(bytes, loan);
}

// A heap that a ulimit has made small has no room for gaps. So it waits for the lowest place that fits, which sweeping
// reaches first, and its layout does not depend on how far that had come.
Place Heap::take(std::uint64_t bytes) {
  const bool is_cramped = memory_.shape().cramped_by != 0;
  std::unique_lock lock(mutex_);
  auto start = free_.take(bytes, alignment_for(bytes));
  while (!unswept_.empty() && (!start || (is_cramped && *unswept_.begin() < *start))) {
    if (start) free_.give(*start, bytes);
    lock.unlock();
    if (!sweep_garbage()) std::this_thread::yield();  // Another thread has the last part.
    lock.lock();
    start = free_.take(bytes, alignment_for(bytes));
  }
  if (!start) start = free_.take(bytes, kPageBytes);
  if (!start) return {};
  lock.unlock();
  if (memory_.keep(Place{*start}, bytes)) return Place{*start};
  lock.lock();
  free_.give(*start, bytes);
  return {};
}

bool Heap::reserve(Place place, std::uint64_t bytes, Room& earmarked) {
  const std::uint64_t prepaid = std::min(bytes, earmarked.spare);
  earmarked.spare -= prepaid;
  promised_ -= prepaid;
  // The kernel does not know yet of what other lanes are about to take.
  const std::uint64_t being_taken = being_taken_ += bytes;
  // The nodes of a machine share what may be taken unchecked, except for a copy that was accepted.
  const std::uint64_t ours = memory_.shape().local_ranks, all = std::max(ours, memory_.header().ranks_on_machine.get());
  const bool is_unchecked = (unchecked_ += bytes) >= (prepaid > 0 ? kCheckEvery : kCheckEvery * ours / all);
  // What is promised stays free. So a copy that was accepted needs only its own bytes, even if they are the last.
  const bool fits = !is_unchecked || can_spare(std::max(being_taken, kCheckEvery) + promised_, bytes) ||
                    spare_with_surplus(memory_) >= being_taken + promised_ ||  // The next step is then checked too.
                    (prepaid == bytes && spare_for_copies(memory_) >= being_taken);
  const bool is_reserved = fits && reserve_pages_in_parallel(memory_.at(place), bytes);
  taken_ += bytes;
  being_taken_ -= bytes;
  return is_reserved;
}

// Surplus goes back at least as fast as its room is taken.
bool Heap::can_spare(std::uint64_t bytes, std::uint64_t at_once) {
  if (spare_beside_queues(memory_) < bytes) {
    recall_surplus(memory_);
    for (std::uint64_t freed = 0; freed < at_once + kCheckEvery && give_back_some(memory_);) freed += kHugePageBytes;
    if (spare_with_surplus(memory_) < bytes) {
      const std::lock_guard lock(mutex_);
      if (shelf_.empty()) return false;
      clear_shelf();
    }
  }
  unchecked_ = 0;
  return true;
}

void Heap::release(Place place, std::uint64_t bytes, bool is_backed) {
  if (warm_.keep(place, round_up(bytes, kPageBytes), is_backed)) return;
  release_metadata(place, bytes);
  const std::lock_guard lock(mutex_);
  const std::uint64_t repaid = std::min(overdrawn_, round_up(bytes, kPageBytes));
  overdrawn_ -= repaid;
  allowance_ += round_up(bytes, kPageBytes) - repaid;
}

std::uint64_t Heap::shelve(Place place, std::uint64_t bytes, bool is_scrap) {
  bytes = round_up(bytes, kPageBytes);
  const std::lock_guard lock(mutex_);
  allowance_ += bytes;
  shelved_ += bytes;
  shelf_[++tickets_] = {raw(place), bytes, is_scrap};
  if (memory_.shape().cramped_by != 0) clear_shelf();  // Addresses are short too.
  return tickets_;
}

bool Heap::unshelve(std::uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  const auto entry = shelf_.extract(ticket);
  if (!entry) return false;
  shelved_ -= entry.mapped().bytes;
  use_allowance(entry.mapped().bytes);
  return true;
}

void Heap::discard(std::uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  const auto entry = shelf_.extract(ticket);
  if (!entry) return;
  shelved_ -= entry.mapped().bytes;
  add_garbage(entry.mapped());
}

// The mutex keeps the block on the shelf. Both ranges have memory, and the caller keeps them short.
void Heap::read_shelved(std::uint64_t ticket, std::uint64_t offset, MutableBytes to) {
  const std::lock_guard lock(mutex_);
  const auto entry = shelf_.find(ticket);
  if (entry == shelf_.end()) return;
  FERRY_CHECK(offset + to.size() <= entry->second.bytes);
  std::memcpy(to.data(), memory_.at(Place{entry->second.start + offset}), to.size());
}

void Heap::use_allowance(std::uint64_t bytes) {
  allowance_.set(allowance_.get() - bytes);
  if (allowance_.get() < shelved_) clear_scraps();
  if (allowance_.get() < shelved_) clear_shelf();
}

void Heap::clear_shelf() {
  for (const auto& [ticket, block] : shelf_) add_garbage(block);
  shelf_.clear();
  shelved_ = 0;
}

std::uint64_t Heap::clear_scraps() {
  const std::uint64_t before = shelved_;
  std::erase_if(shelf_, [this](const auto& entry) {
    if (!entry.second.is_scrap) return false;
    shelved_ -= entry.second.bytes;
    add_garbage(entry.second);
    return true;
  });
  return before - shelved_;
}

bool Heap::earmark(std::uint64_t bytes, Room& earmarked) {
  const std::uint64_t spare = spare_for_copies(memory_);
  const std::lock_guard lock(mutex_);
  if (bytes > allowance_.get() || bytes > unpromised(spare + shelved_, promised_)) return false;
  if (bytes > unpromised(spare, promised_) && bytes > unpromised(spare + clear_scraps(), promised_)) clear_shelf();
  use_allowance(bytes);
  promised_ += bytes;
  earmarked.allowance += bytes;
  earmarked.spare += bytes;
  return true;
}

void Heap::give_back(Room& earmarked) {
  const std::lock_guard lock(mutex_);
  allowance_ += earmarked.allowance;
  FERRY_CHECK(promised_ >= earmarked.spare);
  promised_ -= earmarked.spare;
  earmarked = {};
}

Room Heap::room() const { return {allowance_.get(), unpromised(spare_for_copies(memory_) + shelved_, promised_)}; }

Place Heap::allocate_metadata(std::uint64_t bytes) { return take(round_up(bytes, kPageBytes)); }

void Heap::release_metadata(Place place, std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  add_garbage({raw(place), round_up(bytes, kPageBytes)});
}

Place Heap::allocate_receiving_page() {
  const bool is_allowed = (receiving_ += kHugePageBytes) <= memory_.shape().receiving_bytes();
  const Place place = is_allowed ? take(kHugePageBytes) : Place{};
  if (place != Place{} && raw(place) % kHugePageBytes == 0) return place;
  if (place != Place{}) release_metadata(place, kHugePageBytes);  // A heap that is nearly full gives what it has.
  receiving_ -= kHugePageBytes;
  return {};
}

void Heap::release_receiving_page(Place place) {
  release_metadata(place, kHugePageBytes);
  receiving_ -= kHugePageBytes;
}

void Heap::add_garbage(const Block& block) {
  garbage_[block.start] = block.bytes;
  unswept_.insert(block.start);
  has_garbage_ = true;
}

bool Heap::sweep() {
  const bool owes = owes_memory(memory_);  // Asked first, or a recall could end without the warm blocks.
  if (memory_.header().is_recalled.load(std::memory_order_relaxed)) warm_.discard_all();
  return sweep_garbage() || (owes && give_back_some(memory_)) || memory_.shed_some();
}

bool Heap::sweep_garbage() {
  if (!has_garbage_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_);
  if (garbage_.empty()) return false;
  const auto [start, bytes] = *garbage_.begin();
  const Block part{start, std::min(bytes, kSweepBytes)};
  garbage_.erase(start);
  if (part.bytes < bytes) {
    garbage_[start + part.bytes] = bytes - part.bytes;
    unswept_.insert(start + part.bytes);
  }
  has_garbage_ = !garbage_.empty();
  lock.unlock();
  discard_pages(memory_.at(Place{part.start}), part.bytes);
  lock.lock();
  free_.give(part.start, part.bytes);
  unswept_.erase(part.start);
  return has_garbage_;
}

Gate* Heap::allocate_gate() {
  std::unique_lock lock(mutex_);
  if (spare_gates_.empty()) {
    lock.unlock();
    const Place place = allocate_metadata(sizeof(Gate));
    lock.lock();
    return place == Place{} ? nullptr : gates_.emplace_back(memory_.at<Gate>(place));
  }
  Gate* const gate = spare_gates_.back();
  spare_gates_.pop_back();
  return gate;
}

void Heap::release(Gate& gate) {
  const std::lock_guard lock(mutex_);
  spare_gates_.push_back(&gate);
}

void Heap::unlock_gates(Holder holder) {
  const std::lock_guard lock(mutex_);
  for (Gate* gate : gates_) gate->unlock(gate->held_by(holder));
}

}  // namespace ferry
