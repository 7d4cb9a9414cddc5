// The C interface: ranks that come back.
#include "lib/api/collective.h"
#include "lib/api/common_state.h"
#include "lib/api/for_bindings.h"
#include "lib/api/for_python.h"
#include "lib/api/saves.h"
#include "lib/api/segments.h"
#include "lib/api/watched.h"
#include "lib/collectives/untold_sums.h"
#include "lib/inputs/comparison.h"
#include "lib/tasks/replay.h"

namespace ferry {
namespace {

// The node may still count what an earlier process of the rank had exposed. Hidden segments are backed only in part.
void expose_adopted(Client& client) {
  const NodeMemory& memory = client.attachment.memory();
  for (Exposure& earlier : memory.local_rank(client.attachment.local_rank()).exposure)
    memory.header().exposed -= earlier.bytes.exchange(0);
  bool has_sealed = false;
  client.segments.for_each([&](const Segment& segment) {
    if (segment.backed == kMaxSegmentBytes) expose(client, segment);
    has_sealed |= segment.sealing != 0;
  });
  if (has_sealed && memory.shape().nodes > 1) client.rma.routes.cache.grow();
}

struct EntryCall {
  EntryCall(Client& client, const ferry_segment* segments, int count, const void* own, std::size_t own_bytes)
      : refusal(require(count >= 0 && (segments != nullptr || count == 0) && (own != nullptr || own_bytes == 0),
                        "a pointer is null, or the count is negative")) {
    if (refusal != FERRY_OK) return;
    handles = {segments, std::size_t(count)};
    state = {static_cast<const std::byte*>(own), own_bytes};
    signature = signature_of("admit", count);
    for (const ferry_segment handle : handles) {
      Segment* segment = nullptr;
      if (handle.id != 0) refusal = std::max(refusal, client.find(handle, segment));
      const bool is_of_job = segment != nullptr && segment->team.id == client.world.id;
      signature = scramble(signature + (is_of_job ? handle.id : 0));
    }
  }

  Entrance::Luggage pack() const {
    Entrance::Luggage luggage{.state = {state.begin(), state.end()}};
    for (const ferry_segment handle : handles) luggage.named.push_back(SegmentId{handle.id});
    return luggage;
  }

