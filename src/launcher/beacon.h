// How a launcher that knows no secret yet hears from another one. The beacon tells each caller its launcher's name, the
// run that it is in, and the numbers that the run's log has freed, and hangs up. It reads nothing.
//
// Any two versions must see each other's jobs, to refuse them. So these never change, though more may follow them:
// - A badge is `WHO ADDRESS PORT`. WHO is the launcher's name, of 16 hexadecimal digits, and may go on with `/RUN`.
// - A beacon says WHO, and then `+` if its launcher is in a job, or else `-`.
// - A launcher that reaches no beacon may put up a badge named `question`. One that is in a job takes that away.
// - A call has the fields that its from_json demands (store/meeting.cpp), and its shape names the version.
#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "core/arrival/look.h"
#include "net/probe.h"

namespace ferry {

inline constexpr const char* kUnnamedRun = "?";  // It stands for the last that has begun.

struct Who {
  std::string name, run;
  static Who parse(const std::string& word);
};

class Beacon {
 public:
  explicit Beacon(Endpoint listen);
  [[nodiscard]] Endpoint endpoint() const;
  void say(const std::string& name, const std::string& run, const std::set<std::uint32_t>& free = {});

 private:
  void run(const std::stop_token& stop);

  const Fd listener_;
  std::mutex mutex_;
  std::string words_;
  std::jthread thread_;
};

class BeaconCall {
 public:
  BeaconCall(Endpoint to, Duration lease) : to_(to), lease_(lease) {}
  // It never waits. Once the call has ended, it fills in what it has learnt of the holder, and returns true.
  bool hear(BadgeHolder& holder);

 private:
  std::optional<Presence> listen();

  Endpoint to_;
  Duration lease_;
  Probe probe_{to_};
  Instant dialled_at_ = Clock::now();
  int dials_ = 1;
  std::string words_;
};

}  // namespace ferry
