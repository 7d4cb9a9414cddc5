// Who is alive and who holds which shard: the result of replaying the event log. Equal logs give equal views.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/job/layout.h"
#include "core/view/event.h"
#include "core/view/placement.h"

namespace ferry {

enum class NodeState : std::uint8_t { absent, live, failed };

inline constexpr std::uint64_t kNeverDeclined = UINT64_MAX;

struct NodeInfo {
  NodeState state = NodeState::absent;
  bool original = true;   // Its agent is the one that the job began with, and so began with whole, empty copies.
  bool has_ranks = true;  // That, or ranks have been admitted on its agent. Their unmirrored memory lasts as long.
  bool done = false, deserted = false;
  bool gone = false;             // No process is left that trusted a lease for its orphaned shards.
  bool has_old_orphans = false;  // Some of those are an earlier agent's than the last that failed.
  std::uint32_t agents_with_ranks = 1, newcomers = 0;  // So far.
  std::uint32_t failed_at = 0;                         // View::failures when it last failed with ranks, or 0.
  std::uint32_t joins = 0;
  std::uint64_t warned_stays = 0;  // A stay_bit for each of its agents that was leaving, or is.
  // How many launchers have rejoined for its machine. Only the last of them counts, and only its agents can join.
  std::uint32_t term = 0;
  Incarnation incarnation{}, first_incarnation{};  // The second is set when the original agent fails.
  std::optional<Incarnation> last_failed;
  Endpoint endpoint;
  std::uint64_t machine = 0;
  Zone zone;
  std::uint32_t kernel = 0, cores = 0;
  std::uint64_t too_large = kNeverDeclined;  // It has said that it has no room for a copy of this many bytes.
  // What it lacked then may soon be back, and its next offer will tell. Nobody takes it for full meanwhile.
  bool may_regain_room = false;
  std::uint32_t second_tries = 0;  // How often a copy that failed despite room has set that, since a node last failed.
  std::uint32_t vacancies = 0;     // The set of reasons why it should neither serve nor mirror, each a Vacancy.
  std::uint32_t neighbours_expelled = 0;  // How many nodes of its machine or zone other ones have expelled.
  bool is_slow = false;  // No copy goes back to it, and repairs avoid it.
  Slowness slowness;
  std::uint32_t verdicts = 0;  // How often it has said that it lags, or keeps up.
  std::uint32_t expectations = 0;  // How often its agent has begun or ceased to expect a newcomer.

  bool expects_newcomer() const { return state == NodeState::live && expectations % 2 == 1; }
  bool is_busy() const { return state == NodeState::live && has_ranks && !done; }
};

struct RankInfo {
  std::uint32_t incarnation = 0;  // Of its latest process.
  bool waits = false;             // That process runs, and has not been admitted.
  // Each is the View::failures that first included the end of a process, or 0.
  std::uint32_t failed_at = 0;          // Of the last that was in the job. A rank that never started has one too.
  std::uint32_t earlier_failed_at = 0;  // Of the last that an earlier round counted than that one's first.
  std::uint32_t last_failure = 0;       // Of the last that was in the job and has ended.
  std::uint32_t admitted_in = 0;        // The View::roster that first included the last to be in the job.
  RankAdmission admission;              // Of that process.
  std::uint64_t note = 0;               // The latest MarkNote of its process, while that is in the job.
  std::uint64_t mark = 0;               // The last one with a failure that a process has died with.
  std::uint32_t heard = 0;              // The life_bit of each process whose last word has come.

  // How many of its incarnations have ended.
  std::uint32_t ended() const { return incarnation + (failed_at != 0 && !waits); }
};

class View {
 public:
  explicit View(std::span<const std::uint32_t> node_of);

  // Returns whether the event took effect.
  bool apply(const Event& event);

  const Layout& layout() const { return *layout_; }
  const JobRules& rules() const { return rules_; }
  std::uint64_t version() const { return version_; }  // Events that changed a node or a shard.
  bool started() const { return absent_ == 0; }       // Shards have placements from here on.
  // No rank is in the job, and none can be admitted any more. Both of these are for good.
  bool has_no_rank_left() const { return started() && busy_ == 0; }
  // If all have failed, the memory stays for the newcomers that are on their way. They are heirs, and may only read.
  bool over() const;

