#include "core/lane/stream.h"

#include <utility>

#include "base/debug/check.h"
#include "base/debug/plant.h"
#include "core/lane/vouchers.h"
#include "memory/ops/arithmetic.h"

namespace ferry {
namespace {

bool can_merge(const Action& action) {
  return action.verb == Verb::accumulate && action.has(Action::mergeable) && action.runs == 0;
}

// With this a flush asks whether the shard has two whole copies. It changes nothing.
bool is_empty_write(const Action& action) { return action.verb == Verb::drop && action.segment == SegmentId{}; }

// A write has room for one receipt, so of tasks' writes only consecutive ones of the same task can be merged.
bool can_join(const Action& sum, const Action& term) { return sum == term && sum.receipt.is_followed_by(term.receipt); }

// Fails, and changes nothing, if an exact sum would leave its range. Added to their target in turn, the terms may not.
bool add_within_range(MutableBytes sum, const Work& write, std::byte* scratch) {
  Action term = write.action;
  term.offset = 0;
  if (term.has(Action::exact)) std::ranges::copy(sum, scratch);
  if (apply(term, write.payload, sum.data()).status == FERRY_OK) return true;
  std::copy_n(scratch, sum.size(), sum.begin());
  return false;
}

template <class Requests>
auto* find_recent(Requests& requests, const Action& action) {
  int budget = Stream::kLookBack;
  for (auto at = requests.rbegin(); at != requests.rend() && budget-- > 0; ++at)
    if (at->work.action == action && at->work.action.receipt.task == action.receipt.task) return &*at;
  return decltype(&requests.back()){};
}

}  // namespace

bool Stream::Request::carries(std::uint32_t local_rank) const {
  return work.local_rank == local_rank ||
         std::ranges::any_of(merged, [local_rank](const Work& joined) { return joined.local_rank == local_rank; });
}

Stream::Stream(LaneContext& context, MirrorWitnesses& witnesses, ShardId shard)
    : context_(context), witnesses_(witnesses), shard_(shard), placement_(context.view->placement(shard)) {
  if (!planted(Bug::number_writes_afresh))
    acked_ = numbered_ = wire::sequence_before(context.view->node(context.self).joins);
}

void Stream::submit(const Work& work) {
  FERRY_CHECK(work.shard == shard_);
  if (placement_.state == PlacementState::lost) return context_.finish(work, {0, FERRY_ERR_LOST});
  follow_repair();
  if (work.action.verb == Verb::get && work.action.has(Action::sealed)) {
    // Every write to a sealed segment was confirmed long ago, so this get need not queue.
    if (!share_fetch(work)) unsent_gets_.push_back({work});
    return send_unsent();
  }
  // Whatever this rank has waiting must now go first, unless this op can join it.
  const auto earlier = std::ranges::find_if(held_, [&](const Request& held) { return held.carries(work.local_rank); });
  if (earlier != held_.end() && !can_join(earlier->work.action, work.action))
    ready_.splice(ready_.end(), held_, earlier);
  if (!merge(work)) {
    // While one sum is on its way to a range, the next one gathers here.
    const bool hold = can_merge(work.action) && held_.size() < kLookBack && is_ahead(work.action);
    (hold ? held_ : ready_).emplace_back(Request{work});
  }
  pump();
}

bool Stream::share_fetch(const Work& get) {
  Request* fetch = find_recent(unsent_gets_, get.action);
  if (fetch == nullptr) fetch = find_recent(gets_, get.action);
  if (fetch == nullptr || !context_.can_share(fetch->work, get)) return false;
  // The others may have expelled this node and unsealed the segment since that fetch was answered.
  if (!context_.is_in_job()) return false;
  fetch->merged.push_back(get);
  return true;
}

bool Stream::merge(const Work& write) {
  Request* sum = can_merge(write.action) ? find_recent(held_, write.action) : nullptr;
  if (sum == nullptr || !can_join(sum->work.action, write.action)) return false;
  sum->wants_packing |= sum->work.action.packed_bytes != 0;
  sum->work.unpack(context_.scratch.get());
  const bool can_be_put_off = is_unmirrored(shard_) || context_.view->layout().nodes() == 1;
  if (can_be_put_off && sum->merged.empty()) sum->unmerged = Payload(sum->work.payload).keep();
  if (!add_within_range(sum->work.payload, write, context_.scratch.get())) {
    // It gathers no more, since the write that could not join it may be of one of its ranks.
    ready_.splice(ready_.end(), held_, std::ranges::find(held_, sum, [](Request& held) { return &held; }));
    return false;
  }
  sum->wants_packing |= write.action.packed_bytes != 0;
  sum->work.checksum = 0;
  if (!planted(Bug::merge_without_receipts)) sum->work.action.receipt.extend(write.action.receipt);
  sum->merged.push_back(write);
  context_.inbox.merges += 1;
  return true;
}

bool Stream::is_ahead(const Action& action) const {
  return find_recent(ready_, action) != nullptr || find_recent(writes_, action) != nullptr;
}

void Stream::release_held() {
  for (auto at = held_.begin(); at != held_.end();) {
    const auto held = at++;
    if (!is_ahead(held->work.action)) ready_.splice(ready_.end(), held_, held);
  }
}

// A get must follow only the writes of its own rank. Those that are still gathering come after all its gets.
void Stream::let_gets_pass() {
  std::map<std::uint32_t, std::uint64_t> first_write;  // By local rank.
  const auto note = [&](const Request& write, std::uint64_t sequence) {
    if (is_empty_write(write.work.action)) return;
    first_write.try_emplace(write.work.local_rank, sequence);
    for (const Work& joined : write.merged) first_write.try_emplace(joined.local_rank, sequence);
  };
  const auto may_pass = [&](const Request& get, std::uint64_t after) {
    const auto own = first_write.find(get.work.local_rank);
    return own == first_write.end() || own->second > after;
  };
  for (const Request& write : writes_) note(write, write.sequence);
  Requests passing;
  for (Requests* list : {&unsent_gets_, &ready_})
    for (auto at = list->begin(); at != list->end();) {
      const auto next = at++;
      if (next->work.action.verb != Verb::get) {
        note(*next, numbered_ + 1);
      } else if (may_pass(*next, list == &ready_ ? numbered_ + 1 : next->sequence)) {
        next->sequence = next->acked = acked_;
        passing.splice(passing.end(), *list, next);
      }
    }
  unsent_gets_.splice(unsent_gets_.begin(), passing);
}

void Stream::pump() {
  if (placement_.holds_writes && !is_returning() && !(ready_.empty() && unsent_gets_.empty())) let_gets_pass();
  send_unsent();
  if (is_returning()) return;
  ready_.splice(ready_.begin(), returned_);
  while (can_send() && !ready_.empty()) {
    Request& next = ready_.front();
    if (!aside_.empty() && must_wait_aside(next)) {
      set_next_aside();
      continue;
    }
    if (is_retrying()) return;  // That write may be blocked again, and so would be all behind it.
    const bool is_get = next.work.action.verb == Verb::get;
    if (!is_get && (is_full() || unsent_ != writes_.end() || !write_throttle_.has_room())) return;
    if (next.wants_packing) next.work.pack(context_.scratch.get());
    if (!is_get) in_flight_ += next.work.weight();
    next.sequence = is_get ? numbered_ : ++numbered_;
    next.acked = acked_;
    Requests& numbered = is_get ? unsent_gets_ : writes_;
    numbered.splice(numbered.end(), ready_, ready_.begin());
    if (is_get)
      send_unsent();
    else
      transmit_fresh(next);
  }
}

std::uint64_t Stream::adopt(const Work& work) {
  FERRY_CHECK(held_.empty());
  in_flight_ += work.weight();
  if (unsent_ == writes_.end()) write_throttle_.on_sent(work.weight());
  writes_.push_back({.work = work, .sequence = ++numbered_, .acked = acked_});
  return numbered_;
}

Message Stream::message_for(const Request& request) const {
  const std::uint32_t failures = context_.view->failures();
  if (request.work.action.verb == Verb::get)
    return wire::Get{.shard = shard_,
                     .epoch = placement_.epoch,
                     .failures = failures,
                     .has_witness = request.has_witness,
                     .after = request.sequence,
                     .acked = request.acked,
                     .tag = request.tag,
                     .action = request.work.action};
  return wire::Write{.shard = shard_,
                     .epoch = placement_.epoch,
                     .failures = failures,
                     .attempt = attempt_,
                     .sequence = request.sequence,
                     .acked = request.acked,
                     .action = request.work.action};
}

// Nobody has seen this write's number yet, so only a primary that has read this very message can confirm it.
void Stream::transmit_fresh(Request& write) {
  FERRY_CHECK(write.sequence == numbered_ && can_send());
  write_throttle_.on_sent(write.work.weight());
  if (placement_.holds_writes) return;
  write.round = context_.round;
  Message message = message_for(write);
  message.payload_checksum = write.work.checksum;
  if (placement_.primary != context_.self)
    write.loan = context_.lend(placement_.primary, message, context_.staged(write.work));
  else
    context_.send(context_.self, message, payload_of(write.work));
}

// What is sent again is summed again, so that a wrong checksum, too, costs only a retry.
void Stream::transmit(Request& request) {
  request.loan.forfeit();
  if (placement_.holds_writes && request.work.action.verb != Verb::get) return;
  if (request.work.action.verb == Verb::get) {
    request.tag = context_.count_on(last_tag_);
    request.has_witness = witnesses_.enlist(request.work, placement_);
    request.witness_due = kNever;
  }
  if (request.round == 0) request.round = context_.round;
  context_.send(placement_.primary, message_for(request), payload_of(request.work));
}

// Our own primary may log the staged bytes themselves: it needs them only until the write is durable. Runs are copied,
// so that their rank cannot change them once they have been checked.
Payload Stream::payload_of(const Work& work) const {
  return work.action.runs == 0 ? context_.staged(work) : Payload(work.payload);
}

// A repair that advances is progress for the ranks that wait for it, so their timeouts begin again.
void Stream::follow_repair() {
  if (ask_at_ == kNever && placement_.is_being_repaired()) ask_at_ = context_.set_alarm(context_.next_question());
}

void Stream::on_repair_steps(NodeId from, const wire::RepairSteps& news) {
  if (!is_current(from, news.epoch) || news.steps <= repair_steps_) return;
  repair_steps_ = news.steps;
  ++context_.memory.entry(shard_).repair_news;
}

// So is an answer to the oldest request, whichever rank's it is: the others only wait for their turn.
void Stream::note_progress() {
  if (is_blocked_ || std::exchange(progress_noted_in_, context_.round) == context_.round) return;
  ++context_.memory.entry(shard_).queue_news;
}

// The streams to one node share a connection, so the op whose turn it is may be another stream's. Only one that is no
// younger than ours counts, and there are only so many of those.
void Stream::on_round() {
  const auto answered = context_.late_answers.find(awaited_node());
  if (answered == context_.late_answers.end() || !is_waiting()) return;
  if (!waits_since_before(answered->second)) note_progress();
}

bool Stream::waits_since_before(std::uint64_t round) const {
  const auto is_older = [&](const Request& request) { return request.work.accepted_in < round; };
  for (const Requests* list : {&writes_, &gets_, &unsent_gets_})
    if (std::ranges::any_of(*list, is_older)) return true;
  return false;
}

void Stream::give_up() {
  for (Requests* list : {&writes_, &gets_, &unsent_gets_, &aside_, &returned_, &ready_, &held_})
    while (!list->empty()) finish(*list, list->begin(), {0, FERRY_ERR_LOST});
  unsent_ = writes_.end();
  acked_ = numbered_;
  resume_at_ = kNever;
}

bool Stream::on_view() {
  const Placement old = std::exchange(placement_, context_.view->placement(shard_));
  FERRY_CHECK(placement_.epoch >= old.epoch);
  const bool has_begun_anew = is_unmirrored(shard_) && placement_.epoch != old.epoch;
  if (placement_.state == PlacementState::lost || has_begun_anew) return give_up(), false;
  if (placement_.epoch == old.epoch && placement_.serves() == old.serves()) return true;
  repair_steps_ = 0;
  if (!is_idle()) follow_repair();
  start_over();
  return true;
}

void Stream::on_alarm(Instant now) {
  if (now >= resume_at_) resume();
  if (now >= retry_blocked_at_) retry_blocked();
  if (now >= witness_due_) settle_witnessed_gets();
  if (now >= ask_at_) {
    ask_at_ = kNever;
    if (placement_.is_being_repaired() && !is_idle()) {
      if (context_.take_question(shard_)) context_.send(placement_.primary, wire::AskRepair{shard_, placement_.epoch});
      follow_repair();
    }
  }
  context_.set_alarm(std::min({resume_at_, retry_blocked_at_, ask_at_, witness_due_}));
}

NodeId Stream::take_silent_node() {
  const bool waiting = can_send() && is_waiting();
  const bool silent = waiting && !heard_;
  heard_ = !waiting;  // Silence counts only from a call at which the stream was already waiting.
  return silent ? placement_.primary : kNoNode;
}

void Stream::add_unanswered(std::uint64_t before, Unanswered& unanswered) const {
  for (const Requests* sent : {&writes_, &gets_, &unsent_gets_})
    for (const Request& request : *sent)
      if (request.round != 0 && request.round < before)
        unanswered.add(request.round, std::max(request.work.payload.size(), request.work.landing.size()));
}

void Stream::on_durable(NodeId from, const wire::Durable& durable, Bytes results) {
  if (!is_current(from, durable.epoch)) return;
  heard_ = true;
  if (durable.sequence <= acked_ || durable.sequence > numbered_) return;
  const bool unprotected = placement_.is_unprotected() && !is_unmirrored(shard_) && context_.view->layout().nodes() > 1;
  while (acked_ < durable.sequence) {
    ++acked_;
    FERRY_CHECK(!writes_.empty() && writes_.front().sequence == acked_);
    Result result;
    for (; results.size() >= sizeof(SavedResult); results = results.subspan(sizeof(SavedResult))) {
      const auto saved = load<SavedResult>(results.data());
      if (saved.sequence > acked_) break;
      if (saved.sequence == acked_) result = saved.result;
    }
    if (result.status == FERRY_OK && unprotected) result.status = FERRY_ERR_UNPROTECTED;
    in_flight_ -= writes_.front().work.weight();
    if (unsent_ == writes_.begin())
      ++unsent_;
    else
      write_throttle_.on_answered(writes_.front().work.weight());
    writes_.front().loan.repay();
    if (is_put_off(result.status))
      put_off(writes_, writes_.begin(), result.status);
    else
      finish(writes_, writes_.begin(), result);
  }
  FERRY_CHECK(writes_.size() == numbered_ - acked_ && (in_flight_ == 0) == writes_.empty());
  const auto is_later = [this](const Requests& gets) { return gets.empty() || gets.front().sequence >= acked_; };
  if (is_later(gets_) && is_later(unsent_gets_)) note_progress();
  backoff_.reset();
  release_held();
  pump();
}

MutableBytes Stream::landing(NodeId from, const wire::Data& data, std::size_t bytes) {
  const auto get = std::ranges::find(gets_, data.tag, &Request::tag);
  const bool wanted = is_current(from, data.epoch) && get != gets_.end() && get->work.landing.size() == bytes;
  return wanted ? get->work.landing : MutableBytes();
}

void Stream::on_data(NodeId from, const wire::Data& data, Bytes payload) {
  if (!is_current(from, data.epoch)) return;
  heard_ = true;
  const auto get = std::ranges::find(gets_, data.tag, &Request::tag);
  if (get == gets_.end()) return;
  if (data.status == FERRY_OK && payload.size() != get->work.landing.size()) return;
  if (data.status == FERRY_OK) {
    for (const Work& joined : get->merged) copy_bytes(joined.landing.data(), payload.data(), payload.size());
    if (payload.data() != get->work.landing.data())
      copy_bytes(get->work.landing.data(), payload.data(), payload.size());
  }
  get->status = data.status;
  if (data.needs_witness && !witnesses_.has_proved(get->work, placement_) && !planted(Bug::get_without_witness)) {
    get->witness_due = context_.outbox.now() + patience_for_vouchers(*context_.view);
    witness_due_ = context_.set_alarm(std::min(witness_due_, get->witness_due));
    if (!witnesses_.is_relied_on(placement_.mirror)) transmit(*get);
  } else {
    end_get(get);
  }
  send_unsent();
}

void Stream::settle_witnessed_gets() {
  if (std::exchange(witness_due_, kNever) == kNever) return;
  const Instant now = context_.outbox.now();
  for (auto at = gets_.begin(); at != gets_.end();) {
    const auto get = at++;
    if (get->witness_due == kNever) continue;
    if (witnesses_.has_proved(get->work, placement_)) {
      end_get(get);
    } else if (now >= get->witness_due || !witnesses_.is_relied_on(placement_.mirror)) {
      witnesses_.stop_relying_on(placement_.mirror);
      transmit(*get);  // It has not been refused, so neither the throttle nor a pause applies.
    } else {
      witness_due_ = context_.set_alarm(std::min(witness_due_, get->witness_due));
    }
  }
  send_unsent();
}

void Stream::end_get(Requests::iterator get) {
  get_throttle_.on_answered(get->reply_weight());
  if (gets_.size() == 1 && unsent_gets_.empty()) get_throttle_ = {};  // To be refused costs a get little.
  if (is_put_off(get->status)) {
    put_off(gets_, get, get->status);
    return pump();
  }
  backoff_.reset();
  const bool passes_writes = placement_.holds_writes || get->sequence > acked_ || get->work.action.has(Action::sealed);
  // A get of bytes that a dormant copy may lack is refused again and again, and so is seldom the first.
  const bool passes_gets = placement_.dormant && waits_since_before(get->work.accepted_in);
  if (get == gets_.begin() && (writes_.empty() || !passes_writes) && !passes_gets) note_progress();
  finish(gets_, get, {0, get->status});
}

void Stream::finish(Requests& list, Requests::iterator request, Result result) {
  if (request->was_blocked) blocked_backoff_.reset(), is_blocked_ = !aside_.empty();
  if (const std::uint64_t round = request->work.accepted_in; round + 1 < context_.round && placement_.serves()) {
    std::uint64_t& oldest = context_.late_answers.try_emplace(placement_.primary, round).first->second;
    oldest = std::min(oldest, round);
  }
  request->loan.forfeit();  // Unless it was repaid. The rank may use the buffer as soon as the op is finished.
  for (const Work& joined : request->merged) context_.finish(joined, result);
  context_.finish(request->work, result);
  list.erase(request);
}

}  // namespace ferry
