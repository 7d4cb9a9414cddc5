// The sending end of the log of one shard in one epoch, or in one transfer. Entries are kept until the receiver, which
// is called the mirror here, has applied them.
#pragma once

#include <deque>
#include <set>
#include <utility>

#include "base/debug/check.h"
#include "base/time/backoff.h"
#include "core/replication/lag_meter.h"

namespace ferry {

class ReplicationLog {
 public:
  struct Entry {
    wire::LogEntry message;
    Payload payload;
    StripeSet stripes = 0;
    std::uint64_t round = 0;  // LaneContext::round when it was appended.
    Loan loan;                // After the payload, so that it ends first.
  };

  ReplicationLog(LaneContext& context, ShardId shard, std::uint32_t epoch, NodeId mirror)
      : context_(context), shard_(shard), epoch_(epoch), mirror_(mirror) {}

  std::uint64_t end() const { return durable_ + entries_.size(); }  // The index of the last entry.
  std::uint64_t durable() const { return durable_; }
  ShardId shard() const { return shard_; }
  std::size_t weight() const { return weight_; }
  const std::deque<Entry>& entries() const { return entries_; }  // Those that are not durable.
  bool listens_to(NodeId from, std::uint32_t epoch) const { return from == mirror_ && epoch == epoch_; }

  // Gives the entry its position, and sends it.
  template <wire::IsLogEntry Body>
  void append(Body body, Payload payload = {}, StripeSet stripes = 0) {
    FERRY_CHECK(mirror_ != kNoNode);
    body.at = {.shard = shard_, .epoch = epoch_, .index = end() + 1, .attempt = attempt_};
    Entry entry{body, std::move(payload).keep(), stripes, context_.round};
    weight_ += weight_of(entry.payload.bytes().size());
    lag_.on_append(body.at.index, entry.payload.bytes().size());
    if (resume_at_ == kNever) {
      Message message = body;
      message.payload_checksum = entry.payload.checksum();
      entry.loan = context_.lend(mirror_, message, entry.payload);
    }
    entries_.push_back(std::move(entry));
  }

  // Calls settle(Entry&, bool is_listed) for each entry up to `index`, in order, and forgets it. `list` is the payload
  // of the acknowledgement.
  template <class Settle>
  void advance(std::uint64_t index, Bytes list, Settle settle) {
    std::set<std::uint64_t> listed;
    for (std::size_t at = 0; at < list.size(); at += sizeof index) listed.insert(load<std::uint64_t>(&list[at]));
    heard_ = true;
    for (; durable_ < index && !entries_.empty(); ++durable_, entries_.pop_front()) {
      weight_ -= weight_of(entries_.front().payload.bytes().size());
      lag_.on_durable(durable_ + 1, entries_.front().payload.bytes().size());
      entries_.front().loan.repay();
      settle(entries_.front(), listed.contains(durable_ + 1));
      backoff_.reset();
    }
    FERRY_CHECK((weight_ == 0) == entries_.empty());
  }

  void on_retry(std::uint64_t attempt) {
    if (attempt == attempt_) on_reset(mirror_);
  }
  void on_reset(NodeId node) {
    if (node != mirror_ || entries_.empty() || resume_at_ != kNever) return;
    ++attempt_;
    resume_at_ = context_.set_alarm(backoff_.after(context_.outbox.now()));
  }
  void on_alarm(Instant now) {
    if (now >= resume_at_) {
      resume_at_ = kNever;
      for (Entry& entry : entries_) resend(entry);
    }
    context_.set_alarm(resume_at_);
  }
  // As Stream::take_silent_node.
  NodeId take_silent_node() {
    return !std::exchange(heard_, entries_.empty()) && !entries_.empty() ? mirror_ : kNoNode;
  }
  NodeId awaited_node() const { return mirror_; }
  void add_unanswered(std::uint64_t before, Unanswered& unanswered) const {
    for (auto entry = entries_.begin(); entry != entries_.end() && entry->round < before; ++entry)
      unanswered.add(entry->round, entry->payload.bytes().size());
  }

 private:
  // What is sent again is summed again, so that a wrong checksum, too, costs only a retry.
  void resend(Entry& entry) {
    entry.loan.forfeit();
    const auto send = [&](auto& body) {
      body.at.attempt = attempt_;
      context_.outbox.send(mirror_, body, entry.payload.bytes());
    };
    std::visit(send, entry.message);
  }

  LaneContext& context_;
  const ShardId shard_;
  const std::uint32_t epoch_;
  const NodeId mirror_;
  std::deque<Entry> entries_;  // From durable_ + 1.
  std::uint64_t durable_ = 0;
  std::size_t weight_ = 0;
  std::uint64_t attempt_ = 0;
  Instant resume_at_ = kNever;
  Backoff backoff_ = kResendBackoff;
  bool heard_ = true;
  LagMeter lag_{context_};
};

}  // namespace ferry
