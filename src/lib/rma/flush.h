// Flushes and fences. Thread-safe.
//
// A write's op finishes only once the write is durable. So a flush is nothing but a wait, and sends no message,
// unless a copy of earlier writes has been lost since, or has fallen silent, or it parks late sums (parking.h).
#pragma once

#include "lib/rma/write.h"

namespace ferry {

class Flusher {
 public:
  // Only a collective waits for unseen writes (lib/cover.h).
  enum class Caller : std::uint8_t { program, claim, collective };

  Flusher(const Attachment& attachment, InFlight& in_flight, const AgentRoute& route, Parking& parking,
          DeferredWrites& deferred, const Writer& writer)
      : attachment_(attachment),
        in_flight_(in_flight),
        route_(route),
        parking_(parking),
        deferred_(deferred),
        writer_(writer) {}

  // Waits for the writes issued so far, to one target or to all, and gives the worst that they met.
  // If earlier writes have lost a copy, it waits for the new one, or warns that none can be had. If their last copy
  // goes meanwhile, and a flush has covered them before, it says so only to the program.
  // Later flushes give the same, until the caller has them forget what it has `found`.
  Status flush(std::optional<Rank> target, Caller caller, WriteErrors::Found& found);
  // For a call whose status is about to tell the program.
  void forget(std::optional<Rank> target, const WriteErrors::Found& found);
  // Both at once. A claim keeps what it finds for the end of its pool, so it leaves errors for flushes to tell as well.
  Status flush(std::optional<Rank> target, Caller caller = Caller::program);
  // Waits as a collective's fence does, but leaves what the writes met for a flush to report.
  Status settle();
  // How many writes have left the range of an exact sum so far, whichever flush has reported them.
  std::uint64_t inexact_sums() const { return in_flight_.write_errors().inexact_sums(); }
  bool has_ever_written(ShardId shard) const;
  // Keeps a status that the caller could not report for the next flush that covers the shard.
  void report_later(ShardId shard, Status status);

 private:
  bool has_nothing_to_cover() const;
  Status settle(Lock& lock, std::optional<Rank> target, Caller caller);
  Status check_copies(Lock& lock, std::optional<Rank> target, bool reports_old_loss, bool& has_asked);
  Status ask_for_two_copies(Lock& lock, ShardId shard, ShardId destination, bool reports_loss);
  Status wait_for_right_to_confirm();
  Status wait_for_writes(Lock& lock, std::optional<Rank> target, Caller caller);

  const Attachment& attachment_;
  InFlight& in_flight_;
  const AgentRoute& route_;
  Parking& parking_;
  DeferredWrites& deferred_;
  const Writer& writer_;
  // The flushes that have found writes done, and how many of those came before a moment with the right to confirm.
  std::atomic<std::uint64_t> coverings_ = 0, confirmed_coverings_ = 0;
};

}  // namespace ferry
