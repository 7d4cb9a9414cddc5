// Lets a get of another node's mirrored memory take one round trip, though the primary cannot trust its clock.
//
// Such a primary must hear from its mirror that it has not been replaced. The origin can ask that just as well, while
// its get is on the way: no later epoch serves until one of the two holders has seen it, and both answer after the get
// began. The question is that of vouchers.h, and one serves all the gets of a turn. journal/witnesses.md has the proof.
//
// A mirror is relied on once it has answered promptly, and until it keeps a get waiting. Otherwise the primary asks.
#pragma once

#include <unordered_map>
#include <vector>

#include "core/lane/lane_context.h"
#include "memory/ops/horizon.h"

namespace ferry {

class MirrorWitnesses {
 public:
  explicit MirrorWitnesses(LaneContext& context) : context_(context) {}

  // For a get that is being sent to the primary of `placement`. If true, the mirror's word will be had or awaited.
  bool enlist(const Work& get, const Placement& placement);
  bool has_proved(const Work& get, const Placement& placement) const;
  bool is_relied_on(NodeId mirror) const { return mirror != kNoNode && mirrors_[raw(mirror)].is_relied_on; }
  void stop_relying_on(NodeId mirror);

  void on_view();
  bool on_answer(NodeId from, const wire::Vouch& answer);  // Whether it was a witness's.
  void send_questions();                                   // At the end of each turn.

 private:
  // How far the mirror of one epoch has been asked, and has answered. The tickets are serials of ops, as in Work.
  struct Hearing {
    std::uint32_t epoch = 0;
    Horizon horizon{};
  };
  struct Standing {
    bool is_relied_on = false;
    std::uint64_t trial = 0;  // The serial of the last question that no get waited for.
    Instant tried_at = kNever;
  };

  bool needs_witness(const Work& get, const Placement& placement) const;
  bool begin_trial(Standing& mirror);

  LaneContext& context_;
  std::unordered_map<ShardId, Hearing> hearings_;
  std::vector<Standing> mirrors_;  // By node.
  std::vector<ShardId> to_ask_;
};

}  // namespace ferry
