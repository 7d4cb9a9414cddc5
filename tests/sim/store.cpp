#include "sim/store.h"

#include "sim/describe.h"

namespace ferry::sim {

Store::Client::Client(Store& store, NodeId node, Actor* owner) : store_(store), node_(node), owner_(owner) {
  store.world_.add(*this);
  store.clients_.push_back(this);
  call();
}

void Store::Client::append(const Event& event) {
  unsent_.push_back(event);
  call();
}

void Store::Client::confirm(Instant asked) {
  asked_ = asked;
  call();
}

void Store::Client::call() {
  World& world = store_.world_;
  if (!std::exchange(calling_, true)) wake_at(world.now() + world.random.up_to(store_.config_.store_latency));
}

// Each call does one thing, so that an append may land long before its author hears of it.
void Store::Client::step() {
  World& world = store_.world_;
  if (world.now() < store_.cut_until_[raw(node_)]) return wake_at(store_.cut_until_[raw(node_)]);
  calling_ = false;
  const std::vector<Event>& log = store_.log_;
  if (!unsent_.empty() && (owner_ == nullptr || world.random.one_in(2))) {
    store_.append(unsent_.front());
    unsent_.pop_front();
  } else if (owner_ != nullptr && (seen_ < log.size() || asked_)) {
    const std::size_t end = seen_ < log.size() && world.random.one_in(4) ? seen_ + 1 : log.size();
    received.insert(received.end(), log.begin() + seen_, log.begin() + end);
    seen_ = end;
    if (seen_ == log.size() && asked_ && store_.answer_delay_ > Duration{})
      world.after(store_.answer_delay_, [this, asked = std::exchange(asked_, std::nullopt)] {
        confirmed = asked;
        owner_->wake_at(store_.world_.now());
      });
    if (seen_ == log.size() && asked_) confirmed = std::exchange(asked_, std::nullopt);
    owner_->wake_at(world.now());
  }
  if (!unsent_.empty() || (owner_ != nullptr && (asked_ || seen_ < log.size()))) call();
}

void Store::append(const Event& event) {
  const View before = view_;
  const bool effective = view_.apply(event);
  log_.push_back(event);
  if (world_.is_tracing()) world_.trace("log: {}{}", describe(event), effective ? "" : " (void)");
  if (duplicating_ && world_.random.one_in(4))
    world_.after(world_.random.any_scale_up_to(8 * kLease), [this, event] { append(event); });
  for (Client* client : clients_)
    if (client->owner_ != nullptr) client->call();
  if (effective) on_change(event, before);
}

void Store::cut_off(NodeId node, Duration duration) {
  cut_until_[raw(node)] = std::max(cut_until_[raw(node)], world_.now() + duration);
}

void Store::heal() {
  duplicating_ = false;
  answer_delay_ = {};
  std::ranges::fill(cut_until_, Time{});
  for (Client* client : clients_) client->wake_at(world_.now());
}

}  // namespace ferry::sim
