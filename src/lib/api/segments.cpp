// The C interface: the collectives that make, free, seal and open segments.
#include "lib/api/segments.h"

#include <cmath>

#include "lib/api/collective.h"
#include "lib/api/for_python.h"
#include "lib/api/groups.h"
#include "lib/api/quantum.h"
#include "lib/api/typed_collectives.h"
#include "lib/collectives/absent_holders.h"
#include "lib/collectives/allocation.h"
#include "lib/collectives/further_shards.h"
#include "lib/collectives/passing_shortage.h"
#include "lib/partial_sums/fold.h"

namespace ferry {
namespace {

constexpr double kDefaultQuantum = 0x1p-30;
constexpr std::uint64_t kGroupMark = std::uint64_t{0b0110} << 60, kMarkBits = std::uint64_t{0b1111} << 60;  // In ids.
constexpr std::uint64_t kSerials = (std::uint64_t{1} << 60) / kSegmentSlots;  // That fit between those and the slot.

Status read_options(const ferry_alloc_options* given, ferry_alloc_options& options) {
  options = {};
  if (given == nullptr) return FERRY_OK;
  if (given->size != 0 && given->size < sizeof(size_t)) return explain(FERRY_ERR_ARGUMENT, "options->size is wrong");
  ferry_alloc_options copy{};
  std::memcpy(&copy, given, given->size == 0 ? sizeof copy : std::min(given->size, sizeof copy));
  if (!is_known(copy.sums, FERRY_SUMS_RELAXED)) return explain(FERRY_ERR_ARGUMENT, "options->sums is unknown");
  if (copy.quantum == 0 && copy.sums == FERRY_SUMS_EXACT) copy.quantum = kDefaultQuantum;
  if (const Status status = copy.quantum == 0 ? FERRY_OK : check_quantum(copy.quantum)) return status;
  options = copy;
  return FERRY_OK;
}

// A handle may outlast its job, so every job counts from a start of its own. All its ranks find the same.
std::uint64_t first_serial(const Client& client) {
  return client.attachment.memory().header().agent.run % (kSerials / 2) + 1;
}

// A slot that no member uses, and an id that has never been used. `id` stays empty if there is no such slot.
Status choose_id(Client& client, const Team& team, Rounds& rounds, SegmentId& id) {
  constexpr std::uint32_t kHalf = SegmentTable::kFirstGroupSlot;
  if (team.id == client.world.id) {
    const std::uint64_t serial = first_serial(client) + client.history.world_round;
    for (std::uint32_t slot = 0; slot < kHalf && id == SegmentId{}; ++slot)
      if (!client.segments.is_used(slot)) id = SegmentId{serial * kSegmentSlots + slot};
    return FERRY_OK;
  }
  std::array<std::uint64_t, kHalf / 64> used{};
  for (std::uint32_t i = 0; i < kHalf; ++i) used[i / 64] |= std::uint64_t{client.segments.is_used(kHalf + i)} << i % 64;
  const Status status = rounds.run(Combine::bitwise_or, std::as_writable_bytes(std::span(used)));
  const std::uint64_t serial = scramble(scramble(first_serial(client)) + team.id + rounds.number());
  for (std::uint32_t i = 0; kHalf + i < SegmentTable::kScratchSlot && id == SegmentId{}; ++i)
    if ((used[i / 64] >> i % 64 & 1) == 0)
      id = SegmentId{((serial * kSegmentSlots + kHalf + i) & ~kMarkBits) | kGroupMark};
  return status;
}

Exposure& exposure_of(Client& client, const Segment& segment) {
  return client.attachment.memory().local_rank(client.attachment.local_rank()).exposure[segment.unmirrored];
}

Status allocate(Client& client, const Team& team, std::size_t bytes, const ferry_alloc_options* given,
                ferry_segment* handle, std::uint64_t kind = 0) {
  ferry_alloc_options options;
  const Status refusal = std::max(read_options(given, options), require(handle, "the pointer to the segment is null"));
  SegmentKind wanted{options.unmirrored != 0, options.sums, options.quantum != 0 ? std::ilogb(options.quantum) : 0};
  wanted.has_precision = options.quantum != 0 && options.sums != FERRY_SUMS_EXACT;
  return collective(
      client, team,
      signature_of("alloc", wanted.unmirrored, wanted.sums, wanted.quantum_exponent, wanted.has_precision),
      [&](Rounds& rounds) {
        rounds.refuse(refusal);
        if (kind != 0) rounds.compare(kind);
        Segment* segment;
        if (const Status status = create(client, team, rounds, wanted, bytes, segment)) return status;
        if (const Status status = rounds.compare_in_full()) return status;
        if (rounds.numbers_differ())
          return destroy(client, rounds, *segment) == FERRY_ERR_EXPELLED ? FERRY_ERR_EXPELLED : types_differ();
        *handle = expose(client, *segment);
        return FERRY_OK;
      });
}

void refuse_while_in_pool(Rounds& rounds, const Segment& segment) {
  if (segment.in_pool) rounds.refuse(explain(FERRY_ERR_STATE, "the segment is an output of a pool; end that first"));
}

// If the rank leaves the job in these rounds, it never learns whether the others have made the change.
Status change(Segment& segment, auto run_rounds) {
  segment.is_in_doubt = true;
  const Status status = run_rounds();
  segment.is_in_doubt = status == FERRY_ERR_EXPELLED;
  return status;
}

// The opposite of `expose`, once the segment has gone. This rank had so many bytes in it.
void withdraw(Client& client, const Segment& segment, SegmentId id, std::uint64_t bytes) {
  client.attachment.memory().header().exposed -= bytes;
  exposure_of(client, segment).bytes -= bytes;
  Meters::name(id, 0, "");
  Profile::name(id, nullptr);
}

// The ranks' agreement stands for the first round of a free, and the round of the sums for the second. Its opening
// fence waits for the drops together with the rank's writes. What one round cannot see to, `destroy` does afterwards.
Status free_unused(Client& client, std::span<const ferry_segment> handles, std::span<std::int64_t> sums) {
  const auto for_each = [&](auto visit) {
    for (const ferry_segment handle : handles)
      if (Segment* segment = client.segments.find(SegmentId{handle.id})) visit(*segment);
  };
  std::uint64_t signature = signature_of("free unused", sums.size());
  bool is_in_use = false, needs_more = false;
  for_each([&](const Segment& segment) {
    signature = scramble(signature + raw(segment.id.load()));
    is_in_use |= segment.team.id != client.world.id || segment.in_pool || client.accesses.is_writing(segment.id) ||
                 client.accesses.may_read_in_place(segment.id);
    needs_more |= segment.partial_sums || !segment.sizes.dense.empty() || segment.sizes.steps.size() > kInlineSteps;
  });
  for_each([&](const Segment& segment) {
    if (!is_in_use) drop_part(client.attachment, client.rma, segment.id, segment, client.attachment.rank());
  });
  return collective(client, client.world, signature, [&](Rounds& rounds) {
    if (is_in_use) rounds.refuse(explain(FERRY_ERR_STATE, "an array that nobody refers to is still in use"));
    rounds.flags = needs_more;
    Status status = rounds.run(Combine::sum, std::as_writable_bytes(sums));
    const bool are_gone = rounds.flags == 0 && rounds.survivors() == client.attachment.ranks();
    for_each([&](Segment& segment) {
      const SegmentId id = segment.id;
      const std::uint64_t mine = segment.sizes.of(client.attachment.rank());
      if (status == FERRY_OK && !are_gone) status = destroy(client, rounds, segment);
      if (status != FERRY_OK) return;
      if (are_gone) client.attachment.memory().give_back(id);
      segment.id = SegmentId{};
      segment.has_pointer = false;
      withdraw(client, segment, id, mine);
    });
    return status;
  });
}

Status seal(Client& client, ferry_segment handle, bool firmly) {
  Segment* segment;
  if (const Status status = find_together(client, handle, segment)) return status;
  if (client.entrance.is_heir()) return FERRY_OK;
  // Newcomers may inherit a group's segment from members that are all frozen, and would not know of its firm seal.
  const bool may_be_inherited = segment->team.id != client.world.id && client.entrance.has_caught_up();
  const bool is_as_wanted = firmly && !may_be_inherited ? segment->is_firm.load() : segment->sealing != 0;
  if (client.entrance.is_before_entry() && is_as_wanted) return FERRY_OK;
  return collective(client, segment->team, signature_of("seal", handle.id, firmly), [&](Rounds& rounds) {
    if (segment->accumulating) rounds.refuse(explain(FERRY_ERR_STATE, "the segment takes only accumulates"));
    refuse_while_writing(client, rounds, *segment);
    if (client.attachment.memory().shape().nodes > 1) client.rma.routes.cache.grow();
    rounds.flags = may_be_inherited;
    if (const Status status = rounds.run()) return status;
    if (!is_renewed(segment->is_firm)) return FERRY_OK;
    const Seal reached = rounds.seal();
    const std::uint64_t sealing = rounds.number();
    const bool becomes_firm = firmly && rounds.flags == 0;
    // Or the survivors could count this rank as having failed before the sealing.
    if (const Status status = becomes_firm ? rounds.confirm() : FERRY_OK) return status;
    segment->seal = reached;
    segment->sealing = sealing;
    if (becomes_firm) segment->is_firm = true;
    return FERRY_OK;
  });
}

Status agree_to_unseal(const Client& client, Rounds& rounds, Segment& segment) {
  if (const Status status = rounds.run()) return status;
  if (!segment.is_firm) return FERRY_OK;
  bool may_end = may_end_firm_seal(segment.seal, rounds.failures());
  if (!may_end) {  // The count also takes in a node that fails after all its ranks have.
    const std::uint32_t at_sealing = segment.seal.load().failures;
    const auto has_failed = [&](Rank rank) { return client.attachment.has_failed_since(rank, at_sealing); };
    rounds.flags = client.world.find(has_failed).has_value() ? 1 : 0;
    if (const Status status = rounds.run()) return status;
    may_end = rounds.flags == 0;
  }
  // Or this rank could write, while the survivors find a failure and keep the seal.
  if (const Status status = rounds.confirm()) return status;
  if (!may_end)
    return explain(FERRY_ERR_STATE,
                   "a rank has failed since the segment was sealed firmly, and may still be reading it. Copy it into "
                   "a new segment, and free it");
  segment.is_firm = false;
  return FERRY_OK;
}

Status unseal(Client& client, ferry_segment handle) {
  Segment* segment;
  if (const Status status = find_together(client, handle, segment)) return status;
  if (client.entrance.is_heir() || (client.entrance.is_before_entry() && segment->sealing == 0)) return FERRY_OK;
  // A sealed get takes no lock. If it outlived the seal, it could show an unmirrored write.
  if (segment->sealing != 0) {
    if (const Status status = client.rma.requests.wait_for_gets(segment->id, Timeout::usual(client.attachment)))
      return status;
  }
  return collective(client, segment->team, signature_of("unseal", handle.id), [&](Rounds& rounds) {
    if (segment->accumulating) rounds.refuse(explain(FERRY_ERR_STATE, "the segment takes only accumulates"));
    if (const Status status = change(*segment, [&] { return agree_to_unseal(client, rounds, *segment); }))
      return status;
    if (segment->sealing != 0) tell_absent_holders(rounds, client.attachment, client.rma);
    segment->seal = Seal{};
    segment->sealing = 0;
    return FERRY_OK;
  });
}

Status set_accumulating(Client& client, ferry_segment handle, bool begin) {
  Segment* segment;
  if (const Status status = find_together(client, handle, segment)) return status;
  if (client.entrance.is_heir()) return FERRY_OK;
  if (client.entrance.is_before_entry() && begin == segment->accumulating) return FERRY_OK;
  const std::uint64_t signature = signature_of("phase", handle.id, begin, client.attachment.settings().phase_nodes);
  return collective(client, segment->team, signature, [&](Rounds& rounds) {
    refuse_while_in_pool(rounds, *segment);
    return (begin ? begin_phase : end_phase)(client, rounds, *segment);
  });
}

// `lacks_room` says that the parts were refused, and so that every rank is still in this call.
Status try_to_create(Client& client, const Team& team, Rounds& rounds, SegmentKind kind, std::size_t bytes,
                     Segment*& segment, bool& lacks_room) {
  lacks_room = false;
  SegmentId id{};
  if (const Status status = choose_id(client, team, rounds, id)) return status;
  if (id == SegmentId{}) {
    rounds.refuse(explain(FERRY_ERR_NO_MEMORY, "the job can have 4096 segments at once, and a rank 4095 of groups"));
    return rounds.run();  // Which also carries any other refusal, so that none is left for a later round.
  }
  Segment stand_in;  // For the rounds in which a rank without room for the real one refuses.
  segment = &stand_in;
  rounds.prepare([&] {
    segment = &client.segments.free_entry(slot_of(id));
    segment->team = team;
    segment->absent.clear();
    if (team.id != client.world.id) team.for_each([&](Rank rank) { segment->absent.push_back(rank); });
  });
  static_cast<SegmentKind&>(*segment) = kind;
  segment->failures_before = client.history.failures;
  segment->sealing = 0;
  segment->seal = Seal{};
  segment->is_firm = false;
  segment->accumulating = false;
  segment->lost = {};
  const Status status = Allocation(client.attachment, client.rma, rounds).create(id, *segment, bytes);
  std::erase_if(segment->absent, [&](Rank rank) { return !rounds.went_without(rank); });
  if (status == FERRY_OK) segment->id = id;
  if (status != FERRY_OK) segment = nullptr;
  lacks_room = status == FERRY_ERR_NO_MEMORY;
  return status;
}

}  // namespace

Status create(Client& client, const Team& team, Rounds& rounds, SegmentKind kind, std::size_t bytes,
              Segment*& segment) {
  if (kind.sums != FERRY_SUMS_SERIAL && !kind.unmirrored && team.id == client.world.id) {
    bool is_usable = false;
    const ShardId shard = shard_of(client.attachment.rank(), ShardKind::sums);
    if (const Status status = open_further_shard(client.attachment, rounds, shard, is_usable)) return status;
    if (is_usable) kind.mirrored_kind = ShardKind::sums;
  }
  for (PassingShortage shortage(client.attachment, rounds);;) {
    bool lacks_room;
    const Status status = try_to_create(client, team, rounds, kind, bytes, segment, lacks_room);
    if (status == FERRY_OK) client.scratch.make_way();
    if (!lacks_room) return status;
    if (const Status verdict = shortage.wait_out(client.scratch.give_up())) return verdict;
  }
}

Status types_differ() { return explain(FERRY_ERR_ARGUMENT, "the ranks passed different types, or rows"); }

ferry_segment expose(Client& client, const Segment& segment) {
  const std::uint64_t bytes = segment.sizes.of(client.attachment.rank());
  client.attachment.memory().header().exposed += bytes;
  exposure_of(client, segment).bytes += bytes;
  exposure_of(client, segment).ever = true;
  Profile::name(segment.id, "");
  return {raw(segment.id.load())};
}

// With a handle that names no segment, this rank still meets the whole job and refuses the call there. If the handle
// was a group's, it is refused at once.
Status find_together(Client& client, ferry_segment handle, Segment*& segment) {
  const Status refusal = client.find(handle, segment);
  if (refusal == FERRY_OK) return Profile::about(segment->id), FERRY_OK;
  if ((handle.id & kMarkBits) == kGroupMark) {
    note_stray(client, handle);
    return refusal;
  }
  return refuse_in_whole_job(client, refusal);
}

// Stores in place reach the mirror only when their access ends, which is a put. So nothing may bar puts before then.
void refuse_while_writing(Client& client, Rounds& rounds, const Segment& segment) {
  if (client.accesses.is_writing(segment.id))
    rounds.refuse(explain(FERRY_ERR_STATE, "a write access to the segment is open; end it first"));
}

// A read access in place would show what a phase adds, or what has the pages after a free. One in a copy would not.
void refuse_while_accessed(Client& client, Rounds& rounds, const Segment& segment) {
  refuse_while_writing(client, rounds, segment);
  if (client.accesses.may_read_in_place(segment.id))
    rounds.refuse(explain(FERRY_ERR_STATE, "a read access to the segment is open; end it first"));
}

// The partial sums of an open phase go with their segment.
Status destroy(Client& client, Rounds& rounds, Segment& segment) {
  if (const Status status = Allocation(client.attachment, client.rma, rounds).destroy(segment.id, segment))
    return status;
  segment.id = SegmentId{};
  segment.has_pointer = false;
  const auto partial_sums = std::exchange(segment.partial_sums, {});
  return partial_sums ? destroy(client, rounds, partial_sums->scratch()) : FERRY_OK;
}

void refuse_unless_phase_can_begin(Client& client, Rounds& rounds, const Segment& segment) {
  if (segment.sealing != 0) rounds.refuse(explain(FERRY_ERR_STATE, "the segment is sealed"));
  refuse_while_accessed(client, rounds, segment);
}

// Partial sums only save traffic, so where there is no room for them the phase goes ahead without. So only the first
// round can be refused, and the end of the phase has all the memory that it needs.
Status begin_phase(Client& client, Rounds& rounds, Segment& segment) {
  refuse_unless_phase_can_begin(client, rounds, segment);
  // Newcomers may inherit a group's segment from members that have all died, and would not know of its partial sums.
  rounds.flags = segment.team.id != client.world.id && client.entrance.has_caught_up();
  if (const Status status = rounds.run()) return status;
  if (std::exchange(segment.accumulating, true) || rounds.flags != 0) return FERRY_OK;
  if (!has_nodes_for_partial_sums(client.attachment, segment.team, rounds.failures())) return FERRY_OK;
  std::shared_ptr<PartialSums> sums;
  rounds.prepare([&] {
    segment.lost.make_room();
    sums = std::make_shared<PartialSums>(client.attachment, client.rma,
                                         PartialPlan(client.attachment, segment, rounds.failures()));
  });
  Segment* scratch;
  bool lacks_room;
  SegmentKind kind{false, segment.sums, segment.quantum_exponent, SetPlace::kHeadBytes};
  kind.mirrored_kind = segment.mirrored_kind;
  const Status status =
      try_to_create(client, segment.team, rounds, kind, sums ? sums->plan().bytes : 0, scratch, lacks_room);
  if (status == FERRY_ERR_NO_MEMORY) return FERRY_OK;
  if (status != FERRY_OK) return status;
  static_assert(kBlockBytes <= Window::kPieceBytes);
  client.attachment.memory().borrow_in_pieces(scratch->id);
  sums->keep_in(*scratch);
  segment.partial_sums = std::move(sums);
  if (const Status recorded = client.entrance.record_partial_sums(rounds, segment, false)) return recorded;
  return rounds.confirm();  // Or the survivors could take a part that holds sums for one that was never made.
}

Status end_phase(Client& client, Rounds& rounds, Segment& segment) {
  std::optional<Fold> fold;
  if (segment.partial_sums) fold.emplace(client.attachment, client.rma, rounds, segment);
  if (const Status status = fold ? fold->run() : rounds.run()) return status;
  const bool is_rounded = fold && fold->has_rounded();
  fold.reset();
  segment.accumulating = false;
  if (segment.lost) rounds.warn(explain(FERRY_ERR_LOST, "partial sums of the segment"));
  const auto partial_sums = std::exchange(segment.partial_sums, {});
  // With their pool, shards forget that a task has rounded a sum. The record must then tell heirs.
  if (!partial_sums && !(segment.in_pool && segment.sums == FERRY_SUMS_EXACT)) return FERRY_OK;
  if (const Status destroyed = partial_sums ? destroy(client, rounds, partial_sums->scratch()) : FERRY_OK)
    return destroyed;
  const Status recorded = client.entrance.record_partial_sums(rounds, segment, is_rounded);
  if (is_rounded) rounds.warn(FERRY_ERR_INEXACT);  // Only now, since heirs are refused those sums and need no warning.
  return recorded;
}

}  // namespace ferry

