// A program that lets ranks come back, and the launchers that start their new processes.
//
// The program is a list of rounds of the whole job, with transfers and groups between them. A newcomer runs what
// follows the round after which it was admitted. To the model it is another writer, which knows from its first read
// that all earlier processes of its rank are dead.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

class Returns {
 public:
  struct Step {
    Order round{Order::door};
    std::vector<RankSet> groups;  // They meet after it.
  };

  explicit Returns(Cluster& cluster);

  std::function<void(Process&)> give_work = [](Process&) {};  // After each round.
  std::function<void(Process&)> on_newcomer = [](Process&) {};

  void add(const Step& step);
  void start(Rank rank);  // A process for it, on its node's latest agent.
  bool is_starting(Rank rank) const;
  void kill_starting(Rank rank);
  // Until then, restarts agents, starts processes for vacant ranks, and kills some of those as they join.
  void keep_filling(Time end);

 private:
  void give(Process& process, const Step& step, bool has_run_round) const;
  void let_in(Agent& agent, Rank rank);
  void watch(Process& process);
  void check_news(const Process& process, RankSet team, const Outcome& outcome) const;
  RankSet writers_ended_by(std::uint32_t failures) const;

  Cluster& cluster_;
  const RankSet everybody_;
  std::vector<Step> steps_;
};

}  // namespace ferry::sim
