// The job's history. Events are appended to one totally ordered log, and everybody replays it into the same View.
// An event states its own precondition and is void if that no longer holds, which makes appending a compare-and-swap.
// Appending an event twice is harmless.
#pragma once

#include <cstdint>
#include <type_traits>

#include "base/job/endpoint.h"
#include "base/job/ids.h"
#include "base/job/zone.h"
#include "base/time/clock.h"
#include "memory/ops/door.h"

namespace ferry {

enum class EventKind : std::uint16_t {
  // Appended by agents, and void unless (author, incarnation) is a live agent.
  join,         // The author has started. It waits with this until any earlier agent of its node has failed.
  expel,        // `subject` has been silent for too long. Void if it holds the last copy of a shard, or if
                // `epoch` is not the author's NodeInfo::neighbours_expelled.
  rank_failed,  // Incarnation `epoch` of `rank` exited without finalising, and all that it wrote is delivered.
                // `too_large` has its last MarkNote.
  node_done,    // Every rank of the author has gone. Void unless `epoch` is its NodeInfo::newcomers.
  promote,      // The author takes over a shard of `rank`, and `subject` (or nobody) becomes its mirror.
  remirror,     // The author, its primary, makes `subject` (or nobody) the mirror.
  move,         // The author, its primary, swaps roles with the mirror. Or, if `status` names a transfer, that third
                // copy replaces the mirror. The author serves on until it hears of this, and then hands over.
  invite,       // The author, its primary, wants a third copy on `subject`. The shard goes on serving.
  handed_over,  // The author has the whole log of the epoch before the move, so the two copies are equal.
  repaired,     // The author, its mirror, now holds a whole copy.
  decline,      // The author, its mirror, has no room for it, or no longer hears the primary that was sending it.
                // With a transfer as its epoch: the invited node or the primary gives up the third copy.
  offer,        // The author has more room than when it last declined.
  // Appended by launchers.
  agent_exited,  // The agent of `subject` has exited. Its ranks may still be reading its memory.
  node_gone,     // No process has its memory any more: nobody needs to wait out its leases.
  abort,         // The job must end everywhere with `status`, because of `rank` or else of `subject`.
                 // Void unless `incarnation` is of the term of `author`, the first node of the launcher's machine.
  // Appended by agents that have no launcher.
  deserted,  // Every rank of the author has exited, though it may still be delivering their writes.
  // Appended by agents.
  rejoin,    // The author's dormant copy equals the primary's, so it is the mirror again.
  turn,      // It may have more than the primary's instead, so the two change places and try again.
  vacate,    // `subject` should neither serve nor mirror any shard, for the Vacancy in `status`.
  reoccupy,  // That reason no longer holds. Said of another node, both are void unless `epoch` is its term.
  // Appended by launchers for each other, and no part of the view.
  // The first is void unless its `incarnation` is of the term of `subject`, the machine's first node.
  launcher,   // `machine` answers observers at `endpoint`, has seen `epoch` moves, and has an Intent and a Seat.
  log_moves,  // In its move number `epoch`, the log goes on in the memory of `machine`, at `endpoint`.
  vouch,  // A member of the job's etcd lets the repairs of the first `epoch` failovers end (launcher/repair_gate.h).
  // Appended by agents for each other, and no part of the view.
  miss,     // The author has long heard nothing of `subject`, but may not expel it.
  present,  // The answer to that.
  // Appended by agents, with Placement::handed_log as the epoch.
  retire,    // `subject`, the mirror that a move has replaced, has been released, or is silent. Its copy may go.
  stand_in,  // The author is that mirror and has not been released, and no other copy is left.
  // Appended by a launcher that rejoins, with any `incarnation` that tells it from its rivals.
  claim,  // It begins a term for the `status` nodes from `subject` on. Void unless all have failed, in term `epoch`.
  // Appended by launchers.
  pass_over,  // The job starts without those of the `status` nodes from `subject` on that have not joined.
  // Appended by agents, for ranks that come back.
  ranks_wanted,  // The program has opened a door, so vacant ranks should get new processes. See admit_event.
  rank_waits,    // The vacant `rank` has a process that follows its incarnation `epoch`, and is not yet in the job.
  admit,         // All that wait, and may come back, are in the job. See admit_event.
  // Appended by agents. See core/conductor/shedding.h. The first two are void unless `epoch` is NodeInfo::verdicts.
  lags,      // The author is slow. See lags_event.
  keeps_up,  // It is no longer, and wants its copies back.
  recall,    // An allocation lacks room, so all slow nodes should. Void unless `epoch` is View::recalls.
  // Appended by agents that have no rank in the job.
  expect,  // The author begins or ceases to expect a newcomer. Void unless `epoch` is its NodeInfo::expectations.
  // Appended by agents, for a rank whose pool's counter is silent.
  rank_notes,  // Incarnation `epoch` of `rank` has the MarkNote in `too_large`. Void after its end, or a later note.
  // Appended by agents, for a rank that is about to allocate.
  open_shards,  // The job gets that shard, and if it is for sums, one for every rank. Void unless View::may_open.
  // Appended by agents. See core/conductor/evictions.h.
  shun,  // The shard should leave `subject`, which is slow, by a move. Void unless the author is its other holder.
};

// An agent's incarnation begins with the term of its launcher (NodeInfo::term).
inline constexpr int kBitsBelowTerm = 44;
inline Incarnation first_incarnation_of(std::uint32_t term) {
  return Incarnation{std::uint64_t{term} << kBitsBelowTerm};
}
inline std::uint32_t term_of(Incarnation incarnation) { return raw(incarnation) >> kBitsBelowTerm; }

// Why a node should hold no roles. Each is a bit, so that the end of one reason leaves the others. All end with the
// term of its launcher.
enum class Vacancy : std::int32_t {
  drained = 1,  // Its operator wants it so.
  leaving = 4,  // Its machine has been warned that it will be taken away. This reason ends with its agent.
};

// What all agents must agree on. The first join of node 0 decides, or the first of all if node 0 fails before it.
struct JobRules {
  std::uint32_t lanes = 1;  // 0 leaves the choice to the view.
  std::uint32_t mirror_width = 16;
  Duration lease = 1s, expel = 30s;
  std::uint32_t lease_is_default = 0;  // Unless 0, the view may lengthen it before the job starts.
  std::uint32_t unused = 0;
};

// In units of JobRules::expel: how long to wait for a node that shows no sign of life at all, when in doubt, and for
// the keepers of the log. Nothing tells one that has lost power from one that is cut off.
inline constexpr int kExpelsInDoubt = 2, kExpelsForLastCopies = 10;

// Marks a promote or remirror that goes on without a mirror because the shard's other holder is silent, and a
// decline for that reason.
inline constexpr std::int32_t kOutOfTouch = 1;
// As its epoch, marks an abort that is void if the job has started by then.
inline constexpr std::uint32_t kUnlessStarted = 1;
// Marks a decline that the node's room does not explain.
inline constexpr std::int32_t kDespiteRoom = 3;
// Marks one for which the node had room, but not its machine.
inline constexpr std::int32_t kMachineIsFull = 5;
// Marks an expel that is void if its subject holds the only copy of a shard by then.
inline constexpr std::int32_t kSparesOnlyCopies = 2;
// Marks one that may take a last copy, since its subject is known to be dead.
inline constexpr std::int32_t kLastResort = 3;
// Marks one whose subject has been seen to exit. It is void once the job is over, since all agents then do.
inline constexpr std::int32_t kHasExited = 4;
// Marks a promote, remirror or invite that replaces the other holder because that has asked for it.
inline constexpr std::int32_t kTooSlow = 6;
// Marks a vouch or a log_moves after which one crash could take the log away.
inline constexpr std::int32_t kLogIsExposed = 1;
// Marks a rank_notes by which the launcher of a lost node gives a rank's last word. Void once it has a successor.
inline constexpr std::int32_t kLastWord = 1;
// Marks an agent_exited that is void if some shard needs the subject's copy.
inline constexpr std::int32_t kUnlessNeeded = 1;

struct Event {
  EventKind kind{};
  ShardKind shard_kind{};  // Which shard of `rank` is meant.
  NodeId author = kNoNode;
  Incarnation incarnation{};
  NodeId subject = kNoNode;
  Rank rank{};
  Incarnation subject_incarnation{};  // For expel, miss, agent_exited and node_gone.
  std::uint32_t epoch = 0;            // The shard's epoch or transfer, or for a join the node's earlier joins.
  std::int32_t status = 0;            // As each kind says; or one of the marks above.
  std::uint64_t too_large = 0;        // As in NodeInfo; or for promote and remirror, the size of the copy.
  // For join.
  Endpoint endpoint;
  std::uint64_t machine = 0;  // Nodes with equal values fail together.
  std::uint32_t kernel = 0;   // Nodes with equal values share cores and memory, even if they pass for machines.
  std::uint32_t cores = 0;
  JobRules rules;
  Zone zone;

