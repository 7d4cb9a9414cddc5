#include "lib/api/watched.h"

#include <cstdio>
#include <thread>

#include "lib/api/for_bindings.h"
#include "lib/tasks/unheard.h"

namespace ferry {
namespace {

enum class Caller { may_not_look, raises, insists };
[[gnu::tls_model("initial-exec")]] constinit thread_local Caller caller = Caller::may_not_look;

constexpr Duration kNap = 10ms;  // A refusal for lack of memory comes at once.

template <auto call>
struct Unwatched;
template <class... Arguments, Status (*call)(Arguments...)>
struct Unwatched<call> {
  static Status twin(Arguments... arguments) {
    const Caller before = std::exchange(caller, Caller::raises);
    const Status status = call(arguments...);
    caller = before;
    return status;
  }
};

// A repair can fill the link to memory that has no part in it, though every node answers its pings. The repair
// may have ended just before the timeout.
bool may_be_crowded_out(const NodeMemory& memory, ShardId shard) {
  const ShardEntry& entry = memory.entry(shard);
  const bool has_met_repair = Deadline::has_seen_risk() || memory.header().shards_at_risk.get() != 0;
  if (!has_met_repair || (entry.awaits_holder && entry.mirror == kNoNode)) return false;
  for (std::uint32_t node = 0; node < memory.shape().nodes; ++node)
    if (memory.entry(NodeId{node}).silent) return false;
  return true;
}

bool timeout_ends_task_call(const Attachment& attachment) {
  return Deadline::last_delay() == Delay::silence && attachment.settings().timeout_binds_tasks &&
         !may_be_crowded_out(attachment.memory(), Deadline::last_awaited());
}

// A rank that has only given up a wait still has its agent, and may be the last to read the job's memory.
bool is_out_of_job(const Attachment& attachment) {
  if (attachment.has_left() && !attachment.may_only_read()) return true;
  const NodeHeader& header = attachment.memory().header();
  return (attachment.has_lost_agent() && header.expelled) || header.is_given_up;
}

// It waits for as long as it takes, since all ranks may be in the same plight, and have all the memory.
// Between two tries, another thread may end the pool or its watch.
bool make_mark_outlive_rank(Client& client) {
  Ledger::Announcement announcement;
  const auto announce = [&] { return client.pool->announce_mark(announcement); };
  const Instant quiet_until = Clock::now() + time_to_answer(client.attachment.settings());
  while (client.watch.record(announce) != FERRY_OK && !announcement.is_logged) {
    if (is_out_of_job(client.attachment)) return false;  // Otherwise the note has come before any last word is read.
    if (client.watch.has_pledged()) break;
    char reason[400];
    std::snprintf(reason, sizeof reason, "%.340s; its pool cannot be told of that yet", ferry_last_error());
    if (Clock::now() >= quiet_until) say_still_waiting(client.attachment, reason);
  }
  client.rma.requests.abandon(announcement.swap.request);
  return true;
}

}  // namespace

bool Repeats::is_wanted() const {
  if (caller == Caller::raises) return false;
  const Watch& watch = the_client->watch;
  const Delay delay = Deadline::last_delay();
  if (caller == Caller::insists)
    return scope_ != in_a_task || watch.is_pool_open() || delay == Delay::queue ||
           (delay == Delay::silence && may_be_crowded_out(the_client->attachment.memory(), Deadline::last_awaited()));
  if (scope_ == always) return watch.is_on() || !watch.is_pool_open();
  if (timeout_ends_task_call(the_client->attachment)) return false;
  return watch.is_on() && watch.failure() == FERRY_OK && Pool::thread_has_task();
}

// No attempt is silent for more than two timeouts. The rest of it was progress, or this process was itself stopped.
bool Repeats::go_on(Status status) {
  if (!is_wanted()) return false;
  const Settings& settings = the_client->attachment.settings();
  const Instant now = Clock::now();
  if (!std::exchange(has_begun_, true) || Deadline::last_delay() == Delay::queue) last_ = now, waited_ = {};
  waited_ += std::min(now - std::exchange(last_, now), 2 * settings.timeout + kNap);
  if (status == FERRY_ERR_NO_MEMORY && waited_ >= settings.timeout) return false;
  if (waited_ >= settings.longest_wait || Deadline::last_delay() == Delay::given_up)
    return add_to_report("ferry gave up after FERRY_GIVE_UP"), false;
  say_still_waiting(the_client->attachment, ferry_last_error());
  std::this_thread::sleep_for(kNap);
  return true;
}

void begin_to_watch() {
  if (the_client->attachment.settings().timeout_binds_tasks) the_client->watch.want_pledge(), pledge_last_word();
}

// While the ledger is silent, this takes only a small part of the rank's time.
void pledge_last_word() {
  if (caller != Caller::may_not_look || is_failing || the_client == nullptr || the_client->attachment.is_expelled())
    return;
  const Duration patience = time_to_answer(the_client->attachment.settings());
  the_client->watch.pledge(8 * patience, [&] {
    Deadline::begin_call();
    Deadline::cut_short(patience);
    return the_client->pool->record_pledge();
  });
  explain(FERRY_OK, "");
}

// A caller that raises or insists never goes on after an error, and FERRY_ERR_TASK is the pool's own word.
Status mark_rank(const char* call, Status failure) {
  if (caller != Caller::may_not_look || failure == FERRY_ERR_TASK) return failure;
  if (is_failing || the_client == nullptr || !the_client->watch.is_on()) return failure;
  if (failure == FERRY_ERR_EXPELLED && is_out_of_job(the_client->attachment)) return end_unheard(), failure;
  the_client->watch.mark(call, failure);
  if (timeout_ends_task_call(the_client->attachment))
    add_to_report("set FERRY_GIVE_UP for tasks to wait longer than FERRY_TIMEOUT");
  if (!make_mark_outlive_rank(*the_client)) end_unheard();
  explain(FERRY_OK, "");  // A timeout on the way explains no later error.
  add_to_report("until its loop is over, that fails the open pool");
  add_to_report(kHowToUnwatch);
  return failure;
}

}  // namespace ferry