using namespace ferry;

ferry_status ferry_alloc(size_t bytes, const ferry_alloc_options* options, ferry_segment* segment) {
  return in_job(__func__, [&](Client& client) { return allocate(client, client.world, bytes, options, segment); });
}

ferry_status ferry_alloc_group(const int* ranks, int count, size_t bytes, const ferry_alloc_options* options,
                               ferry_segment* segment) {
  return in_job(__func__, [&](Client& client) {
    if (const Status refusal = enter_group(client, ranks, count)) return refusal;
    return allocate(client, client.group, bytes, options, segment);
  });
}

ferry_status ferry_alloc_typed(const int* ranks, int members, uint64_t kind, size_t bytes,
                               const ferry_alloc_options* options, ferry_segment* segment) {
  return in_job("ferry_alloc", [&](Client& client) {
    if (const Status refusal = members < 0 ? FERRY_OK : enter_group(client, ranks, members)) return refusal;
    return allocate(client, members < 0 ? client.world : client.group, bytes, options, segment, kind);
  });
}

ferry_status ferry_free(ferry_segment handle) {
  return in_job(__func__, [&](Client& client) {
    Segment* segment;
    if (const Status status = find_together(client, handle, segment)) return status;
    const Accesses::Freeing freeing(client.accesses, segment->id);
    // Otherwise the parts could be dropped before this rank's open gets have reached them.
    if (const Status status = client.rma.requests.wait_for_gets(segment->id, Timeout::usual(client.attachment)))
      return status;
    const std::uint64_t mine = segment->sizes.of(client.attachment.rank());
    return collective(client, segment->team, signature_of("free", handle.id), [&](Rounds& rounds) {
      refuse_while_in_pool(rounds, *segment);
      refuse_while_accessed(client, rounds, *segment);
      const Status status = change(*segment, [&] { return destroy(client, rounds, *segment); });
      if (status != FERRY_OK) return status;
      withdraw(client, *segment, SegmentId{handle.id}, mine);
      if (segment->team.id != client.world.id) {
        std::shift_right(client.freed.begin(), client.freed.end(), 1);
        client.freed[0] = {SegmentId{handle.id}, segment->team.id};
        client.entrance.note_freed(SegmentId{handle.id});
      }
      return FERRY_OK;
    });
  });
}

ferry_status ferry_free_unused(const ferry_segment* segments, size_t count, int64_t* sums, size_t terms) {
  return in_job("ferry_free", [&](Client& client) { return free_unused(client, {segments, count}, {sums, terms}); });
}

ferry_status ferry_seal(ferry_segment segment) {
  return in_job(__func__, [&](Client& client) { return seal(client, segment, false); });
}

ferry_status ferry_seal_firmly(ferry_segment segment) {
  return in_job(__func__, [&](Client& client) { return seal(client, segment, true); });
}

ferry_status ferry_unseal(ferry_segment segment) {
  return in_job(__func__, [&](Client& client) { return unseal(client, segment); });
}

ferry_status ferry_accumulate_begin(ferry_segment segment) {
  return in_job(__func__, [&](Client& client) { return set_accumulating(client, segment, true); });
}

ferry_status ferry_accumulate_end(ferry_segment segment) {
  return in_job(__func__, [&](Client& client) { return set_accumulating(client, segment, false); });
}