  ShardId shard() const { return shard_of(rank, shard_kind); }
  bool operator==(const Event& other) const { return __builtin_memcmp(this, &other, sizeof other) == 0; }
};
static_assert(std::has_unique_object_representations_v<Event>, "events are stored as their bytes");

inline Event about(ShardId shard, Event event) {
  event.rank = owner_of(shard);
  event.shard_kind = kind_of(shard);
  return event;
}

// Why a node is slow, and what that has cost it.
struct Slowness {
  std::uint32_t wait_us = 0, usual_wait_us = 0;  // When it was last found so. See core/conductor/lateness.h.
  std::uint32_t evictions = 0;
};
inline Event lags_event(std::uint32_t verdicts, Duration wait, Duration usual_wait) {
  return {.kind = EventKind::lags,
          .epoch = verdicts,
          .kernel = std::uint32_t(wait / 1us),
          .cores = std::uint32_t(usual_wait / 1us)};
}
inline Slowness slowness_in(const Event& lags, std::uint32_t evictions) { return {lags.kernel, lags.cores, evictions}; }

// The newcomers count from the round of the whole job that follows so many. Void unless View::roster is still that.
inline Event admit_event(std::uint32_t roster, std::uint64_t rounds, Door door) {
  return {.kind = EventKind::admit,
          .subject_incarnation = Incarnation{raw(door.segment)},
          .epoch = roster,
          .too_large = rounds,
          .machine = door.word};
}
inline RankAdmission admission_in(const Event& admit) {
  return {.rounds = admit.too_large, .door = {SegmentId{raw(admit.subject_incarnation)}, admit.machine}};
}

}  // namespace ferry
