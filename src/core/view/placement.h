// Which nodes hold one shard, and the ways in which that changes when a holder is lost.
//
//              a holder is lost             the mirror joins           its copy is whole
//    serving ───────────────────► repairing ───────────────► copying ───────────────────► serving
//
// In `copying` the shard serves as ever, while its bytes are copied to the new mirror. Every write goes to that mirror
// together with the bytes around it. So the mirror has all that changed since the `previous` holder was left behind,
// and the previous holder has the rest. If the copying breaks off, the two are merged into a whole copy.
//
// If no new mirror can be had, the primary serves alone, and the previous holder's copy is `dormant`. It stays on
// record until a write is to be confirmed that it may lack, and serves again if the primary fails before that.
//
// A move that nothing forces goes from `serving` to `serving`, and keeps the old primary as one of the two holders.
// Both have every durable write. They start on the new epoch once the old primary has handed over the rest of its log.
#pragma once

#include "base/job/ids.h"

namespace ferry {

enum class PlacementState : std::uint8_t {
  serving,    // The mirror is whole, or there is deliberately none.
  repairing,  // The primary is choosing a mirror or waits for it to join, and serves nothing meanwhile.
  orphaned,   // The primary has failed, and `previous` is to take over.
  lost,
  copying,  // The primary serves, and the mirror follows its log but still lacks some bytes.
};

// Invariant: every durable write is in the primary's copy, unless that is orphaned. If there is a successor, it is also
// in the successor's copy, or else in a partial one: the mirror's while copying, and after that the one on `partial`.
struct Placement {
  // Set in the name of a transfer, which no epoch has.
  static constexpr std::uint32_t kTransferBit = 1u << 31;

  std::uint32_t epoch = 0;  // Rises whenever the primary or the mirror changes.
  PlacementState state = PlacementState::lost;
  NodeId primary = kNoNode, mirror = kNoNode;
  NodeId previous = kNoNode;  // Keeps its copy until a new mirror is whole.
  NodeId partial = kNoNode;   // The copying to it broke off, and `previous` is sending it the rest.
  NodeId invited = kNoNode;   // While serving: the primary is making a third copy there, which is to replace one.
  // A partial copy has come between the primary's and the previous holder's, so no further one can be merged.
  bool apart = false;
  // This repair skips `copying`, and nothing is served until it ends: the copies are apart, or `previous` is itself the
  // new mirror, or the job wants it so.
  bool frozen = false;
  // The primary may be answering gets without a lease from any mirror, so `previous` must wait for it to fail.
  bool dormant = false;
  // That copy is the new mirror. Nothing is served in such an epoch, and no blocks are sent. It ends with
  // `rejoin`, or with `forget` if that does not make the two equal. Once they have changed places, neither is dormant.
  bool rejoining = false;
  bool was_alone = false;        // This repair began without a mirror, and the primary has not failed since.
  std::uint64_t lacks_room = 0;  // While it serves alone: the size of the copy that no node had room for.
  // This epoch began with a move, and the handover may be unfinished: the old primary, and the name of that log.
  NodeId giver = kNoNode;
  std::uint32_t handed_log = 0;
  std::uint32_t transfers = 0;  // How often `partial` or `invited` has been set. They are never set together.

  // The one node whose copy can stand in for the primary's, perhaps after a merge.
  NodeId successor() const {
    if (state == PlacementState::serving) return mirror;
    return dormant && state != PlacementState::orphaned ? kNoNode : previous;
  }
  bool may_take_over(NodeId node) const {
    return successor() == node && state != PlacementState::copying && partial == kNoNode;
  }
  // The nodes whose copies each have every durable write. Either may be kNoNode.
  NodeId leader() const { return led_by(primary) ? primary : kNoNode; }
  NodeId standby() const { return may_take_over(successor()) && previous != mirror ? successor() : kNoNode; }
  bool serves() const { return state == PlacementState::serving || state == PlacementState::copying; }
  bool is_being_repaired() const { return state == PlacementState::repairing || state == PlacementState::copying; }
  bool is_unprotected() const { return state == PlacementState::serving ? mirror == kNoNode : was_alone; }
  bool led_by(NodeId node) const { return primary == node && (serves() || state == PlacementState::repairing); }
  // Whether the shard could be the worse for the loss of that node's copy.
  bool needs(NodeId node) const { return led_by(node) || mirror == node || previous == node || partial == node; }
  bool involves(NodeId node) const { return needs(node) || invited == node; }
  // Names the copying to `partial` or `invited`, or is 0. Its messages and events carry this in place of an epoch.
  std::uint32_t transfer() const { return partial != kNoNode || invited != kNoNode ? kTransferBit | transfers : 0; }
  NodeId taker() const { return giver == kNoNode ? kNoNode : giver == primary ? mirror : primary; }
  // Either holder may be answering gets under the other's lease, so each can go on without the other only by a
  // takeover.
  bool is_swapping() const { return giver != kNoNode && giver == mirror; }
  // The same placement, but in a swap `node` is the successor.
  Placement seen_by(NodeId node) const;
  void check() const;  // What holds between any two events, whatever the log says.
  bool operator==(const Placement&) const = default;

  // ---- Each of these begins an epoch. ----

  // For two copies that are known to be equal.
  void serve_on(NodeId new_primary, NodeId new_mirror);
  // The mirror's place becomes empty. All that the invariant relies on is kept.
  void lose_mirror();
  // The successor becomes the primary, as yet without a mirror.
  void promote_successor();
  void forget_dormant_copy();
  // The rejoining mirror becomes the primary. A second time, each is ahead of the other, which is forgotten.
  void turn_round();

  // Right after lose_mirror or promote_successor. Without a node, the primary serves alone.
  void set_mirror(NodeId node);
  // Returns whether the shard's service was interrupted.
  bool lose_holder(NodeId node);
};

}  // namespace ferry
