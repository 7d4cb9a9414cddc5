// Tells a machine that is overloaded from one that has fallen silent, and from a silent node on a healthy machine.
//
// A node is *strained* while most of the machines that answer its pings do so late. It says so in its pings and pongs.
// Answers that never come prove nothing, so neither a cut nor the loss of other machines strains a node.
//
// Whatever is done about silence adds load: repeats, dials, failovers and their repairs. So while either end of a link
// is strained, any sign of life from the other machine *vouches* for all its nodes. A lost machine gives none.
#pragma once

#include <algorithm>
#include <unordered_map>

#include "core/conductor_part.h"

namespace ferry {

// However long others vouch for it, a node that does not answer is silent after so many leases.
inline constexpr int kLeasesVouchedFor = 4;

class Strain : ConductorPart {
 public:
  explicit Strain(const ConductorPart& part) : ConductorPart(part) {}

  void on_sign_of_life(NodeId from, bool says_strained, Instant now) {
    if (!view_.are_apart(from, self_)) return;
    Machine& machine = machines_[view_.node(from).machine];
    machine.heard_at = now;
    if (says_strained) machine.strained_until = now + 2 * lease();
    if (now < std::max(strained_until_, machine.strained_until)) machine.vouched_at = now;
  }

  void on_answer(NodeId from, bool is_late, Instant now) {
    if (!view_.are_apart(from, self_)) return;
    Machine& machine = machines_[view_.node(from).machine];
    machine.answers_until = now + lease();
    if (!is_late) return;
    machine.late_until = now + lease();
    const auto count = [&](Instant Machine::*until) {
      return std::ranges::count_if(machines_, [&](const auto& entry) { return now < entry.second.*until; });
    };
    if (2 * count(&Machine::late_until) > count(&Machine::answers_until)) strained_until_ = now + 2 * lease();
  }

  bool is_strained(Instant now) const { return now < strained_until_; }

  bool hears_machine_of(NodeId node, Duration within, Instant now) const {
    return has_happened(&Machine::heard_at, node, now - within);
  }

  // Whether something within that time vouches for the node.
  bool vouches_for(NodeId node, Duration within, Instant now) const {
    return has_happened(&Machine::vouched_at, node, now - within);
  }

 private:
  struct Machine {
    Instant heard_at, vouched_at, strained_until;
    Instant answers_until, late_until;  // For so long it counts as one that answers, and as one that does so late.
  };

  bool has_happened(Instant Machine::*last, NodeId node, Instant since) const {
    const auto found = machines_.find(view_.node(node).machine);
    return found != machines_.end() && found->second.*last > std::max(since, Instant{});
  }

  std::unordered_map<std::uint64_t, Machine> machines_;
  Instant strained_until_;
};

}  // namespace ferry
