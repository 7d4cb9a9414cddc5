// What the conductor and each lane have: descriptors to wait on, a transport to their peers, and a doorbell. It is the
// core's Outbox.
#pragma once

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <mutex>

#include "base/sys/futex.h"
#include "core/outbox.h"
#include "memory/node/node_memory.h"
#include "net/transport.h"
#include "store/event_log.h"

namespace ferry {

class Worker : public Outbox, protected AgentTransport::Listener {
 public:
  // These three may be called from any thread.
  int doorbell() const { return doorbell_.get(); }
  void ring() const { eventfd_write(doorbell_.get(), 1); }
  // Runs the task in this worker's next turn. Tasks keep their order.
  void post(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    ring();
  }

  Instant now() final { return Clock::now(); }
  void send(NodeId to, const Message& message, Bytes payload) override {
    inbox_.bytes_sent += sizeof message + payload.size();
    transport_->send(to, message, payload);
  }
  void lend(NodeId to, const Message& message, Bytes payload) final {
    inbox_.bytes_sent += sizeof message + payload.size();
    transport_->lend(to, message, payload);
  }
  bool congested(NodeId node) final { return transport_->congested(node); }
  bool is_link_full() final { return transport_->is_link_full(); }
  std::uint64_t bytes_moved(NodeId node) final { return transport_->bytes_moved(node); }
  PacketCounts packets(NodeId node) final { return transport_->packets(node); }
  void wake(Op& op) final { wake_all(op.state); }
  void propose(Event event) final {
    event.author = name_.node;
    event.incarnation = name_.incarnation;
    event_log().append(event);
  }
  void confirm(Instant asked) final { event_log().confirm(asked); }

 protected:
  Worker(NodeFile& file, const Secret& secret, AgentName name)
      : name_(name),
        inbox_(file.memory().header().inboxes[name.channel]),
        transport_(make_transport(poller_, secret, name, file, *this)) {
    poller_.add(doorbell_.get(), on_doorbell_, EPOLLIN | EPOLLET);
  }
  virtual EventLog& event_log() = 0;

  const AgentName name_;
  Inbox& inbox_;
  Poller poller_;
  const std::unique_ptr<AgentTransport> transport_;

 private:
  void on_failed_handshake(NodeId node, const std::string& reason) final {
    static std::atomic_flag has_told;
    if (!has_told.test_and_set())
      spdlog::warn("a TLS handshake with node {} has failed, and will be tried again: {}", raw(node), reason);
  }

  void run_tasks() {
    std::unique_lock lock(mutex_);
    const auto tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) task();
  }

  // Edge-triggered, so it never has to be read: its count would take centuries to overflow.
  Fd doorbell_{or_throw(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  Poller::Handler on_doorbell_ = [this](std::uint32_t) { run_tasks(); };
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace ferry
