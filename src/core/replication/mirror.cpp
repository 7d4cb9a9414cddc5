#include "core/replication/mirror.h"

#include <utility>

namespace ferry {
namespace {

bool is_allocation(const Action& action) { return action.verb == Verb::define || action.verb == Verb::reserve; }

}  // namespace

Mirror::Mirror(LaneContext& context, OldCopies& old_copies, ShardId shard, NodeId sender, std::uint32_t epoch,
               Role role, Replica& replica, Tail& tail)
    : context_(context),
      old_copies_(old_copies),
      shard_(shard),
      sender_(sender),
      epoch_(epoch),
      role_(role),
      replica_(replica),
      tail_(tail),
      state_(role == Role::merger ? State::filling : State::following) {
  if (role == Role::merger) replica.partial().begin_merge();
}

Mirror::Step Mirror::on_entry(const wire::LogEntry& entry, Bytes payload) {
  const wire::LogPosition at = position_of(entry);
  if (!admit(at)) return Step::none;
  if (role_ == Role::rejoiner && !std::holds_alternative<wire::LogFilter>(entry) && may_be_ahead()) {
    state_ = State::failed;
    return Step::ahead;
  }
  if (const auto* write = std::get_if<wire::LogWrite>(&entry))
    lender_.recall(write->action.segment);
  else if (!std::holds_alternative<wire::LogCutOff>(entry))
    lender_.recall_all();
  if (!std::visit([&](const auto& body) { return apply(body, payload); }, entry)) return fail(at);
  ++applied_;
  if (std::holds_alternative<wire::LogJoin>(entry)) return Step::joined;
  return std::holds_alternative<wire::LogEnd>(entry) ? Step::whole : Step::none;
}

Mirror::Step Mirror::on_invalid_entry(const wire::LogPosition& at) { return admit(at) ? fail(at) : Step::none; }

// A merger may hold the only copy of some writes, so it asks for the entry again instead of giving up.
Mirror::Step Mirror::fail(const wire::LogPosition& at) {
  if (role_ == Role::merger) {
    context_.send(sender_, retry_of(at));
    return Step::none;
  }
  state_ = State::failed;
  return Step::failed;
}

// Whether this is the next entry to apply. One that has been applied is acknowledged again, and a gap is reported.
bool Mirror::admit(const wire::LogPosition& at) {
  if (state_ == State::failed) return false;
  if (at.index > applied_ + 1) {
    context_.send(sender_, retry_of(at));
    return false;
  }
  owes_ack_ = true;
  return at.index == applied_ + 1;
}

bool Mirror::apply(const wire::LogWrite& write, Bytes payload) {
  if (!is_node(write.origin) || role_ == Role::merger) return false;
  const bool differs =
      !is_refusal(write.result.status) && is_refusal(replica_.execute(write.action, payload, write.result).status);
  if (!differs)
    replica_.record(write.origin, write.sequence, write.acked, write.result);
  else if (role_ == Role::third_copy || !refuse_allocation(write))
    return false;
  std::erase_if(refusals_,
                [&](const Refusal& old) { return old.origin == write.origin && old.sequence <= write.acked; });
  return true;
}

bool Mirror::apply(const wire::LogTail& write, Bytes payload) {
  if (is_node(write.origin) && role_ == Role::rejoiner) return catch_up(write, payload);
  if (!is_node(write.origin) || state_ != State::filling) return false;
  if (role_ == Role::merger)
    merge(write, payload);
  else if (touches_bytes(write.action.verb) && !is_refusal(write.result.status))
    replica_.partial().keep_for_a_merge(write, payload);
  return true;
}

// Some of the tail may lack only its acknowledgement. But that of an allocation may have been a refusal.
bool Mirror::may_be_ahead() {
  std::erase_if(tail_, [this](const TailWrite& write) {
    return !is_allocation(write.entry.action) && write.entry.sequence <= sender_has_[write.entry.origin];
  });
  return !tail_.empty() || replica_.has_stores();
}

// This copy has a prefix of the log that the tail ends. But it may have refused an allocation that the primary made.
bool Mirror::catch_up(const wire::LogTail& write, Bytes payload) {
  const Progress& progress = replica_.filter()[write.origin];
  if (write.sequence > progress.applied)
    return write.sequence == progress.applied + 1 && apply(wire::LogWrite(write), payload);
  const auto saved = std::ranges::lower_bound(progress.results, write.sequence, {}, &SavedResult::sequence);
  if (saved == progress.results.end() || saved->sequence != write.sequence || saved->result == write.result)
    return true;
  refusals_.push_back({write.origin, write.sequence, write.at.index});
  return saved->result.status == FERRY_ERR_NO_MEMORY;
}

// The write is in the previous holder's blocks. If the filter has it, the primary carried it out too, so it is in the
// whole blocks as well. Otherwise it happens in those now.
void Mirror::merge(const wire::LogTail& write, Bytes payload) {
  if (write.sequence != replica_.filter()[write.origin].applied + 1) return;
  wire::LogWrite& merged = tail_.emplace_back(TailWrite{write, Payload(payload).keep()}).entry;
  merged.result = replica_.execute(write.action, payload, write.result);
  replica_.record(write.origin, write.sequence, write.acked, merged.result);
}

bool Mirror::apply(const wire::LogCutOff& cut_off, Bytes) {
  replica_.set_cut_off(cut_off.failures);
  return true;
}

bool Mirror::apply(const wire::LogJoin&, Bytes) {
  if (state_ == State::filling || role_ == Role::rejoiner) return true;
  if (role_ != Role::third_copy) return false;
  role_ = Role::mirror;
  return true;
}

bool Mirror::apply(const wire::LogBegin& begin, Bytes table) {
  if (applied_ != 0 || role_ == Role::merger || !replica_.segments().empty()) return false;
  const auto rows = load_all<wire::TableRow>(table);
  if (!replica_.lay_out(rows, context_.limits.block_bytes(), old_copies_.take_leftovers(shard_).get())) return false;
  if (replica_.has_old_bytes()) matches_.push_back(begin.at.index);
  state_ = State::filling;
  return true;
}

bool Mirror::apply(const wire::LogDigest& digest, Bytes) {
  if (replica_.keep_if_equal(digest.range, digest.digest)) matches_.push_back(digest.at.index);
  return true;
}

bool Mirror::apply(const wire::LogEnd& end, Bytes) {
  if (state_ != State::filling || (role_ == Role::merger && !finish_merge()) || !replica_.absent().empty())
    return false;
  if (end.has_stores) replica_.set_merged_stores(true);
  replica_.finish_filling();
  state_ = State::following;
  return true;
}

// Blocks that the previous holder did not have were reserved in the primary's tail, and so began as zeros. Then comes
// the rest of that tail. If all this is too much for one turn, it goes on when the entry is sent again.
bool Mirror::finish_merge() {
  const auto find = std::bind_front(&Replica::find, &replica_);
  for (std::size_t work = 0; work < kMaxFill;) {
    if (const auto blocks = replica_.absent().next_after({}, kMaxPayload)) {
      if (!replica_.fill({.range = *blocks}, {})) return false;
      work += weight_of(blocks->end - blocks->begin);
    } else if (const auto bytes = replica_.partial().make_up_next(find)) {
      work += weight_of(*bytes);
    } else {
      return true;
    }
  }
  return false;
}

bool Mirror::apply(const wire::LogImage& image, Bytes payload) {
  return !is_refusal(replica_.execute(image.action, payload).status);
}

bool Mirror::apply(const wire::LogFilter& filter, Bytes results) {
  if (!is_node(filter.origin)) return false;
  if (role_ == Role::rejoiner)
    sender_has_[filter.origin] = filter.applied;
  else if (role_ == Role::merger)
    replica_.partial().on_previous_holders_filter(filter.origin, filter.applied);
  else
    replica_.filter()[filter.origin] = {.applied = filter.applied, .results = load_all<SavedResult>(results)};
  return true;
}

// An allocation that fits the primary and not this node must fail, or it would cost the whole shard its mirror. Nobody
// has been told its result yet, so the primary can still make its own copy agree with this one.
bool Mirror::refuse_allocation(const wire::LogWrite& write) {
  if (!is_allocation(write.action)) return false;
  if (write.action.verb == Verb::define) replica_.clear_slot_of(write.action.segment);  // As the primary did.
  replica_.record(write.origin, write.sequence, write.acked, {0, FERRY_ERR_NO_MEMORY});
  refusals_.push_back({write.origin, write.sequence, write.at.index});
  return true;
}

void Mirror::acknowledge() {
  if (!std::exchange(owes_ack_, false)) return;
  std::vector<std::uint64_t> listed = std::exchange(matches_, {});
  for (const Refusal& refusal : refusals_) listed.push_back(refusal.index);
  context_.send(sender_, wire::Logged{.shard = shard_, .epoch = epoch_, .index = applied_},
                Payload(std::as_bytes(std::span(listed))));
}

}  // namespace ferry
