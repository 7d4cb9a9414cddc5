// The origin's end of gets that either copy of a shard may answer, because their segment is sealed.
//
// A get asks the holder that is expected to answer sooner. If it has waited several times as long as the other should
// take, it asks that one too, and the first answer counts. Full links slow both down, so they cause few second
// requests. No holder is asked twice. A get that both have failed goes to the shard's stream, which knows how to wait.
//
// In a large job a lane asks each node too seldom to know which is busy. So the first holder may refuse, if its own
// link is full or slow, and the second may not. One that has refused counts as not yet asked, since the other may be
// silent.
//
// Gets may first wait in the lane's window. The holder is chosen when they leave it.
//
// A lane is *swamped* once several machines keep it waiting, and until any answers promptly. The fault is then its own
// link's, and whatever it did about silence would overflow that. So no holder counts as silent, and all gets keep to
// the window.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <unordered_map>

#include "base/time/response_time.h"
#include "core/lane/get_window.h"
#include "core/lane/lane_context.h"

namespace ferry {

class SealedGets {
 public:
  using PassToStream = std::function<void(const Work&)>;

  SealedGets(LaneContext& context, PassToStream pass_to_stream)
      : context_(context),
        pass_to_stream_(std::move(pass_to_stream)),
        window_(context.memory.shape().local_ranks, context.limits.least_get_window) {}

  // For any op. Returns false, having done nothing, unless it is a get that can go this way.
  bool submit(const Work& work);

  // As in Stream. These are for replies of kAnyEpoch.
  MutableBytes landing(NodeId from, const wire::Data& data, std::size_t bytes);
  void on_data(NodeId from, const wire::Data& data, Bytes payload);
  void on_retry(NodeId from, const wire::Retry& retry);
  void on_reset(NodeId node);
  void on_alarm(Instant now);

 private:
  struct Fetch {
    Work work;
    std::vector<Work> sharers;                 // Gets of the same range.
    std::uint64_t tag = 0;                     // Once the fetch is over, a late reply matches nothing.
    Instant began;                             // When the first holder was asked.
    std::uint64_t answers_before = 0;          // And `answers_` then.
    NodeId first = kNoNode, second = kNoNode;  // Who has been asked.
    int awaited = 0;                           // How many of them may still answer.
    bool may_be_refused = false;               // By the first, and only once.
    std::optional<std::uint32_t> counted_for;  // The local rank for which it is in the window.
    NodeId lands_in_place = kNoNode;           // Whose reply began first.
    std::map<NodeId, std::vector<std::byte>> other_landings;

    bool is_waiting() const { return first == kNoNode; }
    std::size_t weight() const { return weight_of(work.landing.size()); }
  };
  using Fetches = std::list<Fetch>;

  // A request that has had no reply. It may outlive its fetch.
  struct Request {
    ShardId shard;
    std::uint64_t tag;
    Instant sent_at;
  };
  struct Peer {
    ResponseTime response_time;
    LeastTime least_time;
    std::deque<Request> requests;  // Oldest first.
    Instant heard_at;
    Instant answered;  // When the newest request that it has answered was sent.
    // Requests that sit out one silence say nothing about how long the next should take. If that one meets a silence
    // too, the link is slow.
    Instant back_at;            // When its last silence ended.
    int silences_in_a_row = 0;  // Up to 2.
  };

  bool may_trust_any_copy(const Work& get) const;
  bool share_fetch(const Work& get);
  void begin(Fetch& fetch, NodeId holder, std::uint32_t local_rank, Instant now);
  void begin_waiting();
  void leave_window(Fetch& fetch);
  Duration silence_of(NodeId node, Instant now);
  // Full links must not pass for silence, or they would get still more.
  bool is_silent(NodeId node, Instant now) { return !is_swamped_ && silence_of(node, now) >= lease() / 4; }
  void judge_own_link(Instant now);
  void time_own_link(NodeId from, Duration took, Instant now);
  void finish(Fetches::iterator fetch, NodeId from, Bytes payload);
  NodeId choose_holder(ShardId shard, NodeId except, Instant now);
  Duration expected_wait(NodeId node, Instant now);
  void ask(Fetch& fetch, NodeId node, Instant now);
  void hedge(Fetch& fetch, Instant now);
  bool take_reply(NodeId from, std::uint64_t tag);
  void on_failed_request(NodeId node, ShardId shard, std::uint64_t tag);
  void give_up(Fetches::iterator fetch);
  std::optional<Fetches::iterator> find(ShardId shard, std::uint64_t tag);
  Fetch remove(Fetches::iterator fetch);
  Peer& peer(NodeId node);
  Duration lease() const { return context_.view->rules().lease; }
  Duration least_patience() const { return std::min<Duration>(50ms, lease() / 8); }
  // How long an answer may spend in queues before the window shrinks.
  Duration allowed_delay() const { return std::min<Duration>(15ms, least_patience()); }

  LaneContext& context_;
  const PassToStream pass_to_stream_;
  std::unordered_map<ShardId, Fetches> fetches_;  // No list is empty.
  std::unordered_map<NodeId, Peer> peers_;
  Duration usual_wait_{};  // Over all peers. In a large job, each is asked too seldom for its own figure to say much.
  LeastTime least_time_;       // Of all other machines, since some may never have been asked over an idle link.
  Instant prompt_at_;          // When one of those last answered about as quickly.
  std::uint64_t answers_ = 0;  // Of those.
  bool is_swamped_ = false;
  GetWindow window_;
  std::uint64_t last_tag_ = 0;
  Instant look_at_ = kNever;  // For fetches that are late.
};

}  // namespace ferry
