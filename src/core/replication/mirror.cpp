#include "core/replication/mirror.h"

#include <utility>

#include "memory/pages/pages.h"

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
      tail_(tail) {}

Mirror::Step Mirror::on_entry(const wire::LogEntry& entry, Bytes payload) {
  const wire::LogPosition at = position_of(entry);
  if (!admit(at)) return Step::none;
  if (role_ == Role::rejoiner && !std::holds_alternative<wire::LogFilter>(entry) && may_be_ahead()) {
    state_ = State::failed;
    return Step::ahead;
  }
  if (!std::visit([&](const auto& body) { return apply(body, payload); }, entry)) return fail();
  ++applied_;
  replica_.gathered().forget_failed(*context_.view, replica_.cut_off());
  if (std::holds_alternative<wire::LogJoin>(entry)) return Step::joined;
  return std::holds_alternative<wire::LogEnd>(entry) ? Step::whole : Step::none;
}

Mirror::Step Mirror::on_invalid_entry(const wire::LogPosition& at) { return admit(at) ? fail() : Step::none; }

Mirror::Step Mirror::fail() {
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
  if (!is_node(write.origin)) return false;
  if (write.action.awaits_more() && !can_gather_more()) return false;
  const bool differs =
      !is_refusal(write.result.status) && is_refusal(replica_.execute(write.action, payload, write.result).status);
  if (write.dropped_tally != 0) replica_.receipts().drop(write.dropped_tally);
  if (!differs)
    replica_.record(write.origin, write.sequence, write.acked, write.result);
  else if (role_ == Role::third_copy || !refuse_allocation(write))
    return false;
  std::erase_if(refusals_,
                [&](const Refusal& old) { return old.origin == write.origin && old.sequence <= write.acked; });
  return true;
}

// A copy must keep what its primary keeps, whatever its own quota. It fails only before its whole node would.
bool Mirror::can_gather_more() const {
  return replica_.gathered().bytes() < context_.limits.shard_quota ||
         (!context_.memory.header().short_of_memory && spare_memory(slack_of_memory() / 2) > 0);
}

// Some of the tail may lack only its acknowledgement. But that of an allocation may have been a refusal.
bool Mirror::may_be_ahead() {
  std::erase_if(tail_, [this](const TailWrite& write) {
    return !is_allocation(write.entry.action) && write.entry.sequence <= sender_has_[write.entry.origin];
  });
  return !tail_.empty();
}

// This copy has a prefix of the log that the tail ends. But it may have refused an allocation that the primary made.
bool Mirror::apply(const wire::LogTail& write, Bytes payload) {
  if (!is_node(write.origin) || role_ != Role::rejoiner) return false;
  const Progress& progress = replica_.filter()[write.origin];
  if (write.sequence > progress.applied)
    return write.sequence == wire::reached_for(write.sequence, progress.applied) + 1 &&
           apply(wire::LogWrite(write), payload);
  const auto saved = std::ranges::lower_bound(progress.results, write.sequence, {}, &SavedResult::sequence);
  if (saved == progress.results.end() || saved->sequence != write.sequence || saved->result == write.result)
    return true;
  refusals_.push_back({write.origin, write.sequence, write.at.index});
  return saved->result.status == FERRY_ERR_NO_MEMORY;
}

bool Mirror::apply(const wire::LogCutOff& cut_off, Bytes) {
  replica_.set_cut_off(cut_off.failures);
  return true;
}

bool Mirror::apply(const wire::LogJoin&, Bytes) {
  if (role_ == Role::rejoiner) return true;
  if (role_ != Role::third_copy || state_ == State::filling) return false;
  role_ = Role::mirror;
  return true;
}

bool Mirror::apply(const wire::LogBegin& begin, Bytes table) {
  if (applied_ != 0 || !replica_.segments().empty()) return false;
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

bool Mirror::apply(const wire::LogEnd&, Bytes) {
  if (state_ != State::filling || !replica_.absent().empty()) return false;
  replica_.finish_filling();
  state_ = State::following;
  return true;
}

bool Mirror::apply(const wire::LogImage& image, Bytes payload) {
  return !is_refusal(replica_.execute(image.action, payload).status);
}

bool Mirror::apply(const wire::LogFilter& filter, Bytes results) {
  if (!is_node(filter.origin)) return false;
  if (role_ == Role::rejoiner)
    sender_has_[filter.origin] = filter.applied;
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
