// What the streams, primaries and mirrors of one lane share.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "core/outbox.h"
#include "core/replication/repair_order.h"
#include "core/replication/repair_pace.h"
#include "core/view/view.h"
#include "memory/node/heap.h"

namespace ferry {

// Small limits let the simulator reach every full queue.
struct LaneLimits {
  std::size_t stream_window = 4 * MiB;    // Unconfirmed writes from this node to one shard. The rest wait, and merge.
  std::size_t shard_quota = 32 * MiB;     // What a primary holds for one shard. Beyond it, origins are told to retry.
  std::size_t stretch_quota = SIZE_MAX;   // What it keeps of stretches besides, even if FERRY_MEMORY is used up.
  std::size_t repair_window = 4 * MiB;    // Unacknowledged bytes of one repair. A write waits behind no more than that.
  std::size_t image_bytes = kMaxPayload;  // The most in one chunk of a repair.
  std::size_t third_copy_backlog = 64 * MiB;  // A move is given up if its new copy falls further behind.
  bool keeps_leftovers = true;                // Of a copy that may come back, so that only what differs is fetched.
  std::size_t trial_bytes = 64 * KiB;         // The least in a probe that tries a path. It fills the largest packet.
  std::size_t least_get_window = 256 * KiB;   // However late the answers come.
  std::size_t pack_images_from = wire::kPackImagesFrom;
  std::size_t lend_from = kLendFrom;
  Duration holder_patience = 10ms;  // How long a request waits for a stripe before the gate is barred.

  // For an agent that has only so much to work with. The logs get an eighth, since a connection and a tail may each
  // copy them, and after a failover a node leads about twice as many shards as it has ranks.
  static LaneLimits within(std::uint64_t working_memory, std::uint32_t local_ranks) {
    LaneLimits limits;
    limits.stretch_quota = working_memory / 8 / (2 * local_ranks);
    limits.shard_quota = std::min(limits.stretch_quota, limits.shard_quota);
    limits.stream_window = std::min(limits.stream_window, limits.shard_quota / 2);
    limits.repair_window = std::min(limits.repair_window, limits.shard_quota / 2);
    limits.third_copy_backlog = std::max<std::size_t>(2 * limits.shard_quota, 2 * MiB);
    return limits;
  }

  // A copy that is being made has all of a block, or none. So it must be whole numbers, and no more than a page.
  std::size_t block_bytes() const { return std::min(kPageBytes, image_bytes); }
};
// What holding a message counts against a limit.
constexpr std::size_t weight_of(std::size_t payload_bytes) { return payload_bytes + 256; }

// An op whose description the lane has copied and checked, so that its rank can no longer change it.
struct Work {
  Op* op;
  ShardId shard;
  Action action;
  MutableBytes payload, landing;
  std::uint32_t local_rank;
  std::uint64_t checksum;  // As Op::checksum.
  Seal seal;
  std::uint64_t accepted_in;  // LaneContext::round.
  std::uint64_t serial = 0;   // Rises with each op that its lane accepts.
  bool needs_no_log = false;

  // Both work in the op's own buffer, which has room for the plain form. Packing may fail, and then changes nothing.
  void pack(std::byte* scratch);
  void unpack(std::byte* scratch);

  // What a write counts against its stream's window. A fill is a small message, but as much work as a put.
  std::size_t weight() const { return weight_of(action.has(Action::fill) ? action.bytes : payload.size()); }
};

struct Envelope {
  NodeId from;
  Message message;
  Payload payload;
};

// Some of the requests that one node has yet to answer.
struct Unanswered {
  std::size_t requests = 0, largest = 0;

  // They were first sent in `round`. This changes whenever one of them is answered.
  struct Oldest {
    std::uint64_t round = UINT64_MAX, requests = 0;
    bool operator==(const Oldest&) const = default;
  } oldest;

  void add(std::uint64_t round, std::size_t bytes) {
    if (round < oldest.round) oldest = {round};
    oldest.requests += round == oldest.round;
    ++requests;
    largest = std::max(largest, bytes);
  }
};

class LaneContext {
 public:
  LaneContext(const NodeMemory& memory, Heap& heap, Outbox& outbox, std::uint32_t lane, const LaneLimits& limits)
      : memory(memory),
        heap(heap),
        outbox(outbox),
        inbox(memory.header().inboxes[lane]),
        self(memory.shape().node),
        lane(lane),
        limits(limits),
        unfinished_of_(memory.shape().local_ranks),
        unfinished_writes_(memory.shape().local_ranks) {}

