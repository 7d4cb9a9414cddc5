// A rank's puts, gets, accumulates, atomics and direct accesses, on both paths.
#include "base/data/checksum.h"
#include "lib/rma/route.h"
#include "memory/ops/arithmetic.h"
#include "memory/ops/packing.h"
#include "sim/process.h"

namespace ferry::sim {
namespace {

constexpr std::uint32_t kWord = sizeof(std::uint64_t);

// The same bytes, described as two rows.
void put_run(const Action& action, MutableBytes payload) {
  const Run run{action.offset, action.bytes / 2, action.bytes / 2, 2};
  if (action.runs != 0) std::ranges::copy(bytes_of(run), payload.begin());
}

}  // namespace

bool Process::has_relayed_writes(ShardId shard) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) { return slot.relayed_write && slot.op->shard == shard; });
}

// ---- Writes ----

Task Process::write(Order order) {
  constexpr Write::Kind kKinds[] = {Write::accumulate, Write::fetch_add, Write::swap, Write::swap, Write::put};
  const Part part = order.segment.part(order.target);
  const std::uint64_t likely = model_.last_swap(part);
  Write* const write = model_.issue(kKinds[order.what], writer, part, order.which);
  if (write == nullptr) co_return;
  if (order.what == Order::compare_swap) write->expected = likely;
  co_await send(prepare(order, *write), order.relayed);
}

Process::Slot& Process::prepare(const Order& order, const Write& write) {
  constexpr Verb kVerbs[] = {Verb::accumulate, Verb::fetch_add, Verb::swap, Verb::put, Verb::put};
  const bool adds = write.kind == Write::accumulate;
  Action action{.segment = order.segment.id,
                .offset = order.segment.start + write.word * kWord,
                .bytes = adds ? kLedgerWords * kWord : kWord,
                .runs = order.strided && (adds || write.kind >= Write::put),
                .verb = write.expected ? Verb::compare_swap : kVerbs[write.kind],
                .type = FERRY_INT64,
                .flags = std::uint8_t(adds && order.mergeable ? Action::mergeable : 0)};
  if (write.kind == Write::put && !order.strided && write.id % 2 == 0) action.flags |= Action::fill;
  if (adds && model_.exact_sums) {
    action.type = FERRY_DOUBLE;
    action.flags |= Action::exact;
    action.quantum_exponent = -1074;
  }
  Slot& slot = prepare(write.part.shard, action);
  slot.write = const_cast<Write*>(&write);
  world_.trace("rank {} calls it write #{}", raw(rank), write.id);

  std::uint64_t data[kLedgerWords] = {write.id, write.expected.value_or(0)};
  if (write.kind <= Write::fetch_add) {
    data[0] = 0;
    data[write.nibble / 16] = data[write.nibble / 16 + kLedgerWords / 2] = std::uint64_t{1} << write.nibble % 16 * 4;
  }
  const MutableBytes payload = payload_of(slot);
  put_run(action, payload);
  std::memcpy(&payload[action.data_offset()], data, payload.size() - action.data_offset());
  std::byte scratch[sizeof data];
  if (can_pack(action) && write.id % 4 != 0)  // Some stay plain, so that the two forms meet.
    world_.require(pack_in_place(slot.op->action, payload.data(), scratch), "a sum could not be packed");
  return slot;
}

Task Process::send(Slot& slot, bool relayed) {
  slot.op->checksum = checksum_of(payload_of(slot));
  const Op& op = *slot.op;
  const LocalPath path(memory_, op.shard, op.action.segment, reach_of(op.action, payload_of(slot)), local_rank);
  const WriteFacts facts{.served_here = path && !relayed,
                         .logged = path.is_logged(),
                         .log_open = path && !path.gate().log.is_closed(),
                         .behind_unapplied_write = has_relayed_writes(op.shard)};
  bool done = false;
  if (route_of_write(facts) != WriteRoute::via_agent) co_await write_directly(path, slot, done);
  if (!done) relay(slot);
}

