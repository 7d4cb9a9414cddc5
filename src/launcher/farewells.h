// A rank may fail long after ferry_finalize, and only its own launcher sees that. So once the job is over, each
// launcher says in the log how its ranks have ended, and none exits before it has heard all the others or has given
// them up.
#pragma once

#include <map>

#include "base/sys/fd.h"
#include "launcher/launcher.h"
#include "launcher/roster.h"

namespace ferry {

class Farewells {
 public:
  explicit Farewells(const Plan& plan) : plan_(plan) {}

  void on_event(const Event& event);  // An announcement.
  // When the job is over. From now on the other machines are awaited; with --survive, only if they may have a survivor.
  // If none has, all that are still there are awaited, since they need the log to learn that.
  void expect(const View& view);
  // Called again and again. Gives up a machine whose launcher has answered no call for FERRY_EXPEL.
  void call_the_awaited();

  bool is_anybody_awaited() const { return !awaited_.empty(); }
  bool are_complete() const;  // All have spoken whose word counts.
  // Whether this machine has yet to be heard of, or was given up.
  bool is_missing(std::uint32_t machine) const { return is_expecting_ && !said_.contains(machine); }
  bool has_survivors(std::uint32_t machine) const;  // By its own word.
  // False only if the job is over, and the machine has not said that it has any.
  bool may_have_survivors(std::uint32_t machine) const;

 private:
  struct Call {
    Fd socket;
    std::uint32_t unanswered = 0;  // Calls are counted, and not time, so that a paused launcher blames nobody.
    bool counts = false;
  };

  const Plan& plan_;
  bool is_expecting_ = false;
  std::map<std::uint32_t, Endpoint> endpoints_;
  std::map<std::uint32_t, Intent> said_;
  std::map<std::uint32_t, Call> awaited_;
  Instant call_at_;
};

}  // namespace ferry
