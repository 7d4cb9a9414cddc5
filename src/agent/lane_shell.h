// The shell around one Lane.
#pragma once

#include "agent/crew.h"
#include "agent/worker.h"
#include "core/lane/lane.h"

namespace ferry {

class LaneShell final : public Worker, public Crew::Job {
 public:
  LaneShell(NodeFile& file, const Secret& secret, AgentName name, EventLog& log, std::shared_ptr<const View> view);

  // From any thread.
  void show(const std::shared_ptr<const View>& view);
  void adopt(Fd socket, const Hello& hello);

 private:
  bool take_turn(Instant now) override;
  Instant next_turn() const override { return poller_.has_collected() || lane_.has_work() ? Instant{} : due_; }
  int descriptor() const override { return poller_.descriptor(); }
  void count_sleeper(bool is_asleep) override { is_asleep ? ++inbox_.asleep : --inbox_.asleep; }
  void sleep(Duration limit) override { poller_.sleep(limit); }
  void wake() override { ring(); }
  Duration busy_time() const override { return Duration(inbox_.busy_ns.get()); }

  void fit_queues(Instant now);
  EventLog& event_log() override { return log_; }
  void on_message(NodeId from, const Message& message, Payload payload) override {
    inbox_.bytes_received += sizeof message + payload.bytes().size();
    lane_.on_message(from, message, std::move(payload));
  }
  MutableBytes landing(NodeId from, const Message& message) override { return lane_.landing(from, message); }
  void on_reset(NodeId node) override { lane_.on_reset(node); }

  NodeFile& file_;
  std::uint64_t room_for_queues_ = 0;  // That the lane's limits are for.
  EventLog& log_;
  Lane lane_;
  Instant due_{};
};

}  // namespace ferry
