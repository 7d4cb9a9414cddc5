#include "fuzz/victim.h"

#include <numeric>
#include <utility>

#include "base/debug/check.h"

namespace ferry::fuzz {
namespace {

constexpr std::uint32_t kNodeOf[] = {0, 0, 1, 2, 2};
constexpr NodeShape kShape{.node = NodeId{0},
                           .ranks = std::size(kNodeOf),
                           .nodes = 3,
                           .local_ranks = 2,
                           .ops_per_rank = Victim::kOps / 2,
                           .staging_bytes = Victim::kOps / 2 * Victim::kStagingPerOp,
                           .heap_bytes = 256 * MiB};
static_assert(Victim::kShards == kShardKinds.size() * kShape.ranks);
constexpr LaneLimits kLimits{.stream_window = 1000, .shard_quota = 2000, .repair_window = 1000};

Event join_of(std::uint32_t node) {
  return {.kind = EventKind::join, .author = NodeId{node}, .incarnation = Incarnation{1}, .machine = node};
}

}  // namespace

Victim::Victim()
    : mapping(-1, NodeMemory::bytes_needed(kShape)),
      memory(NodeMemory::format(mapping.base(), kShape, Layout(kNodeOf))),
      heap(memory, 256 * KiB) {
  for (std::uint32_t i = 0; i < kOps; ++i) memory.ops(0)[i].state = Op::done;
  lane.emplace(memory, heap, static_cast<Outbox&>(*this), 0, kLimits);
  conductor_.emplace(memory, heap, static_cast<Outbox&>(*this), View(kNodeOf), join_of(0));
  proposed_.clear();
  for (std::uint32_t node = 0; node < kShape.nodes; ++node) apply(join_of(node));
  // It leads the first ledger, and mirrors the second. The others are left for the input to open.
  for (const ShardId shard : {shard_of(Rank{0}, ShardKind::sums), shard_of(Rank{0}, ShardKind::ledger),
                              shard_of(Rank{4}, ShardKind::ledger)})
    apply(about(shard, {.kind = EventKind::open_shards, .author = NodeId{1}, .incarnation = Incarnation{1}}));
  FERRY_CHECK(view().shards().size() == 2 * kShape.ranks + 2);
  poll();
  for (const NodeId peer : {NodeId{1}, NodeId{2}})
    deliver(peer, wire::Pong{.ping_sent_at = now_, .grants_lease = true}, {});
  for (const Rank rank : {Rank{0}, Rank{1}})
    for (const ShardKind kind : kShardKinds)
      if (kind == ShardKind::unmirrored || view().has_mirrored(shard_of(rank, kind))) define(shard_of(rank, kind));
}

void Victim::define(ShardId shard) {
  Op& op = *take_op();
  op.shard = shard;
  op.action = {.segment = kSegment, .offset = kSegmentBytes, .verb = Verb::define};
  submit(op, 0);
  poll();
  if (view().has_mirrored(shard))
    deliver(view().placement(shard).mirror, wire::Logged{.shard = shard, .epoch = 1, .index = 1}, {});
  poll();
  FERRY_CHECK(op.is_done() && lane->copy_of(shard)->segments().size() == 1);
}

// AddressSanitizer cannot see inside the node's memory.
Victim::~Victim() {
  FERRY_CHECK(memory.shape().heap_bytes == kShape.heap_bytes && memory.shape().ranks == kShape.ranks);
  for (std::uint32_t rank = 0; rank < kShape.ranks; ++rank)
    FERRY_CHECK(raw(memory.entry(Rank{rank}).home) == kNodeOf[rank]);
  for (std::uint32_t shard = 0; lane && shard < kShards; ++shard)
    if (const Replica* copy = lane->copy_of(ShardId{shard}))
      for (const auto& [segment, bytes] : copy->segments()) {
        static constexpr std::byte kZeros[kPageBytes] = {};
        FERRY_CHECK(std::memcmp(copy->find(segment, bytes) + bytes, kZeros, -bytes % kPageBytes) == 0);
      }
  lane.reset();
}

// Copying lets the sanitizer see a payload that has gone.
void Victim::send(NodeId to, const Message& message, Bytes payload) {
  FERRY_CHECK(raw(to) < kShape.nodes && to != kShape.node && payload.size() <= message.handling().max_payload);
  const Payload copy = Payload(payload).keep();
  asm volatile("" : : "r"(copy.bytes().data()) : "memory");
  if (on_send) on_send(message, payload);
}

void Victim::propose(Event event) {
  event.author = kShape.node;
  event.incarnation = Incarnation{1};
  proposed_.push_back(event);
}

void Victim::deliver(NodeId from, const Message& message, Payload payload) {
  if (message.is<wire::Rumour>() && std::ranges::any_of(load_all<Event>(payload.bytes()), is_own)) return;
  conductor_->on_message(from, message, payload.bytes());
  lane->on_message(from, message, std::move(payload));
  show_view();
}

void Victim::apply(const Event& event) {
  conductor_->on_events({&event, 1});
  ++events_;
  show_view();
}

void Victim::show_view() {
  if (!conductor_->is_in_job() || (shown_ && shown_->version() == conductor_->view().version())) return;
  lane->on_view(shown_ = std::make_shared<const View>(conductor_->view()));
}

void Victim::confirm_at(Instant asked) {
  conductor_->on_confirmed(asked);
  FERRY_CHECK(memory.header().in_job_until.load() <= now_ + view().rules().lease);
}

Op* Victim::take_op() {
  for (std::uint32_t i = 0; i < kOps; ++i) {
    Op& op = memory.ops(0)[i];
    if (!op.is_done()) continue;
    op.payload = op.landing = Place{raw(memory.staging(0)) + i * kStagingPerOp};
    return &op;
  }
  return nullptr;
}

void Victim::submit(Op& op, std::uint32_t inbox) {
  op.state = Op::pending;
  FERRY_CHECK(memory.header().inboxes[inbox].ops.push(op, memory.place_of(&op)));
}

void Victim::poll() {
  conductor_->poll(now_);
  for (int turns = 0; lane->poll(now_); ++turns) FERRY_CHECK(turns < 1000);  // Nothing may make a lane spin.
}

void Victim::stir(Input& input) {
  switch (input.below(8)) {
    case 0:
      now_ += 1ms * (1 << input.below(13));
      return conductor_->on_confirmed(now_);
    case 1:
      return lane->on_reset(input.peer());
    case 2:
      return conductor_->on_rank_exit(input.below(kShape.local_ranks));
    case 3:
      for (const Event& event : std::exchange(proposed_, {})) apply(event);
      return;
    case 4: {
      const ShardId shard = view().shards()[input.below(view().shards().size())];
      return apply(about(shard, {.kind = EventKind(raw(EventKind::promote) + input.below(5)),
                                 .author = input.peer(),
                                 .incarnation = Incarnation{1},
                                 .subject = NodeId{input.below(kShape.nodes)},
                                 .epoch = view().placement(shard).epoch}));
    }
    case 5: {
      std::vector<std::byte> payload;
      const Message message = input.message(payload);
      return deliver(input.peer(), message, Payload(payload));
    }
    default:
      if (Op* op = take_op()) {
        op->shard = ShardId{input.below(kShards)};
        op->action = {.segment = kSegment,
                      .bytes = 8,
                      .verb = Verb(input.below(raw(Verb::compare_swap) + 1)),
                      .type = FERRY_INT64};
        op->action.flags = input.below(8);
        submit(*op, 0);
      }
  }
}

}  // namespace ferry::fuzz
