// Collectives that all survivors finish alike, whoever fails meanwhile.
//
// The nodes of a team's surviving ranks form a tree. Contributions go up, and the root's outcome comes down. Each
// failure or admission makes a new roster and tree, and messages count only between nodes with the same. So in any one
// tree, either some node finished the round earlier, and then never arrives, and its outcome spreads to those who ask;
// or none did, and the root decides afresh. Never both.
//
// A round of the whole job may leave a door open. A node that has never arrived in the next round may then admit new
// processes of vacant ranks, by an event that names that round. It does not arrive until the roster has changed, and
// the event is void in any other roster. So no tree without the newcomers can have decided the round. Earlier rounds
// do not count them, and nor do groups until it has finished.
//
// The root holds its own ranks back until another node has the outcome. So no single failure takes back an outcome that
// a rank has acted on, even if that rank has failed since.
//
// No node remembers who has been told of a failure. Each rank brings its own count, and the root warns of any failure
// since the lowest.
//
// Any message may be lost, so whoever has waited for a while sends small queries. An Arrive or an Outcome may be large,
// and is sent again only to a node which lacks it though it has heard that message or a later one. So it is not on its
// way. Nor is it sent again to a node that large messages do not reach just now.
//
// A rank is in one collective at a time, so when a round of the whole job finishes, no survivor is in a group's round.
// Those rounds therefore divide time into eras. A group's series begins anew in each, and the last is forgotten. And a
// member that is in the round that ends an era can never join its group in that era, so it counts as refusing.
//
// Within an era, a node remembers only so many groups. Beyond that, it has a new series closed after its first round.
// Two empty rounds follow, for which no rank is needed, and a node that finishes the second forgets the series. No
// survivor's node is two rounds ahead of another, so the three numbers still tell who is behind, and a node that
// remembers nothing knows that round 3 has finished. Only an old message could mislead. But it is either of an old
// tree, or a later one from the same node has been heard.
//
// A member that is in another group's round will join its own only after that. So queries carry the rounds that cannot
// finish before theirs, and pass them on through such members. A round that meets itself there is in a cycle, which no
// delay can bring about and none can end. The member that closes the cycle counts as refusing too.
//
// A call that names no group, as with a malformed set, is a stray: its rank has only noted it, and gone on. A group
// counts the strays that may be meant for it. If another member has waited for a whole timeout and has made fewer, one
// of them counts as refusing its round. Members that have all made the same mistake are thus still waited for.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "core/collectives/contribution.h"
#include "core/conductor_part.h"

namespace ferry {

class Collectives : ConductorPart {
 public:
  Collectives(const ConductorPart& part, Heap& heap) : ConductorPart(part), heap_(heap) {
    whole_job_.members = {{0, view_.layout().ranks()}};
  }

  void enter(Op& op);
  void on_arrive(NodeId from, const wire::Arrive& arrive, Bytes payload);
  void on_query(NodeId from, const wire::Query& query, Bytes payload);
  void on_outcome(NodeId from, const wire::Outcome& outcome, Bytes payload);
  // This node arrives only once the view's failures are `settled`: nothing that the failed do can matter here any more.
  void poll(Instant now, bool settled);
  void mind_door(Instant now, bool store_is_up);  // Before each poll.
  // Lets the ranks see so many failures, in RankEntry::failed_at.
  void show_failures(std::uint32_t failures);
  bool has_finished(std::uint64_t rounds) const;  // Of the whole job, and has released their ranks.
  void forget(std::uint32_t local_rank);          // Its process has failed, and another is to use its ops.
  // Whether a rank that runs, on any node, is waiting in a round that this one has not entered.
  bool is_awaited(std::uint32_t local_rank, Instant now) const;
  void add_partners(std::set<NodeId>& partners) const;
  // Those that have been sent much more than a ping, since the last call, and the most that each was sent.
  std::map<NodeId, std::size_t> take_large_receivers() { return std::exchange(large_receivers_, {}); }
  void set_jammed(std::set<NodeId> nodes) { jammed_ = std::move(nodes); }  // As PathMonitor::jammed.

 private:
  static constexpr std::uint32_t kNobody = UINT32_MAX;

