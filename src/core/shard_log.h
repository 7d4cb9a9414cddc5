// The primary's end of the log of one shard in one epoch. Entries are kept until the mirror has applied them.
//
// While an entry for a range is unacknowledged, the accumulates to that range that follow it gather in a run at the end
// of the log. The run is then sent either as it is, or as one image of its result.
#pragma once

#include <deque>
#include <ranges>
#include <utility>

#include "core/backoff.h"
#include "core/lag_meter.h"
#include "core/replica.h"

namespace ferry {

class ShardLog {
 public:
  struct Entry {
    Message message;
    Payload payload;
    StripeSet stripes = 0;
    std::size_t bytes = 0;  // Of the payload that it came with.
  };

  ShardLog(LaneContext& context, ShardId shard, const Placement& placement)
      : context_(context), shard_(shard), epoch_(placement.epoch), mirror_(placement.mirror) {}

  std::uint64_t end() const { return durable_ + entries_.size(); }  // The index of the last entry.
  std::uint64_t durable() const { return durable_; }
  std::size_t weight() const { return weight_; }

  // ---- The run ----

  std::size_t run_length() const { return run_; }
  const Entry& last() const { return entries_.back(); }
  bool is_run_due() const { return run_ > 0 && durable_ >= run_follows_; }
  bool continues_run(const Message& write) const {
    return run_ > 0 && run_ < context_.limits.longest_run && write.action == last().message.action &&
           !is_refusal(write.result.status);
  }
  // The image, if any, is the range as the last entry left it. No payload of the run has been lent yet.
  void send_run(Payload image) {
    const auto run = std::ranges::subrange(entries_.end() - std::exchange(run_, 0), entries_.end());
    if (!image.bytes().empty()) {
      for (Entry& entry : run) entry.message.kind = Kind::log_cover, entry.payload = {};
      context_.inbox.covered += run.size();
      Message& put = run.back().message;
      put.kind = Kind::log_write;
      put.action = {
          .segment = put.action.segment, .offset = put.action.offset, .bytes = put.action.bytes, .verb = Verb::put};
      run.back().payload = std::move(image);
    }
    for (Entry& entry : run) transmit(entry);
  }

  // ---- Entries ----

  // A run that this does not continue must have been sent.
  void append(Entry entry) {
    const bool waits = run_ > 0 || starts_run(entry.message);
    entry.message.shard = shard_;
    entry.message.epoch = epoch_;
    entry.message.index = end() + 1;
    entry.payload = std::move(entry.payload).keep();
    entry.bytes = entry.payload.bytes().size();
    weight_ += weight_of(entry.bytes);
    lag_.on_append(entry.message.index, entry.bytes);
    entries_.push_back(std::move(entry));
    waits ? void(++run_) : transmit(entries_.back());
  }

  // Calls settle(Entry&) for each entry up to `index`, in order, and forgets it.
  template <class Settle>
  void advance(std::uint64_t index, Settle settle) {
    heard_ = true;
    for (; durable_ < index && entries_.size() > run_; ++durable_, entries_.pop_front()) {
      weight_ -= weight_of(entries_.front().bytes);
      lag_.on_durable(durable_ + 1, entries_.front().bytes);
      settle(entries_.front());
      backoff_.reset();
    }
  }

  // What was never acknowledged, at the end of the epoch.
  std::deque<Entry> take_entries() { return std::exchange(entries_, {}); }

  void on_retry(std::uint32_t attempt) {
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
      for (std::size_t i = 0; i + run_ < entries_.size(); ++i) transmit(entries_[i]);
    }
    context_.set_alarm(resume_at_);
  }
  // As Stream::take_silent_node.
  NodeId take_silent_node() {
    return !std::exchange(heard_, entries_.empty()) && !entries_.empty() ? mirror_ : kNoNode;
  }

 private:
  bool starts_run(const Message& write) {
    const Action& action = write.action;
    if (context_.limits.longest_run == 0 || action.verb != Verb::accumulate || action.runs != 0) return false;
    if (is_refusal(write.result.status)) return false;
    for (const Entry& entry : entries_ | std::views::reverse | std::views::take(32)) {
      const Action& earlier = entry.message.action;
      if (earlier.segment == action.segment && earlier.offset == action.offset && earlier.runs == 0)
        return run_follows_ = entry.message.index, true;
    }
    return false;
  }
  void transmit(Entry& entry) {
    entry.message.attempt = attempt_;
    if (resume_at_ == kNever) context_.outbox.send(mirror_, entry.message, entry.payload.bytes());
  }

  LaneContext& context_;
  const ShardId shard_;
  const std::uint32_t epoch_;
  const NodeId mirror_;
  std::deque<Entry> entries_;  // From durable_ + 1.
  std::uint64_t durable_ = 0;
  std::size_t run_ = 0;  // The last so many entries have not been sent.
  std::uint64_t run_follows_ = 0;
  std::size_t weight_ = 0;
  std::uint32_t attempt_ = 0;
  Instant resume_at_ = kNever;
  Backoff backoff_ = kResendBackoff;
  bool heard_ = true;
  LagMeter lag_{context_};
};

}  // namespace ferry
