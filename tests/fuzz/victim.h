// The agent under attack: a real Lane and Conductor on node 0 of three, in a job that has started.
// It leads and mirrors shards of every kind, and holds one segment on each of its own.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "core/conductor/conductor.h"
#include "core/lane/lane.h"
#include "sim/pages.h"

namespace ferry::fuzz {

// Draws values that are mostly small or near a limit, so that inputs get past the first checks.
class Input : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  std::uint8_t below(std::uint8_t bound) { return ConsumeIntegral<std::uint8_t>() % bound; }
  std::uint64_t number();
  std::uint64_t mostly(std::uint64_t usual) { return below(4) == 3 ? number() : usual; }
  NodeId peer() { return NodeId(1 + below(2)); }
  Receipt receipt();
  Action action();
  std::vector<std::byte> bytes(std::size_t count);  // Padded with ones, which show where they are written.
  std::vector<std::byte> payload_for(const Action& action);
  Kind kind() { return Kind(below(wire::Bodies::kCount)); }
  Message message(std::vector<std::byte>& payload) { return message(kind(), payload); }
  Message message(Kind kind, std::vector<std::byte>& payload);
  Event event();
};

class Victim : Outbox {
 public:
  static constexpr SegmentId kSegment{1};
  static constexpr std::uint32_t kSegmentBytes = 40, kOps = 8, kStagingPerOp = 4 * KiB;
  static constexpr std::uint32_t kShards = 5 * kShardKinds.size();

  Victim();
  ~Victim() override;  // Checks that nothing was written outside its place.

  // Gives the message to the lane and to the conductor, since a peer may send anything on either connection.
  void deliver(NodeId from, const Message& message, Payload payload);
  void apply(const Event& event);
  std::uint32_t events() const { return events_; }  // That the log has delivered.
  // Only this agent speaks in its name, so neither the log nor a rumour may make up such an event.
  static bool is_own(const Event& event) { return event.author == NodeId{0} && event.incarnation == Incarnation{1}; }
  void confirm_at(Instant asked);  // The log's answer to a question that may never have been put.
  // An op that the agent does not own, with its staging as payload and landing; or null.
  Op* take_op();
  void submit(Op& op, std::uint32_t inbox);
  void poll();
  const View& view() const { return conductor_->view(); }
  // What happens around the input under test: time, resets, exits, and well-formed ops, messages and events.
  void stir(Input& input);

  Mapping mapping;
  const NodeMemory memory;
  Heap heap;
  std::optional<Lane> lane;
  std::function<void(const Message&, Bytes)> on_send;

 private:
  void define(ShardId shard);
  void show_view();
  Instant now() override { return now_; }
  void send(NodeId to, const Message& message, Bytes payload) override;
  bool congested(NodeId) override { return false; }
  void wake(Op&) override {}
  void propose(Event event) override;
  void confirm(Instant) override {}

  Instant now_{1000s};
  std::uint32_t events_ = 0;
  std::vector<Event> proposed_;
  std::optional<Conductor> conductor_;
  std::shared_ptr<const View> shown_;
};

// Runs `attack` on a fresh victim for as long as the input lasts, stirring in between.
template <class Attack>
int run(const std::uint8_t* data, std::size_t size, Attack attack) {
  Input input(data, size);
  Victim victim;
  while (input.remaining_bytes() > 0) {
    input.ConsumeBool() ? attack(victim, input) : victim.stir(input);
    victim.poll();
  }
  return 0;
}

}  // namespace ferry::fuzz