  const NodeInfo& node(NodeId id) const { return nodes_[raw(id)]; }
  bool is_live(NodeId id) const { return raw(id) < nodes_.size() && node(id).state == NodeState::live; }
  bool is_live(NodeId id, Incarnation incarnation) const { return is_live(id) && node(id).incarnation == incarnation; }
  // Roles leave such a node, as far as that costs no protection. Its ranks and their unmirrored memory stay.
  bool is_vacating(NodeId id) const { return node(id).vacancies != 0; }
  bool is_leaving(NodeId id) const { return is_live(id) && (node(id).vacancies & raw(Vacancy::leaving)) != 0; }
  // Whether a move may bring it the mirror's copy. To be drained is still better than to be about to vanish.
  bool may_relieve(NodeId id, NodeId mirror) const {
    return !is_vacating(id) || (is_leaving(mirror) && !is_leaving(id));
  }
  bool are_apart(NodeId one, NodeId other) const { return node(one).machine != node(other).machine; }
  std::span<const ShardId> shards() const { return *shards_; }  // The mirrored ones.
  bool has_mirrored(ShardId shard) const { return index_of(shard) < placements_.size(); }
  // A further shard begins empty, on the holders of its rank's general one. So that must have two, unless it is lost.
  bool may_open(ShardId shard) const;
  Placement placement(ShardId shard) const;  // One that the job does not have is lost, in epoch 0.
  NodeId buddy(Rank rank) const { return buddies_[raw(rank)]; }  // Where its shards' mirrors belong, if anywhere.
  // Whether it is serving, and its mirror would be the better primary.
  bool should_swap(ShardId id) const;
  // Whether its copies are about to change nodes, or should, or would for an allocation that lacks room.
  // Meanwhile some nodes hold more than their share.
  bool is_astray(ShardId id) const;
  // Whether some other node, silent or not, has not said for sure that a copy of this size is too large for it.
  bool may_fit_beside(NodeId primary, std::uint64_t bytes) const;
  bool is_invited(NodeId id) const;            // To make a third copy of some shard.
  std::uint32_t roles_of(NodeId id) const;     // How many mirrored shards need its copy.
  bool is_primary_or_mirror(NodeId id) const;  // Of some mirrored shard.
  bool holds_only_copy(NodeId id) const;       // Of some mirrored shard, even one that it is copying to a new mirror.
  bool serves_alone(NodeId id) const;          // It holds one, and has gone on without a mirror.
  // Whether it is a holder of some shard that would be lost if all of `nodes` failed.
  bool is_among_last_holders(NodeId id, std::span<const NodeId> nodes) const;
  bool is_last_holder(NodeId id) const { return is_among_last_holders(id, {&id, 1}); }
  // How many faults it takes to silence those nodes for `hearer`. One does for all of another machine.
  std::size_t count_faults(std::span<const NodeId> nodes, NodeId hearer) const;

  const RankInfo& rank(Rank id) const { return ranks_[raw(id)]; }
  std::uint32_t failures() const { return failures_; }              // Counts the events by which ranks failed.
  std::uint32_t roster() const { return failures_ + admissions_; }  // And those by which any came or went.
  std::uint32_t failed_at(Rank id) const { return rank(id).failed_at; }
  // The same as that round of the whole job has it, which knows of no process that was admitted for a later one.
  std::uint32_t failed_before(Rank id, std::uint64_t round) const;
  bool is_vacant(Rank id) const { return failed_at(id) != 0 && !rank(id).waits; }
  // A general shard that is lost stays so. A rank without one could hold no part of anything that it is counted for.
  bool may_come_back(Rank id) const { return placements_[raw(id)].state != PlacementState::lost; }
  // Whether some rank would outlive the loss of any one machine, or of any one node if the job has had one machine.
  bool has_ranks_apart() const;
  bool wants_ranks() const { return wants_ranks_; }
  Door first_door() const { return first_door_; }
  // A launcher has said that the log, which was to outlive any one crash, would not just now.
  bool is_log_exposed() const { return log_exposed_by_.has_value(); }
  std::optional<std::uint32_t> log_exposed_by() const { return log_exposed_by_; }  // Its machine.
  bool has_waiting_ranks() const { return waiting_ranks_ > 0; }
  const RankAdmission& last_admission() const { return last_admission_; }
  std::uint64_t failovers() const { return failovers_; }
  std::uint64_t evictions() const { return evictions_; }  // Of slow holders. Those count as no failovers.
  std::uint32_t evictions_of(ShardId shard) const;        // Less one for each copy that has moved on purpose.
  // Whether it should leave that slow node by a move, as it would one that is vacating.
  bool shuns(ShardId shard, NodeId node) const { return shunned_.contains({node, shard}); }
  bool has_slow_nodes() const;
  std::uint32_t recalls() const { return recalls_; }
  std::vector<int> places_for_copies() const;  // By node: how many more it may take from slow ones.
  // Counts the events that opened shards, made a move, or ended an invitation and so any move to that node.
  std::uint64_t moves_decided() const { return moves_decided_; }

