// When the conductor polls: only just after ranks have brought it collectives. A round that finds it asleep pays for
// three or four wake-ups in a row, each of which takes longer than a message. journal/collectives.md has the figures.
#pragma once

#include <utility>

#include "base/sys/time_slice.h"
#include "base/time/spinner.h"
#include "memory/node/node_memory.h"
#include "net/poller.h"

namespace ferry {

class RoundPolling {
 public:
  RoundPolling(NodeHeader& header, Poller& poller, Duration spin) : header_(header), poller_(poller), spin_(spin) {}

  // Returns once the conductor has something to do, or is `due`. `sleep` does the same without polling.
  template <class Sleep>
  void wait(Instant due, Sleep sleep) {
    const OpStack& ops = header_.inboxes[NodeHeader::kConductor].ops;
    const auto finds_work = [&] { return set_polling(true), poller_.wait({}, [] {}) || ops.has_ops(); };
    const auto rest = [&] { set_polling(false), sleep(); };
    if (const Instant now = Clock::now(); now < until_)
      spinner_.wait(spin_, header_.pace.round_trip, std::min(due, until_) - now, finds_work, rest);
    else
      rest();
    if (ops.has_ops()) until_ = Clock::now() + spin_;
  }

 private:
  void set_polling(bool is_polling) {
    if (std::exchange(is_polling_, is_polling) != is_polling) ask_for_short_slices(!is_polling);
  }

  NodeHeader& header_;
  Poller& poller_;
  const Duration spin_;
  Spinner spinner_;
  Instant until_;
  bool is_polling_ = false;
};

}  // namespace ferry
