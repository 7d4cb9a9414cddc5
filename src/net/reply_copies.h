// Copies of the few ranges that a lane is asked for again and again, and that do not change meanwhile.
//
// Ranks may store into unsealed memory at any time, so a reply from it is copied, summed, and copied into its socket.
// But if the range still equals a copy that is kept here, that copy is the reply: its checksum is known, and the kernel
// can send it from where it lies. journal/cost-of-an-operation.md has the measurements.
//
// A copy never changes, and its loan is never repaid. All are given up together, and their pages with them.
#pragma once

#include <array>
#include <deque>

#include "base/data/checksum.h"
#include "memory/node/node_file.h"
#include "memory/ops/load_whole.h"
#include "memory/pages/pages.h"
#include "wire/message.h"

namespace ferry {

class ReplyCopies {
 public:
  static constexpr std::size_t kMostBytes = kHugePageBytes;
  static constexpr std::uint32_t kHotAt = 6;         // More requests than for all other ranges of its place.
  static constexpr std::uint32_t kRenewAfter = 8192;  // Requests. So copies that never pay cost next to nothing.

  struct Reply {
    Message message;
    Bytes payload;  // To be lent before the next call.
  };

  explicit ReplyCopies(NodeFile& file) : file_(file), pool_(file.memory(), file.heap()) {}

  // For every message that is about to be sent.
  std::optional<Reply> stand_in_for(const Message& message, Bytes payload) {
    if (payload.size() < kLendFrom || !file_.offset_of(payload.data())) return std::nullopt;
    std::optional<wire::Data> data = message.as<wire::Data>();
    const Payload* copy = data && data->handling().payload_may_change ? equal_to(payload) : nullptr;
    if (copy == nullptr) return std::nullopt;
    data->sealed = true;
    Reply reply{.message = *data, .payload = copy->bytes()};
    reply.message.payload_checksum = copy->checksum();
    return reply;
  }

 private:
  struct Sighting {
    Bytes range;  // Only a name: its segment may be gone.
    std::uint32_t count = 0;
    const Payload* copy = nullptr;
  };
  struct Copy {
    Payload bytes;
    Loan loan;  // After the bytes, so that it ends first.
  };

  // Comparing keeps elements whole where copying does.
  const Payload* equal_to(Bytes range) {
    if (!is_in_words(range.data(), range.size())) return nullptr;
    if (++requests_ >= kRenewAfter && is_full_) start_anew();
    Sighting& seen = sightings_[scramble(std::bit_cast<std::uintptr_t>(range.data())) % sightings_.size()];
    if (seen.range.data() != range.data() || seen.range.size() != range.size()) {
      if (seen.count <= 1)
        seen = {.range = range, .count = 1};
      else
        --seen.count;
      return nullptr;
    }
    seen.count = std::min(seen.count + 1, 2 * kHotAt);
    if (seen.copy == nullptr) return seen.copy = seen.count >= kHotAt ? copy(range) : nullptr;
    if (std::memcmp(range.data(), seen.copy->bytes().data(), range.size()) != 0) seen = {};
    return seen.copy;
  }

  const Payload* copy(Bytes range) {
    const std::size_t room = round_up(range.size(), 64 * KiB);
    is_full_ |= bytes_ + room > kMostBytes;
    if (is_full_) return nullptr;
    Payload payload = Payload::allocate(pool_, range.size());
    is_full_ = payload.page() == nullptr;
    if (is_full_) return nullptr;
    // Lending from small pages would cost as much as it saves.
    if (*file_.offset_of(payload.storage()) % kHugePageBytes == 0) (void)reserve_pages(payload.storage(), kHugePageBytes);
    load_whole(payload.storage(), range.data(), range.size());
    payload.set_checksum(checksum_of(payload.bytes()));
    bytes_ += room;
    Loan loan(*payload.page());
    return &copies_.emplace_back(Copy{.bytes = std::move(payload), .loan = std::move(loan)}).bytes;
  }

  void start_anew() {
    sightings_ = {};
    copies_.clear();
    bytes_ = requests_ = 0;
    is_full_ = false;
  }

  const NodeFile& file_;
  ReceivePool pool_;
  std::deque<Copy> copies_;
  std::array<Sighting, 16> sightings_;
  std::size_t bytes_ = 0, requests_ = 0;
  bool is_full_ = false;
};

}  // namespace ferry
