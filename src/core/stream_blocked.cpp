// The part of Stream that deals with requests which a primary has put off.
#include <utility>

#include "core/stream.h"

namespace ferry {

bool Stream::Request::shares_rank_with(const Request& other) const {
  return carries(other.work.seat) ||
         std::ranges::any_of(other.riders, [this](const Work& rider) { return carries(rider.seat); });
}

// A write follows every earlier write of its rank, and a get only those to the bytes that it reads.
bool Stream::follows_blocked_write(const Request& request) const {
  const bool is_get = request.work.action.verb == Verb::get;
  const ByteRange range = range_of(request.work.action, request.work.payload);
  return std::ranges::any_of(aside_, [&](const Request& earlier) {
    if (earlier.work.action.verb == Verb::get || !earlier.shares_rank_with(request)) return false;
    return !is_get || range.overlaps(range_of(earlier.work.action, earlier.work.payload));
  });
}

// A get may be answered late, but never before the writes that it must see, so it goes to the end of the queue.
void Stream::put_off(Requests& list, Requests::iterator request, std::int64_t reason) {
  const bool is_get = request->work.action.verb == Verb::get;
  Requests& next = reason == kBlocked ? aside_ : is_get ? ready_ : returned_;
  next.splice(next.end(), list, request);
  if (!is_get) put_off_until_ = numbered_;
  if (reason != kBlocked) return;
  request->was_blocked = true;
  if (retry_blocked_at_ == kNever)
    retry_blocked_at_ = context_.set_alarm(blocked_backoff_.after(context_.outbox.now()));
}

// Later writes of a blocked rank may be on their way back, and must be in the queue before their elders join it.
void Stream::retry_blocked() {
  if (is_returning()) {
    retry_blocked_at_ = blocked_backoff_.after(context_.outbox.now());
    return;
  }
  retry_blocked_at_ = kNever;
  ready_.splice(ready_.begin(), aside_);
  release_held();  // What they waited for may have been dropped.
  pump();
}

// All the rank's writes from its first blocked one on are dropped, so what it leaves behind is still in order.
void Stream::drop_blocked_writes(std::uint32_t seat) {
  const auto is_its_write = [seat](const Request& request) {
    return request.work.action.verb != Verb::get && request.carries(seat);
  };
  if (is_returning() || std::ranges::none_of(aside_, is_its_write)) return;
  for (Requests* list : {&aside_, &ready_, &held_})
    for (auto at = list->begin(); at != list->end();) {
      const auto request = at++;
      if (is_its_write(*request)) drop_from(*list, request, seat);
    }
}

// A merged sum is added up again from the terms of the other ranks.
void Stream::drop_from(Requests& list, Requests::iterator request, std::uint32_t seat) {
  std::vector<Work> terms = std::exchange(request->riders, {});
  std::ranges::copy(std::exchange(request->unmerged, {}).bytes(), request->work.payload.begin());
  terms.insert(terms.begin(), request->work);
  request->warning = FERRY_OK;
  bool has_leader = false;
  for (const Work& term : terms) {
    if (term.seat == seat)
      context_.finish(term, {0, FERRY_ERR_UNREACHABLE});
    else if (std::exchange(has_leader, true))
      add_rider(*request, term);
    else
      request->work = term;
  }
  if (!has_leader) list.erase(request);
}

}  // namespace ferry