Task Process::write_directly(LocalPath path, Slot& slot, bool& done) {
  Op& op = *slot.op;
  const Action action = op.action;
  const Bytes payload = payload_of(slot);
  const StripeSet stripes = stripes_of(action, payload);
  co_await reach(Point::found_gate);
  if ((path.gate().wanted & stripes) != 0 || !path.try_lock(stripes)) co_return;
  co_await reach(Point::locked);
  if (is_atomic(action.verb)) op.result.value = old_value(action, path.base());
  if (!(path.is_logged() ? path.begin_logged_write(op) : path.begin_unlogged_write(range_of(action, payload))))
    co_return;
  done = true;
  if (slot.write != nullptr) slot.write->interrupted = !path.is_logged();
  if (!path.is_logged()) claim = {op.shard, range_of(action, payload)};
  ++direct_writes;
  co_await reach(Point::logged);

  Result result;
  if (slot.mixed != nullptr) {
    co_await apply_mixed(action, payload, path.base());
  } else if (action.verb == Verb::accumulate) {
    const std::size_t half = action.bytes / 2;
    std::byte* const to = path.base() + action.offset;
    std::byte terms[kLedgerWords * kWord];
    std::ranges::copy(Unpacked(action, payload).payload().subspan(action.data_offset()), terms);
    add_elements(action, to, terms, half);
    co_await reach(Point::half_applied);
    add_elements(action, to + half, terms + half, half);
  } else {
    result = apply(action, payload, path.base());
  }
  co_await reach(Point::applied);
  path.end_write();
  if (slot.write != nullptr) slot.write->interrupted = false;
  claim.reset();
  if (path.is_logged())
    ring(op.shard);
  else
    (void)op.finish(result);
}

void Process::stray(const Order& order) {
  const SegmentId freed{raw(order.segment.id) + (std::uint64_t{1} << 40)};
  const Action action{.segment = freed,
                      .offset = order.segment.start + order.which * kWord,
                      .bytes = kWord,
                      .runs = order.strided,
                      .verb = Verb::put};
  Slot& slot = prepare(order.segment.part(order.target).shard, action);
  std::ranges::fill(payload_of(slot), std::byte{0xff});
  put_run(action, payload_of(slot));
  slot.stray = true;
  relay(slot);
}

// ---- Gets ----

Task Process::get(Order order, std::uint64_t sealing, Seal seal, bool is_firm) {
  const Read read = model_.begin_read(writer, order.segment.part(order.target), reported_);
  const LocalPath path(memory_, read.part.shard, order.segment.id, order.segment.bytes(), local_rank);
  const MirrorPath mirror(memory_, read.part.shard, order.segment.id, order.segment.bytes(), seal);
  const GetRoute route = route_of_get({.sealed = sealing != 0,
                                       .served_here = path && !order.relayed,
                                       .mirrored_here = mirror && !order.relayed,
                                       .cacheable = !order.relayed,
                                       .behind_unapplied_write = has_relayed_writes(read.part.shard)});
  std::optional<Words> found;
  if (route == GetRoute::shared_memory) co_await read_directly(path, order, sealing != 0, seal, found);
  if (route == GetRoute::local_mirror) co_await read_mirror(mirror, order, found);

  // What the node has kept is good only while no collective can have unsealed it behind our back.
  const CacheKey key{order.segment.id, sealing, 0, raw(order.target)};
  Words words;
  const auto copy = [&](const std::byte* line) { words = load<Words>(line); };
  if (route == GetRoute::cache && cache_.read(key, copy) && (is_firm || now() < memory_.header().in_job_until.load())) {
    ++cache_hits;
    found = words;
  }
  const bool asks_voucher = sealing != 0 && memory_.header().doubts_membership && needs_voucher(is_firm, false);
  const bool asks_mirror = sealing == 0 && found && path.doubts_lease();
  if (found && !asks_voucher && !asks_mirror) co_return model_.end_read(read, *found);

  Slot& slot = prepare(read.part.shard, {.segment = order.segment.id,
                                         .offset = order.segment.start,
                                         .bytes = sizeof(Words),
                                         .runs = order.strided,
                                         .verb = Verb::get,
                                         .flags = std::uint8_t(sealing != 0 ? Action::sealed : 0)});
  put_run(slot.op->action, payload_of(slot));
  slot.read = read;
  slot.op->sealing = sealing;
  slot.op->seal = seal;
  slot.op->needs_no_log = is_firm || asks_voucher;
  if (asks_mirror) slot.ticket = path.draw_ticket();
  if (asks_voucher)
    slot.ticket = GetTicket(memory_.header().inboxes[lane_of(read.part.shard, memory_.header().lanes)].horizon);
  if (found) {
    std::ranges::copy(bytes_of(*found), memory_.at(slot.op->landing));
    slot.op->state = Op::done;
    co_return ring(read.part.shard);
  }
  if (sealing != 0 && cache_.wants(key, false)) slot.line = key;
  if (sealing == 0 && guesses) guess(slot, bytes_of(last_fetched_[read.part.shard]));
  relay(slot);
}