  const NodeMemory memory;
  Heap& heap;
  Outbox& outbox;
  Inbox& inbox;
  const NodeId self;
  const std::uint32_t lane;
  LaneLimits limits;  // The bounds on queues may change between any two calls of the lane.
  std::shared_ptr<const View> view;
  std::deque<Envelope> loopback;   // Messages from this lane to itself. They are never lost.
  Instant alarm = kNever;          // The earliest time at which a stream or a log wants to resend.
  std::uint64_t round = 1;         // Rises four times in a lease, while the lane waits for a peer.
  RepairPace repair_pace;
  RepairOrder repair_order;
  // For each node that has finished an op in this round after over a round: the least Work::accepted_in of those.
  std::map<NodeId, std::uint64_t> late_answers;

  // kMaxPayload bytes, for the length of one call.
  const std::unique_ptr<std::byte[]> scratch = std::make_unique_for_overwrite<std::byte[]>(kMaxPayload);

  bool may_pack_reply(NodeId to, const wire::Get& get) const {
    return to != self && get.rank_connection == 0 && get.action.bytes >= limits.pack_images_from;
  }
  bool owns(ShardId shard) const {
    return raw(owner_of(shard)) < view->layout().ranks() && lane_of(shard, view->rules().lanes) == lane;
  }

  // If so, nobody has known for as long as a lease that this node was expelled.
  bool is_in_job() const { return outbox.now() < memory.header().in_job_until.load(); }

  // If so, no operator can have given up what this node holds.
  bool is_in_touch() const { return outbox.now() < memory.header().confirms_until.load(); }
  // A machine can be frozen together with its clocks, and then wakes with leases that seem to hold.
  bool may_freeze_without(NodeId node) const {
    const NodeHeader& header = memory.header();
    return node != self && (header.clock_may_stop || (header.machine_may_freeze && view->are_apart(node, self)));
  }

  // Whether a shard's stretches may take so much of the agent's heap. A little comes out of the slack, as queues do.
  bool has_room_for_stretches(std::size_t bytes) const {
    if (memory.header().short_of_memory) return false;
    if (bytes > limits.stretch_quota) return bytes <= heap.room().least();
    return bytes <= 2 * kMaxPayload || bytes <= heap.room().spare;
  }

  // Whether a sealed get may take its bytes from where an earlier one lands.
  bool can_share(const Work& fetch, const Work& get) const {
    // A registered buffer is its rank's to spoil, say with a second get, and that must not reach another rank.
    return fetch.action == get.action && get.action.runs == 0 && fetch.op->sealing == get.op->sealing &&
           fetch.landing.data() < memory.at(memory.buffers(0));
  }

  void send(NodeId to, const Message& message, Payload payload = {}) {
    if (to != self) return outbox.send(to, message, payload.bytes());
    loopback.push_back({self, message, std::move(payload).keep()});
  }
  // As send, but without a copy if that pays. Only for the first sending of a message: see Loan::repay.
  [[nodiscard]] Loan lend(NodeId to, const Message& message, const Payload& payload);
  // A write's payload, which lasts until its op is finished.
  Payload staged(const Work& write) const {
    Payload payload = Payload::lasting(write.payload, memory.lendable_page_of(write.payload));
    payload.set_checksum(write.checksum);
    return payload;
  }
  Instant set_alarm(Instant at) {
    alarm = std::min(alarm, at);
    return at;
  }

  // When a stream that waits for a repair should next ask how far that has come.
  Instant next_question() const;
  // Whether a rank needs the answer. Those that have not told their timeout always do.
  bool take_question(ShardId shard) const {
    return memory.entry(shard).wants_repair_news.exchange(false) || memory.header().least_timeout.load() == Duration{};
  }

  // Every op passes through accept once, and then through finish once. A malformed one is refused here.
  std::optional<Work> accept(Op& op);
  void finish(const Work& work, Result result);
  // The next number for a question. Answers to an earlier agent of this node may yet come, and must match none.
  std::uint64_t count_on(std::uint64_t& last) const {
    return last = std::max(last, wire::sequence_before(view->node(self).joins)) + 1;
  }
  std::uint64_t last_serial() const { return last_serial_; }
  std::uint64_t next_serial() { return count_on(last_serial_); }
  bool has_unfinished() const { return unfinished_ > 0; }
  bool has_unfinished(std::uint32_t local_rank) const { return unfinished_of_[local_rank] > 0; }
  bool has_unfinished_writes(std::uint32_t local_rank) const { return unfinished_writes_[local_rank] > 0; }

 private:
  std::uint64_t last_serial_ = 0;
  std::size_t unfinished_ = 0;
  std::vector<std::uint32_t> unfinished_of_, unfinished_writes_;  // By local rank.
};

}  // namespace ferry
