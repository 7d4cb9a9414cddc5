#include "core/lane/lane.h"

#include <set>

#include "base/debug/check.h"
#include "core/lane/any_lane_get.h"
#include "core/replication/sealed_copy.h"
#include "memory/node/surplus.h"

namespace ferry {

Lane::Lane(const NodeMemory& memory, Heap& heap, Outbox& outbox, std::uint32_t index, const LaneLimits& limits)
    : context_(memory, heap, outbox, index, limits), exits_(memory.shape().local_ranks) {}

// ---- Views ----

void Lane::on_view(std::shared_ptr<const View> view) {
  const std::shared_ptr<const View> before = std::exchange(context_.view, std::move(view));
  FERRY_CHECK(!before || context_.view->version() >= before->version());  // Leases count on a lane never going back.
  witnesses_.on_view();
  for (auto& [shard, holding] : holdings_)
    if (holding.replica()) holding.replica()->close_mirror();
  const std::uint32_t lanes = context_.view->rules().lanes;
  for (std::uint32_t rank = context_.lane; rank < context_.view->layout().ranks(); rank += lanes)
    for (const ShardKind kind : kShardKinds) {
      const ShardId shard = shard_of(Rank{rank}, kind);
      const Placement placement = context_.view->placement(shard);
      const bool is_involved = placement.involves(context_.self);
      if (!is_involved && !holdings_.contains(shard)) continue;
      Holding& mine = holdings_.try_emplace(shard, context_, old_copies_, shard).first->second;
      const bool is_new = before ? !before->has_mirrored(shard) : context_.view->node(context_.self).original;
      mine.on_view(placement, is_new, [&]() -> Stream& { return streams_.to(shard); });
      if (!is_involved) holdings_.erase(shard);
    }
  // Deposed primaries have handed their local writes to the streams by now.
  streams_.on_view();
  prober_.on_view();
  vouchers_.on_view();
  context_.inbox.view_version = context_.view->version();
}

Holding* Lane::holding(ShardId shard) {
  const auto found = holdings_.find(shard);
  return found == holdings_.end() ? nullptr : &found->second;
}

template <class Visit>
void Lane::for_each_log(Visit visit) const {
  for (const auto& [shard, holding] : holdings_) holding.for_each_log(visit);
}

bool Lane::any_lacks_gate() const {
  return std::ranges::any_of(holdings_, [](const auto& entry) { return entry.second.lacks_gate(); });
}

const Replica* Lane::copy_of(ShardId shard) const {
  const auto found = holdings_.find(shard);
  return found == holdings_.end() ? nullptr : found->second.replica();
}

// ---- Messages ----

void Lane::on_message(NodeId from, const Message& message, Payload payload) {
  prober_.answer_roll_call();  // However long the turn, a lane that gets work done is not stuck.
  if (!context_.view->is_live(from)) return;
  payload.set_checksum(message.payload_checksum);
  message.visit([&]<class Body>(const Body& body) {
    if (body.is_valid(payload.bytes())) return handle(from, body, payload);
    // Anything else that is invalid is dropped, but a log cannot go on past an entry.
    if constexpr (wire::IsLogEntry<Body>) {
      Holding* mine = holding(body.at.shard);
      if (mine == nullptr || !mine->on_invalid_entry(from, body.at)) context_.send(from, retry_of(body.at));
    }
  });
}

void Lane::handle(NodeId from, const wire::Write& write, Payload& payload) {
  note_demand(from, write.shard, write.action);
  if (Primary* primary = primary_for(from, write)) primary->on_request({from, write, std::move(payload)});
}

void Lane::handle(NodeId from, const wire::Get& get, Payload& payload) {
  if (get.epoch == kAnyEpoch) return answer_sealed_get(context_, copy_of(get.shard), from, get, payload.bytes());
  note_demand(from, get.shard, get.action);
  if (get.rank_connection != 0 && !context_.owns(get.shard))
    return answer_for_other_lane(context_, from, get, payload.bytes());
  if (Primary* primary = primary_for(from, get)) primary->on_request({from, get, std::move(payload)});
}

void Lane::handle(NodeId from, const wire::Data& data, Payload& payload) {
  if (data.format.is_packed()) payload = wire::unpack_image(payload.bytes(), data.format);
  if (data.epoch == kAnyEpoch) return sealed_gets_.on_data(from, data, payload.bytes());
  if (Stream* stream = streams_.find(data.shard)) stream->on_data(from, data, payload.bytes());
}

void Lane::handle(NodeId from, const wire::Durable& durable, Payload& payload) {
  if (Stream* stream = streams_.find(durable.shard)) stream->on_durable(from, durable, payload.bytes());
}

void Lane::handle(NodeId from, const wire::Retry& retry, Payload&) {
  if (retry.epoch == kAnyEpoch) return sealed_gets_.on_retry(from, retry);
  if (Stream* stream = streams_.find(retry.shard)) stream->on_retry(from, retry);
}

void Lane::handle(NodeId from, const wire::AskRepair& ask, Payload&) {
  const Holding* mine = holding(ask.shard);
  if (!mine || !mine->primary() || mine->placement().epoch != ask.epoch) return;
  mine->primary()->hurry_repair();
  context_.send(from, wire::RepairSteps{ask.shard, ask.epoch, mine->primary()->repair_steps()});
}

void Lane::handle(NodeId from, const wire::RepairSteps& news, Payload&) {
  if (Stream* stream = streams_.find(news.shard)) stream->on_repair_steps(from, news);
}

void Lane::handle(NodeId from, const wire::Archive& request, Payload& payload) {
  if (Holding* mine = holding(request.shard); mine && mine->primary())
    mine->primary()->on_archive(from, request, payload.bytes());
}

void Lane::handle(NodeId, const wire::Archived& answer, Payload&) {
  if (Holding* mine = holding(answer.shard); mine && mine->primary()) mine->primary()->archiver().on_archived(answer);
}

template <wire::IsLogEntry Entry>
void Lane::handle(NodeId from, const Entry& entry, Payload& payload) {
  if (!context_.owns(entry.at.shard)) return;
  if constexpr (std::is_same_v<Entry, wire::LogWrite>)
    note_demand(from, entry.at.shard, entry.action, entry.origin == from ? Demand::by_its_primary : Demand::by_others);
  Holding* mine = holding(entry.at.shard);
  if (mine == nullptr || !mine->on_entry(from, entry, payload.bytes())) context_.send(from, retry_of(entry.at));
}

void Lane::handle(NodeId from, const wire::Logged& logged, Payload& payload) {
  if (Holding* mine = holding(logged.shard)) mine->on_logged(from, logged, payload.bytes());
}

void Lane::handle(NodeId from, const wire::LogRetry& retry, Payload&) {
  Holding* mine = holding(retry.shard);
  if (mine == nullptr) return;
  mine->for_each_log([&](ReplicationLog& log) {
    if (log.listens_to(from, retry.epoch)) log.on_retry(retry.attempt);
  });
}

void Lane::handle(NodeId from, const wire::Probe&, Payload& payload) { prober_.on_probe(from, payload.bytes()); }

void Lane::handle(NodeId from, const wire::Echo&, Payload& payload) { prober_.on_echo(from, payload.bytes()); }

void Lane::handle(NodeId from, const wire::AskVouch& question, Payload&) { vouchers_.on_question(from, question); }

void Lane::handle(NodeId from, const wire::Vouch& answer, Payload&) {
  vouchers_.on_answer(from, answer);
  if (!witnesses_.on_answer(from, answer)) return;
  if (Stream* stream = streams_.find(answer.shard)) stream->settle_witnessed_gets();
}

// Sealed gets go to the quicker holder by themselves. Ranks read this cache line all the time, so it is seldom written.
void Lane::note_demand(NodeId from, ShardId shard, const Action& action, Demand demand) {
  if (from == context_.self || action.has(Action::sealed) || !context_.view->has_mirrored(shard)) return;
  std::atomic<Demand>& noted = context_.memory.entry(shard).demand;
  if (noted.load(std::memory_order_relaxed) < demand) noted = demand;
}

template <class Request>
Primary* Lane::primary_for(NodeId from, const Request& request) {
  if (!context_.owns(request.shard)) return nullptr;
  context_.repair_pace.on_request(request.action.bytes);
  Holding* mine = holding(request.shard);
  if (mine && !request.action.has(Action::sealed)) mine->note_use();
  const bool leads = mine && mine->primary() && mine->placement().epoch == request.epoch;
  // An origin that knows of a failure is served only once this lane, too, has cut the failed node off.
  if (leads && request.failures <= context_.view->failures()) return mine->primary();
  context_.send(from, retry_of(request));
  return nullptr;
}

MutableBytes Lane::landing(NodeId from, const Message& message) {
  const auto data = message.as<wire::Data>();
  if (data && data->epoch == kAnyEpoch) return sealed_gets_.landing(from, *data, message.payload_bytes);
  Stream* stream = data ? streams_.find(data->shard) : nullptr;
  return stream ? stream->landing(from, *data, message.payload_bytes) : MutableBytes();
}

void Lane::on_reset(NodeId node) {
  prober_.on_reset(node);
  witnesses_.stop_relying_on(node);
  for (Stream* stream : streams_.stirring()) stream->on_reset(node);
  sealed_gets_.on_reset(node);
  for_each_log([node](ReplicationLog& log) { log.on_reset(node); });
}

// ---- Polling ----

bool Lane::poll(Instant now) {
  prober_.answer_roll_call();
  context_.repair_pace.on_turn(now);
  on_timers(now);
  bool worked = read_inbox();
  clear_exited_ranks();
  worked |= deliver_loopback();
  for (auto& [shard, holding] : holdings_) {
    prober_.answer_roll_call();
    worked |= holding.poll();
    if (holding.replica() && !is_unmirrored(shard)) publish_size(shard, holding.replica()->bytes());
  }
  worked |= deliver_loopback();
  vouchers_.poll(now);
  witnesses_.send_questions();
  context_.set_alarm(context_.heap.cool(now));
  worked |= context_.heap.sweep();
  if (next_round_ == kNever && (awaits_peers() || prober_.any_open() || !old_copies_.empty() || any_lacks_gate()))
    next_round_ = now + context_.view->rules().lease / 4;
  return worked || has_work();
}

// Ranks read the same cache line all the time, so it is written only when the size changes.
void Lane::publish_size(ShardId shard, std::uint64_t bytes) {
  std::atomic<std::uint64_t>& published = context_.memory.entry(shard).copy_bytes;
  if (published.load(std::memory_order_relaxed) != bytes) published = bytes;
}

bool Lane::read_inbox() {
  const Place newest = context_.inbox.ops.take();
  context_.memory.for_each_op(newest, [this](Op& op) { submit(op); });
  return newest != Place{};
}

void Lane::submit(Op& op) {
  prober_.answer_roll_call();
  const auto work = context_.accept(op);
  if (!work || sealed_gets_.submit(*work)) return;
  // Even a get must come after the local writes so far, in case it is sent again to another primary.
  if (Holding* mine = holding(work->shard); mine && mine->primary()) {
    if (work->action.verb == Verb::get)
      mine->primary()->take_local_log();
    else
      mine->primary()->close_local_log();
  }
  streams_.to(work->shard).submit(*work);
}

bool Lane::deliver_loopback() {
  const std::size_t count = context_.loopback.size();
  for (std::size_t i = 0; i < count; ++i) {
    Envelope envelope = std::move(context_.loopback.front());
    context_.loopback.pop_front();
    on_message(envelope.from, envelope.message, std::move(envelope.payload));
  }
  return count > 0;
}

// A rank is reported as failed only when every write that it had handed over has been delivered, or never will be.
void Lane::clear_exited_ranks() {
  const std::uint32_t exits = context_.memory.header().exits;
  // Even if it is no news: a rank is marked as exited before it is counted, and may be cleared in between.
  exits_seen_ = exits;
  if (exits == exits_cleared_) return;
  for (std::uint32_t local_rank = 0; local_rank < exits_.size(); ++local_rank) {
    LocalRank& place = context_.memory.local_rank(local_rank);
    Exit& exit = exits_[local_rank];
    if (const std::uint32_t reuses = place.reuses; reuses != exit.reuses) exit = {.reuses = reuses};
    if (exit.step == Exit::none && place.exited) {
      exit.step = Exit::delivering;
      read_inbox();
      old_copies_.evict(local_rank);
      for (auto& [shard, holding] : holdings_) holding.evict(local_rank);
    }
    if (exit.step == Exit::delivering)
      for (Stream* stream : streams_.stirring()) stream->drop_blocked_writes(local_rank);
    if (exit.step == Exit::delivering && !context_.has_unfinished_writes(local_rank)) {
      exit.step = Exit::cleared;
      ++place.lanes_cleared;
    }
    if (exit.step == Exit::cleared && !context_.has_unfinished(local_rank)) {
      exit.step = Exit::done;
      ++exits_cleared_;
      ++place.lanes_done;
    }
  }
}

void Lane::on_timers(Instant now) {
  if (now >= context_.alarm) {
    context_.alarm = kNever;
    for (Stream* stream : streams_.stirring()) stream->on_alarm(now);
    sealed_gets_.on_alarm(now);
    for_each_log([now](ReplicationLog& log) { log.on_alarm(now); });
  }
  if (now < next_round_) return;
  next_round_ = kNever;
  old_copies_.tidy(now);
  if (any_lacks_gate()) on_view(context_.view);
  for (Stream* stream : streams_.stirring()) stream->on_round();
  context_.late_answers.clear();
  std::set<NodeId> silent;
  for (Stream* stream : streams_.stirring()) silent.insert(stream->take_silent_node());
  for_each_log([&](ReplicationLog& log) { silent.insert(log.take_silent_node()); });
  const auto time_queue = [this](const auto& sender) {
    queue_timer_.note(sender.awaited_node(), sender.shard(), sender.weight());
  };
  for (const Stream* stream : streams_.stirring()) time_queue(*stream);
  for_each_log([&](const ReplicationLog& log) {
    time_queue(log);
    if (log.weight() > 0) note_demand(log.awaited_node(), log.shard(), {}, Demand::by_its_primary);
  });
  queue_timer_.on_round(now);
  prober_.on_round(std::bind_front(&Lane::survey, this), std::move(silent));
  streams_.let_rest();
}

std::map<NodeId, Unanswered> Lane::survey(const std::function<std::uint64_t(NodeId)>& before) const {
  std::map<NodeId, Unanswered> by_node;
  const auto add = [&](const auto& sender) {
    const NodeId node = sender.awaited_node();
    if (node != kNoNode && node != context_.self) sender.add_unanswered(before(node), by_node[node]);
  };
  for (const Stream* stream : streams_.stirring()) add(*stream);
  for_each_log(add);
  for (const auto& [shard, holding] : holdings_)
    if (holding.primary()) holding.primary()->archiver().for_each_parcel(add);
  return by_node;
}

bool Lane::awaits_peers() const {
  bool awaits = context_.has_unfinished();
  for_each_log([&](const ReplicationLog& log) { awaits |= log.weight() > 0; });
  for (const auto& [shard, holding] : holdings_)
    awaits |= holding.primary() && holding.primary()->archiver().awaits_peers();
  return awaits;
}

bool Lane::has_work() const {
  if (context_.inbox.ops.has_ops() || !context_.loopback.empty() || owes_memory(context_.memory)) return true;
  if (vouchers_.has_new_tickets()) return true;
  return context_.memory.header().exits != exits_seen_ || std::ranges::any_of(holdings_, [](const auto& entry) {
           return entry.second.primary() && entry.second.primary()->has_local_work();
         });
}

Instant Lane::next_poll() const {
  Instant next = std::min(context_.alarm, next_round_);
  for (const auto& [shard, holding] : holdings_)
    if (holding.primary()) next = std::min(next, holding.primary()->next_poll());
  return next;
}

}  // namespace ferry
