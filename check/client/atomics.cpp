// Counters, swaps and mutexes.
#include "load.h"
#include "still.h"

namespace check {

ferry_status complete(Worker& worker, const char* op, Json arguments, const IssueAtomic& issue) {
  arguments["steps"] = true;
  const Call call(op, arguments);
  Word old = -1;
  ferry_request request{};
  const bool blocking = worker.one_in(2);
  ferry_status status = recorded("issue", Json::object(), [&] { return issue(&old, blocking ? nullptr : &request); });
  if (blocking && status == FERRY_ERR_TIMEOUT)
    status = recorded("resume", Json::object(), [&] { return ferry_resume(&request); });
  if (request.id != 0) status = finish(request);
  return call.returned(status, {{"old", old}});
}

namespace {

Json describe(const Segment& segment, int target) { return {{"segment", segment.name}, {"target", target}}; }

// Increments a word with a plain get and put. It is on another rank than its mutex, and only unlocking fences it.
// Returns false if it gave up on the lock.
template <class Linger>
bool increment(Worker& worker, const Segment& segment, int target, std::chrono::nanoseconds keep, Linger linger,
               bool only_tries = false) {
  const ferry_address mutex = Memory::at(segment, target, Slot::mutex);
  const ferry_address guarded = Memory::at(segment, opposite(target), Slot::guarded);
  ferry_status locked;
  int taken = 1;
  Json arguments = describe(segment, target);
  if (only_tries) arguments["only_tries"] = true;
  do {
    const Call lock("lock", arguments);
    locked = only_tries ? ferry_try_lock(mutex, &taken) : ferry_lock(mutex);
    // A try that has taken nothing must not pass for the beginning of a hold.
    lock.returned(locked, taken != 0 || locked == FERRY_ERR_EXPELLED ? Json::object() : Json{{"op", "try_lock"}});
  } while (timed_out(locked) && worker.one_in(2));
  if (!done(locked) || taken == 0) return !timed_out(locked);

  const Call section("section", {{"mutex", target},
                                 {"locked", locked == FERRY_ERR_RANKS_FAILED ? "taken over" : "free"},
                                 {"keep", keep.count()},
                                 {"steps", true}});
  Word found = -1;
  const Json where = describe(segment, guarded.rank);
  bool wrote = false;
  if (done(insist("get", where, [&] { return ferry_get(&found, guarded, sizeof found, nullptr); }))) {
    linger();
    const Word next = found + 1;
    ferry_status status;
    do status = recorded("put", where, [&] { return ferry_put(guarded, &next, sizeof next, nullptr); });
    while (status == FERRY_ERR_UNREACHABLE);
    wrote = status != FERRY_ERR_LOST;
  }
  const std::int64_t left = now_ns();
  const ferry_status unlocked = insist("unlock", Json::object(), [&] { return ferry_unlock(mutex); });
  section.returned(unlocked, {{"found", wrote ? Json(found) : Json()}, {"left", left}});
  return true;
}

// No other thread of the job uses this mutex, so every try must take it.
void try_lone_mutex(const Segment& segment) {
  const ferry_address mutex = Memory::at(segment, opposite(ferry_rank()), Slot::lone_mutex);
  int taken = 0;
  const Call call("try_lock", describe(segment, mutex.rank));
  const ferry_status status = ferry_try_lock(mutex, &taken);
  call.returned(status, {{"lone", true}, {"taken", taken != 0}});
  if (taken != 0) insist("unlock", {{"lone", true}}, [&] { return ferry_unlock(mutex); });
}

}  // namespace

// A counter's low 32 bits count its updates, and the rest sums their random identities.
void use_counter(Worker& worker, const Segment& segment) {
  const int target = worker.one_in(2) ? 0 : worker.any_rank();
  const ferry_address at = Memory::at(segment, target, Slot::counter);
  Json arguments = describe(segment, target);
  const Word add = static_cast<Word>(worker.below(1 << 30)) << 32 | 1;
  arguments["add"] = add;
  Word expected = 0;
  const auto fetch_add = [&](Word* old, ferry_request* request) {
    return ferry_fetch_add(at, FERRY_INT64, add, old, request);
  };
  const auto compare_swap = [&](Word* old, ferry_request* request) {
    const auto value = static_cast<Word>(static_cast<std::uint64_t>(expected) + add);
    return ferry_compare_swap(at, FERRY_INT64, expected, value, old, request);
  };
  if (!worker.one_in(3)) return void(complete(worker, "count", arguments, fetch_add));
  const auto get = [&] { return ferry_get(&expected, at, sizeof expected, nullptr); };
  if (!done(recorded("get", describe(segment, target), get))) return;
  arguments["expected"] = expected;
  complete(worker, "count", arguments, compare_swap);
}

void read_counter(const Segment& segment, int target) {
  for (ferry_status status = FERRY_ERR_UNREACHABLE; timed_out(status);) {
    const Call call("count", describe(segment, target));
    Word value = -1;
    status = ferry_get(&value, Memory::at(segment, target, Slot::counter), sizeof value, nullptr);
    call.returned(status, {{"old", value}});
  }
}

void use_swap(Worker& worker, const Segment& segment, Word& serial) {
  const int target = worker.any_rank();
  const Word value = ++serial << 20 | ferry_rank();
  Json arguments = describe(segment, target);
  arguments["value"] = value;
  complete(worker, "swap", arguments, [&](Word* old, ferry_request* request) {
    return ferry_swap(Memory::at(segment, target, Slot::swapped), FERRY_INT64, value, old, request);
  });
}

void use_mutex(Worker& worker, const Segment& segment) {
  const auto step = [&] {
    increment(worker, segment, worker.one_in(2) ? 0 : ferry_size() - 1, {}, [&] { worker.nap(2000); });
  };
  // A thread that gives up and exits cannot clear up in its next lock.
  worker.one_in(2) ? step() : std::jthread(step).join();
}

void try_mutex(Worker& worker, const Segment& segment) {
  const int target = worker.one_in(2) ? 0 : std::min(1, ferry_size() - 1);
  increment(worker, segment, target, {}, [&] { worker.nap(2000); }, true);
  if (worker.one_in(2)) try_lone_mutex(segment);
}

// It never returns if a lock that gave up has left one of them held.
void prove_mutexes_free(Worker& worker, const Segment& segment) {
  for (const int target : {0, ferry_size() - 1, std::min(1, ferry_size() - 1)})
    while (!increment(worker, segment, target, {}, [] {})) continue;
}

// A third mutex is kept for so long that the others' locks must give up.
void keep_mutex(Worker& worker, const Segment& segment, std::chrono::milliseconds keep, std::stop_token stop) {
  if (ferry_size() < 3) return;
  increment(worker, segment, 1, keep, [&] {
    const auto until = std::chrono::steady_clock::now() + keep;
    while (!stop.stop_requested() && !is_still() && std::chrono::steady_clock::now() < until) worker.nap(20'000);
  });
}

}  // namespace check
