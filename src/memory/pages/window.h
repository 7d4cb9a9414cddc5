// One process's window on the node's file: it maps a chunk when that is first needed, and only for as long as it is.
//
// So ulimit -v and mlockall see what the process uses, and not the far larger file. A chunk is a huge page, and the
// kernel joins neighbouring ones into one mapping. Thread-safe, and without a lock when nothing has to be mapped.
// Only the constructor throws: a chunk that the heap has no room to note is one that cannot be mapped.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "base/job/ids.h"
#include "memory/pages/address_range.h"

namespace ferry {

class Window {
 public:
  static constexpr std::uint64_t kPieceBytes = 64 * KiB;

  Window(int fd, std::uint64_t file_bytes, AddressRange::Access access = AddressRange::Access::write);  // Throws.
  ~Window();

  std::byte* base() const { return range_.base(); }

  // Both fail if the bytes are not all in the file, or cannot be mapped, and then why_mapping_failed explains.
  // `keep` maps them for good. `borrow` maps them until `give_back` is called for the segment; they are
  // the part of `owner`, which only serves to find them again quickly. The caller will use them up to `reach`.
  [[nodiscard]] bool keep(std::uint64_t offset, std::uint64_t bytes) {
    if (!is_in_file(offset, bytes)) return false;
    if (bytes == 0) return true;
    const bool has_both_ends = is_kept(offset / kHugePageBytes) && is_kept((offset + bytes - 1) / kHugePageBytes);
    return (bytes <= kHugePageBytes && has_both_ends) || keep_slowly(offset, bytes);
  }
  [[nodiscard]] bool borrow(std::uint64_t offset, std::uint64_t bytes, SegmentId segment, Rank owner,
                            std::uint64_t reach) {
    const Borrowed part{chunks_of(offset, bytes), slot_of(segment), owner};
    return recent_entry(part).load(std::memory_order_acquire) == part.word() ||
           borrow_slowly(offset, bytes, segment, owner, reach);
  }
  // For a sparse segment, whose holes mlockall would fill: until `give_back`, only the kPieceBytes before each `reach`
  // are mapped. No use of it may be longer.
  void borrow_in_pieces(SegmentId segment);
  // No thread may be using the segment's memory any more.
  void give_back(SegmentId segment);

  // Drops this process's page tables, so that the kernel does not count the file as its size. The bytes stay, and cost
  // a fault when they are next used. It takes many short steps, of which each returns whether more are left.
  void begin_to_shed() { shed_from_ = 0; }
  bool shed_some();

 private:
  // A program that makes and frees small arrays uses the same few chunks again and again.
  static constexpr std::size_t kIdleChunks = 8;
  static constexpr std::size_t kRecentParts = 8192;

  struct Chunks {
    std::uint64_t first, end;
    auto operator<=>(const Chunks&) const = default;
  };
  struct Borrowed {
    Chunks chunks;
    std::uint32_t slot;
    Rank owner;
    auto operator<=>(const Borrowed&) const = default;
    // Different for other chunks or another slot, since a file has fewer than 2^25 chunks.
    std::uint64_t word() const { return (chunks.first << 25 | chunks.end) * kSegmentSlots + slot; }
  };

  static Chunks chunks_of(std::uint64_t offset, std::uint64_t bytes) {
    return {offset / kHugePageBytes, (offset + bytes + kHugePageBytes - 1) / kHugePageBytes};
  }
  bool is_in_file(std::uint64_t offset, std::uint64_t bytes) const {
    return offset <= file_bytes_ && bytes <= file_bytes_ - offset;
  }
  bool is_kept(std::uint64_t chunk) const {
    return (kept_[chunk / 64].load(std::memory_order_acquire) >> chunk % 64 & 1) != 0;
  }
  // The index does not depend on the chunks, so the processor can fetch the entry while it still waits for those.
  std::atomic<std::uint64_t>& recent_entry(const Borrowed& part) {
    return recent_[(part.slot * 129 + raw(part.owner)) % kRecentParts];
  }

  [[gnu::cold]] bool keep_slowly(std::uint64_t offset, std::uint64_t bytes);
  [[gnu::cold]] bool borrow_slowly(std::uint64_t offset, std::uint64_t bytes, SegmentId segment, Rank owner,
                                   std::uint64_t reach);
  bool acquire(Chunks chunks);
  bool map_missing(Chunks chunks);
  void unmap_idle(std::size_t most);
  void unmap(std::span<std::uint64_t> chunks);

  const std::uint64_t file_bytes_;
  AddressRange range_;
  // These two change only under the mutex. Invariant: the chunks that they name are mapped.
  std::vector<std::atomic<std::uint64_t>> kept_;                   // A bit for each chunk.
  std::array<std::atomic<std::uint64_t>, kRecentParts> recent_{};  // A cache of `borrowed_`, as words.
  std::atomic<std::uint64_t> shed_from_ = UINT64_MAX;              // A chunk.
  std::mutex mutex_;
  std::bitset<kSegmentSlots> in_pieces_;
  std::map<std::uint32_t, std::set<Borrowed>> borrowed_;  // By the segment's slot.
  std::map<std::uint64_t, std::uint32_t> users_;          // Of each mapped chunk. A call of `keep` is a user for ever.
  std::vector<std::uint64_t> idle_;  // The mapped chunks without users, oldest first. It has room for all of `users_`.
};

}  // namespace ferry