using namespace ferry;

void ferry_insist(int on) { caller = on != 0 ? Caller::insists : Caller::may_not_look; }

int ferry_was_only_queued() { return static_cast<int>(Deadline::last_delay() == Delay::queue); }

int ferry_has_given_up() { return static_cast<int>(Deadline::last_delay() == Delay::given_up); }

void ferry_await_expulsions(int on) { awaits_expulsions = on != 0; }

ferry_status ferry_settle() {
  return in_job("a write", [](Client& client) { return client.settle(); });
}

void* ferry_unwatched(const char* name) {
#define FERRY_TWIN(call) \
  if (std::string_view(name) == #call) return reinterpret_cast<void*>(Unwatched<ferry_##call>::twin)
  FERRY_TWIN(fill);
  FERRY_TWIN(put_strided);
  FERRY_TWIN(get_strided);
  FERRY_TWIN(accumulate_strided);
  FERRY_TWIN(put_vector);
  FERRY_TWIN(get_vector);
  FERRY_TWIN(accumulate_vector);
  FERRY_TWIN(combine_strided);
  FERRY_TWIN(combine_vector);
  FERRY_TWIN(gather);
  FERRY_TWIN(scatter);
  FERRY_TWIN(scatter_accumulate);
  FERRY_TWIN(scatter_combine);
  FERRY_TWIN(scatter_rows);
  FERRY_TWIN(fetch_add);
  FERRY_TWIN(swap);
  FERRY_TWIN(compare_swap);
  FERRY_TWIN(lock);
  FERRY_TWIN(unlock);
  FERRY_TWIN(try_lock);
  FERRY_TWIN(put_signal_strided);
  FERRY_TWIN(wait_until);
  FERRY_TWIN(wait_any);
  FERRY_TWIN(wait_all);
  FERRY_TWIN(wait);
  FERRY_TWIN(test);
  FERRY_TWIN(abandon);
  FERRY_TWIN(flush);
  FERRY_TWIN(fence);
  FERRY_TWIN(access_begin);
  FERRY_TWIN(access_end);
  FERRY_TWIN(pointer);
  FERRY_TWIN(buffer_alloc);
  FERRY_TWIN(saved_read);
  FERRY_TWIN(tasks_begin);
  FERRY_TWIN(tasks_next);
  FERRY_TWIN(tasks_end);
#undef FERRY_TWIN
  return nullptr;
}
