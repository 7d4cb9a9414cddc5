// A rank's mixed operations, which the WordHistory judges.
#include "lib/rma/route.h"
#include "memory/ops/batch.h"
#include "memory/ops/packing.h"
#include "sim/describe.h"
#include "sim/mixer.h"
#include "sim/process.h"

namespace ferry::sim {

Task Process::mix(Order order) {
  const Part part = order.segment.part(order.target);
  Mixer mixer(world_.random, order, model_.exact_sums);
  for (std::uint32_t left = order.which; left > 0; --left) {
    for (reap(); free_slot() == nullptr; reap()) co_await wait();
    mixer.saw(last_old_value_);
    const Mixer::Drawn drawn = mixer.draw();
    const Action& action = drawn.action;
    if (action.listed && action.verb == Verb::accumulate && world_.random.one_in(2)) {
      co_await send_as_batch(part, action, drawn.payload);
      continue;
    }
    WordHistory::Operation& operation = agent_.around.words.begin(rank, part, action, drawn.payload);
    if (world_.is_tracing())
      world_.trace("rank {} issues #{}, verb {} on {}: {} bytes from {} to {}", raw(rank), operation.began_at,
                   raw(action.verb), describe(part.shard), action.bytes, range_of(action, drawn.payload).begin,
                   reach_of(action, drawn.payload));
    const Placement placement = agent_.around.store.view().placement(part.shard);
    mixed_in_repairs += placement.is_being_repaired();
    mixed_in_moves += placement.invited != kNoNode;
    const bool relayed = world_.random.one_in(8);
    bool done = false;
    if (action.verb == Verb::get && !relayed) co_await get_mixed_directly(operation, drawn.payload, done);
    if (action.verb == Verb::get && !relayed && !done) done = get_mixed_from_any_lane(operation, drawn.payload);
    if (done) continue;
    const bool is_plain_put = action.verb == Verb::put && action.runs == 0 && !action.has(Action::fill);
    if (is_plain_put && action.bytes > 1 && world_.random.one_in(3)) {
      co_await send_as_stretch(operation, drawn.payload);
      continue;
    }

    Slot& slot = prepare(part.shard, action);
    slot.mixed = &operation;
    std::ranges::copy(drawn.payload, payload_of(slot).begin());
    if (action.verb == Verb::get) {
      if (raw(rank) % 2 == 1) guess(slot, std::vector<std::byte>(action.bytes));
      for (relay(slot); slot.busy; reap()) co_await wait();
      continue;
    }
    if (can_pack(action) && !world_.random.one_in(4))
      (void)pack_in_place(slot.op->action, payload_of(slot).data(), std::vector<std::byte>(kMostMixedBytes).data());
    co_await send(slot, relayed);
  }
}

// Cuts a put anywhere, even within a word. The history has it as one operation, which ends with its last piece.
Task Process::send_as_stretch(WordHistory::Operation& put, Bytes data) {
  const Action whole = put.action;
  const RowName name{rank, world_.random.next()};
  for (std::uint32_t sent = 0; sent < whole.bytes;) {
    for (reap(); free_slot() == nullptr; reap()) co_await wait();
    Action piece = whole.on_row(whole.offset + sent, world_.random.between(1, whole.bytes - sent));
    piece.place_in_stretch(name, whole.offset, whole.offset + whole.bytes);
    Slot& slot = prepare(put.part.shard, piece);
    std::ranges::copy(data.subspan(sent, piece.bytes), payload_of(slot).begin());
    sent += piece.bytes;
    if (sent == whole.bytes) slot.mixed = &put;
    relay(slot);
    if (world_.random.one_in(2)) co_await wait(world_.now() + world_.random.up_to(8 * agent_.around.config.latency));
  }
}

// Appends the rows of a list one by one, until the lane has closed the batch. The history has each that counts as an
// operation, and they all end with the op. The row that comes too late is still stored, as by a rank that was stopped.
Task Process::send_as_batch(Part part, Action list, Bytes payload) {
  Slot& slot = prepare(part.shard, list);
  std::byte* const buffer = memory_.at(slot.op->payload);
  const std::uint32_t bytes = list.bytes / list.runs;
  for (std::uint32_t i = 0; i < list.runs; ++i) {
    const Action row = list.on_row(load<std::uint64_t>(&payload[8 * i]), bytes);
    const Bytes terms = payload.subspan(list.data_offset() + i * bytes, bytes);
    const auto fill = [&](std::byte* data) { std::ranges::copy(terms, data); };
    if (i == 0) batch::open(*slot.op, buffer, row, fill), relay(slot);
    if (i > 0 && !batch::append(*slot.op, buffer, row, fill)) co_return fill(batch::place_row(buffer, i, row));
    WordHistory::Operation& operation = agent_.around.words.begin(rank, part, row, terms);
    operation.ends_with_it = std::exchange(slot.mixed, &operation);
    if (world_.random.one_in(3)) co_await wait(world_.now() + world_.random.up_to(agent_.around.config.latency));
  }
}

Task Process::chase(Order order, RankSet holders) {
  const View& truth = agent_.around.store.view();
  for (const Time until = world_.now() + order.duration; world_.now() < until; reap()) {
    order.target = Rank{world_.random.below(truth.layout().ranks())};
    order.which = world_.random.between(2, 12);
    const Placement shard = truth.placement(order.segment.part(order.target).shard);
    if ((shard.is_being_repaired() || shard.transfer() != 0) && (holders & set_of(order.target))) co_await mix(order);
    co_await wait(std::min(until, world_.now() + world_.random.up_to(4 * agent_.around.config.latency)));
  }
}

Task Process::get_mixed_directly(WordHistory::Operation& get, Bytes runs, bool& done) {
  const Action& action = get.action;
  LocalPath path(memory_, get.part.shard, action.segment, reach_of(action, runs), local_rank);
  if (route_of_get({.served_here = bool(path), .behind_unapplied_write = has_relayed_writes(get.part.shard)}) !=
      GetRoute::shared_memory)
    co_return;
  co_await reach(Point::found_gate);
  if (!path.begin_read(stripes_of(action, runs), false)) co_return;
  co_await reach(Point::reading);
  std::vector<std::byte> found(action.bytes);
  gather(action, runs, path.base(), found.data());
  if (!path.end_read()) co_return;
  co_await reach(Point::copied);
  if (!path.may_trust([this] { return now(); })) co_return;
  done = true;
  ++direct_reads;
  agent_.around.words.end_get(get, runs, found);
}

// As OwnSocketRoute, but never of the shard's own lane, which could answer later.
bool Process::get_mixed_from_any_lane(WordHistory::Operation& get, Bytes runs) {
  const ShardId shard = get.part.shard;
  const auto is_ahead = [&](const Slot& slot) { return slot.busy && slot.op->shard == shard; };
  const ShardEntry& entry = memory_.entry(shard);
  const NodeId primary = is_unmirrored(shard) ? memory_.entry(owner_of(shard)).home : entry.primary.load();
  const std::uint32_t epoch = entry.epoch, lanes = memory_.header().lanes;
  const std::uint32_t lane = (lane_of(shard, lanes) + 1) % lanes;
  if (primary == kNoNode || primary == agent_.node || epoch == kAnyEpoch || lanes == 1) return false;
  const auto& agents = agent_.around.machines[raw(primary)].agents;
  if (agents.empty() || lane >= agents.back()->lanes.size() || std::ranges::any_of(slots_, is_ahead)) return false;
  const wire::Get request{.shard = shard, .epoch = epoch, .failures = memory_.header().failures, .action = get.action};
  const std::vector<std::byte> found = agents.back()->lanes[lane].answer_rank(agent_, request, runs);
  if (found.empty()) return false;
  ++any_lane_reads;
  agent_.around.words.end_get(get, runs, found);
  return true;
}

// Row by row, and it can be stopped after any one of them.
Task Process::apply_mixed(Action action, Bytes payload, std::byte* base) {
  if (action.runs == 0) co_return void(apply(action, payload, base));
  const Unpacked plain(action, payload);
  std::vector<Run> rows;
  for_each_run(action, payload, [&](const Run& run) {
    for (std::uint32_t row = 0; row < run.count; ++row)
      rows.push_back({run.offset + row * run.stride, 0, run.bytes, 1});
  });
  const Run* const stop = &rows[world_.random.below(rows.size())];
  Bytes data = plain.payload().subspan(action.data_offset());
  for (const Run& row : rows) {
    apply(plain.action().on_row(row.offset, row.bytes), data.first(row.bytes), base);
    data = data.subspan(row.bytes);
    if (&row == stop) co_await reach(Point::half_applied);
  }
}

void Process::end_mixed(const Slot& slot) {
  const Op& op = *slot.op;
  WordHistory& words = agent_.around.words;
  if (is_atomic(op.action.verb)) last_old_value_ = op.result.value;
  if (op.action.verb == Verb::get)
    words.end_get(*slot.mixed, payload_of(slot), {memory_.at(op.landing), op.action.bytes});
  else
    words.end_write(*slot.mixed, op.result.value);
}

}  // namespace ferry::sim
