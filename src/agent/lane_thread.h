// The shell around one Lane.
#pragma once

#include <future>
#include <thread>

#include "agent/worker.h"
#include "core/lane/lane.h"

namespace ferry {

class LaneThread final : public Worker {
 public:
  LaneThread(NodeFile& file, const Secret& secret, AgentName name, EventLog& log, std::shared_ptr<const View> view,
             Duration spin);
  ~LaneThread() override;

  // Asks the thread to end. Returns false if it has not in time, and then the destructor would wait for it.
  [[nodiscard]] bool stop(Duration patience);

  // From any thread.
  void show(std::shared_ptr<const View> view);
  void adopt(Fd socket, const Hello& hello);

 private:
  void run();
  void fit_queues(Instant now);
  Instant count_busy_time();  // Returns the time.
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
  const Duration spin_;
  const std::atomic<Duration>& round_trip_;
  Lane lane_;
  bool stopping_ = false;
  std::future<void> ended_;
  std::thread thread_;
};

}  // namespace ferry
