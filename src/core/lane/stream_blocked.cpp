// The part of Stream that deals with requests which a primary has put off.
#include <utility>

#include "base/debug/check.h"
#include "core/lane/stream.h"

namespace ferry {

// A write waits for every earlier write of its rank, and a get only for those to the bytes that it reads. A single
// row that spans the whole of a blocked one would be blocked too, and is not sent in vain; unless a write of its rank
// is under way, which might come back and must then be ahead of it. That saving is worth only a bounded search.
bool Stream::must_wait_aside(const Request& request) const {
  const ByteRange range = range_of(request.work.action, request.work.payload);
  const auto must_follow = [&](const Work& work) {
    const auto earlier = writes_aside_.find(work.local_rank);
    if (earlier == writes_aside_.end()) return false;
    return work.action.verb != Verb::get || std::ranges::any_of(earlier->second, [&](const ByteRange& write) {
             return range.overlaps(write) && touches(request.work.action, request.work.payload, write);
           });
  };
  if (must_follow(request.work) || std::ranges::any_of(request.merged, must_follow)) return true;
  return request.merged.empty() && request.work.action.runs == 0 && writes_.size() <= kLookBack &&
         std::ranges::any_of(blocked_, [&](const ByteRange& blocked) { return range.contains(blocked); }) &&
         std::ranges::none_of(writes_, [&](const Request& sent) { return sent.carries(request.work.local_rank); });
}

void Stream::note_aside(Requests::iterator first) {
  for (; first != aside_.end(); ++first) {
    const Request& request = *first;
    const ByteRange range = range_of(request.work.action, request.work.payload);
    if (request.work.action.verb != Verb::get) writes_aside_[request.work.local_rank].push_back(range);
    if (request.was_blocked && blocked_.size() < kLookBack) blocked_.push_back(range);
  }
}

// A sum is taken apart first, since perhaps not all of its ranks have to wait.
void Stream::set_next_aside() {
  if (unmerge(ready_, ready_.begin())) return;
  ready_.front().was_blocked = false;
  aside_.splice(aside_.end(), ready_, ready_.begin());
  note_aside(std::prev(aside_.end()));
  release_held();  // Another rank's sum must not go on gathering behind one that is not on its way.
}

// Makes each term of a merged sum a request of its own again. Returns whether there was more than one.
bool Stream::unmerge(Requests& list, Requests::iterator sum) {
  if (sum->work.action.verb == Verb::get || sum->merged.empty()) return false;
  sum->work.unpack(context_.scratch.get());
  std::ranges::copy(sum->unmerged.bytes(), sum->work.payload.begin());
  sum->unmerged = {};
  const auto after = std::next(sum);
  for (const Work& joined : std::exchange(sum->merged, {})) list.insert(after, Request{joined});
  return true;
}

// A get may be answered late, but never before the writes that it must see, so it goes to the end of the queue.
void Stream::put_off(Requests& list, Requests::iterator request, std::int64_t reason) {
  FERRY_CHECK(is_put_off(reason));
  const bool is_get = request->work.action.verb == Verb::get;
  Requests& if_only_behind = is_get ? ready_ : returned_;
  Requests& next = reason == kBlocked ? aside_ : if_only_behind;
  next.splice(next.end(), list, request);
  if (!is_get) put_off_until_ = numbered_;
  if (reason != kBlocked) return;
  request->was_blocked = is_blocked_ = true;
  unmerge(aside_, request);
  note_aside(request);
  if (retry_blocked_at_ == kNever)
    retry_blocked_at_ = context_.set_alarm(blocked_backoff_.after(context_.outbox.now()));
}

// Later writes of a blocked rank may be on their way back, and must be in the queue before their elders join it.
// Blocked writes are tried one at a time. If a pass began before the last had ended, the queue might never move.
void Stream::retry_blocked() {
  if (is_returning() || is_retrying()) {
    retry_blocked_at_ = blocked_backoff_.after(context_.outbox.now());
    return;
  }
  retry_blocked_at_ = kNever;
  ready_.splice(ready_.begin(), aside_);
  writes_aside_.clear();
  blocked_.clear();
  pump();
}

// All the rank's writes from its first blocked one on are dropped, so what it leaves behind is still in order.
void Stream::drop_blocked_writes(std::uint32_t local_rank) {
  const auto is_its_write = [local_rank](const Request& request) {
    return request.work.action.verb != Verb::get && request.carries(local_rank);
  };
  if (is_returning() || aside_.empty() || writes_aside_.erase(local_rank) == 0) return;
  ready_.splice(ready_.end(), held_);  // The terms of a sum are not each the latest op of their rank.
  for (Requests* list : {&aside_, &ready_})
    for (auto request = list->begin(); request != list->end();) {
      if (is_its_write(*request)) unmerge(*list, request);
      const auto next = std::next(request);
      if (is_its_write(*request)) finish(*list, request, {0, FERRY_ERR_UNREACHABLE});
      request = next;
    }
  pump();
}

}  // namespace ferry
