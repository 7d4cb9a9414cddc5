// The event log, with all the liberties that EventLog allows: it lags, goes down, and appends an event again later.
#pragma once

#include <deque>

#include "core/view/view.h"
#include "sim/config.h"
#include "sim/world.h"

namespace ferry::sim {

class Store {
 public:
  // One process's connection to the log. The store moves events, and the owner takes them out of `received`.
  class Client : public Actor {
   public:
    Client(Store& store, NodeId node, Actor* owner);
    void append(const Event& event);
    void confirm(Instant asked);

    std::vector<Event> received;
    std::optional<Instant> confirmed;  // Comes after `received`.

   private:
    friend class Store;
    void step() override;
    void call();

    Store& store_;
    const NodeId node_;
    Actor* const owner_;  // Null if it only appends.
    std::deque<Event> unsent_;
    std::optional<Instant> asked_;
    std::size_t seen_ = 0;
    bool calling_ = false;
  };

  Store(World& world, const Config& config) : world_(world), config_(config), view_(config.node_of) {}

  const View& view() const { return view_; }  // The truth, which every agent's view lags behind.
  std::function<void(const Event&, const View& before)> on_change;
  std::function<void(const Event&)> on_proposal = [](const Event&) {};  // Before an agent sends it.

  void cut_off(NodeId node, Duration duration);
  void set_duplicating(bool duplicating) { duplicating_ = duplicating; }
  void delay_answers(Duration delay) { answer_delay_ = delay; }  // Those to `confirm`.
  void heal();

 private:
  void append(const Event& event);

  World& world_;
  const Config& config_;
  View view_;
  std::vector<Event> log_;
  std::vector<Client*> clients_;
  Time cut_until_[kMostNodes] = {};
  bool duplicating_ = false;
  Duration answer_delay_{};
};

}  // namespace ferry::sim