Task Process::read_directly(LocalPath path, Order order, bool sealed, Seal seal, std::optional<Words>& found) {
  const Segment& segment = order.segment;
  if (!sealed) path.leave_doubt_to_ticket();
  co_await reach(Point::found_gate);
  if (!path.begin_read(stripes_of(segment.id, segment.start, sizeof(Words)), sealed)) co_return;
  co_await reach(Point::reading);
  Words words;
  constexpr std::size_t kFirst = kLedgerWords / 2;
  std::memcpy(&words[0], path.base() + segment.start, kFirst * kWord);
  co_await reach(Point::half_copied);
  std::memcpy(&words[kFirst], path.base() + segment.start + kFirst * kWord, sizeof words - kFirst * kWord);
  if (!path.end_read()) co_return;
  co_await reach(Point::copied);
  if (!path.may_trust([this] { return now(); }, seal)) co_return;
  found = words;
  ++direct_reads;
  world_.trace("rank {} has read directly", raw(rank));
}

Task Process::read_mirror(MirrorPath path, Order order, std::optional<Words>& found) {
  co_await reach(Point::reading);
  const auto words = load<Words>(path.base() + order.segment.start);
  co_await reach(Point::copied);
  if (!path.may_trust([this] { return now(); })) co_return;
  found = words;
  ++mirror_reads;
  world_.trace("rank {} has read its node's mirror", raw(rank));
}

// ---- Direct access ----

// The rank reads the words in place, while it stores into a private copy of its note. Ending that is a put.
// The hold is published before the gate is checked, so either the lane sees the hold or the rank sees the closing.
Task Process::access(Order order) {
  co_await fence();
  const Part part = order.segment.part(order.target);
  LocalPath path(memory_, part.shard, part.segment, order.segment.bytes(), local_rank);
  if (!path) co_return;
  co_await reach(Point::found_gate);
  LocalRank& self = memory_.local_rank(local_rank);
  self.holds[0] = raw(memory_.place_of(&path.gate()));
  self.describe(self.holds[0], {part.segment, order.segment.start, order.segment.start + sizeof(Words)});
  if (path.is_open()) {
    const std::byte* const note = path.base() + order.segment.start + (kFirstNote + raw(writer)) * kWord;
    const auto earlier = load<std::uint64_t>(note);
    co_await reach(Point::holding);
    co_await sleep(order.duration);
    co_await reach(Point::stored);
    world_.require(load<std::uint64_t>(note) >= earlier, "the bytes of rank {}'s open access are gone", raw(rank));
    co_await send(prepare(order, *model_.issue(Write::note, writer, part, 0)), order.relayed);
  }
  self.holds[0] = 0;
}

}  // namespace ferry::sim
