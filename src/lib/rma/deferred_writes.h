// The rest of each write that timed out after its first piece was accepted, with a copy of its bytes. Thread-safe.
//
// A write is accepted whole or not at all, and its call must return in time with the caller's buffer free. Both can
// hold only if the copy cannot fail, so the room for it is reserved before the first piece is issued.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "lib/rma/piece_writer.h"
#include "lib/rma/spill.h"

namespace ferry {

class DeferredWrites {
  struct Entry;

 public:
  DeferredWrites(const Attachment& attachment, PieceWriter& pieces) : attachment_(attachment), pieces_(pieces) {}

  static std::uint64_t room_for(const Patch& patch);
  static std::uint64_t room_for_fill(std::uint64_t bytes);

  // Room for all of one write. What has been deferred joins the queue when this is destroyed.
  class Reservation {
   public:
    // The pieces for each of its destinations come together. Throws std::bad_alloc.
    Reservation(DeferredWrites& deferred, std::uint64_t room, std::size_t destinations = 1);
    Reservation(const Reservation&) = delete;
    ~Reservation();
    void defer(const Write& write, const Piece& piece);  // Cannot fail.

   private:
    DeferredWrites& deferred_;
    std::list<Entry> entry_;  // One for each destination, the current one first. Moving them allocates nothing.
  };

  bool is_empty() const { return size_ == 0; }
  // Every get and write begins with this, since none may pass a deferred write to the same target.
  Status admit(ShardId shard) {
    if (attachment_.is_lost(shard))
      return explain_if_possible(FERRY_ERR_LOST, [&] { return attachment_.describe(shard); });
    return is_empty() ? FERRY_OK : issue(owner_of(shard));
  }
  // Issues what was deferred for one target, or for all. Gives FERRY_ERR_UNREACHABLE if that is still stuck.
  Status issue(std::optional<Rank> target);

 private:
  struct Entry {
    explicit Entry(std::shared_ptr<Spill> spill) : copy(std::move(spill)) {}
    std::shared_ptr<Spill> copy;  // Of all of its write.
    ShardId destination{};
    std::uint64_t issued = 0;  // The position of the next piece.
    std::uint64_t end = 0;     // And the one after its last.
    std::uint64_t piece = 0;   // A number that no other piece has had.
    bool taken = false;        // A thread is issuing that piece.
  };
  Status issue_next(Entry& entry);

  const Attachment& attachment_;
  PieceWriter& pieces_;
  std::mutex mutex_;  // Never held while waiting, or one stuck target would hold up all others.
  std::condition_variable changed_;
  std::list<Entry> entries_;
  std::list<Entry> spares_;  // Reserved and never filled. They spare most writes a system call.
  std::uint64_t last_piece_ = 0;
  std::atomic<std::size_t> size_ = 0;
};

}  // namespace ferry
