// Measures what this node's link can carry, by having a lane saturate it for most of a lease (core/lane/link_meter.h).
// The job's own traffic counts too, so the result is the same whether the node has much to send or nothing.
// Whatever else holds up the probes makes the link look slower, so the test also notes whether the lanes were busy.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "memory/node/node_memory.h"

namespace ferry {

// Of an even number, the lower.
template <class Value>
Value median(std::vector<Value> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// The bytes that a node had sent and received by some time, and how long each lane had worked.
struct Traffic {
  Instant at;
  std::uint64_t sent = 0, received = 0;
  std::array<std::uint64_t, kMaxLanes> busy_ns{};

  static Traffic of(const NodeHeader& header, Instant now) {
    Traffic traffic{.at = now, .received = header.ranks_received.load(std::memory_order_relaxed)};
    for (std::uint32_t lane = 0; lane < header.lanes; ++lane) {
      traffic.sent += header.inboxes[lane].bytes_sent.get();
      traffic.received += header.inboxes[lane].bytes_received.get();
      traffic.busy_ns[lane] = header.inboxes[lane].busy_ns.get();
    }
    return traffic;
  }
  // In bytes a second, the busier way.
  std::uint64_t rate_since(const Traffic& earlier) const {
    const std::chrono::duration<double> elapsed = std::max<Duration>(at - earlier.at, 1us);
    return std::max(sent - earlier.sent, received - earlier.received) / elapsed.count();
  }
  // A lane whose link is the limit mostly waits. One that worked for over half the time may be the limit itself.
  bool was_busy_since(const Traffic& earlier) const {
    for (std::size_t lane = 0; lane < busy_ns.size(); ++lane)
      if (2 * Duration(busy_ns[lane] - earlier.busy_ns[lane]) > at - earlier.at) return true;
    return false;
  }
};

class SpeedTest {
 public:
  explicit SpeedTest(NodeHeader& header) : header_(header) {}

  // The first lane must be woken afterwards.
  void begin(Instant now, Duration lease) {
    count_from_ = now + lease / 4;  // By then, the queues are full.
    end_at_ = now + lease * 3 / 4;
    header_.link.saturate_until = end_at_;
  }

  void poll(Instant now) {
    if (!is_running()) return;
    if (now < end_at_) {
      if (now >= count_from_ && !start_) start_ = Traffic::of(header_, now);
      return;
    }
    // An agent that was paused meanwhile has measured nothing.
    if (start_ && now - end_at_ < (end_at_ - start_->at) / 2) {
      const Traffic end = Traffic::of(header_, now);
      rate_ = end.rate_since(*start_);
      was_busy_ = end.was_busy_since(*start_);
      measured_at_ = now;
    }
    start_.reset();
    end_at_ = kNever;
  }

  // Both the test that is running and the last result.
  void discard() {
    start_.reset();
    measured_at_.reset();
    end_at_ = kNever;
  }

  bool is_running() const { return end_at_ != kNever; }
  bool has_result_since(Instant time) const { return measured_at_ && *measured_at_ >= time; }
  std::uint64_t rate() const { return rate_; }  // In bytes a second.
  bool was_busy() const { return was_busy_; }

 private:
  NodeHeader& header_;
  Instant count_from_, end_at_ = kNever;
  std::optional<Traffic> start_;
  std::uint64_t rate_ = 0;
  bool was_busy_ = false;
  std::optional<Instant> measured_at_;
};

}  // namespace ferry
