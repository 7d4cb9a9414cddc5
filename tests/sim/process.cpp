// A rank's main loop, and the life of its ops.
#include "sim/process.h"

#include "memory/ops/guess.h"

#include "sim/describe.h"

namespace ferry::sim {
namespace {

constexpr const char* kOrders[] = {"accumulate", "fetch_add", "swap",  "compare_swap", "put",   "get",  "access",
                                   "stray",      "think",     "fence", "allreduce",    "alloc", "free", "seal",
                                   "firm seal",  "unseal",    "mixed", "chase",        "door"};
constexpr const char* kPoints[] = {"found the gate", "locked",      "logged", "half applied", "applied",
                                   "begun reading",  "half copied", "copied", "a hold",       "stored"};

}  // namespace

Process::Process(Agent& agent, Rank rank, Rank writer, Model& model)
    : rank(rank),
      writer(writer),
      local_rank(agent.around.store.view().layout().local_rank(rank)),
      agent_(agent),
      world_(agent.around.world),
      memory_(agent.memory),
      model_(model),
      cache_(memory_,
             [this](SegmentId id, std::uint64_t sealing) {
               return allocations_.contains(id) && allocations_[id].sealing == sealing;
             }),
      everybody_(set_of(Rank{memory_.shape().ranks}) - 1),
      main_(run()),
      resume_at_(main_.handle()) {
  for (std::uint32_t i = 0; i < kOpsPerRank; ++i) slots_[i].op = memory_.ops(local_rank) + i;
  memory_.header().exposed = GiB;  // Earns the node all the cache that it has room for.
  cache_.grow();
  world_.add(*this);
  wake_at(world_.now());
}

void Process::give(const Order& order) {
  program_.push_back(order);
  on_done();
}

std::string Process::what_it_waits_for() const {
  if (program) return program->what_it_waits_for();
  std::string text = program_.empty() ? "nothing" : kOrders[program_.front().what];
  for (const Slot& slot : slots_)
    if (slot.busy) text += fmt::format(", verb {} on {}", raw(slot.op->action.verb), describe(slot.op->shard));
  return text;
}

bool Process::waits_only_for_ranks(const std::vector<Claim>& claims) const {
  if (in_collective_ || program) return true;  // A program needs all ranks, sooner or later.
  const auto is_blocked = [&](const Slot& slot) {
    return slot.busy && std::ranges::any_of(claims, [&](const Claim& claim) {
             return claim.shard == slot.op->shard && claim.range.overlaps(range_of(slot.op->action, payload_of(slot)));
           });
  };
  const auto may_wait = [&](const Slot& slot) {
    return !slot.busy || is_blocked(slot) || std::ranges::any_of(slots_, [&](const Slot& other) {
      return other.relayed_write && other.op->shard == slot.op->shard && is_blocked(other);
    });
  };
  return !is_fenced() && std::ranges::all_of(slots_, may_wait);
}

Process::Pause Process::sleep(Duration duration) {
  waiting_ = false;
  wake_at(world_.now() + duration);
  return {{}, *this};
}

// Ends early when an op is done.
Process::Pause Process::wait(Time until) {
  waiting_ = true;
  wake_at(until);
  return {{}, *this};
}

Process::Pause Process::reach(Point point) {
  world_.trace("rank {} has {}", raw(rank), kPoints[raw(point)]);
  on_point(point);
  world_.on_moment(Moment::inside_direct_path);
  return sleep(world_.random.up_to(agent_.around.config.reaction));
}

Task Process::run() {
  while (memory_.header().lanes == 0) co_await sleep(kLease / 16);
  if (writer == rank) admission.failures = agent_.around.failures_at_start;
  for (;;) {
    reap();
    if (program_.empty() || free_slot() == nullptr) {
      co_await wait();
    } else {
      co_await execute(program_.front());
      program_.pop_front();
    }
  }
}

Task Process::execute(Order order) {
  const auto found = allocations_.find(order.segment.id);
  Allocation* const allocation = found == allocations_.end() ? nullptr : &found->second;
  if (order.what <= Order::stray) {
    if (allocation == nullptr || !(allocation->holders & set_of(order.target))) co_return;
    const bool lacks_word = raw(writer) >= kMostRanks && (order.what == Order::put || order.what == Order::access);
    if (allocation->sealing != 0 || lacks_word) order.what = Order::get;
    world_.trace("rank {} issues {} on {} of segment {}", raw(rank), kOrders[order.what],
                 describe(order.segment.part(order.target).shard), raw(order.segment.id));
  }

  if (order.what <= Order::put) co_await write(order);
  if (order.what == Order::get) co_await get(order, allocation->sealing, allocation->seal, allocation->is_firm);
  if (order.what == Order::access) co_await access(order);
  if (order.what == Order::stray) stray(order);
  if (order.what == Order::mixed && allocation != nullptr && (allocation->holders & set_of(order.target)))
    co_await mix(order);
  if (order.what == Order::chase && allocation != nullptr) co_await chase(order, allocation->holders);
  if (order.what == Order::think)
    for (const Time until = world_.now() + order.duration; world_.now() < until; reap()) co_await wait(until);
  if (order.what == Order::fence) co_await fence();
  if (order.what == Order::allreduce) {
    const RankSet team = order.team != 0 ? order.team : everybody_;
    const bool joins = order.padding == 0 && rounds_entered[team] % 2 == 1;
    co_await agree(team, 0, FERRY_OK, order.padding, joins ? Combine::join : Combine::bitwise_or);
  }
  if (order.what == Order::door) {
    records[rounds_entered[everybody_] + 1] = allocations_;
    co_await agree(everybody_, 0, FERRY_OK, 0, Combine::door);
  }
  if (order.what == Order::alloc) co_await allocate(order.segment);
  if (order.what == Order::free) co_await release(order.segment);
  if (order.what == Order::seal || order.what == Order::seal_firmly)
    co_await seal(allocation, order.what == Order::seal_firmly);
  if (order.what == Order::unseal) co_await unseal(allocation);
}

Task Process::seal(Allocation* allocation, bool firmly) {
  co_await agree(everybody_, 0, FERRY_OK);
  if (allocation != nullptr && !is_renewed(allocation->is_firm)) co_return;
  const Seal reached = outcomes[everybody_].back().seal;
  const std::uint64_t sealing = rounds_entered[everybody_];
  if (firmly) co_await agree(everybody_, 0, FERRY_OK);
  if (allocation == nullptr) co_return;
  allocation->sealing = sealing;
  allocation->seal = reached;
  allocation->is_firm |= firmly;
}

Task Process::unseal(Allocation* allocation) {
  co_await agree(everybody_, 0, FERRY_OK);
  if (allocation == nullptr) co_return;
  const std::uint32_t failures = outcomes[everybody_].back().failures;
  if (allocation->is_firm) co_await agree(everybody_, 0, FERRY_OK);
  if (allocation->is_firm && !may_end_firm_seal(allocation->seal, failures)) co_return;
  allocation->sealing = 0;
  allocation->seal = {};
  allocation->is_firm = false;
}

Task Process::fence() {
  for (reap(); !is_fenced(); reap()) co_await wait();
}

Process::Slot* Process::free_slot() {
  const auto found = std::ranges::find(slots_, false, &Slot::busy);
  return found == slots_.end() ? nullptr : &*found;
}

// As OpPool does.
Place Process::usable_staging() {
  const Place first = memory_.staging(local_rank), rest{raw(first) + kHugePageBytes};
  LendablePage& page = memory_.local_rank(local_rank).first_staging_page;
  if (!page.forfeited) return first;
  if (std::ranges::any_of(slots_, [&](const Slot& slot) { return slot.busy && slot.op->payload < rest; })) return rest;
  discard_pages(memory_.at(first), kHugePageBytes);
  page.forfeited = false;
  return first;
}

// The first half of an op's staging is for its payload, and the second for what it gets.
Process::Slot& Process::prepare(ShardId shard, const Action& action) {
  const Place staging = usable_staging();
  const std::size_t room = agent_.around.config.staging_per_op;
  Slot& slot = *free_slot();
  slot = {.op = slot.op, .busy = true};
  Op& op = *slot.op;
  op.state = Op::watched;
  op.shard = shard;
  op.action = action;
  op.payload = Place{raw(staging) + (&slot - slots_.data()) * room};
  op.landing = Place{raw(op.payload) + room / 2};
  op.result = {};
  op.sealing = op.checksum = 0;
  std::memset(memory_.at(op.payload), 0, std::min(room, KiB));
  return slot;
}

MutableBytes Process::payload_of(const Slot& slot) const {
  return {memory_.at(slot.op->payload), slot.op->action.payload_bytes()};
}

void Process::relay(Slot& slot) {
  const std::uint32_t lane = lane_of(slot.op->shard, memory_.header().lanes);
  slot.relayed_write = slot.op->action.verb != Verb::get;
  const bool pushed = memory_.header().inboxes[lane].ops.push(*slot.op, memory_.place_of(slot.op));
  world_.require(pushed, "an inbox is closed");
  agent_.thread(lane).ring();
}

void Process::guess(Slot& get, Bytes bytes) {
  get.guess.assign(bytes.begin(), bytes.end());
  attach_guess(get.op->action, bytes, right_guesses + wrong_guesses);
}

void Process::reap() {
  for (Slot& slot : slots_)
    if (slot.busy && slot.op->is_done() && is_proved(slot)) complete(slot);
}

// As InFlight does, except that no ticket is ever late.
bool Process::is_proved(Slot& slot) {
  if (!slot.ticket || slot.op->result.status != FERRY_OK) return true;
  slot.ticket.watch();
  const GetTicket::State state = slot.ticket.state();
  if (state != GetTicket::State::lapsed) return state == GetTicket::State::proved;
  world_.trace("a ticket of rank {} has lapsed", raw(rank));
  ++lapsed_tickets;
  slot.ticket = {};
  slot.op->state = Op::watched;
  relay(slot);
  return false;
}

bool Process::is_lost(const Op& op) const {
  const View& truth = agent_.around.store.view();
  if (truth.placement(op.shard).state == PlacementState::lost) return true;
  const auto found = allocations_.find(op.action.segment);
  const bool is_current = found != allocations_.end() && truth.rank(rank).ended() <= admission.incarnation;
  const std::uint32_t lost_at = truth.node(truth.layout().home(owner_of(op.shard))).failed_at;
  return is_unmirrored(op.shard) &&
         (is_current ? lost_at > found->second.failures : truth.placement(op.shard).epoch > 1);
}

void Process::complete(Slot& slot) {
  slot.busy = slot.relayed_write = false;
  const Op& op = *slot.op;
  const bool has_guessed_right = !slot.guess.empty() && op.result.status == kGuessedRight;
  if (has_guessed_right) std::ranges::copy(slot.guess, memory_.at(op.landing));
  if (!slot.guess.empty()) ++(has_guessed_right ? right_guesses : wrong_guesses);
  const std::int64_t status = has_guessed_right ? std::int64_t{FERRY_OK} : op.result.status;
  const View& truth = agent_.around.store.view();
  if (world_.is_tracing())
    world_.trace("rank {} has finished {} on {}: status {}, value {:#x}", raw(rank),
                 slot.write ? fmt::format("write #{}", slot.write->id) : "an op", describe(op.shard), status,
                 op.result.value);

  if (status == FERRY_ERR_LOST) {
    world_.require(is_lost(op), "rank {} was told that a shard is lost", raw(rank));
  } else if (slot.stray) {
    world_.require(status == FERRY_ERR_BOUNDS, "a write to a freed segment gave status {}", status);
  } else if (slot.mixed != nullptr && (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED ||
                                       (status == FERRY_ERR_INEXACT && op.action.has(Action::exact)))) {
    end_mixed(slot);
  } else if (status != FERRY_OK && status != FERRY_ERR_UNPROTECTED) {
    // The survivors may have freed the segment of a rank that has not yet heard of its own failure.
    const bool excused = status == FERRY_ERR_BOUNDS ? truth.rank(rank).ended() > admission.incarnation
                                                    : status == FERRY_ERR_NO_MEMORY && op.action.verb >= Verb::define;
    world_.require(excused, "rank {} got status {}", raw(rank), status);
  } else if (slot.write != nullptr) {
    return model_.confirm(*slot.write, op.result.value, reported_);
  } else if (slot.read) {
    const auto words = load<Words>(memory_.at(op.landing));
    model_.end_read(*slot.read, words);
    last_fetched_[op.shard] = words;
    if (slot.line) cache_.insert(*slot.line, bytes_of(words));
  }
  if (slot.write != nullptr) slot.write->excused = true;
}

}  // namespace ferry::sim
