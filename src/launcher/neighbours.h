// Whether agents on other machines still run, for a launcher that has no ranks left. The view is not enough, because
// nobody is left to expel the last machine.
#pragma once

#include "core/view/view.h"
#include "launcher/launcher.h"
#include "net/probe.h"

namespace ferry {

class Neighbours {
 public:
  explicit Neighbours(const Plan& plan) : plan_(plan) {}

  enum class Verdict { there, unknown, gone };
  // Asked again and again. They are gone once none has answered for twice FERRY_EXPEL and all refuse. Silent ones
  // may only be cut off, and need this machine's copies or its log when they are back.
  Verdict look(const View& view, bool may_refusals_be_forged);

 private:
  const Plan& plan_;
  struct Call {
    Endpoint to;
    Probe probe;
  };
  std::vector<Call> calls_;
  Instant called_at_;
  std::uint32_t unanswered_ = 0;  // Rounds are counted, and not time, so that a paused launcher blames nobody.
  bool have_all_refused_ = false;
};

}  // namespace ferry
