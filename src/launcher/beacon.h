// How a launcher that knows no secret yet finds out whether another one is still there (launcher/badge.h). The beacon
// tells each caller its launcher's name and whether that has a place in a job, and hangs up. It reads nothing.
#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "base/time/clock.h"
#include "net/probe.h"

namespace ferry {

class Beacon {
 public:
  Beacon(Endpoint listen, std::string name);
  Endpoint endpoint() const;
  void on_place() { has_place_ = true; }

 private:
  void run(const std::stop_token& stop) const;

  const Fd listener_;
  const std::string name_;
  std::atomic<bool> has_place_ = false;
  std::jthread thread_;
};

class BeaconCall {
 public:
  // The kernel of a paused launcher accepts for it. A silent one has lost power, or is cut off.
  enum class Answer { awaited, has_place, has_no_place, paused, gone, silent };

  BeaconCall(Endpoint to, std::string name, Duration lease) : to_(to), name_(std::move(name)), lease_(lease) {}
  Answer answer();  // It never waits, and changes only from `awaited`.

 private:
  Answer listen();

  Endpoint to_;
  std::string name_;
  Duration lease_;
  Probe probe_{to_};
  Instant dialled_at_ = Clock::now();
  int dials_ = 1;
  Answer answer_ = Answer::awaited;
};

}  // namespace ferry
