// This process as a rank of a job, and the frame around every call of the C interface.
#pragma once

#include "lib/collectives/scratch.h"
#include "lib/entry/entrance.h"
#include "lib/node/meters.h"
#include "lib/partial_sums/parked_terms.h"
#include "lib/rma/accesses.h"
#include "lib/rma/mutexes.h"
#include "lib/tasks/pool.h"

namespace ferry {

struct Client {
  Client(std::shared_ptr<Ticket> ticket, const Settings& settings) : attachment(std::move(ticket), settings) {
    group.runs.reserve(attachment.ranks() / 2 + 1);
  }

  Attachment attachment;
  Meters meters{attachment.memory(), attachment.local_rank()};
  Buffers buffers{attachment};
  SegmentTable segments;
  Rma rma{attachment, segments, buffers};
  Accesses accesses{attachment, rma};
  Mutexes mutexes{attachment, rma, accesses};
  CollectiveHistory history{attachment};
  Scratch scratch{attachment, rma};
  const Team world{{{0, attachment.ranks()}}};
  Team group;  // That of the call in hand. A rank must be able to name it even without heap, to refuse there.
  struct Freed {
    SegmentId id;
    std::uint64_t team;
  };
  std::array<Freed, 256> freed{};  // The segments of groups that were freed last, so that a stale handle tells whose.
  Entrance entrance{attachment, rma, segments, history};
  ParkedTerms parked_terms;  // Only an heir has any.
  Watch watch;
  std::optional<Pool> pool;
  std::atomic<std::uint64_t> open_pool = 0;  // Its id. It is set once `pool` is whole, and cleared before that goes.
  std::shared_mutex pool_in_use;             // Shared by the calls that any thread may make while another ends it.

  Status check_rank(int rank) const {
    if (std::uint32_t(rank) < attachment.ranks()) return FERRY_OK;
    return no_such_rank(rank);
  }
  [[gnu::cold, gnu::noinline]] static Status no_such_rank(int rank) {
    return explain_if_possible(FERRY_ERR_ARGUMENT, [&] { return "there is no rank " + std::to_string(rank); });
  }
  Status find(ferry_segment handle, Segment*& segment) const {
    segment = segments.find(SegmentId{handle.id});
    return segment ? FERRY_OK : explain(FERRY_ERR_ARGUMENT, "the segment was freed, or never allocated by this rank");
  }
  Status locate(const ferry_address& address, Target& target) const {
    Segment* segment;
    if (const Status status = find(address.segment, segment)) return status;
    if (const Status status = check_rank(address.rank)) return status;
    target = {segment, segment->shard(Rank(address.rank)), segment->sizes.of(Rank(address.rank))};
    return FERRY_OK;
  }
  // Locates it, and checks that the segment's state allows the access.
  Status find(const ferry_address& address, ferry_access access, Target& target, bool is_accumulate = false) {
    if (const Status status = locate(address, target)) return status;
    const Segment& segment = *target.segment;
    if (access == FERRY_WRITE && segment.sealing != 0) return explain(FERRY_ERR_STATE, "the segment is sealed");
    if (segment.accumulating && !is_accumulate) return refuse_in_phase();
    if (access == FERRY_WRITE && entrance.minds_writes()) [[unlikely]] {
      if (const Status status = entrance.before_write()) return status;
    }
    return access == FERRY_WRITE && !segment.in_pool ? before_write() : FERRY_OK;
  }
  // The others may have read it before their pool began, so a newcomer must not go on without.
  [[gnu::cold, gnu::noinline]] Status refuse_in_phase() {
    if (entrance.is_heir())
      return explain(FERRY_ERR_STATE, "the segment's last phase is unfinished, or an exact sum may be out of its range");
    const Status status = explain(FERRY_ERR_STATE, "the segment takes only accumulates");
    return entrance.is_behind() ? entrance.turn_away(status) : status;
  }
  Status before_flush() { return Pool::has_rests() ? add_rests() : FERRY_OK; }
  [[gnu::cold, gnu::noinline]] Status add_rests() {
    const std::shared_lock lock(pool_in_use);
    return open_pool != 0 ? pool->add_rests_before_flush() : FERRY_OK;
  }
  Status settle() {
    const Status status = before_flush();
    return status == FERRY_OK ? rma.flusher.settle() : status;
  }
  // What a marked rank writes may be made of bytes that never came, and other ranks' tasks may read it.
  // Nor may a write, or the fence of an unlock, pass the rest of a task's scatter.
  Status before_write() {
    if (before_flush() != FERRY_OK) [[unlikely]]
      return explain(FERRY_ERR_UNREACHABLE, "the task's earlier writes are stuck");
    return watch.failure() == FERRY_OK ? FERRY_OK : record_mark();
  }
  [[gnu::cold, gnu::noinline]] Status record_mark() {
    return watch.record([this] { return pool->record_mark(); });
  }
};

[[gnu::cold, gnu::noinline]] inline Status refuse_lost_blocks(Target target, Patch patch) {
  const bool is_lost = target.segment->lost.meet(owner_of(target.shard), patch);
  return is_lost ? explain(FERRY_ERR_LOST, "partial sums for those bytes") : FERRY_OK;
}

// As Patch::check. Every use of a segment's bytes must pass this.
[[gnu::always_inline]] inline Status check(const Target& target, const Patch& patch, std::size_t element,
                                           std::size_t alignment) {
  if (const Status status = patch.check(target.size, element, alignment)) return status;
  return target.segment->lost ? refuse_lost_blocks(target, patch) : FERRY_OK;
}

extern Client* the_client;  // Null outside a job.
// From ferry_fail until the client has gone. No call that finds it set touches the client, which may go at any moment.
extern std::atomic<bool> is_failing;

// No exception crosses the C interface, and every status but FERRY_OK leaves a message.
template <class Body>
Status guarded(const char* call, Body body) noexcept {
  Status status;
  Meters::enter(call);
  Deadline::begin_call();
  try {
    status = body();
  } catch (const std::bad_alloc&) {
    status = FERRY_ERR_NO_MEMORY;
  } catch (const std::invalid_argument& error) {
    status = explain(FERRY_ERR_ARGUMENT, error.what());
  } catch (const std::exception& error) {
    status = explain(FERRY_ERR_STATE, error.what());
  }
  Meters::leave(status);
  if (status != FERRY_OK) [[unlikely]]
    report(call, status);
  return status;
}

template <class Body>
Status in_job(const char* call, Body body) noexcept {
  return guarded(call, [&]() -> Status {
    if (is_failing) return FERRY_ERR_EXPELLED;
    if (the_client == nullptr) return explain(FERRY_ERR_STATE, "ferry is not initialised");
    return the_client->attachment.is_expelled() ? FERRY_ERR_EXPELLED : body(*the_client);
  });
}

inline Status require(bool condition, const char* otherwise) {
  return condition ? FERRY_OK : explain(FERRY_ERR_ARGUMENT, otherwise);
}

// A C caller may pass any integer for an enumeration, and C++ must not look at it as one.
template <class Enum>
bool is_known(const Enum& value, Enum last) {
  return load<unsigned>(&value) <= unsigned(last);
}

}  // namespace ferry
