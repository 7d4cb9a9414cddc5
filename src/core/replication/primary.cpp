#include "core/replication/primary.h"

#include "base/data/checksum.h"
#include "base/debug/check.h"
#include "base/debug/plant.h"
#include "core/liveness/liveness.h"
#include "memory/ops/guess.h"

namespace ferry {
namespace {

constexpr int kParkedPerTurn = 64;

// An unmirrored shard that has begun anew lacks the segments that were lost with it.
ferry_status status_of_missing(ShardId shard, const Placement& placement) {
  return is_unmirrored(shard) && placement.epoch > 1 ? FERRY_ERR_LOST : FERRY_ERR_BOUNDS;
}

}  // namespace

Primary::Primary(LaneContext& context, ShardId shard, const Placement& placement, Replica& replica, Tail& tail,
                 Stream& own)
    : context_(context),
      shard_(shard),
      placement_(placement),
      replica_(replica),
      gate_(replica.gate()),
      tail_(tail),
      own_(own),
      log_(context, shard, placement.epoch, placement.mirror),
      failures_seen_(context.view->failures()) {
  FERRY_CHECK(placement.led_by(context.self));
}

// ---- The life of an epoch ----

bool Primary::poll() {
  archive_at_ = kNever;
  if (state_ == State::starting) start();
  if (state_ == State::waiting && repair_) repair_->advance();
  if (state_ == State::waiting && placement_.serves()) release_old_mirror();
  if (move_.step == Move::Step::draining) end_log();
  ask_for_tickets();
  if (state_ != State::serving || is_handing_over()) return false;

  bool worked = has_local_writes();
  take_local_log();
  mark_cut_off();
  replica_.gathered().forget_failed(*context_.view, replica_.cut_off());
  if (!snapshots_.is_empty()) snapshots_.expire(context_.outbox.now());
  if (bar_at_ != kNever && context_.outbox.now() >= bar_at_) bar_gate();
  for (int left = kParkedPerTurn; left > 0 && !parked_.empty(); --left, parked_.pop_front(), worked = true) {
    const std::size_t weight = weight_of(parked_.front().payload.bytes().size());
    if (!try_request(parked_.front())) break;
    waiting_weight_ -= weight;
  }
  FERRY_CHECK((waiting_weight_ == 0) == (parked_.empty() && held_.empty()));
  if (parked_.empty() && retry_lock_at_ != kNever) {
    retry_lock_at_ = bar_at_ = kNever;
    lock_backoff_.reset();
    gate_.wanted = 0;
  }
  settle_held_acks();
  if (!is_logged()) release_held();
  send_confirmations();
  archive_at_ = must_withhold_writes() ? kNever : archiver_.advance();
  poll_at_ = kNever;
  follow_invitation();
  if (third_copy_) third_copy_->repair.advance();
  if (barred_) unbar_gate();
  if (move_.step == Move::Step::proposed) return worked;
  if (should_move()) poll_at_ = move_backoff_.after(context_.outbox.now());
  if (should_move() && context_.is_in_job()) {
    prepare_move();
  } else {
    if (waits_for_third_copy()) abandon_third_copy();  // It would go on refusing allocations, which nobody could undo.
    move_ = {};
    wants_move_since_ = kNever;
    open_to_ranks();
  }
  if (held_acks_.empty()) return worked;
  poll_at_ = std::min(poll_at_, first_ack_counts_at());
  return worked || first_ack_counts_at() <= context_.outbox.now();
}

void Primary::start() {
  state_ = State::waiting;
  if (placement_.is_being_repaired() && is_logged())
    repair_.emplace(context_, shard_, replica_, log_, placement_.rejoining ? &tail_ : nullptr);
  on_view();
}

void Primary::on_view() {
  FERRY_CHECK(context_.view->placement(shard_).epoch == placement_.epoch);
  placement_ = context_.view->placement(shard_);
  gate_.served_view = context_.view->version();
  if (placement_.state == PlacementState::serving) repair_.reset();
  if (placement_.retiring == kNoNode) release_.reset();
  if (state_ == State::waiting && placement_.serves() && placement_.retiring == kNoNode) serve();
  if (state_ == State::serving && !placement_.dormant) tail_.clear();
  if (must_withhold()) gate_.opening = 0;
  if (std::exchange(failures_seen_, context_.view->failures()) != failures_seen_) {
    cut_off_index_ = log_.end();
    gate_.cut_off = log_.durable() >= cut_off_index_;
  }
}

// The first entry says nothing new, but its answer shows that the new mirror has outlived the move.
void Primary::release_old_mirror() {
  if (log_.end() == 0) log_.append(wire::LogCutOff{.failures = replica_.cut_off()});
  if (log_.durable() == 0) return;
  if (!release_)
    release_.emplace(context_, shard_, placement_.handed_log, placement_.retiring)
        .append(wire::LogHandOver{.next_epoch = placement_.epoch, .releases = true});
  if (release_->durable() > 0) serve();
}

// Until the mirror has the mark, either copy could still turn out to be the one that counts. The mark also tells the
// mirror that it need withhold nothing if it takes over. A third copy may replace it, so that must not lag behind.
void Primary::mark_cut_off() {
  if (waits_for_third_copy() && log_.durable() < cut_off_index_) return;
  if (must_withhold() || std::exchange(failures_marked_, failures_seen_) == failures_seen_) return;
  if (is_logged())
    log_.append(wire::LogCutOff{.failures = failures_marked_});
  else
    replica_.set_cut_off(failures_marked_);
}

// Everything in this copy is durable now: it is with the mirror, or else there is no other copy. Only a dormant
// copy may lack some, but then no write is confirmed.
void Primary::serve() {
  FERRY_CHECK(state_ == State::waiting && placement_.serves());
  state_ = State::serving;
  if (placement_.dormant) tail_bytes_ = TailBytes(tail_);
  for (auto& [origin, progress] : replica_.filter()) progress.durable = progress.applied;
  unbar_gate();
  gate_.mirror = placement_.mirror;
  gate_.in_doubt = is_logged() && context_.may_freeze_without(placement_.mirror);
  gate_.unprotected = !is_logged() && !is_unmirrored(shard_) && context_.view->layout().nodes() > 1;
  gate_.cut_off = true;
  context_.memory.gate_of(shard_) = context_.memory.place_of(&gate_);
}

void Primary::stop() {
  if (std::exchange(state_, State::stopped) != State::stopped)
    for (const ReplicationLog::Entry& entry : log_.entries())
      if (const auto* write = std::get_if<wire::LogWrite>(&entry.message))
        tail_.push_back({*write, Payload(entry.payload.bytes()).keep()});
  gate_.opening = 0;
  prover_.pass_all();
  gate_.wanted = 0;
  retry_lock_at_ = poll_at_ = kNever;
  bar_gate();
}

void Primary::propose(EventKind kind, std::uint32_t epoch, std::int32_t status) {
  context_.outbox.propose(about(shard_, {.kind = kind, .epoch = epoch, .status = status}));
}

// Once a rank has been reported, nothing more from it may appear. But the previous holder would bring back any write of
// it that only that copy has. So if there may be one, nobody is shown its absence while that copy counts.
bool Primary::must_withhold_all() const {
  const bool may_reappear = replica_.cut_off() < context_.view->failures() && !planted(Bug::serve_past_a_failure);
  return placement_.dormant && !placement_.previous_has_followed && may_reappear;
}

// Nor is anybody shown a write that a dormant copy may lack. Gets of its bytes wait: that copy may yet be the last.
bool Primary::must_withhold(const Request& request) const {
  const auto* get = std::get_if<wire::Get>(&request.message);
  if (get == nullptr) return must_withhold_writes();
  return must_withhold_all() || (placement_.dormant && tail_bytes_.affects(get->action, request.payload.bytes()));
}

// ---- Moving ----

void Primary::follow_invitation() {
  if (third_copy_ && third_copy_->name != placement_.transfer()) drop_third_copy();
  if (placement_.invited == kNoNode || last_transfer_ == placement_.transfer()) return;
  last_transfer_ = placement_.transfer();
  bar_gate();
  third_copy_.emplace(context_, shard_, last_transfer_, placement_.invited, replica_);
  third_copy_heard_at_ = context_.outbox.now();
}

void Primary::abandon_third_copy() {
  FERRY_CHECK(!move_.to_third_copy || move_.step < Move::Step::proposed);  // It may be the mirror already.
  if (third_copy_) propose(EventKind::decline, third_copy_->name, kOutOfTouch);
  drop_third_copy();
}

void Primary::drop_third_copy() {
  wants_move_since_ = kNever;
  if (move_.to_third_copy) move_ = {};
  third_copy_.reset();
  for (HeldAck& ack : held_acks_) ack.due = 0;
}

bool Primary::should_move() const {
  if (placement_.state != PlacementState::serving || !is_logged()) return false;
  return !placement_.is_moving() && (has_third_copy() || context_.view->should_swap(shard_));
}

// A proposal cannot be taken back, and gives up the mirror whenever it lands. So none goes to a store that hangs
// already: first the store must answer, and after that the third copy's node.
bool Primary::store_has_answered_lately() {
  wants_move_since_ = std::min(wants_move_since_, context_.outbox.now());
  return context_.memory.header().in_job_until.load() >= wants_move_since_ + trusted_part(context_.view->rules().lease);
}

void Primary::prepare_move() {
  using enum Move::Step;
  gate_.opening = 0;
  if (move_.step == none) {
    const bool to_third_copy = !context_.view->should_swap(shard_);
    if (to_third_copy && !store_has_answered_lately()) return;
    move_ = {.step = marked, .to_third_copy = to_third_copy};
    // Without the mark a third copy could answer no sealed get until its own mirror had been heard from.
    takers_log().append(wire::LogCutOff{.failures = move_.to_third_copy ? replica_.cut_off() : failures_marked_});
    move_.due = takers_log().end();
  }
  if (move_.step == marked && takers_log().durable() >= move_.due && has_lease_from(takers_log().awaited_node())) {
    if (move_.to_third_copy) third_copy_->log.append(wire::LogJoin{});
    move_.step = joint, move_.due = takers_log().end();
  }
  if (move_.step != joint || takers_log().durable() < move_.due) return;
  move_.step = proposed;
  propose(EventKind::move, placement_.epoch, move_.to_third_copy ? third_copy_->name : 0);
}

// The taker starts as soon as it has the last entry, so it need not wait out our lease. Requests that still wait here
// are left: their origins send them again in the next epoch.
void Primary::hand_over() {
  FERRY_CHECK(move_.step >= Move::Step::proposed);
  if (move_.step != Move::Step::proposed) return;
  move_.step = Move::Step::draining;
  retry_lock_at_ = poll_at_ = kNever;
  bar_gate();
}

void Primary::end_log() {
  if (takers_log().weight() > 0) return;
  move_.step = Move::Step::ended;
  takers_log().append(wire::LogHandOver{.next_epoch = placement_.epoch + 1});
}

// ---- The ranks of this node ----

// From here on a rank can begin no write. Those that it has begun are logged and shadowed, or announced.
void Primary::bar_gate() {
  barred_ = true;
  if (gate_.opening != 0) gate_.opening |= Gate::kBarred;
  close_local_log();
  replica_.shadow_unfinished_writes();
}

// A rank finishes its write before it unlocks, so once every stripe has been seen free, no shadow stays.
void Primary::unbar_gate() {
  const bool unlocked = gate_.is_unlocked();
  replica_.drop_finished_shadows();
  if (!unlocked) return;
  barred_ = false;
  uncounted_index_ = log_.end();
  gate_.settle_all();
}

// A rank must never overtake a write of its own that is still being relayed.
void Primary::open_to_ranks() {
  const std::uint64_t opening = gate_.opening.load(std::memory_order_relaxed);
  const bool closed = opening == 0 || (opening & Gate::kBarred) != 0;
  if (!closed && !(ranks_log_writes() && gate_.log.is_closed())) return;
  if (barred_ || log_.durable() < uncounted_index_ || must_withhold_writes()) return;
  if (!own_.is_covered_by(replica_.filter()[context_.self].applied)) return;
  if (ranks_log_writes() && !third_copy_ && !own_.is_full()) gate_.log.open();
  if (closed) gate_.opening = context_.heap.next_opening();
}

void Primary::take_local_writes(Place newest) {
  context_.memory.for_each_op(newest, [&](Op& op) {
    const auto work = context_.accept(op);
    if (!work) return;
    if (work->shard != shard_ || work->action.verb == Verb::get) return context_.finish(*work, {0, FERRY_ERR_ARGUMENT});
    replica_.on_logged(work->local_rank, op.ticket, work->action, work->payload);
    const wire::Write write{.sequence = own_.adopt(*work), .acked = own_.acked(), .action = work->action};
    commit(context_.self, write, {op.result.value}, context_.staged(*work), stripes_of(work->action, work->payload));
  });
}

// ---- Requests ----

// Every node gets its turn: the local log gives way to another node's writes once it has used up a stream's window, and
// the quota never keeps out a node that has no write in the log.
bool Primary::admit(const Request& request) {
  if (state_ != State::serving || is_handing_over()) return false;
  const auto* write = std::get_if<wire::Write>(&request.message);
  const bool is_write = write != nullptr;
  if (must_withhold(request)) return false;
  // The job may have given this copy up. Other writes show nothing until a fence, which waits by itself.
  if ((!is_write || is_atomic(write->action.verb)) && !is_unmirrored(shard_) && !context_.is_in_touch()) return false;
  if (is_write && own_.is_full()) close_local_log();
  // An agent that is short of memory has a small quota, and beyond it one write for all other nodes together.
  const bool is_short = context_.memory.header().short_of_memory.load(std::memory_order_relaxed);
  const std::size_t quota = std::min(context_.limits.shard_quota, is_short ? 2 * kMaxPayload : SIZE_MAX);
  if (log_.weight() + waiting_weight_ < quota) return true;
  if (is_short && is_write && request.from != context_.self && logs_write_of_another_node()) return false;
  const Progress& progress = replica_.filter()[request.from];
  return parked_.empty() && (is_write ? progress.durable == progress.applied : held_.empty());
}

bool Primary::logs_write_of_another_node() const {
  return std::ranges::any_of(log_.entries(), [this](const ReplicationLog::Entry& entry) {
    const auto* write = std::get_if<wire::LogWrite>(&entry.message);
    return write != nullptr && write->origin != context_.self;
  });
}

void Primary::on_request(Request request) {
  if (!admit(request)) return refuse(request);
  if (parked_.empty() && try_request(request)) return;
  waiting_weight_ += weight_of(request.payload.bytes().size());
  parked_.push_back({request.from, request.message, std::move(request.payload).keep()});
}

void Primary::on_archive(NodeId from, const wire::Archive& request, Bytes tallies) {
  if (state_ != State::serving || is_handing_over() || must_withhold_writes()) return;
  const std::optional<wire::LogImage> entry = archiver_.take(request, tallies);
  if (!entry) return;
  if (third_copy_) third_copy_->log.append(*entry, Payload(tallies));
  if (is_logged()) log_.append(*entry, Payload(tallies));
  archiver_.answer_when_durable(from, request.answer);
}

void Primary::refuse(const Request& request) {
  std::visit([&](const auto& message) { context_.send(request.from, retry_of(message)); }, request.message);
}

bool Primary::try_request(Request& request) {
  if (!context_.view->is_live(request.from)) return true;  // It failed while this was parked.
  // A node that has not heard of a failure would still apply a late write of the failed. So its ranks must learn
  // nothing from those that have, such as that a mutex which was taken over is free again.
  if (std::visit([](const auto& message) { return message.failures; }, request.message) < context_.view->failures()) {
    refuse(request);
    return true;
  }
  if (const auto* write = std::get_if<wire::Write>(&request.message))
    return try_write(request.from, write->action.in_stretch ? as_gathered(*write) : *write, request.payload);
  return try_get(request.from, std::get<wire::Get>(request.message), request.payload.bytes());
}

// The write is accepted, and room may never come. So without room its stretch ends here, at an aligned offset.
wire::Write Primary::as_gathered(wire::Write piece) const {
  piece.action.set_failures_before(context_.view->failures());
  const std::size_t bytes = replica_.gathered().bytes() + piece.action.payload_bytes();
  if (piece.action.awaits_more() && !context_.has_room_for_stretches(bytes)) piece.action.end_stretch();
  return piece;
}

Payload Primary::read(const Action& get, Bytes runs) {
  return get.in_stretch ? snapshots_.read(context_, replica_, get) : replica_.read(get, runs);
}

// With the stripes held, every earlier local write to them is in the local log, and must be logged first.
bool Primary::lock(StripeSet stripes) {
  if (!gate_.try_lock(stripes, Holder::lane)) {
    gate_.wanted = stripes;
    const Instant now = context_.outbox.now();
    if (bar_at_ == kNever) bar_at_ = now + context_.limits.holder_patience;
    if (retry_lock_at_ == kNever || now >= retry_lock_at_) retry_lock_at_ = lock_backoff_.after(now);
    return false;
  }
  lock_backoff_.reset();
  bar_at_ = kNever;
  take_local_log();
  return true;
}

StripeSet Primary::stripes_to_lock(const Action& action, Bytes payload) const {
  return barred_ ? 0 : stripes_of(action, payload);
}

// Writes keep their order, so once one is put off, so is all that its origin sent without knowing of that.
// Only shards that never have a mirror have announced ranges, so what was put off need not outlast this primary.
std::int64_t Primary::reason_to_put_off(NodeId from, std::uint64_t sequence, std::uint64_t acked, const Action& action,
                                        Bytes payload) {
  if (ranks_log_writes()) return FERRY_OK;
  if (sequence > 0 && acked < replica_.filter()[from].put_off) return kBehind;
  const auto is_wanted = [&](const ByteRange& range) { return touches(action, payload, range); };
  if (barred_ && gate_.is_announced(stripes_of(action, payload), is_wanted)) return kBlocked;
  return FERRY_OK;
}

bool Primary::try_write(NodeId from, const wire::Write& write, Payload& payload) {
  const Progress& progress = replica_.filter()[from];
  if (write.sequence <= progress.applied && !planted(Bug::no_duplicate_filter)) {
    confirm(from, progress.durable);
    return true;
  }
  if (write.sequence > wire::reached_for(write.sequence, progress.applied) + 1 &&
      !planted(Bug::repair_without_filter)) {
    context_.send(from, retry_of(write));
    return true;
  }
  if (archiver_.must_refuse(write.action)) return context_.send(from, retry_of(write)), true;
  if (const std::int64_t reason = reason_to_put_off(from, write.sequence, write.acked, write.action, payload.bytes())) {
    replica_.filter()[from].put_off = write.sequence;
    commit(from, write, {0, reason}, {}, 0);
    return true;
  }

  const StripeSet stripes = stripes_to_lock(write.action, payload.bytes());
  if (!lock(stripes)) return false;
  if (finds_other_bytes(write.action)) {
    gate_.unlock(stripes);
    // The log gets the result, so that a repeat gets the same after a failover. Dropping no segment changes nothing.
    commit(from, {.sequence = write.sequence, .acked = write.acked, .action = {.verb = Verb::drop}}, {1}, {}, 0);
    return true;
  }
  gate_.begin_write(stripes);
  Result result = replica_.execute(write.action, payload.bytes());
  if (result.status == FERRY_ERR_BOUNDS) result.status = status_of_missing(shard_, placement_);
  gate_.end_write(stripes);
  gate_.unlock(stripes);
  context_.inbox.requests_served += 1;
  commit(from, write, result, std::move(payload), stripes);
  return true;
}

bool Primary::finds_other_bytes(const Action& write) const {
  if (!write.has(Action::conditional) || !replica_.can_read(write, {})) return false;
  return checksum_of(replica_.read(write, {}).bytes()) != write.expected_checksum();
}

bool Primary::try_get(NodeId from, const wire::Get& get, Bytes runs) {
  const Action& action = get.action;
  const bool overtook = get.after > 0 && get.after > wire::reached_for(get.after, replica_.filter()[from].applied);
  if (overtook || context_.outbox.congested(from)) {
    context_.send(from, retry_of(get));
    return true;
  }

  wire::Data reply{.shard = get.shard,
                   .epoch = get.epoch,
                   .tag = get.tag,
                   .rank_connection = get.rank_connection,
                   .sealed = action.has(Action::sealed),
                   .status = reason_to_put_off(from, get.after, get.acked, action, runs)};
  if (is_put_off(reply.status)) {
    // Only a stream can set a get aside. A rank that is refused passes its get to one.
    if (get.rank_connection != 0)
      context_.send(from, retry_of(get));
    else
      context_.send(from, reply);
    return true;
  }
  const bool found = replica_.can_read(action, runs);
  if (!found) reply.status = status_of_missing(shard_, placement_);
  const bool stable = !found || (action.has(Action::sealed) && log_.durable() >= cut_off_index_);
  const StripeSet stripes = stable ? 0 : stripes_to_lock(action, runs);
  if (!stable && !lock(stripes)) return false;

  // The bytes cannot change while we hold their stripes, so they are those of this instant.
  // Where a lease is lacking or proves nothing, the mirror can vouch for this one answer, as it would for a write.
  const bool has_lease = holds_lease();
  if (!has_lease && !(found && is_logged())) {
    context_.send(from, retry_of(get));
  } else {
    context_.inbox.requests_served += found;
    Payload data = found ? read(action, runs) : Payload();
    if (has_guessed(action, data.bytes()))
      reply.status = kGuessedRight, data = {};
    else if (found && context_.may_pack_reply(from, get))
      data = wire::pack_image(std::move(data), replica_.quantum_of(action.segment), reply.format);
    const bool needs_witness = has_lease && get.has_witness && doubts_clock() && can_leave_doubt_to_origin();
    const bool doubts_lease = !has_lease || (doubts_clock() && !needs_witness);
    reply.needs_witness = needs_witness && !(reply.status == kGuessedRight && planted(Bug::guess_without_witness));
    const bool skips_mirror = needs_witness && planted(Bug::witnessed_before_durable);
    if (!doubts_lease && (stable || is_durable(stripes) || skips_mirror)) {
      context_.send(from, reply, std::move(data));
    } else {
      if (doubts_lease && is_logged()) ask_followers();
      waiting_weight_ += weight_of(data.bytes().size());
      held_.push_back({log_.end(), context_.outbox.now(), from, reply, std::move(data).keep()});
    }
  }
  gate_.unlock(stripes);
  return true;
}

// Whether a node that could take over may have done so, though our clock says that its lease holds.
bool Primary::doubts_clock() const {
  if (waits_for_third_copy() && context_.may_freeze_without(third_copy_->log.awaited_node())) return true;
  if (is_logged()) return context_.may_freeze_without(placement_.mirror);
  return placement_.dormant && context_.may_freeze_without(placement_.previous);
}

// The origin hears only from the mirror, but in a move a third copy may take over without it.
bool Primary::can_leave_doubt_to_origin() const {
  return is_logged() && (move_.step == Move::Step::none || planted(Bug::witness_during_move));
}

// These entries say nothing new. But a node that acknowledges one had not taken over when it was sent.
void Primary::ask_followers() {
  log_.append(wire::LogCutOff{.failures = std::max(failures_marked_, replica_.cut_off())});
  if (waits_for_third_copy()) third_copy_->log.append(wire::LogCutOff{.failures = replica_.cut_off()});
}

// The gate closes before a move begins, so while a ticket has not lapsed, only the mirror can take over.
// A ticket follows its rank's earlier writes, so that a direct access then finds them durable.
void Primary::ask_for_tickets() {
  if (gate_.opening == 0 || !gate_.in_doubt) return prover_.pass_all();
  if (!prover_.has_new_tickets()) return;
  prover_.cover_new_tickets([this] {
    take_local_log();
    ask_followers();
    return log_.end();
  });
}

// A dormant copy serves again only after this node has failed, so membership of the job is then the lease.
// That copy's node also waits out a lease of its own, which needs no store.
bool Primary::holds_lease() const {
  if (waits_for_third_copy() && !has_lease_from(third_copy_->log.awaited_node())) return false;
  if (is_logged()) return has_lease_from(placement_.mirror);
  return !placement_.dormant || context_.is_in_job() || has_lease_from(placement_.previous) ||
         planted(Bug::alone_without_lease);
}

// ---- Durability ----

bool Primary::is_durable(StripeSet stripes) const {
  if (!is_logged()) return true;
  if (barred_) return log_.durable() == log_.end();
  return log_.durable() >= uncounted_index_ && gate_.is_settled(stripes);
}

void Primary::commit(NodeId origin, const wire::Write& write, Result result, Payload payload, StripeSet stripes) {
  replica_.record(origin, write.sequence, write.acked, result);
  const wire::LogWrite entry{.origin = origin,
                             .dropped_tally = archiver_.on_write(write.action, state_ != State::stopped),
                             .sequence = write.sequence,
                             .acked = write.acked,
                             .result = result,
                             .action = write.action};
  if (state_ == State::stopped) {
    // Its stream sends it to whoever serves next.
    if (is_logged()) tail_.push_back({entry, Payload(payload.bytes()).keep()});
    return;
  }
  if (!is_logged() || planted(Bug::flush_without_mirror)) confirm(origin, write.sequence);
  if (!is_logged()) return;
  // Nobody waits long for a third copy, so it keeps bytes of its own, and is given up if it falls far behind the
  // mirror.
  const std::size_t too_much = log_.weight() + context_.limits.third_copy_backlog;
  if (third_copy_ && !waits_for_third_copy() && third_copy_->log.weight() >= too_much) abandon_third_copy();
  if (third_copy_) third_copy_->log.append(entry, Payload(payload.bytes()));
  log_.append(entry, std::move(payload), stripes);
}

void Primary::on_logged(NodeId from, const wire::Logged& logged, Bytes listed) {
  if (state_ == State::stopped) return;
  if (release_ && release_->listens_to(from, logged.epoch))
    return release_->advance(logged.index, {}, [](const ReplicationLog::Entry&, bool) {});
  if (third_copy_ && third_copy_->log.listens_to(from, logged.epoch)) {
    third_copy_heard_at_ = context_.outbox.now();
    if (!waits_for_third_copy()) return third_copy_->on_logged(logged, listed);
    return third_copy_->log.advance(logged.index, listed, [this](const ReplicationLog::Entry& entry, bool is_listed) {
      if (const auto* write = std::get_if<wire::LogWrite>(&entry.message); write && is_listed) undo_allocation(*write);
    });
  }
  if (!log_.listens_to(from, logged.epoch)) return;
  if (!waits_for_third_copy() && !is_outrunning_third_copy() && held_acks_.empty()) return settle(logged.index, listed);
  held_acks_.push_back(
      {third_copy_ ? third_copy_->log.end() : 0, logged.index, Payload(listed).keep(), context_.outbox.now()});
}

// Of two nodes that follow the log, one may have carried the allocation out. It could take over and confirm that, so
// the segment then stays here too, until its rank drops it.
void Primary::undo_allocation(const wire::LogWrite& write) {
  replica_.record_refusal(write);
  if (waits_for_third_copy()) return;
  if (write.action.verb == Verb::define) replica_.drop(write.action.segment);
  abandon_third_copy();
}

// Not during a swap, which needs the log to drain whatever the third copy does.
bool Primary::is_outrunning_third_copy() const {
  return third_copy_ && (move_.step == Move::Step::none || move_.to_third_copy) &&
         third_copy_->log.weight() >= context_.limits.third_copy_backlog / 2;
}

// Writers keep to the pace of a third copy that falls behind, or a busy shard could never move. But the move is
// optional, so no write waits for more than a quarter of a lease, and none for a node that has been silent so long.
Instant Primary::first_ack_counts_at() const {
  const HeldAck& ack = held_acks_.front();
  if (!third_copy_ || third_copy_->log.durable() >= ack.due) return ack.arrived;
  if (waits_for_third_copy()) return kNever;
  if (!is_outrunning_third_copy()) return ack.arrived;
  return std::min(ack.arrived, third_copy_heard_at_) + context_.view->rules().lease / 4;
}

void Primary::settle_held_acks() {
  for (; !held_acks_.empty() && first_ack_counts_at() <= context_.outbox.now(); held_acks_.pop_front())
    settle(held_acks_.front().index, held_acks_.front().listed.bytes());
}

void Primary::settle(std::uint64_t index, Bytes listed) {
  log_.advance(index, listed, [this](const ReplicationLog::Entry& entry, bool is_listed) {
    if (repair_) repair_->on_logged(entry.message, is_listed);
    if (const auto* mark = std::get_if<wire::LogCutOff>(&entry.message)) replica_.set_cut_off(mark->failures);
    if (const auto* old = std::get_if<wire::LogTail>(&entry.message); old && is_listed) undo_allocation(*old);
    const auto* write = std::get_if<wire::LogWrite>(&entry.message);
    if (write == nullptr) return;
    if (is_listed) undo_allocation(*write);
    if (write->at.index > uncounted_index_) gate_.settle(entry.stripes);
    confirm(write->origin, write->sequence);
  });
  if (!gate_.cut_off.load(std::memory_order_relaxed) && log_.durable() >= cut_off_index_) gate_.cut_off = true;
  prover_.on_answer(log_.durable());
  release_held();
}

// A lease counts from when it was asked for. So this goes only by the order of two instants, which a freeze keeps.
void Primary::release_held() {
  const auto is_vouched_for = [this](const HeldReply& reply) {
    if (is_logged()) return reply.index <= log_.durable();
    const Instant fresh = reply.read_at + trusted_part(context_.view->rules().lease);
    return !placement_.dormant || context_.memory.header().in_job_until.load() > fresh ||
           context_.memory.entry(placement_.previous).lease.load() > fresh;
  };
  for (; !held_.empty() && is_vouched_for(held_.front()); held_.pop_front()) {
    HeldReply& reply = held_.front();
    waiting_weight_ -= weight_of(reply.data.bytes().size());
    context_.send(reply.to, reply.message, std::move(reply.data));
  }
}

void Primary::confirm(NodeId origin, std::uint64_t sequence) {
  FERRY_CHECK(sequence <= replica_.filter()[origin].applied || planted(Bug::no_duplicate_filter));
  std::uint64_t& durable = replica_.filter()[origin].durable;
  durable = std::max(durable, sequence);
  context_.repair_pace.on_answer();
  if (to_confirm_.empty() || to_confirm_.back() != origin) to_confirm_.push_back(origin);
}

// Each confirmation repeats every result that its origin may lack, so losing one loses nothing.
void Primary::send_confirmations() {
  std::ranges::sort(to_confirm_);
  for (auto at = to_confirm_.begin(); at != to_confirm_.end(); at = std::upper_bound(at, to_confirm_.end(), *at)) {
    const Progress& progress = replica_.filter()[*at];
    context_.send(*at, wire::Durable{.shard = shard_, .epoch = placement_.epoch, .sequence = progress.durable},
                  Payload(std::as_bytes(std::span(progress.results))));
  }
  to_confirm_.clear();
}

}  // namespace ferry
