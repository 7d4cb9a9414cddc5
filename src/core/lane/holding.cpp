#include "core/lane/holding.h"

#include <stdexcept>

#include "base/debug/check.h"
#include "base/debug/plant.h"
#include "core/replication/sealed_copy.h"

namespace ferry {
namespace {

constexpr int kLeasesInUse = 3;  // A mirror hears of no write for a lease or more before it takes over.

bool relies_on(const Placement& placement, NodeId node) {
  return placement.led_by(node) || placement.successor() == node || placement.previous == node ||
         placement.retiring == node;
}

}  // namespace

// Ranks may outlive the lane, so the gate closes and the memory stays.
Holding::~Holding() {
  primary_.reset();
  if (replica_) replica_->abandon();
}

// ---- Views. Any number of them may have been skipped. ----

void Holding::on_view(const Placement& placement, bool is_new, const std::function<Stream&()>& own) {
  const NodeId self = context_.self;
  const Placement old = std::exchange(placement_, placement);
  const bool lacked_gate = std::exchange(lacks_gate_, false);
  FERRY_CHECK(placement.epoch >= old.epoch);
  const bool new_epoch = old.epoch != placement.epoch || is_in_handover_;
  const bool new_transfer = old.transfer() != placement.transfer() || is_in_handover_;
  // Neither holder can have skipped the epoch before a move, which waits for a round trip between the two.
  is_in_handover_ = new_epoch && (placement.giver == self || placement.taker() == self);
  if (planted(Bug::move_without_draining)) is_in_handover_ = false;
  if (is_in_handover_) {
    FERRY_CHECK(placement.giver == self ? primary_ != nullptr
                                        : follower_of(placement.giver, placement.handed_log) != nullptr);
    own_ = &own();
    if (primary_) primary_->hand_over();
    return;
  }
  if (new_epoch) {
    primary_.reset();
    mirror_.reset();
  }
  if (new_transfer) transferee_.reset();
  if (!mirror_ && (old.invited != self || new_transfer)) give_up(fresh_);
  if (!relies_on(placement, self) && !mirror_ && !transferee_) give_up(replica_);
  if (!placement.led_by(self) && placement.previous != self) tail_.clear();

  if (relies_on(placement, self) && !replica_) {
    // Nothing has become durable without this node, so the empty copy that the shard began with is still whole.
    FERRY_CHECK(is_unmirrored(shard_) || is_new || lacked_gate);
    begin_fresh_copy();
    if (!fresh_ && (is_unmirrored(shard_) || kind_of(shard_) == ShardKind::general))
      throw std::runtime_error("no room for the copies that it begins with");  // It is still starting.
    if (!fresh_) {
      placement_ = {};
      lacks_gate_ = true;
      return;
    }
    install_fresh_copy();
  }
  if (new_epoch)
    begin_epoch(own);
  else if (primary_)
    primary_->on_view();
  if (new_transfer && placement.invited == self)
    transferee_ = follow_afresh(placement.transfer(), Mirror::Role::third_copy);
  FERRY_CHECK(!(primary_ && mirror_));
  follow_retirement();
}

// Only a primary that is in the job is listened to, so no release can follow once the shard is orphaned.
void Holding::follow_retirement() {
  const std::uint32_t move = placement_.handed_log;
  const bool is_needed = placement_.state == PlacementState::orphaned && placement_.previous == kNoNode;
  if (placement_.retiring != context_.self || !(released_ == move || is_needed)) return;
  if (std::exchange(answered_, move) == move) return;
  context_.outbox.propose(about(
      shard_,
      {.kind = released_ == move ? EventKind::retire : EventKind::stand_in, .subject = context_.self, .epoch = move}));
}

void Holding::begin_epoch(const std::function<Stream&()>& own) {
  if (placement_.led_by(context_.self))
    primary_ = std::make_unique<Primary>(context_, shard_, placement_, *replica_, tail_, own());
  was_in_use_ = context_.outbox.now() < in_use_until_;
  if (placement_.mirror == context_.self && placement_.rejoining) {
    mirror_ = follow(placement_.primary, placement_.epoch, Mirror::Role::rejoiner, *replica_);
  } else if (placement_.mirror == context_.self) {
    mirror_ = placement_.state == PlacementState::serving
                  ? follow(placement_.primary, placement_.epoch, Mirror::Role::mirror, *replica_)
                  : follow_afresh(placement_.epoch, Mirror::Role::mirror);
  }
}

// The entry comes again if its acknowledgement is lost, and by then nobody follows that log.
bool Holding::on_hand_over(NodeId from, const wire::LogHandOver& last) {
  if (!last.releases && placement_.epoch < last.next_epoch) return false;
  context_.send(from, wire::Logged{.shard = shard_, .epoch = last.at.epoch, .index = last.at.index});
  if (last.releases) {
    released_ = std::max(released_, last.at.epoch);
    return follow_retirement(), true;
  }
  if (!is_in_handover_ || from != placement_.giver || last.at.epoch != placement_.handed_log) return true;
  propose(EventKind::handed_over, placement_.handed_log);
  end_handover();
  return true;
}

void Holding::end_handover() {
  is_in_handover_ = false;
  replica_->close_mirror();
  primary_.reset();
  mirror_.reset();
  transferee_.reset();
  tail_.clear();
  begin_epoch([this]() -> Stream& { return *own_; });
}

std::unique_ptr<Mirror> Holding::follow(NodeId sender, std::uint32_t epoch, Mirror::Role role, Replica& replica) {
  return std::make_unique<Mirror>(context_, old_copies_, shard_, sender, epoch, role, replica, tail_);
}

// A node that has no room even for an empty copy declines, as it does one whose segments do not fit.
std::unique_ptr<Mirror> Holding::follow_afresh(std::uint32_t epoch, Mirror::Role role) {
  begin_fresh_copy();
  if (fresh_) return follow(placement_.primary, epoch, role, *fresh_);
  propose(EventKind::decline, epoch, 0, kDespiteRoom);
  return nullptr;
}

// ---- Copies ----

void Holding::begin_fresh_copy() {
  Gate* const gate = context_.heap.allocate_gate();
  fresh_ = gate ? std::make_unique<Replica>(context_.memory, context_.heap, *gate, shard_) : nullptr;
}

// A rank that was paused may lock or hold a gate long after its copy has gone, and die there with no lane to evict it.
void Holding::install_fresh_copy() {
  if (!fresh_) return;
  FERRY_CHECK(!primary_);  // It would go on with the copy that is replaced.
  for (std::uint32_t local_rank = 0; local_rank < context_.memory.shape().local_ranks; ++local_rank)
    if (context_.memory.local_rank(local_rank).exited) fresh_->evict(local_rank);
  old_copies_.give_up(shard_, std::exchange(replica_, std::move(fresh_)), false);
  tail_.clear();
}

void Holding::give_up(std::unique_ptr<Replica>& copy) {
  if (!copy) return;
  const View& view = *context_.view;
  const NodeId self = context_.self;
  const Rank rank = owner_of(shard_);
  const bool belongs_here = (view.layout().home(rank) == self || view.buddy(rank) == self) && !view.is_vacating(self);
  old_copies_.give_up(shard_, std::move(copy), belongs_here || placement_.involves(self));
}

// ---- Logs ----

Mirror* Holding::follower_of(NodeId from, std::uint32_t epoch) const {
  if (mirror_ && mirror_->listens_to(from, epoch)) return mirror_.get();
  return transferee_ && transferee_->listens_to(from, epoch) ? transferee_.get() : nullptr;
}

bool Holding::on_entry(NodeId from, const wire::LogEntry& entry, Bytes payload) {
  if (const auto* last = std::get_if<wire::LogHandOver>(&entry)) return on_hand_over(from, *last);
  const std::uint32_t epoch = position_of(entry).epoch;
  Mirror* follower = follower_of(from, epoch);
  was_used_ |= std::holds_alternative<wire::LogWrite>(entry);
  const auto* begin = std::get_if<wire::LogBegin>(&entry);
  if (follower) on_step(follower->on_entry(entry, payload), epoch, begin ? begin->copy_bytes : 0);
  return follower != nullptr;
}

bool Holding::on_invalid_entry(NodeId from, const wire::LogPosition& at) {
  Mirror* follower = follower_of(from, at.epoch);
  if (follower) on_step(follower->on_invalid_entry(at), at.epoch, 0);
  return follower != nullptr;
}

void Holding::on_step(Mirror::Step step, std::uint32_t epoch, std::uint64_t wanted_bytes) {
  const bool as_mirror = epoch == placement_.epoch;
  if (as_mirror && placement_.rejoining) {
    // Any entry shows that the primary has stopped serving, so the two can change places without a wait.
    if (step == Mirror::Step::ahead) propose(EventKind::turn, epoch);
    if (step == Mirror::Step::joined) propose(EventKind::rejoin, epoch);
    if (step == Mirror::Step::failed) propose(EventKind::decline, epoch, 0, kOutOfTouch);
  } else if (step == Mirror::Step::failed) {
    fresh_.reset();
    // Only a refusal at the beginning tells what would fit. After any other failure nothing is known to.
    const Room room = context_.heap.room();
    const std::int32_t why = wanted_bytes > room.allowance ? 0
                             : wanted_bytes > room.spare   ? kMachineIsFull
                                                           : kDespiteRoom;
    propose(EventKind::decline, epoch, std::min(wanted_bytes, room.least() + 1), why);
  } else if (step == Mirror::Step::whole) {
    install_fresh_copy();
    if (as_mirror) propose(EventKind::repaired, epoch);
  }
}

void Holding::on_logged(NodeId from, const wire::Logged& logged, Bytes listed) {
  if (primary_) primary_->on_logged(from, logged, listed);
  if (primary_ && primary_->has_handed_over()) end_handover();
}

void Holding::propose(EventKind kind, std::uint32_t epoch, std::uint64_t too_large, std::int32_t status) {
  context_.outbox.propose(about(shard_, {.kind = kind, .epoch = epoch, .status = status, .too_large = too_large}));
}

// ---- Polling ----

void Holding::evict(std::uint32_t local_rank) {
  if (primary_ && replica_->gate().held_by(holder_in(local_rank)) != 0) primary_->bar_gate();
  if (replica_) replica_->evict(local_rank);
  if (primary_) primary_->take_local_log();
}

bool Holding::poll() {
  if (std::exchange(was_used_, false) || (primary_ && primary_->has_local_writes()))
    in_use_until_ = context_.outbox.now() + kLeasesInUse * context_.view->rules().lease;
  if (primary_ && was_in_use_) primary_->hurry_repair();
  if (primary_) return primary_->poll();
  if (mirror_) mirror_->acknowledge();
  if (transferee_) transferee_->acknowledge();
  if (!replica_) return false;
  replica_->drop_finished_shadows();
  offer_sealed_segments(context_, shard_, *replica_);
  return false;
}

}  // namespace ferry