  // The best mirror for a shard of the rank among live nodes that are `usable`, on another machine if there is one.
  NodeId choose_mirror(Rank rank, NodeId primary, const std::function<bool(NodeId)>& usable) const;

 private:
  std::size_t index_of(ShardId shard) const;  // In `shards_`, or else beyond its end.
  std::vector<ShardId> shards_of_all_ranks(ShardKind kind) const;
  bool join(const Event& event);
  bool note_safety_of_log(const Event& event);
  bool claim(const Event& event);
  bool is_of_present_term(NodeId id, Incarnation incarnation) const;
  bool expel(const Event& event);
  bool fail_node(NodeId id, Incarnation incarnation, bool gone);
  bool end_process(const Event& event);
  bool keep_note(const Event& event);
  bool take_last_word(const Event& event);
  void end_processes_on(NodeId id);
  void fail_rank(Rank id);
  bool end_work(const Event& event);
  bool let_wait(const Event& event);
  bool admit(const Event& event);
  bool pass_over(const Event& event);
  bool open_shards(ShardId wanted);
  bool move_shard(const Event& event);
  void note_lack_of_room(const Event& decline);
  bool end_handover(const Event& event);
  bool end_retirement(const Event& event);
  bool end_transfer(const Event& event);
  bool set_vacancy(const Event& event);
  bool note_pace(const Event& event);
  bool shun(const Event& event);
  void end_slowness(NodeId id);
  void note_copy_has_moved(ShardId shard, NodeId from);
  void note_eviction(ShardId shard, NodeId slow);
  int fitness_to_lead(ShardId shard, NodeId id) const;
  void arrived();
  void place_shards();
  void choose_buddies();
  void set_zone(NodeId id, const Zone& zone);

  std::shared_ptr<const Layout> layout_;
  std::vector<NodeInfo> nodes_;
  std::shared_ptr<const std::vector<ShardId>> shards_;  // The general ones come first, by rank.
  std::vector<Placement> placements_;                   // Of each of those.
  std::size_t first_for_sums_ = 0;                      // Where those begin, by rank, once the job has them.
  std::vector<std::size_t> ledgers_;                    // Where each of those is.
  std::vector<NodeId> buddies_;
  std::map<ShardId, std::uint32_t> evictions_of_;
  std::set<std::pair<NodeId, ShardId>> shunned_;
  std::vector<RankInfo> ranks_;
  RankAdmission last_admission_;
  Door first_door_;
  bool has_finalised_ = false;  // Some rank has.
  JobRules rules_;
  std::uint32_t log_moves_ = 0;
  std::optional<std::uint32_t> log_exposed_by_;
  bool has_rules_ = false, wants_ranks_ = false;
  std::uint64_t version_ = 0, failovers_ = 0, evictions_ = 0, moves_decided_ = 0;
  std::uint32_t failures_ = 0, admissions_ = 0, waiting_ranks_ = 0, recalls_ = 0;
  std::uint32_t absent_;
  std::uint32_t busy_ = 0;     // As NodeInfo::is_busy.
  std::uint32_t packing_ = 1;  // Nodes this far apart are on different machines.
  std::vector<std::uint32_t> turns_;  // By rank, in a job that began with zones: see choose_buddies.
};

}  // namespace ferry
