#include "armci/meeting.h"

#include <algorithm>
#include <span>
#include <vector>

#include "armci/memory.h"
#include "armci/waiting.h"
#include "base/data/bytes.h"
#include "base/sys/futex.h"

namespace ferry::armci {
namespace {

// Written by one rank. A member's round says that it has arrived, and the master's that the outcome is there. So
// nobody's values are overwritten before their readers have moved on.
struct Place {
  std::atomic<std::uint32_t> round;
  std::uint64_t purpose;
  alignas(16) std::byte values[256 * 1024 - 16];
};

std::vector<Place*> places;  // Of this domain's ranks, the master first.
thread_local std::uint64_t purpose;

void expect_purpose(std::uint64_t other) {
  if (other != purpose) fail("ranks of one group are in different collectives, or gave them different arguments");
}

void announce(Place& place, std::uint32_t round) {
  place.round.store(round, std::memory_order_release);
  wake_all(place.round);
}

void await_round(Place& place, std::uint32_t round) {
  for (Backoff backoff; place.round.load(std::memory_order_acquire) != round; backoff.pause(place.round, round - 1))
    let_mpi_progress();
}

// MPI would match any two collectives. The purposes travel beside the values, so comparing them takes no extra round.
void across_ranks(MPI_Comm comm, auto start) {
  std::uint64_t bits[] = {purpose, ~purpose};
  MPI_Request of_values = MPI_REQUEST_NULL;
  await([&](MPI_Request* request) {
    MPI_Iallreduce(MPI_IN_PLACE, bits, 2, MPI_UINT64_T, MPI_BOR, comm, request);
    start(comm, &of_values);
  });
  expect_purpose(bits[0]), expect_purpose(~bits[1]);
  await([&](MPI_Request* request) { *request = of_values; });
}

// `add` takes another rank's values into the caller's, and `across` starts an MPI collective on them.
void gather(const ARMCI_Group& group, std::span<std::byte> values, auto add, auto across) {
  const bool has_places = !places.empty() && group.size == job.world.size, fits = values.size() <= sizeof Place::values;
  if (has_places && !fits) meet(group);  // A rank with another purpose waits there.
  const ProfiledWait profiled(values.empty() ? "ARMCI barrier" : "ARMCI reduction");
  if (!has_places || !fits) return across_ranks(group.comm, across);

  Place &own = *places[job.domain.rank], &master = *places[0];
  const std::uint32_t round = own.round.load(std::memory_order_relaxed) + 1;
  if (&own == &master) {
    for (Place* member : std::span(places).subspan(1)) {
      await_round(*member, round);
      expect_purpose(member->purpose);
      add(member->values);
    }
    if (job.masters.size > 1) across_ranks(job.masters.comm, across);
  }
  std::ranges::copy(values, own.values);
  own.purpose = purpose;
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

void set_purpose(Collective collective, std::initializer_list<int> arguments) {
  purpose = static_cast<std::uint64_t>(collective);
  for (const int argument : arguments) purpose = scramble(purpose + 1) + argument;
}

void meet(const ARMCI_Group& group) {
  gather(
      group, {}, [](const void*) {}, [](MPI_Comm, MPI_Request*) {});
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