  struct Series {
    std::uint64_t era;  // 0 for the whole job's.
    std::uint64_t team;
    auto operator<=>(const Series&) const = default;
  };
  static constexpr Series kWholeJob{0, 0};
  struct Round {  // Of a group, in this era.
    std::uint64_t team, number;
    auto operator<=>(const Round&) const = default;
  };
  struct Entry {
    Op* op;
    CollectiveCall call;
    MutableBytes header, values;
    Instant since;
    std::uint32_t strays;  // Of its rank, since the round before.
  };
  struct Arrival {
    std::uint64_t round;
    std::uint32_t roster;
    Contribution contribution;
  };
  struct QueryHeader {
    std::uint32_t waiters, fewest_strays;
  };
  struct Table {  // Of sizes, in the heap.
    Place place;
    std::size_t bytes;
    bool dense;
  };
  struct Tree {
    std::uint32_t roster = UINT32_MAX;
    std::uint64_t as_of = 0;  // As members_as_of.
    NodeId root = kNoNode, parent = kNoNode;
    bool minds_door = false;  // This node is the first or the last, which seldom fall silent together.
    std::vector<NodeId> children;
    std::vector<std::uint32_t> local_ranks;  // Of this node's surviving members.
  };
  struct Team {
    std::vector<RankRun> members;  // Empty until a local rank enters, or is found to be elsewhere.
    Tree tree;
    std::uint64_t finished = 0;  // Rounds. Nobody is ever more than one ahead of a survivor.
    Contribution outcome;        // Of the last of them.
    std::map<std::uint32_t, Entry> entered;
    std::map<NodeId, Arrival> arrivals;
    std::set<Round> waiters;                // They cannot finish before this round, while no other rank fails.
    std::set<std::uint32_t> deadlocked;     // Local ranks that are in one of those.
    std::uint32_t fewest_strays = kNobody;  // Among the members that have waited for a timeout, on any node.
    std::map<std::uint32_t, Op*> strayed;   // Local ranks whose stray counts for this round, and any call for the next.
    bool arrived = false;                   // In this tree.
    bool withheld = false;                  // Those who have entered are of the finished round.
    bool closing = false;  // Its one round has finished. Unless withheld, entries are of the next series.
    Instant ask_at = kNever;
    Instant awaited_above{}, awaited_below{};         // Until then, as wire::Query::is_awaited has said.
    std::set<NodeId> needing_log;                     // Neighbours in this tree whose last query said so.
    std::map<NodeId, NodeId> silent_beyond;           // The silent node that each one's last query named.
    NodeId silent_below = kNoNode, silent = kNoNode;  // As last named to the parent, and to the children.
    Instant silent_at{}, presumed_silent_until{};     // When `silent` was last found so, and how long that will do.
    std::uint64_t arrive_serial = 0;                  // Of the last Arrive that was sent.
    std::map<NodeId, std::uint64_t> outcome_serials;  // Likewise, of `outcome`. The highest, for the node that sent it.
  };

  Team* hear_of(NodeId from, const wire::Round& round, std::uint64_t finished_there);
  void forget_if_blank(Series id);
  bool repeat_outcome(NodeId to, Team& team, const wire::Round& round);
  bool has_arrived(const Team& team, NodeId child) const;
  void open_for_query(Series id, Team& team, std::uint32_t roster, Bytes payload);
  void hear_of_waiter(const wire::Round& round, Team& team, NodeId from, Bytes payload);
  std::vector<std::uint32_t> absentees(const Team& team, const std::vector<RankRun>& members) const;
  void note_awaited(const Team& team, const std::vector<RankRun>& members);
  bool awaits_exited_rank(const Team& team, const std::vector<RankRun>& members) const;
  bool needs_log_below(const Team& team) const;
  void follow_silences(Team& team, Instant now) const;
  bool has_running_waiter(const Team& team, Instant now) const;
  void follow_waits(Series id, Team& team);
  void count_strays(Series id, Team& team, Instant now) const;
  static std::vector<std::byte> query_of(const Team& team);
  void begin_era();
  void forget_past_eras();
  void skip_to_newcomers();
  bool has_failure_since(Series id, const Team& team, std::uint32_t failures) const;
  std::uint64_t members_as_of(Series id) const;
  bool is_admitting() const { return admitting_in_ == view_.roster(); }
  void follow_roster(Series id, Team& team, Instant now) const;
  bool is_ending_era(std::uint32_t local_rank) const;
  void plant_tree(Team& team) const;
  void advance(Series id, Team& team, Instant now, bool settled);
  std::optional<Contribution> collect(Series id, const Team& team) const;
  void finish(Series id, Team& team, Contribution outcome, NodeId source);
  void begin_anew(Series id, Team& team);
  void release_all(Series id, Team& team);
  void release(Series id, const Entry& entry, const Team& team);
  std::size_t longest_table() const;  // In bytes.
  [[nodiscard]] bool set_rooms_aside();
  void keep_table(CollectiveCall& call, Bytes steps);
  template <class Body>
  std::uint64_t send(NodeId to, Series id, std::uint64_t round, Bytes payload = {}, Body body = {});  // Its serial.

  Heap& heap_;
  std::map<Series, Team> teams_;
  std::set<Series> open_;              // Those with a round that this node takes part in.
  std::vector<Series> only_heard_of_;  // Since the last poll. It may have been a last word about a closed series.
  std::uint64_t era_ = 1;
  std::uint64_t stamp_ = 0;  // The highest of any round that has finished here.
  Team& whole_job_ = teams_[kWholeJob];
  std::optional<Door> door_;                   // Until this node first arrives in the whole job's next round.
  std::optional<std::uint32_t> admitting_in_;  // The roster of the last admission that it has proposed.
  bool has_asked_for_ranks_ = false;
  std::uint32_t shown_failures_ = 0;
  std::map<SegmentId, Table> tables_;
  std::vector<Place> rooms_;  // For the longest table each: one for every open round that may need it.
  std::map<NodeId, std::size_t> large_receivers_;
  std::set<NodeId> jammed_;
  std::map<std::uint32_t, Instant> awaited_until_;  // By local rank.
  std::uint64_t last_serial_ = 0;
  std::map<NodeId, std::uint64_t> heard_;  // As wire::Round::heard.
};

}  // namespace ferry
