#include "pools.h"

#include <thread>

#include "rest.h"
#include "signals.h"
#include "watch_permit.h"

namespace check {
namespace {

constexpr int kColumns = 8, kDigits = 12, kMostTasks = kColumns * kDigits, kPoolsPerSegment = 6;
constexpr std::size_t kBlockWords = 8192, kLargeWords = 35'000, kSmallWords = 5 * kColumns;

std::vector<int> live_ranks() {
  std::vector<int> live;
  for (int rank = 0; rank < ferry_size(); ++rank)
    if (!ferry_rank_failed(rank)) live.push_back(rank);
  return live;
}

}  // namespace

Json Pools::describe(const Sum& sum) const {
  return {{"segment", "pooled"}, {"pool", pool_}, {"block", sum.name}, {"target", sum.target}};
}

bool Pools::allocate() {
  const std::vector<int> live = live_ranks();
  const int count = static_cast<int>(live.size());
  ferry_segment *const exact = &outputs_[0], *const serial = &outputs_[1];
  const ferry_alloc_options options{.size = sizeof options, .sums = FERRY_SUMS_EXACT};
  collective_("alloc", [&](Json&) { return ferry_alloc(3 * kBlockWords * sizeof(Word), &options, exact); });
  collective_("alloc", [&](Json&) { return ferry_alloc((kLargeWords + kSmallWords) * sizeof(Word), nullptr, serial); });
  if (exact->id == 0 || serial->id == 0 || live != live_ranks()) {
    release();
    return false;
  }
  const auto any = [&](int salt) { return live[mix(mix(pool_) + salt) % live.size()]; };
  sums_ = {{"int64", exact, Update::add_int64, 0, kBlockWords, any(0), 2, 0},
           {"exact", exact, Update::add_exact, kBlockWords, kBlockWords, any(1)},
           {"two-pieces", serial, Update::add_double, 0, kLargeWords, any(2), 7, 0},
           {"serial", serial, Update::add_double, kLargeWords, kSmallWords, any(3)}};
  for (int i = 0; i < count; ++i)
    sums_.insert(sums_.begin(),
                 {"cold", exact, Update::add_exact, 2 * kBlockWords, 8 * kSmallWords, live[i], count, i});
  for (Sum& sum : sums_) sum.before.resize(sum.words);
  return true;
}

void Pools::release() {
  for (ferry_segment& output : outputs_) {
    if (output.id != 0) collective_("free", [&](Json&) { return ferry_free(output); });
    output = {};
  }
  sums_.clear();
}

void Pools::add(const Sum& sum, std::int64_t task, Word term) const {
  std::vector<Word> words(sum.words, encode(sum.update, 0));
  for (std::size_t i = task % kColumns; i < words.size(); i += kColumns)
    words[i] = encode(sum.update, term << 4 * (task / kColumns));
  const ferry_type type = sum.update == Update::add_int64 ? FERRY_INT64 : FERRY_DOUBLE;
  const std::size_t bytes = words.size() * sizeof(Word), half = bytes / 2;
  const ferry_shape rows{2, {half, 2}, {0, half}, {0, half}};
  const ferry_piece halves[] = {{&words[words.size() / 2], half, half}, {words.data(), 0, half}};
  const auto accumulate = [&] {
    if (task % 5 == 1) return ferry_accumulate_strided(sum.address(), words.data(), &rows, type, nullptr, nullptr);
    if (task % 5 == 2) return ferry_accumulate_vector(sum.address(), halves, 2, type, nullptr, nullptr);
    return ferry_accumulate(sum.address(), words.data(), bytes, type, nullptr, nullptr);
  };
  Json arguments = describe(sum);
  arguments["task"] = task;
  arguments["watched"] = watched_;
  while (recorded("task_add", arguments, accumulate) == FERRY_ERR_UNREACHABLE) continue;
}

// Hundreds of accumulates, to hot blocks and cold ones in turn, which come to nothing only if each counts once.
void Pools::add_and_take_back(std::int64_t task) const {
  constexpr int kTurns = 100;
  for (int turn = 0; turn <= kTurns; ++turn)
    for (const Sum& sum : sums_)
      if (task % sum.every == sum.from && sum.name != "two-pieces") add(sum, task, turn < kTurns ? 1 : -kTurns);
}

// False if a watched get has failed. It is not made again.
bool Pools::get_input(Worker& worker, int thread, std::int64_t task) const {
  const int target = worker.any_rank();
  const Json arguments = {{"segment", input_.name}, {"target", target}, {"pool", pool_},
                          {"thread", thread},       {"task", task},     {"watched", watched_}};
  Word word;
  const auto get = [&] { return ferry_get(&word, Memory::at(input_, target, Slot::swapped), sizeof word, nullptr); };
  if (watched_) return done(recorded("task_get", arguments, get));
  insist("task_get", arguments, get);
  return true;
}

void Pools::get_input_in_vain() const {
  std::jthread([&] {
    Word word;
    const ferry_address end{input_.handle, ferry_rank(), input_.bytes};
    recorded("get", {{"expect", "BOUNDS"}}, [&] { return ferry_get(&word, end, sizeof word, nullptr); });
  }).join();
}

// A run that has missed its input goes on with wrong terms, as a program would that looks at no status.
void Pools::run_task(Worker& worker, int thread, std::int64_t task, std::size_t steps, std::size_t pace_us) const {
  if (plot_ == Plot::long_task && task < kColumns && task % 2 == 0) add_and_take_back(task);
  const bool gets = !exists(only_sums_);
  Word error = task == stray_task_;
  if (error != 0) get_input_in_vain();
  for (const Sum& sum : std::span(sums_).first(steps)) {
    if (task % sum.every != sum.from) continue;
    if (error == 0 && gets && worker.one_in(3) && !get_input(worker, thread, task)) error = 1;
    // Terms that follow each other at once are likely to merge. No set of these adds up to nothing.
    for (const Word term : sum.name == "cold" ? std::vector<Word>{4, -2, -1} : std::vector<Word>{1})
      add(sum, task, term + error);
    if (!watched_ && task % 4 == 3 && sum.name == "exact") recorded("fence", Json::object(), ferry_fence);
    worker.nap(pace_us / 8);
  }
}

std::optional<Call> Pools::work(ferry_tasks pool, int thread, int life, bool leaves, std::size_t pace_us) const {
  Worker worker(mix(mix(seed_ + pool_) + ferry_rank()) + thread + life);
  const Json who = {{"pool", pool_}, {"thread", thread}};
  const auto give_back = [&] { recorded("give_back", who, [&] { return ferry_tasks_give_back(pool); }); };
  for (;;) {
    std::int64_t task = -1;
    const Call call("tasks_next", who);
    const ferry_status status = ferry_tasks_next(pool, &task);
    call.returned(status, {{"task", task}});
    if (timed_out(status)) continue;
    if (status != FERRY_OK) give_back();
    if (task < 0) return {};
    if (plot_ == Plot::all_stop && worker.one_in(2)) recorded("stop", who, [&] { return ferry_tasks_stop(pool); });

    const bool quits = leaves && worker.one_in(2);
    const bool unfinished = quits || worker.one_in(40) || (plot_ == Plot::hopeless && task == 0);
    run_task(worker, thread, task, unfinished ? worker.below(sums_.size() + 1) : sums_.size(), pace_us);
    if (quits) {
      note("left", who);
      return {};
    }
    if (unfinished && thread == 1 && worker.one_in(2)) return Call("give_back", who);
    if (unfinished) give_back();
  }
}

void Pools::work_in_new_threads(ferry_tasks pool, std::size_t pace_us) const {
  for (int life = 0;; ++life) {
    std::optional<Call> exit;
    std::jthread([&] { exit = work(pool, 1, life, false, pace_us); }).join();
    if (!exit) return;
    exit->returned(FERRY_OK);
  }
}

void Pools::read(Sum& sum) {
  std::vector<Word> words(sum.words);
  Json arguments = describe(sum);
  arguments["every"] = sum.every;
  arguments["first_task"] = sum.from;
  for (;;) {
    const Call call("pool_read", arguments);
    const ferry_status status = ferry_get(words.data(), sum.address(), words.size() * sizeof(Word), nullptr);
    if (!done(status)) {
      if (timed_out(call.returned(status))) continue;
      return;
    }
    // For each task, how often it counted in the word where that is least, and in the one where it is most.
    std::string least(kMostTasks, '9'), most(kMostTasks, '0');
    int invalid = 0;
    for (std::size_t i = 0; i < words.size(); ++i) {
      words[i] = decode(sum.update, words[i]);
      const Word gained = words[i] - sum.before[i];
      invalid += gained >> 4 * kDigits != 0;
      for (int digit = 0; digit < kDigits; ++digit) {
        const std::size_t task = digit * kColumns + i % kColumns;
        const char times = static_cast<char>('0' + std::min<Word>(9, gained >> 4 * digit & 15));
        least[task] = std::min(least[task], times);
        most[task] = std::max(most[task], times);
      }
    }
    call.returned(status, {{"least", least}, {"most", most}, {"invalid", invalid}});
    sum.before = std::move(words);
    return;
  }
}

void Pools::run_one(std::size_t pace_us) {
  if (sums_.empty() && !allocate()) return;
  const std::uint64_t dice = mix(mix(seed_) + ++pool_);
  const std::int64_t count = dice % (kMostTasks + 1);
  constexpr Plot kPlots[] = {Plot::all_stop, Plot::one_leaves, Plot::hopeless, Plot::long_task,
                             Plot::watched,  Plot::watched,    Plot::plain};
  const auto plot_of = [&](std::uint64_t roll) { return kPlots[std::min<std::uint64_t>(6, (roll >> 16) % 10)]; };
  plot_ = plot_of(dice);
  const bool leaves = plot_ == Plot::one_leaves && static_cast<int>((dice >> 32) % ferry_size()) == ferry_rank();
  std::optional<WatchPermit> permit;
  if (!watches_all_ && plot_ == Plot::watched) permit.emplace(only_sums_.parent_path(), pool_);
  watched_ = watches_all_ || (permit && permit->is_granted());
  let_waits_spare_pool(watched_ || plot_of(mix(mix(seed_) + pool_ + 1)) == Plot::watched);
  stray_task_ = watches_all_ && mix(dice) % 12 == 0 ? (mix(dice) >> 8) % (count + 1) : -1;
  std::optional<Rest> rest;
  if (watches_all_ && ((mix(dice) >> 32) % 4 != 0 || exists(only_sums_))) rest.emplace();

  ferry_tasks pool{};
  collective_("tasks_begin", [&](Json& results) {
    results = {{"pool", pool_}, {"count", count}, {"watched", watched_}};
    return ferry_tasks_begin(count, outputs_, 2, &pool);
  });
  if (pool.id == 0) {
    release();
    return;
  }
  if (!watched_) {
    ferry_tasks_unwatch(pool);
    const double zero = 0;
    recorded("accumulate", {{"expect", "STATE"}}, [&] {  // This thread has no task yet.
      return ferry_accumulate(sums_.front().address(), &zero, sizeof zero, FERRY_DOUBLE, nullptr, nullptr);
    });
  }
  {
    std::jthread second;
    if (!leaves) second = std::jthread([&] { work_in_new_threads(pool, pace_us); });
    work(pool, 0, 0, leaves, pace_us);
  }
  rest.reset();  // The loop is over, so no failure may count any more.
  ferry_tasks_report report{.size = sizeof report};
  ferry_tasks_progress(pool, &report);
  note("pool_report", {{"pool", pool_}, {"claimed", report.claimed}, {"repeated", report.repeated}});
  const ferry_status ended = collective_("tasks_end", [&](Json& results) {
    results["pool"] = pool_;
    return ferry_tasks_end(pool);
  });
  if (done(ended))
    for (Sum& sum : sums_) read(sum);
  if (!done(ended) || pool_ % kPoolsPerSegment == 0) release();
}

}  // namespace check
