// Which nodes hold one shard, and the ways in which that changes when a holder is lost.
//
//              a holder is lost              the new copy is whole
//    serving ───────────────────► repairing ───────────────────────► serving
//
// Nothing is served while a shard is repaired. So the `previous` holder, if it has only fallen silent, lacks no write
// that has been confirmed, and takes over if the primary fails meanwhile.
//
// If no new mirror can be had just now, the primary goes on alone. While one may yet be had, it answers gets and holds
// back all writes. The previous holder's copy is then `dormant`, and stays whole until its node is back or has failed.
//
// A move that nothing forces goes from `serving` to `serving`, and keeps the old primary as one of the two holders.
// Both have every durable write. They start on the new epoch once the old primary has handed over the rest of its log.
//
// Any event may land long after it was proposed, and so after a new mirror has died. The mirror that a move replaces is
// therefore only `retiring`. The primary releases it by a message of its own, once the new one has answered in the new
// epoch, and serves nothing before. Only the retiring node can tell whether that has happened.
#pragma once

#include "base/job/ids.h"

namespace ferry {

enum class PlacementState : std::uint8_t {
  serving,    // The mirror is whole, or there is deliberately none.
  repairing,  // The primary is choosing a mirror or copying the shard to it, and serves nothing meanwhile.
  orphaned,   // The primary has failed, and `previous` is to take over; or else `retiring`, if it still can.
  lost,
};

// Invariant: every durable write is in the primary's copy, unless that is orphaned. It is also in the mirror's while
// serving, and in the previous holder's, if there are such.
struct Placement {
  // Set in the name of a transfer, which no epoch has.
  static constexpr std::uint32_t kTransferBit = 1u << 31;

  std::uint32_t epoch = 0;  // Rises whenever the primary or the mirror changes.
  PlacementState state = PlacementState::lost;
  NodeId primary = kNoNode, mirror = kNoNode;
  NodeId previous = kNoNode;  // Keeps its copy until a new mirror is whole.
  NodeId invited = kNoNode;   // While serving: the primary is making a third copy there, which is to replace one.
  // The primary may be answering gets without a lease from any mirror, so `previous` must wait for it to fail.
  bool dormant = false;
  bool previous_has_followed = false;  // It was the mirror of this very primary, so it has no write that this lacks.
  // That copy is the new mirror, and no blocks are sent. Such an epoch ends with `rejoin`, or with `turn` if that copy
  // is the one that is ahead. Once they have changed places, neither is dormant.
  bool rejoining = false;
  bool holds_writes = false;     // It serves alone, but a silent node has a copy, or some node may have room for one.
  bool was_alone = false;        // This repair began unprotected, and the primary has not failed since.
  std::uint64_t lacks_room = 0;  // While it serves alone: the size of the copy that no node had room for.
  // This epoch began with a move, and the handover may be unfinished: the old primary, and the name of that log.
  NodeId giver = kNoNode;
  std::uint32_t handed_log = 0;
  NodeId retiring = kNoNode;
  std::uint32_t transfers = 0;  // How often `invited` has been set.

  // The one node whose copy can stand in for the primary's.
  NodeId successor() const {
    if (state == PlacementState::serving) return mirror;
    return dormant && state != PlacementState::orphaned ? kNoNode : previous;
  }
  bool may_take_over(NodeId node) const { return successor() == node; }
  // The nodes whose copies each have every durable write. Either may be kNoNode.
  NodeId leader() const { return led_by(primary) ? primary : kNoNode; }
  NodeId standby() const { return previous != mirror ? successor() : kNoNode; }
  bool serves() const { return state == PlacementState::serving; }
  bool is_being_repaired() const { return state == PlacementState::repairing; }
  // Writes are confirmed with one copy, or were until this repair began.
  bool is_unprotected() const { return serves() ? mirror == kNoNode && !holds_writes : was_alone; }
  // Only one copy is whole, and a second is to be expected.
  bool awaits_second_copy() const {
    return state == PlacementState::orphaned || (previous == kNoNode && (is_being_repaired() || holds_writes));
  }
  bool led_by(NodeId node) const { return primary == node && (serves() || state == PlacementState::repairing); }
  // Whether the shard could be the worse for the loss of that node's copy.
  bool needs(NodeId node) const { return led_by(node) || mirror == node || previous == node || retiring == node; }
  bool involves(NodeId node) const { return needs(node) || invited == node; }
  // Names the copying to `invited`, or is 0. Its messages and events carry this in place of an epoch.
  std::uint32_t transfer() const { return invited != kNoNode ? kTransferBit | transfers : 0; }
  bool is_moving() const { return giver != kNoNode || retiring != kNoNode; }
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
  // The rejoining mirror becomes the primary.
  void turn_round();

  // Either of these comes right after lose_mirror or promote_successor.
  void set_mirror(NodeId node);
  void go_on_alone(std::uint64_t copy_bytes, bool may_fit_elsewhere);
  // Returns whether the shard's service was interrupted.
  bool lose_holder(NodeId node);
  void see_if_lost();
};

}  // namespace ferry
