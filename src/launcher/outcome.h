#pragma once

#include <map>
#include <set>

#include "core/view/view.h"
#include "launcher/farewells.h"
#include "launcher/launcher.h"
#include "launcher/process.h"

namespace ferry {

// Under --survive: which ranks survived, and so the launcher's exit status.
//
// A rank that was killed by a signal is no survivor, nor is one that went down with its node, whatever its status. A
// rank that exits with an error on a healthy node is a survivor that failed. Of a rank's processes, the last that was
// in the job counts.
class Outcome {
 public:
  Outcome(const Plan& plan, const Farewells& farewells) : plan_(plan), farewells_(farewells) {}

  void on_rank_exit(Rank rank, Incarnation agent, Exit exit, Instant now) { exits_[rank] = {agent, exit, now}; }
  void on_agent_death(Incarnation agent, Instant now) { deaths_.try_emplace(agent, now); }
  void on_expulsion(Incarnation agent) { expelled_.insert(agent); }

  bool survived(Rank rank, const View& view) const;
  bool has_survivors_here(const View& view) const;
  // Tells the user, and returns the status. Other machines answer for their own survivors.
  int conclude(const View& view, int status_without_survivors) const;

 private:
  struct Ending {
    Incarnation agent{};
    Exit exit;
    Instant at;
  };
  bool survived_elsewhere(Rank rank, const View& view) const;

  const Plan& plan_;
  const Farewells& farewells_;
  std::map<Rank, Ending> exits_;
  std::map<Incarnation, Instant> deaths_;
  std::set<Incarnation> expelled_;
};

}  // namespace ferry
