// The part of Stream that sends again what was refused or lost. It never repeats what may still be on its way.
#include "core/lane/stream.h"

namespace ferry {

// Each request that is dropped has a Retry of its own. That of an earlier sending says nothing about a later one.
void Stream::on_retry(NodeId from, const wire::Retry& retry) {
  if (!is_current(from, retry.epoch)) return;
  heard_ = true;
  if (retry.sequence == 0) {
    if (const auto get = std::ranges::find(gets_, retry.tag, &Request::tag); get != gets_.end()) take_back_get(get);
  } else if (retry.attempt == attempt_ || retry.sequence < attempt_from_) {
    if (retry.sequence > acked_ && retry.sequence <= sent()) take_back_writes(retry.sequence);
  }
}

void Stream::on_reset(NodeId node) {
  if (node == placement_.mirror) settle_witnessed_gets();
  if (node != placement_.primary) return;
  if (sent() > acked_) take_back_writes(acked_ + 1);
  while (!gets_.empty()) take_back_get(gets_.begin());
}

// A primary takes writes only in order, so all that follow the first are dropped with it.
void Stream::take_back_writes(std::uint64_t first) {
  ++attempt_;
  attempt_from_ = first;
  context_.inbox.retries += 1;
  while (sent() >= first) write_throttle_.on_refused((--unsent_)->work.weight());
  if (write_throttle_.is_empty()) pause();
}

void Stream::take_back_get(Requests::iterator get) {
  context_.inbox.retries += 1;
  get_throttle_.on_refused(get->reply_weight());
  unsent_gets_.splice(unsent_gets_.end(), gets_, get);
  if (get_throttle_.is_empty()) pause();
}

// For when no answer is due, which would set the pace.
void Stream::pause() {
  if (can_send()) resume_at_ = context_.set_alarm(backoff_.after(context_.outbox.now()));
}

// Whatever was on its way is for another primary, or for one that did not serve.
void Stream::start_over() {
  ++attempt_;
  attempt_from_ = 0;
  context_.inbox.retries += is_waiting();
  unsent_ = writes_.begin();
  unsent_gets_.splice(unsent_gets_.begin(), gets_);
  write_throttle_ = get_throttle_ = {};
  backoff_.reset();
  resume();
}

void Stream::resume() {
  resume_at_ = kNever;
  pump();
}

// While writes are held, neither they nor the gets that follow them are answered. So the throttles would never open
// for the other gets.
void Stream::send_unsent() {
  if (!can_send()) return;
  const auto may_send = [this](const Throttle& throttle) { return throttle.has_room() || placement_.holds_writes; };
  while (unsent_ != writes_.end() && may_send(write_throttle_)) {
    write_throttle_.on_sent(unsent_->work.weight());
    transmit(*unsent_++);
  }
  while (!unsent_gets_.empty() && unsent_gets_.front().sequence <= sent() && may_send(get_throttle_)) {
    gets_.splice(gets_.end(), unsent_gets_, unsent_gets_.begin());
    get_throttle_.on_sent(gets_.back().reply_weight());
    transmit(gets_.back());
  }
}

}  // namespace ferry
