// Direct loads and stores, between ferry_access_begin and ferry_access_end. Thread-safe.
//
// An access in place holds no lock. It only names its gate in the rank's LocalRank record, which keeps that copy's
// memory from being reused, and tells the agent what is damaged if the rank dies.
#pragma once

#include <map>

#include "lib/rma/rma.h"

namespace ferry {

class Accesses {
 public:
  Accesses(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {}

  Status begin(const Target& target, std::size_t offset, std::size_t bytes, ferry_access mode, void** pointer);
  Status end(void* pointer);
  // Whether the caller's side of the patch may be some of the very bytes that it names in the target.
  bool may_overlap(const Target& target, const Patch& patch);
  bool is_writing(SegmentId segment);

 private:
  using Hold = std::atomic<std::uint64_t>;
  struct Access {
    Target target;
    SegmentId segment;
    std::size_t offset, bytes;
    ferry_access mode;
    Hold* hold = nullptr;
    std::unique_ptr<void, void (*)(void*)> copy{nullptr, std::free};

    bool writes_in_place() const { return hold != nullptr && mode == FERRY_WRITE; }
  };
  std::byte* open_in_place(Access& access);
  Status put_back(const Access& access, void* pointer);

  const Attachment& attachment_;
  Rma& rma_;
  std::mutex mutex_;
  std::multimap<void*, Access> open_;
  std::atomic<std::uint32_t> holds_ = 0;  // Open accesses that have a hold.
};

}  // namespace ferry
