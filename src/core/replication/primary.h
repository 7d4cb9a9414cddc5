// The primary of one shard in one epoch: it orders all writes, logs them, and answers only with what is durable.
//
//   starting ─► waiting for a repair or a release ─► serving ─► stopped (it has handed over, or been deposed)
//
// While it serves, it may be making a third copy (core/replication/repair.h). Local ranks then
// write through the lane, like remote ones.
//
// It never waits. A request that meets a locked stripe is parked, with all that follow it to this shard. If the holder
// stalls, the primary bars the gate and serves on without locks. The holder's write is then either logged, and complete
// in a shadow (core/replication/shadow.h), or else it has announced its bytes, and requests for just those are put off.
#pragma once

#include <deque>
#include <optional>

#include "core/lane/prover.h"
#include "core/lane/stream.h"
#include "core/replication/archiver.h"
#include "core/replication/repair.h"
#include "core/replication/row_snapshots.h"
#include "core/replication/tail_bytes.h"

namespace ferry {

class Primary {
 public:
  struct Request {
    NodeId from;
    std::variant<wire::Write, wire::Get> message;
    Payload payload;
  };

  // `own` is this node's stream to the shard, which numbers what local ranks write themselves. `tail` is that of the
  // replica: the primary empties it once another copy has it or none is left, and adds to it when it stops.
  Primary(LaneContext& context, ShardId shard, const Placement& placement, Replica& replica, Tail& tail, Stream& own);
  Primary(const Primary&) = delete;
  ~Primary() { stop(); }

  void on_view();    // The epoch is unchanged.
  void hand_over();  // The view has made the move that this primary proposed.
  bool has_handed_over() { return move_.step == Move::Step::ended && takers_log().weight() == 0; }
  void on_request(Request request);
  void on_archive(NodeId from, const wire::Archive& request, Bytes tallies);
  void on_logged(NodeId from, const wire::Logged& logged, Bytes listed);
  template <class Visit>
  void for_each_log(Visit visit) {
    if (state_ == State::stopped) return;
    visit(log_);
    if (third_copy_) visit(third_copy_->log);
    if (release_) visit(*release_);
  }

  // Local writes and relayed ones share one numbering, so the former pause while any of the latter is under way.
  void close_local_log() { take_local_writes(gate_.log.close()); }
  void take_local_log() { take_local_writes(gate_.log.take()); }
  // Makes the lane the only user of the copy, until no rank holds a stripe.
  void bar_gate();

  // Does what has become possible, and returns whether there was anything.
  bool poll();
  bool has_local_writes() const { return gate_.log.has_ops(); }
  bool has_local_work() const { return has_local_writes() || prover_.has_new_tickets(); }
  Instant next_poll() const { return std::min({retry_lock_at_, poll_at_, archive_at_}); }
  std::uint64_t repair_steps() const { return repair_ ? log_.durable() : 0; }
  void hurry_repair() {
    if (repair_) repair_->hurry();
  }
  Archiver& archiver() { return archiver_; }

 private:
  enum class State { starting, waiting, serving, stopped };
  struct HeldReply {
    std::uint64_t index;  // Goes out once the log is durable this far.
    Instant read_at;      // Without a log: once a lease has been granted that was asked for after this.
    NodeId to;
    wire::Data message;
    Payload data;
  };

  void start();
  void release_old_mirror();
  void serve();
  void stop();
  void mark_cut_off();
  void propose(EventKind kind, std::uint32_t epoch, std::int32_t status = 0);
  bool must_withhold() const { return must_withhold_all() || (placement_.dormant && !tail_.empty()); }
  bool must_withhold_all() const;
  bool must_withhold_writes() const { return placement_.holds_writes || must_withhold(); }
  bool must_withhold(const Request& request) const;
  void follow_invitation();
  void abandon_third_copy();
  void drop_third_copy();
  bool has_third_copy() const { return third_copy_ && third_copy_->repair.is_complete(); }
  bool should_move() const;
  bool store_has_answered_lately();
  void prepare_move();
  void end_log();
  bool is_handing_over() const { return move_.step >= Move::Step::draining; }
  ReplicationLog& takers_log() { return move_.to_third_copy ? third_copy_->log : log_; }
  bool waits_for_third_copy() const { return move_.to_third_copy && move_.step >= Move::Step::joint; }
  void unbar_gate();
  void open_to_ranks();
  void take_local_writes(Place newest);

