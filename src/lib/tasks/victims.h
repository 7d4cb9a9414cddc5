// The ranks and nodes that have died with runs of some tasks unfinished.
//
// Two deaths may be accidents, but a pool that fails loses less than a job that does. One node or rank that keeps dying
// says nothing of the tasks. journal/bugs/task_ends_job_of_three_nodes.md has the reasoning.
#pragma once

#include "lib/node/attachment.h"

namespace ferry {

class Victims {
 public:
  static bool is_gone(const Attachment& judge, Rank rank) { return judge.has_failed(rank, UINT32_MAX); }
  static bool is_vacant(const Attachment& judge, Rank rank) {
    return is_gone(judge, rank) && judge.is_dead(rank);  // A newcomer is only the first.
  }
  // How many ranks live, if all of them are on the judge's node. Otherwise 0.
  static std::uint32_t ranks_on_last_node(const Attachment& judge) {
    std::uint32_t living = 0;
    for (std::uint32_t rank = 0; rank < judge.ranks(); ++rank) {
      if (is_vacant(judge, Rank{rank})) continue;
      if (judge.memory().entry(Rank{rank}).home != judge.memory().shape().node) return 0;
      ++living;
    }
    return living;
  }

  void add(const RankEntry& rank) { note(&rank, 0); }
  void add(const NodeEntry& node) { note(&node, node.fault_domain), has_node_ = true; }

  bool are_several() const { return are_several_; }
  bool has_node() const { return has_node_; }
  // Whether one more such death would take the job's last rank.
  bool leave_only_the_last(const Attachment& judge) const {
    const std::uint32_t living = are_several_ ? ranks_on_last_node(judge) : 0;
    return living == 1 || (living > 1 && has_node_);
  }
  // The same for deaths in different tasks. One blow to another machine or zone leaves many of those unfinished.
  bool stop_the_pool(const Attachment& judge) const { return !may_be_one_blow_ && leave_only_the_last(judge); }

 private:
  void note(const void* victim, std::uint64_t domain) {
    may_be_one_blow_ &= domain != 0 && (last_ == nullptr || domain == last_domain_);
    last_domain_ = domain;
    are_several_ |= last_ != nullptr && victim != last_;
    last_ = victim;
  }

  const void* last_ = nullptr;
  std::uint64_t last_domain_ = 0;
  bool are_several_ = false, has_node_ = false, may_be_one_blow_ = true;
};

}  // namespace ferry