  Status refusal;
  std::span<const ferry_segment> handles;
  Bytes state;
  std::uint64_t signature = 0;
};

Status admit(Client& client, Rounds& rounds, const EntryCall& call) {
  Entrance& entrance = client.entrance;
  rounds.refuse(call.refusal);
  if (client.pool) rounds.refuse(explain(FERRY_ERR_STATE, "a pool is open; call this just before ferry_tasks_begin"));
  if (!entrance.has_caught_up())
    rounds.refuse(explain(FERRY_ERR_STATE, "a newcomer could never get here: call ferry_catch_up after ferry_init"));
  Entrance::Luggage luggage = call.pack();
  std::vector<std::byte> taken;
  entrance.vote(rounds, call.state);
  if (const Status status = settle_state(client, rounds, call.state, taken)) return status;
  if (!taken.empty()) luggage.state = std::move(taken);
  if (const Status status = entrance.agree(rounds, std::move(luggage))) return status;
  if (!entrance.has_memory()) {
    if (const Status status = agree_on_inputs(client.attachment, rounds, entrance.inputs())) return status;
    Segment* hidden = nullptr;
    if (const Status status = create(client, client.world, rounds, {.backed = 0}, 0, hidden)) return status;
    entrance.keep_record_in(hidden->id);
  }
  return entrance.let_in(rounds);
}

// A newcomer may have computed some of it anew on its way in.
Status take_recorded_state(const Client& client, std::vector<std::byte>& state) {
  const Entrance& entrance = client.entrance;
  const std::vector<std::byte>& recorded = entrance.luggage().state;
  if (!entrance.has_caught_up() || entrance.is_heir()) return FERRY_OK;
  if (std::ranges::equal(compared_part(state), compared_part(recorded))) return FERRY_OK;
  if (states::Item item{}; !states::take(state, recorded, -1, item))
    return explain(FERRY_ERR_ARGUMENT,
                   "a newcomer must pass the very segments and state that ferry_catch_up gave it, but rank " +
                       std::to_string(raw(client.attachment.rank())) + " differs in " + item.data());
  state = recorded;
  return FERRY_OK;
}

Status enter(Client& client, const EntryCall& call) {
  if (call.refusal != FERRY_OK) return client.entrance.turn_away(call.refusal);
  if (client.entrance.has_caught_up() && !client.entrance.is_heir())
    if (const Status status = compare_inputs(client.attachment, client.entrance.inputs()))
      return client.entrance.turn_away(status);
  Entrance::Luggage luggage = call.pack();
  if (const Status status = take_recorded_state(client, luggage.state)) return client.entrance.turn_away(status);
  const AmongRanks among_ranks;
  return client.entrance.enter(luggage, client.world);
}

// Survivors would hear of it from their next collective, or their pool. Shards do not remember in which segment it was.
Status warning_for_heir(Client& client) {
  if (!client.entrance.luggage().is_inexact &&
      !have_failed_ranks_left_range(~0u, nullptr, client.history.told_before, client.attachment, client.rma) &&
      !have_tasks_left_range(client.attachment, client.rma))
    return FERRY_OK;
  return explain(FERRY_ERR_INEXACT, "the failed ranks have made such a sum since their last entry point");
}

// Nothing reads a segment that is in a phase without partial sums.
void refuse_to_heir(Client& client, auto is_refused) {
  client.segments.for_each([&](const Segment& seen) {
    if (!is_refused(seen)) return;
    Segment& segment = *client.segments.find(seen.id);
    segment.accumulating = true;
    segment.partial_sums.reset();
  });
}

// Only outputs with partial sums can have any parked.
void collect_parked_terms(Client& client) {
  if (client.entrance.plan_of_pool().empty()) return;
  const auto terms = load<Pool::Terms>(client.entrance.plan_of_pool().data());
  if (terms.area_bytes == 0) return;
  const Segment* hidden = client.segments.find(terms.id);
  Ledger ledger(client.attachment, client.rma, *hidden, terms.host, terms.cells);
  const ParkingPlan plan = terms.parking(hidden, client.attachment.ranks());
  if (collect_parked(client.attachment, client.rma, ledger, plan, terms.count, client.parked_terms) != FERRY_OK)
    refuse_to_heir(client, [](const Segment& segment) { return segment.partial_sums != nullptr; });
  client.entrance.close_pool();
}

// An heir's read has all that was confirmed, and it has been warned of what is rounded, or else the read is refused.
Status inherit(Client& client) {
  collect_parked_terms(client);
  const Status warning = warning_for_heir(client);
  if (!client.entrance.luggage().lacks_state) return warning;
  if (warning != FERRY_OK)
    refuse_to_heir(client, [](const Segment& segment) { return segment.sums == FERRY_SUMS_EXACT; });
  return explain(FERRY_ERR_LOST, "the last entry point's state, which had no room; this heir has only its segments");
}

// The bindings make both kinds as one call, so their messages name that.
Status pass_entry(bool tells_all, const ferry_segment* segments, int count, const void* state, size_t state_bytes) {
  return outlasting_timeouts("ferry_admit", [&](Client& client) {
    const EntryCall call(client, segments, count, state, state_bytes);
    if (client.entrance.is_before_entry()) return enter(client, call);
    FailureNews& news = client.history.news;
    const Status status = collective(client, client.world, call.signature, [&](Rounds& rounds) {
      if (tells_all && news.is_due_at_entry(client.world)) rounds.warn(FERRY_ERR_RANKS_FAILED);
      return admit(client, rounds, call);
    });
    if (tells_all && status == FERRY_ERR_RANKS_FAILED) news.note_told(client.world);
    return status;
  });
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_catch_up(const char* path, const ferry_saved** saved) {
  if (saved != nullptr) *saved = nullptr;
  return in_job(__func__, [&](Client& client) {
    if (const Status status = client.entrance.catch_up()) return status;
    const bool is_newcomer = client.entrance.is_before_entry();
    const Status inherited = client.entrance.is_heir() ? inherit(client) : FERRY_OK;
    if (!is_newcomer && path != nullptr) return open_save(client, path, FERRY_SAVED_OPTIONAL, saved);
    if (saved == nullptr) return explain(FERRY_ERR_ARGUMENT, "the pointer to the save is null");
    if (!is_newcomer) return FERRY_OK;
    expose_adopted(client);
    *saved = open_luggage(client);
    return inherited;
  });
}

void ferry_offer_states(TakeState take) { take_state = take; }

ferry_status ferry_admit(const ferry_segment* segments, int count, const void* state, size_t state_bytes) {
  return pass_entry(true, segments, count, state, state_bytes);
}

ferry_status ferry_admit_in_passing(const ferry_segment* segments, int count, const void* state, size_t state_bytes) {
  return pass_entry(false, segments, count, state, state_bytes);
}

int ferry_arrival() {
  std::uint64_t round = 0;
  std::ignore = in_job(__func__, [&](Client& client) {
    round = states::round_of_arrival(client.attachment);
    return FERRY_OK;
  });
  return int(std::min<std::uint64_t>(round, std::numeric_limits<int>::max()));
}