  bool admit(const Request& request);
  bool logs_write_of_another_node() const;
  // These return false if a stripe is locked, and otherwise have dealt with the request.
  bool try_request(Request& request);
  bool try_write(NodeId from, const wire::Write& write, Payload& payload);
  bool try_get(NodeId from, const wire::Get& get, Bytes runs);
  wire::Write as_gathered(wire::Write piece) const;
  Payload read(const Action& get, Bytes runs);
  bool finds_other_bytes(const Action& write) const;
  bool lock(StripeSet stripes);
  StripeSet stripes_to_lock(const Action& action, Bytes payload) const;
  std::int64_t reason_to_put_off(NodeId from, std::uint64_t sequence, std::uint64_t acked, const Action& action,
                                 Bytes payload);
  bool holds_lease() const;
  bool doubts_clock() const;
  bool can_leave_doubt_to_origin() const;
  void ask_followers();
  void ask_for_tickets();
  void release_held();
  bool has_lease_from(NodeId node) const { return context_.outbox.now() < context_.memory.entry(node).lease.load(); }
  bool is_durable(StripeSet stripes) const;

  void commit(NodeId origin, const wire::Write& write, Result result, Payload payload, StripeSet stripes);
  void settle(std::uint64_t index, Bytes listed);
  bool is_outrunning_third_copy() const;
  Instant first_ack_counts_at() const;
  void settle_held_acks();
  void undo_allocation(const wire::LogWrite& write);
  void confirm(NodeId origin, std::uint64_t sequence);
  void send_confirmations();
  void refuse(const Request& request);
  bool is_logged() const { return placement_.mirror != kNoNode; }
  bool ranks_log_writes() const { return is_logged() || gate_.unprotected; }

  LaneContext& context_;
  const ShardId shard_;
  Placement placement_;
  Replica& replica_;
  Gate& gate_;
  Tail& tail_;
  TailBytes
      tail_bytes_;  // While it serves beside a dormant copy. No write is applied then, so the tail stays as it is.
  Stream& own_;
  State state_ = State::starting;

  ReplicationLog log_;
  std::optional<Repair> repair_;  // Through log_, until the mirror is whole.
  std::optional<Transfer> third_copy_;
  Instant third_copy_heard_at_;
  std::optional<ReplicationLog> release_;  // To the retiring mirror.
  std::uint32_t last_transfer_ = 0;        // Each invitation is tried once.
  Archiver archiver_{context_, shard_, placement_.epoch, replica_.receipts(), log_};
  RowSnapshots snapshots_;
  Prover prover_{gate_.horizon, context_.outbox};  // Its questions are entries of log_.
  std::deque<Request> parked_;
  std::deque<HeldReply> held_;
  std::size_t waiting_weight_ = 0;  // Of parked_ and held_.
  std::vector<NodeId> to_confirm_;

  // The log holds nothing from a failed node beyond cut_off_index_.
  std::uint32_t failures_seen_;
  std::uint64_t cut_off_index_ = 0;
  std::uint32_t failures_marked_ = 0;  // In the log of this epoch.

  // A holder may be left from an earlier epoch, so each begins barred. Stripes do not count the writes made meanwhile,
  // which end at uncounted_index_ of the log.
  bool barred_ = true;
  std::uint64_t uncounted_index_ = 0;

  Instant bar_at_ = kNever;  // Unless the first parked request gets its stripes by then.
  Instant retry_lock_at_ = kNever;
  Backoff lock_backoff_{2us, 2ms};

  // The taker is the holder that will share the next epoch with this node. The gate is closed throughout, but requests
  // are served until the move is in the view, however long the store takes. Nothing tells when it lands there. So from
  // before it is proposed, the taker has every durable write, and no get is answered without its lease.
  struct Move {
    enum class Step {
      none,
      marked,  // The taker is to catch up, as far as `due`.
      joint,   // Nothing more becomes durable without the taker, and it is to get what has, as far as `due`.
      proposed,
      draining,  // Requests are refused, so the log can only shrink.
      ended,
    } step = Step::none;
    bool to_third_copy = false;
    std::uint64_t due = 0;
  } move_;
  // An acknowledgement of the mirror, which counts once the third copy's log is durable as far as `due`, or sooner.
  struct HeldAck {
    std::uint64_t due, index;
    Payload listed;
    Instant arrived;
  };
  std::deque<HeldAck> held_acks_;
  Instant wants_move_since_ = kNever;
  Backoff move_backoff_{20us, 20ms};
  Instant poll_at_ = kNever, archive_at_ = kNever;
};

}  // namespace ferry
