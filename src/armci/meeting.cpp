#include "armci/meeting.h"

#include <algorithm>
#include <span>
#include <vector>

#include "armci/memory.h"
#include "armci/waiting.h"
#include "base/sys/futex.h"

namespace ferry::armci {
namespace {

// Written by one rank. A member's round says that it has arrived, and the master's that the outcome is there. So
// nobody's values are overwritten before their readers have moved on.
struct Place {
  std::atomic<std::uint32_t> round;
  alignas(16) std::byte values[256 * 1024 - 16];
};

std::vector<Place*> places;  // Of this domain's ranks, the master first.

void announce(Place& place, std::uint32_t round) {
  place.round.store(round, std::memory_order_release);
  wake_all(place.round);
}

void await_round(Place& place, std::uint32_t round) {
  for (Backoff backoff; place.round.load(std::memory_order_acquire) != round; backoff.pause(place.round, round - 1))
    let_mpi_progress();
}

// `add` takes another rank's values into the caller's, and `across` starts an MPI collective on them.
void gather(const ARMCI_Group& group, std::span<std::byte> values, auto add, auto across) {
  const ProfiledWait profiled(values.empty() ? "ARMCI barrier" : "ARMCI reduction");
  if (places.empty() || group.size != job.world.size || values.size() > sizeof Place::values)
    return void(await([&](MPI_Request* request) { across(group.comm, request); }));

  Place &own = *places[job.domain.rank], &master = *places[0];
  const std::uint32_t round = own.round.load(std::memory_order_relaxed) + 1;
  if (&own == &master) {
    for (Place* member : std::span(places).subspan(1)) {
      await_round(*member, round);
      add(member->values);
    }
    if (job.masters.size > 1) await([&](MPI_Request* request) { across(job.masters.comm, request); });
  }
  std::ranges::copy(values, own.values);
  announce(own, round);
  if (&own == &master) return;
  await_round(master, round);
  std::copy_n(master.values, values.size(), values.begin());
}

}  // namespace

void open_meeting_place() {
  if (job.domain_size == 1) return;
  const ferry_segment segment = allocate_segment(sizeof(Place), job.world);
  for (const int rank : std::span(job.domain.members, job.domain.size)) {
    void* place;
    patiently([&] { return ferry_pointer({segment, rank, 0}, &place); });
    places.push_back(static_cast<Place*>(place));
  }
}

void close_meeting_place() { places.clear(); }

void meet(const ARMCI_Group& group) {
  gather(
      group, {}, [](const void*) {}, MPI_Ibarrier);
}

void combine(const ARMCI_Group& group, void* values, int count, MPI_Datatype type, MPI_Op reduction) {
  int size;
  MPI_Type_size(type, &size);
  gather(
      group, {static_cast<std::byte*>(values), std::size_t(count) * size},
      [&](const void* others) { MPI_Reduce_local(others, values, count, type, reduction); },
      [&](MPI_Comm comm, MPI_Request* request) {
        MPI_Iallreduce(MPI_IN_PLACE, values, count, type, reduction, comm, request);
      });
}

}  // namespace ferry::armci
