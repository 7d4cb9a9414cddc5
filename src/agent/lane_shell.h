// The shell around one Lane: its connections, its doorbell and its alarm. It has no thread. Any may run it, one at a
// time (agent/thread_pool.h).
#pragma once

#include "agent/thread_pool.h"
#include "agent/worker.h"
#include "core/lane/lane.h"

namespace ferry {

class LaneShell final : public Worker, public ThreadPool::Job {
 public:
  LaneShell(NodeFile& file, const Secret& secret, AgentName name, EventLog& log, std::shared_ptr<const View> view);

  // From any thread.
  void show(const std::shared_ptr<const View>& view);
  void adopt(Fd socket, const Hello& hello);

 private:
  int descriptor() const override { return poller_.descriptor(); }
  bool look(Instant now) override;
  void work() override;
  bool park() override;

  void fit_queues(Instant now);
  void set_alarm(Instant at);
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
  bool has_more_ = true;  // The last turn may have left work.
  Instant due_ = kNever;  // Otherwise, when the next one is due even if nothing happens.
  Instant looked_at_;
  Fd alarm_;
  Instant alarm_at_ = kNever;
  Poller::Handler on_alarm_ = [this](std::uint32_t) { alarm_at_ = kNever; };
};

}  // namespace ferry
