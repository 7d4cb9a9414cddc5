// Copies of the few ranges that a lane is asked for again and again, and that do not change meanwhile.
//
// Ranks may store into unsealed memory at any time, so a reply from it is copied, summed, and copied into its socket.
// But if the range still equals a copy that is kept here, that copy is the reply: its checksum is known, and the kernel
// can send it from where it lies. journal/cost-of-an-operation.md has the measurements.
//
// Invariant: no byte of a copy ever changes, since the network may read it at any later time. The copies fill one huge
// page, which is then given up whole, as after a loan that was never repaid (memory/node/loan.h).
//
// The page is borrowed (memory/node/surplus.h). A lane can miss a recall, so the page also goes back when it is old.
#pragma once

#include <array>
#include <cstring>
#include <optional>

#include "base/data/checksum.h"
#include "memory/node/node_file.h"
#include "memory/node/surplus.h"
#include "memory/ops/load_whole.h"
#include "memory/pages/pages.h"
#include "wire/message.h"
#include "wire/payload.h"

namespace ferry {

class ReplyCopies {
 public:
  static constexpr std::uint32_t kHotAt = 6;  // More requests than for all other ranges that share its sighting.
  static constexpr std::uint64_t kRequestsPerPage = 4096;  // At least. So copies that never pay cost next to nothing.
  static constexpr Duration kLifeOfAPage = 2s;
  static constexpr std::size_t kLargest = 128 * KiB;  // Larger ones lose by it (journal/plain-transfers.md).

  struct Reply {
    Message message;
    Bytes payload;  // To be lent before the next call.
  };

  explicit ReplyCopies(NodeFile& file) : file_(file), pool_(file.memory(), file.heap()) {}

  // For every message that is about to be sent.
  std::optional<Reply> stand_in_for(const Message& message, Bytes payload) {
    if (payload.size() < kLendFrom) return std::nullopt;
    std::optional<wire::Data> data = message.as<wire::Data>();
    if (!data || !data->handling().payload_may_change || !file_.offset_of(payload.data())) return std::nullopt;
    const Payload copy = copy_of(payload);
    if (copy.bytes().empty()) return std::nullopt;
    data->sealed = true;
    Reply reply{.message = *data, .payload = copy.bytes()};
    reply.message.payload_checksum = copy.checksum();
    return reply;
  }

  // As Outbox::kept_copy_of.
  Payload copy_of(Bytes range) {
    const bool can_be_kept =
        range.size() >= kLendFrom && range.size() <= kLargest && is_in_words(range.data(), range.size());
    const Sighting* const seen = can_be_kept ? copy_equal_to(range) : nullptr;
    if (seen == nullptr) return {};
    Payload copy(Bytes(seen->copy, range.size()));
    copy.set_checksum(seen->checksum);
    return copy;
  }

  // After each turn, and at next_tidy. Returns whether the heap has got the page back, and should be swept.
  bool tidy() {
    if (!page_ || (!file_.memory().header().is_recalled && Clock::now() < old_at_)) return false;
    give_up_page();
    return true;
  }
  Instant next_tidy() const { return page_ ? old_at_ : kNever; }

 private:
  struct Sighting {
    Bytes range;  // Only a name: its segment may be gone.
    std::uint32_t count = 0;
    const std::byte* copy = nullptr;
    std::uint64_t checksum = 0;
  };

  // Comparing aligned words keeps each of them whole, as copying them does.
  const Sighting* copy_equal_to(Bytes range) {
    ++requests_;
    Sighting& seen = sightings_[scramble(reinterpret_cast<std::uintptr_t>(range.data())) % sightings_.size()];
    if (seen.range.data() != range.data() || seen.range.size() != range.size()) {
      if (seen.count <= 1)
        seen = {.range = range, .count = 1};
      else
        --seen.count;
      return nullptr;
    }
    seen.count = std::min(seen.count + 1, 2 * kHotAt);
    if (seen.copy != nullptr && std::memcmp(range.data(), seen.copy, range.size()) != 0) seen = {};
    if (seen.copy == nullptr && seen.count >= kHotAt) make_copy(seen);
    return seen.copy != nullptr ? &seen : nullptr;
  }

  void make_copy(Sighting& seen) {
    const std::size_t bytes = seen.range.size();
    if (room_.size() < bytes && requests_ >= next_page_at_) replace_page();
    if (room_.size() < bytes) return;
    load_whole(room_.data(), seen.range.data(), bytes);
    seen.copy = room_.data();
    seen.checksum = checksum_of(room_.first(bytes));
    room_ = room_.subspan(round_up(bytes, kPageBytes));
  }

  void give_up_page() {
    for (Sighting& seen : sightings_) seen.copy = nullptr;
    room_ = {};
    if (const auto old = std::exchange(page_, std::nullopt)) {
      old->page->forfeited = true;
      pool_.give_back(*old);
    }
  }

  void replace_page() {
    give_up_page();
    next_page_at_ = requests_ + kRequestsPerPage;
    old_at_ = Clock::now() + kLifeOfAPage;
    if (may_borrow(file_.memory(), kHugePageBytes)) page_ = pool_.take(kHugePageBytes);
    if (page_ && reserve_pages(page_->start, kHugePageBytes)) room_ = MutableBytes(page_->start, kHugePageBytes);
  }

  NodeFile& file_;
  ReceivePool pool_;
  std::optional<ReceivePool::Buffer> page_;
  MutableBytes room_;  // What is left of it.
  Instant old_at_;
  std::array<Sighting, 16> sightings_;
  std::uint64_t requests_ = 0, next_page_at_ = 0;
};

}  // namespace ferry
