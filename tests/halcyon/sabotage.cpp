// Linked between Halcyon and ferry, to make one thing go wrong at an exact point of the program.
//
// SABOTAGE="RANK CALL N ACTION": at that rank's Nth call of ferry_CALL,
//   kill-rank, kill-node  dies before making the call;
//   kill-rank then-all    the same, and once its successor is in the pool, all the other ranks die too;
//   mount FOLDER          puts FOLDER.disk in the place of FOLDER before making the call;
//   lose, double, nudge   (accumulate) drops it, repeats it, or changes one element;
//   time-out              (accumulate) refuses it once, and then accepts it with FERRY_ERR_TIMEOUT;
//   shorten               (tasks_begin) makes a pool of one task;
//   zero                  (allreduce) gives zeros;
//   lag                   (tasks_end) makes the next get take 11 s, and fails any later get before a barrier;
//   lag spoil             the same, after a change to the last element of this rank's part of the output.
// A RANK of -1 means every rank. Newcomers are spared.
#include <ferry.h>
#include <signal.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <sstream>
#include <string>
#include <string_view>
#include <utility>

namespace {

struct Plan {
  Plan() { std::istringstream(std::getenv("SABOTAGE")) >> rank >> call >> countdown >> action >> folder; }
  int rank = -1, countdown = 0;
  std::string call, action, folder;
} plan;

ferry_segment last_segment;  // It has a word on each rank, of which Halcyon uses the first.

int slow_gets = -1;  // Counts them once the rank lags.
ferry_address last_of_output;

std::string_view action_for(std::string_view call) {
  if (call != plan.call || (plan.rank != -1 && ferry_rank() != plan.rank) || --plan.countdown != 0) return "";
  std::puts("sabotaged");
  std::fflush(stdout);
  if (plan.action == "kill-rank") kill(getpid(), SIGKILL);
  if (plan.action == "kill-node") kill(0, SIGKILL);  // A node is a process group.
  if (plan.action == "mount") {
    std::filesystem::rename(plan.folder, plan.folder + ".bare");
    std::filesystem::rename(plan.folder + ".disk", plan.folder);
  }
  return plan.action;
}

}  // namespace

#define WRAP(call, parameters, arguments)                  \
  extern "C" ferry_status __real_ferry_##call parameters;  \
  extern "C" ferry_status __wrap_ferry_##call parameters { \
    action_for(#call);                                     \
    return __real_ferry_##call arguments;                  \
  }

WRAP(put, (ferry_address to, const void* from, size_t bytes, ferry_request* request), (to, from, bytes, request))
WRAP(fill, (ferry_address to, size_t bytes, ferry_type type, const void* value, ferry_request* request),
     (to, bytes, type, value, request))
WRAP(seal_firmly, (ferry_segment segment), (segment))
WRAP(save, (ferry_segment segment, const char* path), (segment, path))
WRAP(save_all, (const ferry_segment* segments, int count, const void* state, size_t bytes, const char* path),
     (segments, count, state, bytes, path))
WRAP(finalize, (), ())

extern "C" decltype(ferry_alloc) __real_ferry_alloc;
extern "C" ferry_status __wrap_ferry_alloc(size_t bytes, const ferry_alloc_options* options, ferry_segment* segment) {
  action_for("alloc");
  const ferry_status status = __real_ferry_alloc(bytes, options, segment);
  last_segment = *segment;
  if (options->sums == FERRY_SUMS_EXACT) last_of_output = {*segment, ferry_rank(), bytes - sizeof(double)};
  return status;
}

extern "C" decltype(ferry_tasks_end) __real_ferry_tasks_end;
extern "C" ferry_status __wrap_ferry_tasks_end(ferry_tasks pool) {
  const bool lags = action_for("tasks_end") == "lag";
  const ferry_status status = __real_ferry_tasks_end(pool);
  const double wrong = 0.25;
  if (lags && plan.folder == "spoil") __real_ferry_put(last_of_output, &wrong, sizeof wrong, nullptr), ferry_fence();
  if (lags) slow_gets = 0;
  return status;
}

