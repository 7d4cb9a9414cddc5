// Lets a fence in a pool return without its late sums. It puts a copy of them into mirrored memory whose holders are
// quick, and the writes themselves stay on their way. The copy is read only if this rank dies (lib/tasks/replay.h).
// Without room the fence simply waits. journal/parking.md has the reasoning. InFlight's lock guards it.
//
// Invariant: a parcel has every unfinished sum that its fence covers, unless a durable parcel has that already. So
// whichever parcels arrive, they and the tallies leave no gap in what a task has sent to a shard.
// Invariant: a parcel keeps its place until all its sums are durable at their targets.
#pragma once

#include <functional>
#include <list>

#include "base/time/response_time.h"
#include "lib/completion/requests.h"
#include "lib/rma/parcel.h"
#include "lib/routes/via_agent.h"

namespace ferry {

class Parking {
 public:
  Parking(const Attachment& attachment, InFlight& in_flight, Requests& requests, const AgentRoute& route)
      : attachment_(attachment), in_flight_(in_flight), requests_(requests), route_(route) {}

  // These two take the lock themselves, and need no heap. No write is parkable before the first or after the second.
  void open(const ParkingAreas& areas);
  void close();

  // Until each write so far, to one target or to all, is durable or needs nothing more of a fence.
  Status await_cover(Lock& lock, std::optional<Rank> target);
  // Before a sum is handed over. A lane may merge it into the buffer of the one before, which then needs a copy.
  void spare_from_merging(const Action& sum);

 private:
  struct Area : ParkingArea {
    std::uint32_t backed = 0, wanted = 0;
    RequestId growth{};  // To what is wanted.
    ResponseTime response{2s};
  };
  struct Parcel {
    Area* area;
    std::uint32_t offset, bytes, entry;
    std::vector<std::uint64_t> serials;  // Of its sums, rising.
    RequestId request;                   // Until its puts are done.
    Instant sent_at;
    bool is_whole = false;  // All its puts have been issued.
  };
  using IsCovered = std::function<bool(const PendingOp&)>;

  InFlight::Nap tend(const IsCovered& is_covered);
  std::optional<Status> conclude(RequestId& request);
  void collect();
  RequestId park(std::span<PendingOp* const> sums);
  std::optional<Parcel> find_place(std::span<PendingOp* const> sums, std::uint64_t bytes);
  std::optional<Parcel> find_place(Area& area, std::uint64_t bytes) const;
  void grow(Area& area, std::uint32_t least);
  bool put(const Parcel& parcel, std::uint64_t offset, Bytes bytes);
  bool send(const Area& area, const Action& action, Bytes payload, RequestId request);

  const Attachment& attachment_;
  InFlight& in_flight_;
  Requests& requests_;
  const AgentRoute& route_;
  std::array<Area, kParkingAreas> areas_{};
  std::list<Parcel> parcels_;  // By their offsets.
};

}  // namespace ferry
