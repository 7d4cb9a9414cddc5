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
// rank that exits with an error on a healthy node is a survivor that failed.
class Outcome {
 public:
  Outcome(const Plan& plan, const Farewells& farewells) : plan_(plan), farewells_(farewells) {}

  void on_rank_exit(Rank rank, Exit exit, Instant now) { exits_[rank] = {exit, now}; }
  void on_agent_death(NodeId node, Instant now) { deaths_.try_emplace(node, now); }
  void on_expulsion(NodeId node) { expelled_.insert(node); }

  bool has_survivors_here(const View& view) const;
  // Tells the user, and returns the status. Other machines answer for their own survivors.
  int conclude(const View& view, int status_without_survivors) const;

 private:
  struct Ending {
    Exit exit;
    Instant at;
  };
  bool survived(Rank rank, const View& view) const;
  bool survived_elsewhere(Rank rank, const View& view) const;

  const Plan& plan_;
  const Farewells& farewells_;
  std::map<Rank, Ending> exits_;
  std::map<NodeId, Instant> deaths_;
  std::set<NodeId> expelled_;
};

}  // namespace ferry