extern "C" decltype(ferry_get) __real_ferry_get;
extern "C" ferry_status __wrap_ferry_get(void* to, ferry_address from, size_t bytes, ferry_request* request) {
  if (slow_gets >= 0 && slow_gets++ > 0) return FERRY_ERR_ARGUMENT;
  if (slow_gets > 0) sleep(11);
  return __real_ferry_get(to, from, bytes, request);
}

extern "C" decltype(ferry_barrier) __real_ferry_barrier;
extern "C" ferry_status __wrap_ferry_barrier() {
  action_for("barrier");
  slow_gets = -1;
  return __real_ferry_barrier();
}

extern "C" decltype(ferry_admit) __real_ferry_admit;
extern "C" ferry_status __wrap_ferry_admit(const ferry_segment* segments, int count, const void* state, size_t bytes) {
  if (ferry_is_newcomer()) plan.call.clear(), last_segment = segments[count - 1];
  action_for("admit");
  return __real_ferry_admit(segments, count, state, bytes);
}

extern "C" decltype(ferry_allreduce) __real_ferry_allreduce;
extern "C" ferry_status __wrap_ferry_allreduce(void* values, size_t count, ferry_type type, ferry_reduction how) {
  const bool gives_zeros = action_for("allreduce") == "zero";
  const ferry_status status = __real_ferry_allreduce(values, count, type, how);
  if (gives_zeros) std::fill_n(static_cast<int64_t*>(values), count, 0);
  return status;
}

extern "C" decltype(ferry_tasks_begin) __real_ferry_tasks_begin;
extern "C" ferry_status __wrap_ferry_tasks_begin(int64_t count, const ferry_segment* outputs, int output_count,
                                                 ferry_tasks* pool) {
  return __real_ferry_tasks_begin(action_for("tasks_begin") == "shorten" ? 1 : count, outputs, output_count, pool);
}

extern "C" decltype(ferry_accumulate) __real_ferry_accumulate;
extern "C" ferry_status __wrap_ferry_accumulate(ferry_address to, const void* from, size_t bytes, ferry_type type,
                                                const void* scale, ferry_request* request) {
  static bool refused = false;
  const auto accumulate = [&] { return __real_ferry_accumulate(to, from, bytes, type, scale, request); };
  const std::string_view action = action_for("accumulate");
  if (action == "lose") return FERRY_OK;
  if (action == "double") accumulate();
  if (action == "nudge") static_cast<double*>(const_cast<void*>(from))[1234] += 1;
  if (action == "time-out") {
    refused = true;
    return FERRY_ERR_UNREACHABLE;
  }
  const ferry_status status = accumulate();
  return std::exchange(refused, false) && status == FERRY_OK ? FERRY_ERR_TIMEOUT : status;
}

// The victim makes the first claim, so it has tasks however it is scheduled.
extern "C" decltype(ferry_tasks_next) __real_ferry_tasks_next;
extern "C" ferry_status __wrap_ferry_tasks_next(ferry_tasks pool, int64_t* task) {
  static bool first = true;
  action_for("tasks_next");
  const bool all_die = plan.folder == "then-all";
  if (!std::exchange(first, false) || (plan.call != "accumulate" && !all_die))
    return __real_ferry_tasks_next(pool, task);
  const bool leads = all_die ? plan.call.empty() : ferry_rank() == plan.rank;
  const ferry_address flag{last_segment, ferry_size() - 1, 0};
  int64_t has_claimed = leads;
  while (!has_claimed && ferry_get(&has_claimed, flag, sizeof has_claimed, nullptr) != FERRY_ERR_EXPELLED) usleep(100);
  const ferry_status status = __real_ferry_tasks_next(pool, task);
  if (leads) __real_ferry_put(flag, &has_claimed, sizeof has_claimed, nullptr), ferry_fence();
  if (!leads && all_die) kill(getpid(), SIGKILL);
  return status;
}
