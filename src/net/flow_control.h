// Keeps one lane's bulk data waiting here, where connections take turns and small messages pass, and not in the
// network.
//
// TCP cannot do that: every connection may have ten packets under way, and a machine has thousands. So two budgets
// bound the bytes, each shared by all of the lane's connections to other machines:
//
//  - The sender's, for what it has written and TCP has not had acknowledged. That keeps its own link's queue short.
//  - The receiver's, for what it has granted and not yet read. That keeps the queue before its link short, however many
//    send. A connection has a small allowance that needs no grant. Beyond that it says what it wants, and waits.
//
// Replies need no grant, since their receiver has asked for them. They wait in a line of their own, and give way to
// writes and logs, down to a quarter of the sender's budget. With equal turns, the log of a hot shard would get one
// part in hundreds, and hold up the fences of the whole job.
//
// On a slow link those bytes take seconds, and TCP cannot take any back. So a connection whose requests have waited for
// a quarter of a lease gets only as many more as it has delivered in that time. The rest can still be discarded.
//
// Nothing can deadlock, because both budgets are refunded by the network and the transport alone, and never wait for
// the protocol. Nothing can leak, because every charge belongs to a connection, and ends with it or by standing still.
#pragma once

#include <deque>
#include <functional>

#include "core/view/view.h"
#include "net/budget.h"
#include "wire/message.h"

namespace ferry {

// One connection to another machine, in which flow control keeps its books.
class Flow {
 public:
  const std::uint64_t machine;

  std::size_t held_bytes() const { return held_bytes_; }
  bool is_clogged() const { return under_way_ >= window_; }

 protected:
  explicit Flow(std::uint64_t machine) : machine(machine) {}
  ~Flow() = default;

 private:
  friend class FlowControl;

  // Neither may call back. The header is complete.
  virtual void write(const Message& header, Bytes payload) = 0;
  virtual std::size_t unacknowledged() = 0;  // Of all that has been written.

  struct Held {
    Message header;
    Payload payload;
    Instant since;
  };
  // Invariant: if any is held, the flow is either waiting for a grant or has a turn to send.
  std::deque<Held> held_;
  std::unordered_map<ShardId, std::size_t> held_by_shard_;
  std::size_t held_bytes_ = 0;
  std::size_t under_way_ = 0;             // No less than the bulk data that is unacknowledged.
  std::size_t asked_ = 0, credit_ = 0;    // For the first held messages. One of the two is 0.
  std::optional<wire::Want> peer_wants_;  // If so, it has a turn to be granted some of that.
  // Of bulk data: all that has been written, and the totals when the window was last set.
  std::uint64_t written_ = 0, was_written_ = 0, was_delivered_ = 0;
  std::size_t window_ = SIZE_MAX;
  Instant window_set_at_;
};

struct FlowLimits {
  // Between these two, a lane may have as much under way as its link has lately taken from it.
  std::size_t least_sending, most_sending;
  std::size_t receiving;
  std::size_t allowance;  // What a connection may have under way without a grant.
  Duration patience;      // For a charge that stands still.

  static FlowLimits of(const View& view, NodeId self);  // For each lane of that node.
};

class FlowControl {
 public:
  void set_limits(const FlowLimits& limits);

  // Returns whether the caller may write the message now. If not, it has been copied, and will be written in its turn.
  [[nodiscard]] bool admit(Flow& flow, const Message& header, Bytes payload, Instant now);
  // For every message that arrives, but Want and Grant.
  void on_message(Flow& flow, const Message& header, Instant now);
  void on_want(Flow& flow, const wire::Want& want, Instant now);
  void on_grant(Flow& flow, const wire::Grant& grant);
  // Of the held requests, those that nobody wants any more. The first stays, since its turn or grant may be under way.
  void discard(Flow& flow, const std::function<bool(const Message&)>& is_stale);
  // Forgets all about a connection that has ended, with what it held.
  void close(Flow& flow, Instant now);

  // After any batch of the calls above, and at next_poll.
  void poll(Instant now);
  Instant next_poll() const;

  std::size_t held_bytes() const { return held_bytes_; }
  bool is_link_full() const;

 private:
  static constexpr Duration kFullFrom = 5ms;

  Budget<Flow>& budget_for(const Message& header) { return header.handling().is_reply ? replies_ : requests_; }
  void divide_budget();
  bool has_senders() const { return !requests_.line().empty() || !replies_.line().empty(); }
  std::size_t under_way() const { return requests_.total() + replies_.total(); }
  bool needs_grant(Flow& flow, const Message& header);
  std::size_t sending_limit() const { return std::clamp(lately_sent_, limits_.least_sending, limits_.most_sending); }
  void set_window(Flow& flow, Instant now) const;
  void forget(Flow& flow, const Message& held);
  void charge(Flow& flow, const Message& header, Instant now);
  void take_next_step(Flow& flow);
  void write_first(Flow& flow, Instant now);
  void ask(Flow& flow);
  void review(Instant now);
  void take_turn(Flow& flow, Instant now);
  void grant(Flow& flow, Instant now);

  Budget<Flow> requests_, replies_;  // The two parts of the sender's.
  Budget<Flow> receiving_;
  FlowLimits limits_{};
  std::size_t lately_sent_ = 0, most_replies_to_one_ = 0;
  std::size_t held_bytes_ = 0;
  Instant reviewed_at_;
  Duration review_gap_{};
  Duration delay_{};  // For which messages have lately been held.
};

}  // namespace ferry
