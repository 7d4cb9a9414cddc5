// The C interface: pools of tasks.
#include <atomic>
#include <cstdlib>

#include "lib/api/collective.h"
#include "lib/api/for_python.h"
#include "lib/api/segments.h"
#include "lib/api/watched.h"
#include "lib/collectives/allocation.h"
#include "lib/collectives/further_shards.h"
#include "lib/collectives/host.h"

namespace ferry {
namespace {

Status check_outputs(Client& client, const ferry_segment* handles, int count) {
  if (const Status status = require(count == 0 || (count > 0 && handles), "the list of outputs is null")) return status;
  for (const ferry_segment handle : std::span(handles, count)) {
    Segment* segment;
    if (const Status status = client.find(handle, segment)) return status;
    if (const Status status = require(segment->team.id == client.world.id,
                                      "an output belongs to a group, but any rank may have to run any task"))
      return status;
  }
  return FERRY_OK;
}

// Calls visit(SegmentId) once for each, however often it is listed.
void for_each_output(std::span<const ferry_segment> handles, auto visit) {
  for (auto at = handles.begin(); at != handles.end(); ++at)
    if (std::ranges::find(handles, at->id, &ferry_segment::id) == at) visit(SegmentId{at->id});
}

// Those that are not a rank's own part. The shards of failed ranks take tasks' writes too, so they need the same room
// as the others.
Status make_further_parts(Client& client, Rounds& rounds, const Pool::Plan& plan, std::uint64_t room) {
  const Segment& segment = *plan.hidden;
  const Rank me = client.attachment.rank();
  Allocation allocation(client.attachment, client.rma, rounds);
  const auto reserve = [&](ShardId shard, std::uint64_t bytes, std::uint64_t backed) {
    rounds.refuse(allocation.reserve(segment.id, segment, shard, bytes, backed));
  };
  if (segment.is_also_general) reserve(shard_of(me), room, 0);
  if (plan.host != me) return rounds.run();
  const std::uint64_t ledger = ledger_bytes(plan.cells, client.attachment.ranks());
  if (segment.has_ledger_apart) reserve(shard_of(me, ShardKind::ledger), ledger, ledger);
  const ParkingPlan parking = plan.parking(nullptr, client.attachment.ranks());
  for (Rank rank{0}; room > 0 && raw(rank) < client.attachment.ranks(); rank = Rank{raw(rank) + 1}) {
    if (segment.sizes.of(rank) == 0) reserve(segment.shard(rank), parking.bytes(rank) + room, parking.head_bytes(rank));
    if (segment.is_also_general && rounds.went_without(rank)) reserve(shard_of(rank), room, 0);
  }
  return rounds.run();
}

Status place_ledger(Client& client, Rounds& rounds, const SegmentKind& kind, Pool::Plan& plan) {
  if (rounds.went_without(plan.host)) {
    if (const Status status = choose_host(client.attachment, rounds, plan.host)) return status;
  }
  if (kind.unmirrored) return FERRY_OK;
  return open_further_shard(client.attachment, rounds, shard_of(plan.host, ShardKind::ledger), plan.has_ledger_apart);
}

// Each part has room for parking, and for its shard's tallies (core/replication/receipts.h). The host's begins with the
// counter and the cells, if those get no shard of their own. If the host fails meanwhile, another rank takes its place.
Status create_segment(Client& client, Rounds& rounds, SegmentKind kind, Pool::Plan& plan) {
  const std::uint64_t room = kind.tallies.room(Ledger::job_of(client.attachment)) * kTallyRoom;
  const Rank me = client.attachment.rank();
  const bool is_lost = room > 0 && client.attachment.is_lost(kind.shard(me));
  for (;;) {
    if (const Status status = place_ledger(client, rounds, kind, plan)) return status;
    kind.has_ledger_apart = plan.has_ledger_apart;
    const ParkingPlan parking = plan.parking(nullptr, client.attachment.ranks());
    kind.backed = parking.head_bytes(me);
    const std::uint64_t bytes = is_lost && plan.host != me ? 0 : parking.bytes(me) + room;
    if (const Status status = create(client, client.world, rounds, kind, bytes, plan.hidden)) return status;
    const std::uint32_t failures = rounds.failures();
    const bool lacks_parts =
        kind.has_ledger_apart || kind.is_also_general || (room > 0 && rounds.survivors() < client.attachment.ranks());
    const Status refusal = lacks_parts ? make_further_parts(client, rounds, plan, room) : FERRY_OK;
    const bool has_all = !rounds.went_without(plan.host) && (!kind.is_also_general || rounds.failures() == failures);
    if (refusal == FERRY_OK && has_all) return FERRY_OK;
    if (const Status status = destroy(client, rounds, *plan.hidden)) return status;
    if (refusal != FERRY_OK) return refusal;
  }
}

// Every shard that holds an output keeps tallies.
SegmentKind hidden_kind_for(std::span<Segment* const> outputs) {
  const auto any_is_in = [&](ShardKind kind) { return std::ranges::count(outputs, kind, &Segment::shard_kind) > 0; };
  SegmentKind kind{.unmirrored = any_is_in(ShardKind::unmirrored), .sums = FERRY_SUMS_SERIAL};
  if (kind.unmirrored || !any_is_in(ShardKind::sums)) return kind;
  kind.mirrored_kind = ShardKind::sums;
  kind.is_also_general = any_is_in(ShardKind::general);
  return kind;
}

struct Offer {
  std::uint64_t tallies;   // That a copy may have room for.
  std::uint64_t resident;  // As FERRY_TALLIES, or 0 for a pool that needs none.
  std::uint64_t parking;   // As ParkingPlan::area_bytes.
  std::uint64_t bid;       // To be the host.
};

std::uint32_t cells_within(std::uint32_t room, TallyPlan::Job job) {
  return room < Ledger::kLeastSharedRoom ? room : std::max(room, 2 * job.ranks);
}

TallyPlan tallies_within(std::uint32_t room, std::uint32_t resident, TallyPlan::Job job) {
  return TallyPlan::within(room, cells_within(room, job), resident, job);
}

// It was only an offer: a node with no rank left has had no say, and a repair may have begun since.
Status create_segment_that_fits(Client& client, Rounds& rounds, SegmentKind kind, Offer offer, Pool::Plan& plan) {
  const TallyPlan::Job job = Ledger::job_of(client.attachment);
  const std::uint32_t fewest = std::min(job.ranks, Ledger::kLeastSharedRoom);
  plan.area_bytes = offer.parking;
  for (std::uint32_t room = offer.tallies;;) {
    plan.cells = cells_within(room, job);
    if (offer.resident > 0) kind.tallies = tallies_within(room, offer.resident, job);
    const Status refusal = create_segment(client, rounds, kind, plan);
    if (refusal != FERRY_ERR_NO_MEMORY) return refusal;
    if (std::exchange(plan.area_bytes, 0) == 0) {
      if (room == fewest) return elaborate(refusal, "that was for the pool's counter and receipts");
      room = std::max(fewest, room / 4);
    }
    if (const Status status = rounds.fence()) return status;  // After the next round, all parts of that try are gone.
    if (const Status status = rounds.run()) return status;
  }
}

void enter_pool(Client& client, Pool::Plan plan, Meetings::Room room) {
  plan.failures = client.history.failures;
  client.pool.emplace(client.attachment, client.rma, client.history, client.entrance, client.watch, std::move(plan),
                      std::move(room));
  client.watch.begin();
  client.open_pool = raw(client.pool->plan().id);
}

// Only what comes before the first round needs the heap. So the pool's meetings and its end are never refused for that.
Status begin_pool(Client& client, Rounds& rounds, Pool::Plan plan) {
  Meetings::Room room(client.attachment);
  if (client.pool) rounds.refuse(explain(FERRY_ERR_STATE, "another pool is open"));
  for (const Segment* output : plan.outputs) refuse_unless_phase_can_begin(client, rounds, *output);
  const SegmentKind kind = hidden_kind_for(plan.outputs);
  const bool has_tallies = !kind.unmirrored && !plan.outputs.empty();
  std::vector<std::uint64_t> shard_bytes(has_tallies ? client.attachment.ranks() : 0);
  if (const Status status = rounds.run()) return status;  // After it, all ranks agree on `kind`.
  if (has_tallies) Ledger::measure_shards(client.attachment, client.segments, shard_bytes);
  for (MutableBytes rest = std::as_writable_bytes(std::span(shard_bytes)); !rest.empty();) {
    const MutableBytes some = rest.first(std::min(rest.size(), rounds.room()));
    if (const Status status = rounds.run(Combine::max, some)) return status;
    rest = rest.subspan(some.size());
  }
  const std::uint64_t kinds = kind.is_also_general ? 2 : 1;
  const std::uint64_t tallies = Ledger::affordable_tallies(client.attachment, shard_bytes, kinds);
  const TallyPlan::Job job = Ledger::job_of(client.attachment);
  const std::uint64_t taken =
      has_tallies ? tallies_within(tallies, client.attachment.settings().tallies, job).room(job) : 0;
  const std::uint64_t parking = Ledger::affordable_parking(client.attachment, shard_bytes, kinds * taken);
  Offer offer{tallies, has_tallies ? client.attachment.settings().tallies : 0,
              ParkingPlan::area_within(parking, client.attachment.memory().shape()),
              bid_to_host_counter(client.attachment)};
  if (const Status status = rounds.run(Combine::min, std::as_writable_bytes(std::span(&offer, 1)))) return status;
  plan.host = bidder_of(offer.bid);
  if (const Status status = create_segment_that_fits(client, rounds, kind, offer, plan)) return status;
  // The last round may be decided afresh, and then counts ranks as failed that have already claimed tasks.
  plan.failures_before_claims = rounds.failures();
  if (plan.outputs.empty()) {  // Otherwise the rounds of a phase confirm the counter.
    if (const Status status = rounds.confirm()) return status;
  }
  for (Segment* output : plan.outputs)
    if (const Status status = begin_phase(client, rounds, *output)) return status;
  for (Segment* output : plan.outputs) output->in_pool = true;
  plan.id = plan.hidden->id;
  // An heir adds what is parked only where it adds partial sums. It reads any other output in place.
  const auto is_read_in_place = [](const Segment* output) { return !output->partial_sums; };
  if (client.entrance.has_memory() && std::ranges::any_of(plan.outputs, is_read_in_place)) plan.area_bytes = 0;
  if (const Status status = client.entrance.open_pool(rounds, bytes_of<Pool::Terms>(plan), plan.area_bytes > 0))
    return status;
  enter_pool(client, std::move(plan), std::move(room));
  return FERRY_OK;
}

// For a newcomer. It takes no round.
Status join_pool(Client& client, Entrance::OpenPool open, Pool::Plan plan) try {
  const auto terms = load<Pool::Terms>(open.plan.data());
  if (terms.signature != plan.signature)
    return explain(FERRY_ERR_ARGUMENT, "the open pool has another count, other outputs or another FERRY_PHASE_NODES");
  enter_pool(client, {terms, std::move(plan.outputs), client.segments.find(terms.id)},
             Meetings::Room(client.attachment));
  client.entrance.note_pool_joined();
  client.history.has_joined_pool = true;
  return client.pool->succeed_predecessor(open.stage != 0);
} catch (const std::bad_alloc&) {
  return explain(FERRY_ERR_NO_MEMORY, "no heap is left");
}

void warn_of_lost_parts(Client& client, Rounds& rounds, const Segment& output) {
  for (std::uint32_t rank = 0; rank < client.attachment.ranks(); ++rank) {
    const ShardId shard = output.shard(Rank{rank});
    if (client.attachment.is_lost(output, Rank{rank}) && output.sizes.of(Rank{rank}) > 0)
      return rounds.warn(explain_if_possible(FERRY_ERR_LOST, [&] { return client.attachment.describe(shard); }));
  }
}

// The pool stays open until the last round, since the first is refused if some rank makes another call.
Status end_pool(Client& client, Rounds& rounds) {
  const Pool::Plan& plan = client.pool->plan();
  const Meetings::Verdict verdict = client.pool->verdict();
  client.entrance.close_pool();
  rounds.put_inexact_first();
  rounds.warn(client.pool->warning());
  if (client.pool->is_inexact()) rounds.warn(FERRY_ERR_INEXACT);
  for (Segment* output : plan.outputs) {
    if (output->partial_sums) output->partial_sums->drop_search();
    if (const Status status = end_phase(client, rounds, *output)) return status;
  }
  // A node counts as a failure even if all its ranks had failed before.
  for (int rank = 0; rank < ferry_size() && client.history.failures != plan.failures; ++rank)
    if (client.attachment.has_failed_since(Rank(rank), plan.failures)) rounds.warn(FERRY_ERR_RANKS_FAILED);
  for (const Segment* output : plan.outputs) warn_of_lost_parts(client, rounds, *output);
  if (const Status status = destroy(client, rounds, *plan.hidden)) return status;
  for (Segment* output : plan.outputs) output->in_pool = false;
  client.open_pool = 0;
  const std::lock_guard lock(client.pool_in_use);
  client.pool.reset();
  client.watch.end();
  if (verdict.status == FERRY_ERR_LOST || (verdict.status != FERRY_OK && rounds.warning() != FERRY_ERR_LOST))
    rounds.warn(explain(verdict.status, verdict.reason));
  return FERRY_OK;
}

Status check_handle(const Client& client, ferry_tasks handle) {
  return require(handle.id != 0 && handle.id == client.open_pool, "the pool has ended, or never began");
}

// Runs body(Pool&), and keeps the pool from ending meanwhile. Late callers take no lock, so they cannot starve the end.
template <class Body>
Status with_pool(const char* call, ferry_tasks handle, Body body) {
  return outlasting_timeouts(call, [&](Client& client) {
    if (const Status status = check_handle(client, handle)) return status;
    const std::shared_lock lock(client.pool_in_use);
    if (const Status status = check_handle(client, handle)) return status;
    Deadline::announce_delays();
    return body(*client.pool);
  });
}

std::atomic<ferry_tasks> pool_with_give_backs;  // Unless another has begun since.

// A task that makes its rank give it back and exit would otherwise end every rank in turn.
void revoke_at_exit(ferry_tasks pool) {
  pool_with_give_backs = pool;
  [[maybe_unused]] static const int registered = std::atexit([] {
    if (const ferry_tasks last = pool_with_give_backs; last.id != 0) (void)ferry_tasks_revoke_give_backs(last);
  });
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_tasks_begin(int64_t count, const ferry_segment* outputs, int output_count, ferry_tasks* pool) {
  bool has_begun = false;
  const Status outcome = outlasting_timeouts(__func__, [&](Client& client) {
    if (!client.pool) pool_with_give_backs = ferry_tasks{};
    Status refusal = require(count >= 0 && count <= kMostTasks, "a pool has 0 to 2^55 tasks");
    if (refusal == FERRY_OK) refusal = require(pool, "the pointer to the pool is null");
    if (refusal == FERRY_OK) refusal = check_outputs(client, outputs, output_count);
    const std::span handles(outputs, refusal == FERRY_OK ? output_count : 0);
    std::uint64_t signature = signature_of("tasks", count, client.attachment.settings().phase_nodes);
    for_each_output(handles, [&](SegmentId id) { signature = scramble(signature + raw(id)); });
    const auto with_plan = [&](auto enter) {
      Pool::Plan plan{{.count = std::uint64_t(count), .signature = signature}};
      for_each_output(handles, [&](SegmentId id) { plan.outputs.push_back(client.segments.find(id)); });
      const Status status = enter(std::move(plan));
      if (status == FERRY_OK) pool->id = raw(client.pool->plan().id), has_begun = true;
      return status;
    };
    if (const auto open = client.entrance.pool_to_join()) {
      if (refusal == FERRY_OK)
        refusal = with_plan([&](Pool::Plan plan) { return join_pool(client, *open, std::move(plan)); });
      return refusal == FERRY_OK ? FERRY_OK : client.entrance.turn_away(refusal);  // Or the others would wait for it.
    }
    return collective(client, client.world, signature, [&](Rounds& rounds) {
      rounds.refuse(refusal);
      return with_plan([&](Pool::Plan plan) { return begin_pool(client, rounds, std::move(plan)); });
    });
  });
  if (has_begun) begin_to_watch();
  return outcome;
}

ferry_status ferry_tasks_next(ferry_tasks pool, int64_t* task) {
  if (task != nullptr) *task = -1;
  Profile::turn_to_task(-1);
  const Status status = with_pool(__func__, pool, [&](Pool& open) {
    const AmongRanks among_ranks;
    return task != nullptr ? open.next(*task) : require(false, "the pointer to the task is null");
  });
  if (status == FERRY_OK && Watch::is_pledge_due()) pledge_last_word();
  if (task != nullptr) Profile::turn_to_task(*task);
  return status;
}

ferry_status ferry_tasks_unwatch(ferry_tasks pool) {
  return with_pool(__func__, pool, [](Pool& open) { return open.unwatch(); });
}

ferry_status ferry_tasks_run_ahead(ferry_tasks pool, int depth) {
  return with_pool(__func__, pool, [depth](Pool& open) {
    if (const Status status = require(depth >= 0 && depth <= int(Pool::kMostOpen), "the depth is 0 to 1024 tasks"))
      return status;
    open.run_ahead(depth);
    return FERRY_OK;
  });
}

ferry_status ferry_tasks_give_back(ferry_tasks pool) {
  return with_pool(__func__, pool, [pool](Pool& open) { return revoke_at_exit(pool), open.give_back(); });
}

ferry_status ferry_tasks_revoke_give_backs(ferry_tasks pool) {
  return with_pool(__func__, pool, [](Pool& open) { return open.revoke_give_backs(), FERRY_OK; });
}

ferry_status ferry_tasks_stop(ferry_tasks pool) {
  return with_pool(__func__, pool, [](Pool& open) {
    open.stop();
    return FERRY_OK;
  });
}

ferry_status ferry_tasks_progress(ferry_tasks pool, ferry_tasks_report* report) {
  return with_pool(__func__, pool, [&](Pool& open) {
    if (const Status status = require(report && report->size >= sizeof(size_t), "report->size is not set"))
      return status;
    ferry_tasks_report all = open.report();
    all.size = report->size;
    std::memcpy(report, &all, std::min(report->size, sizeof all));
    return FERRY_OK;
  });
}

ferry_status ferry_tasks_end(ferry_tasks pool) {
  Profile::turn_to_task(-1);
  return outlasting_timeouts(__func__, [&](Client& client) {
    if (const Status status = check_handle(client, pool)) return status;
    Deadline::announce_delays();
    Pool& open = *client.pool;
    const AmongRanks among_ranks;
    if (const Status status = open.leave()) return status;
    for (const Segment* output : open.plan().outputs)
      if (output->partial_sums) output->partial_sums->prepare_marked_slot();
    return collective(client, client.world, signature_of("end of tasks"),
                      [&](Rounds& rounds) { return end_pool(client, rounds); });
  });
}
