// Flushes and fences. Thread-safe.
//
// A write's op finishes only once the write is durable. So a flush is nothing but a wait, and sends no message.
#pragma once

#include "lib/rma/write.h"

namespace ferry {

class Flusher {
 public:
  Flusher(const Attachment& attachment, InFlight& in_flight, DeferredWrites& deferred, const Writer& writer)
      : attachment_(attachment), in_flight_(in_flight), deferred_(deferred), writer_(writer) {}

  // Waits for the writes issued so far, to one target or to all, and gives the worst that they met.
  Status flush(std::optional<Rank> target);
  // The same, but it goes on warning for as long as earlier writes may have no mirror.
  Status flush_and_check_mirrors(std::optional<Rank> target);
  // Waits as a fence does, but leaves what the writes met for a flush to report.
  Status settle();
  // How many writes have left the range of an exact sum so far, whichever flush has reported them.
  std::uint64_t inexact_sums() const { return in_flight_.write_errors().inexact_sums(); }
  // Keeps a status that the caller could not report for the next flush that covers the shard.
  void report_later(ShardId shard, Status status);

 private:
  Status settle(Lock& lock, std::optional<Rank> target);
  Status wait_for_writes(Lock& lock, std::optional<Rank> target);

  const Attachment& attachment_;
  InFlight& in_flight_;
  DeferredWrites& deferred_;
  const Writer& writer_;
};

}  // namespace ferry
