// The frames around calls that a pool's loop may make without looking at their statuses. They repeat a call as ferry.h
// tells a program to, and mark the rank if it fails all the same (tasks/watch.h).
#pragma once

#include "lib/api/client.h"

namespace ferry {

// Decides whether one call is made again, and counts the time from its first failure.
class Repeats {
 public:
  // Who repeats it, as long as the rank's watch is not off.
  enum Scope : std::uint8_t {
    in_a_task,
    lock,    // The same, but if the caller insists, also outside a pool.
    always,  // A pool's own call.
  };
  explicit Repeats(Scope scope) : scope_(scope) {}

  // After an attempt that lacked memory or timed out. Takes a nap if it gives true.
  [[gnu::cold]] bool go_on(Status status);

 private:
  bool is_wanted() const;

  const Scope scope_;
  bool has_begun_ = false;
  Instant last_;  // These two are set once it has.
  Duration waited_;
};

// Passes on the final status of a call.
[[gnu::cold]] Status mark_rank(const char* call, Status failure);
// A rank whose errors must come in time pledges its last word with its first call of a pool that could mark it. In C
// that is ferry_tasks_begin, and a program that makes none, as in Python, owes nothing.
void begin_to_watch();
[[gnu::cold]] void pledge_last_word();
inline Status watched(const char* call, Status status) {
  if (!is_done(status)) return mark_rank(call, status);
  if (Watch::is_pledge_due()) pledge_last_word();
  return status;
}

template <class Issue>
Status outlasting_refusals(const char* call, Issue& issue, Repeats& repeats) {
  Status status;
  do status = in_job(call, issue);
  while ((status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY) && repeats.go_on(status));
  return status;
}

// For a call that may be refused for now, or be accepted and time out. Both take the Client.
template <class Issue, class Await>
Status issue_watched(const char* call, Issue issue, Await await, Repeats::Scope scope = Repeats::in_a_task) {
  Repeats repeats(scope);
  Status status = outlasting_refusals(call, issue, repeats);
  while (status == FERRY_ERR_TIMEOUT && repeats.go_on(status)) status = in_job(call, await);
  return watched(call, status);
}

// A write that has timed out is only waited for. This takes no warning from the next fence.
template <class Issue>
Status issue_watched(const char* call, Issue issue) {
  return issue_watched(call, issue, [](Client& client) { return client.settle(); });
}

inline bool may_only_read() { return !is_failing && the_client != nullptr && the_client->attachment.may_only_read(); }

// The frame around a get of a rank that may only read. The body must wait for its bytes.
template <class Body>
[[gnu::cold, gnu::noinline]] Status after_leaving(const char* call, ferry_segment handle, Body body) {
  Attachment::mark_thread_as_reading(true);
  const Status status = in_job(call, [&](Client& client) {
    if (const Segment* segment = client.segments.find(SegmentId{handle.id}); segment && segment->is_in_doubt)
      return explain(FERRY_ERR_EXPELLED, "this rank has left the job while the segment was being freed or unsealed");
    return body(client);
  });
  Attachment::mark_thread_as_reading(false);
  return status;
}

// For a call that only waits. Any status but a timeout is given just once, so a second try would hide it.
template <class Await>
Status await_watched(const char* call, Await await) {
  Repeats repeats(Repeats::in_a_task);
  Status status;
  do status = in_job(call, await);
  while (status == FERRY_ERR_TIMEOUT && repeats.go_on(status));
  return watched(call, status);
}

// The usual loop ends at the first error of a pool's own calls, and leaves its tasks undone.
template <class Body>
Status outlasting_timeouts(const char* call, Body body) {
  Repeats repeats(Repeats::always);
  Status status;
  do status = in_job(call, body);
  while ((status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_TIMEOUT) && repeats.go_on(status));
  return status;
}

}  // namespace ferry
