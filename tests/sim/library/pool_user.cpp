#include "sim/library/pool_user.h"

#include "core/view/zones.h"

namespace ferry::sim {
namespace {

constexpr std::uint32_t kMostAttempts = 3;  // As ferry.h says.
constexpr std::size_t kHalfRow = sizeof(PoolScript::Row) / 2;

std::int64_t to_word(std::int64_t value, ferry_type type) {
  return type == FERRY_DOUBLE ? std::bit_cast<std::int64_t>(double(value)) : value;
}

double from_word(std::int64_t word, ferry_type type) {
  return type == FERRY_DOUBLE ? std::bit_cast<double>(word) : double(word);
}

bool has_overflowed(const PoolRecord& pool) {
  return pool.script.overflow && pool.begun[pool.script.overflow->task] > 0;
}

}  // namespace

void PoolRecord::note_reserves(const View& view) {
  std::uint32_t living = 0;
  std::set<NodeId> homes;
  bool has_spare_node = view.has_ranks_apart() && !view.is_log_exposed();
  for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1})
    if (view.failed_at(rank) == 0) ++living, homes.insert(view.layout().home(rank));
  for (const ShardId shard : view.shards())
    has_spare_node &= !view.placement(shard).is_unprotected() && !is_huddled(view, view.placement(shard));
  if (living <= 1) failures_with_one_rank = view.failures();
  if (homes.size() <= 1) failures_with_one_node = view.failures();
  if (!has_spare_node) failures_without_spare_node = view.failures();
}

// ---- Calls, and their statuses ----

// Makes the call again for as long as ferry.h says to. Warnings become FERRY_OK.
template <class Call>
ferry_status PoolUser::call(const char* name, Call body, Retry retry) {
  threads_.note_call(name);
  ferry_status status;
  do {
    status = body();
  } while (status == FERRY_ERR_UNREACHABLE || (status == FERRY_ERR_TIMEOUT && retry == Retry::after_any_timeout));
  if (status != FERRY_OK && !threads_.is_run_over()) world_.trace("rank {} gets {}", rank_, ferry_last_error());
  record_.note_reserves(cluster_.view());
  world_.require(is_out() || has_cause(status), "rank {} got {}", rank_, status == FERRY_OK ? "" : ferry_last_error());
  expelled_ |= status == FERRY_ERR_EXPELLED;
  last_status_ = status;
  const bool is_done = status >= FERRY_ERR_TIMEOUT && status <= FERRY_ERR_RANKS_FAILED;
  return is_done ? FERRY_OK : status;
}

// If an error outranked a warning at a pool's end, ferry.h says that the next collective gives it, unless it is
// outranked there too.
template <class Call>
ferry_status PoolUser::collective(const char* name, Call body) {
  const ferry_status status = call(name, body);
  if (status == FERRY_OK && last_status_ != FERRY_ERR_RANKS_FAILED) is_owed_warning_ = false;
  return status;
}

// If no lane has the new pool's ledger, it has no shard of its own, or has been lost already.
std::set<Rank> PoolUser::find_ledger() const {
  std::set<Rank> unseen;
  for (const Rank host : ledger_hosts_) {
    const ShardId shard = shard_of(host, ShardKind::ledger);
    bool has_copy = false;
    for (const Machine& machine : cluster_.machines)
      for (const LaneThread& thread : machine.agents.back()->lanes)
        if (const Replica* copy = thread.lane ? thread.lane->copy_of(shard) : nullptr) {
          if (copy->segments().contains(SegmentId{pool_.id})) return {host};
          has_copy = true;
        }
    if (!has_copy && cluster_.view().has_mirrored(shard)) unseen.insert(host);
  }
  return unseen;
}

// A further shard counts only if this pool can have something there.
bool PoolUser::has_lost_memory() const {
  const bool has_sums_apart = std::ranges::any_of(script_.outputs, [](const PoolScript::Output& output) {
    return !output.options.unmirrored && output.options.sums != FERRY_SUMS_SERIAL;
  });
  return std::ranges::any_of(cluster_.processes, [&](const Process& owner) {
    const auto is_lost = [&](ShardKind kind) {
      const Placement shard = cluster_.view().placement(shard_of(owner.rank, kind));
      return shard.state == PlacementState::lost && (shard.epoch != 0 || kind == ShardKind::unmirrored);
    };
    return is_lost(ShardKind::general) || (is_lost(ShardKind::unmirrored) && script_.has_unmirrored_output()) ||
           (is_lost(ShardKind::sums) && has_sums_apart) ||
           (is_lost(ShardKind::ledger) && record_.ledger_hosts.value_or(ledger_hosts_).contains(owner.rank));
  });
}

bool PoolUser::has_cause(ferry_status status) const {
  const View& view = cluster_.view();
  switch (status) {
    case FERRY_OK:
    case FERRY_ERR_TIMEOUT:
    case FERRY_ERR_UNPROTECTED:
      return true;
    case FERRY_ERR_INEXACT:
      return has_overflowed(record_) || is_owed_warning_;
    case FERRY_ERR_RANKS_FAILED:
      return view.failures() > 0;
    case FERRY_ERR_NO_MEMORY:
      return !cluster_.config.memory.empty() || cluster_.has_been_short_of_memory;
    case FERRY_ERR_LOST:
      return has_lost_memory();
    case FERRY_ERR_EXPELLED:
      return !process_.agent().is_running();
    case FERRY_ERR_TASK:
      return record_.was_marked_without_loss || may_leave_tasks_undone();
    default:
      return false;
  }
}

// The job has gone on without this rank, and may have freed what it still uses.
bool PoolUser::is_out() const { return threads_.is_run_over() || has_failed(process_); }

// A rank that fails may have been handed a task that its program never saw, and each death may have met the same one.
// The ranks of a node that crashes end by one event, and are one death.
bool PoolUser::may_leave_tasks_undone() const {
  std::set<std::uint32_t> deaths;
  for (const Process& some : cluster_.processes)
    if (has_failed(some)) deaths.insert(cluster_.end_of(some));
  const std::uint32_t allowed = script_.has_unmirrored_output() ? 1 : kMostAttempts;
  if (std::ranges::any_of(record_.given_back, [&](std::uint32_t times) { return times + deaths.size() >= allowed; }))
    return true;
  for (std::int64_t task = 0; task < std::ssize(script_.tasks); ++task)
    if (may_spare_the_last(task)) return true;
  return std::ranges::all_of(cluster_.processes, [this](const Process& some) {
    return has_failed(some) || (record_.left & set_of(some.writer));
  });
}

// Two ranks that may have had unfinished tasks have failed, and not by one crash. Then only one was left. Or else one of
// the two went with its node, and only one node was left; or both may have had this task, and the job could not spare
// another node.
bool PoolUser::may_spare_the_last(std::int64_t task) const {
  const auto victims_by = [&](std::uint32_t failures, bool of_any_task) {
    std::set<Rank> victims;
    std::set<std::uint32_t> deaths;
    const auto add = [&](const Process& some) {
      if (cluster_.end_of(some) <= failures) victims.insert(some.rank), deaths.insert(cluster_.end_of(some));
    };
    for (const Process* asker : record_.asking) add(*asker);
    for (const auto& [begun, runner] : record_.runs)
      if (begun == task || (of_any_task && !record_.finished.contains(begun))) add(*runner);
    return deaths.size() >= 2 ? victims : std::set<Rank>{};
  };
  const View& view = cluster_.view();
  const auto has_lost_node = [&](Rank rank) { return view.node(view.layout().home(rank)).failed_at != 0; };
  const auto are_two_with_a_node = [&](const std::set<Rank>& victims) {
    return victims.size() >= 2 && std::ranges::any_of(victims, has_lost_node);
  };
  return victims_by(record_.failures_with_one_rank, true).size() >= 2 ||
         are_two_with_a_node(victims_by(record_.failures_with_one_node, true)) ||
         are_two_with_a_node(victims_by(record_.failures_without_spare_node, false));
}

// ---- The program ----

bool PoolUser::run() {
  if (script_.admits && !catch_up()) return false;
  for (const PoolScript::Output& output : std::span(script_.outputs).subspan(outputs_.size())) {
    ferry_segment segment;
    const std::size_t bytes = output.start + sizeof(PoolScript::Row) + (script_.overflow ? sizeof(double) : 0);
    if (collective("ferry_alloc", [&] { return ferry_alloc(bytes, &output.options, &segment); }) != FERRY_OK) break;
    outputs_.push_back(segment);
  }
  if (outputs_.size() == script_.outputs.size()) run_pool();
  for (const ferry_segment output : outputs_) collective("ferry_free", [&] { return ferry_free(output); });
  collective("ferry_barrier", ferry_barrier);
  return !expelled_;
}

bool PoolUser::catch_up() {
  if (call("ferry_declare_inputs", [] { return ferry_declare_inputs(nullptr, 0); }) != FERRY_OK) return false;
  const ferry_saved* saved = nullptr;
  if (call("ferry_catch_up", [&] { return ferry_catch_up(nullptr, &saved); }) != FERRY_OK) return false;
  for (int index = 0; saved != nullptr && index < std::ssize(script_.outputs); ++index)
    call("ferry_saved_restore", [&] { return ferry_saved_restore(saved, index, &outputs_.emplace_back()); });
  ferry_saved_close(saved);
  return true;
}

void PoolUser::run_pool() {
  if (script_.admits)
    collective("ferry_admit", [this] { return ferry_admit(outputs_.data(), outputs_.size(), nullptr, 0); });
  const auto begin = [this] {
    return ferry_tasks_begin(script_.tasks.size(), outputs_.data(), outputs_.size(), &pool_);
  };
  for (const Process& owner : cluster_.processes)
    if (!process_.agent().memory.entry(shard_of(owner.rank, ShardKind::ledger)).lost) ledger_hosts_.insert(owner.rank);
  collective("ferry_tasks_begin", begin);
  if (pool_.id == 0) return;
  if (!record_.ledger_hosts) record_.ledger_hosts = find_ledger();
  is_watched_ = int(rank_) % 4 == 3;  // The others get their timeouts, so that the program's repeats are tried too.
  if (!is_watched_) ferry_tasks_unwatch(pool_);
  if (script_.depth > 0) ferry_tasks_run_ahead(pool_, script_.depth);
  threads_.run_together(std::vector<std::function<void()>>(script_.threads[rank_], [this] { work(); }));
  if (!stayed_) record_.left |= set_of(process_.writer);

  PoolRecord::Ending ending;
  ferry_tasks_report report{.size = sizeof report};
  if (stayed_ && ferry_tasks_progress(pool_, &report) == FERRY_OK) ending.claimed = report.claimed;
  ending.status = collective("ferry_tasks_end", [this] { return ferry_tasks_end(pool_); });
  ending.is_inexact = last_status_ == FERRY_ERR_INEXACT;
  is_owed_warning_ |= ending.status != FERRY_OK && has_overflowed(record_);
  if (is_out() || expelled_) return;
  record_.endings[process_.rank] = ending;
  check_ending(ending);
  for (std::uint32_t output = 0; output < outputs_.size(); ++output)
    for (std::uint32_t target = 0; target < cluster_.processes.size(); ++target)
      if (has_part(output, target)) check_sums(output, target, ending.status == FERRY_OK);
  process_.pools_checked += ending.status == FERRY_OK;
}

// One thread's loop.
void PoolUser::work() {
  Random& random = world_.random;
  std::optional<std::int64_t> handed_in;
  for (bool stays = true; stays;) {
    std::int64_t task;
    const auto asking = record_.asking.insert(&process_);
    const ferry_status status = call("ferry_tasks_next", [&] { return ferry_tasks_next(pool_, &task); });
    if (status == FERRY_OK && !is_out()) record_.asking.erase(asking);
    if (const auto last = std::exchange(handed_in, {}); last && status == FERRY_OK && script_.depth == 0)
      record_.finished.insert(*last);
    if (!threads_.is_run_over()) cluster_.audit_room_for_tallies();
    if (status == FERRY_OK && task < 0) return void(stayed_ = true);
    if (status != FERRY_OK) return void(call("ferry_tasks_give_back", [this] { return ferry_tasks_give_back(pool_); }));
    world_.require(task < std::ssize(script_.tasks), "there is no task {}", task);
    if (task >= std::ssize(script_.tasks)) return;
    if (!threads_.is_run_over()) world_.trace("rank {} begins task {}", rank_, task);
    world_.require(!record_.finished.contains(task) || is_out() || has_lost_memory(),
                   "task {} was finished already", task);
    process_.tasks_repeated += record_.begun[task]++ > 0;
    record_.runner[task] = process_.rank;
    record_.runs.emplace(task, &process_);

    if (random.one_in(script_.stop_odds)) {
      record_.stopped |= set_of(process_.rank);
      call("ferry_tasks_stop", [this] { return ferry_tasks_stop(pool_); });
    }
    stays = !random.one_in(script_.leaving_odds);
    const bool means_to_finish = stays && !random.one_in(script_.give_back_odds);
    const std::size_t terms = script_.tasks[task].size();
    if (record_.further_thinking.contains(process_.rank)) threads_.sleep(record_.further_thinking[process_.rank]);
    if (run_task(task, means_to_finish ? terms : random.between(0, terms)) && means_to_finish) {
      handed_in = task;
      continue;
    }

    if (!threads_.is_run_over()) world_.trace("rank {} leaves task {} unfinished", rank_, task);
    ++record_.given_back[task], ++process_.tasks_given_back;
    if (!stays && random.one_in(2)) return;  // The thread's exit gives it back, or the end of the pool.
    call("ferry_tasks_give_back", [this] { return ferry_tasks_give_back(pool_); });
  }
}

// Returns false if the task must end: for lack of memory, or since its rank is marked.
template <class Call>
bool PoolUser::accumulate(std::int64_t task, Call body) {
  bool is_marked = false;  // Perhaps by a thread that has yet to return. The pool's end asks for the cause.
  const auto noting_marks = [&] {
    const ferry_status status = body();
    if (is_watched_ && (status == FERRY_ERR_NO_MEMORY || status == FERRY_ERR_LOST))
      record_.marked |= set_of(process_.rank);
    record_.was_marked_without_loss |= is_watched_ && status == FERRY_ERR_NO_MEMORY;
    is_marked = is_watched_ && status == FERRY_ERR_TASK && std::strstr(ferry_last_error(), "unwatch") != nullptr;
    return is_marked ? FERRY_OK : status;
  };
  const ferry_status status = call("ferry_accumulate", noting_marks, Retry::after_refusal);
  world_.require(status != FERRY_ERR_TASK || is_out(), "task {} is said to differ from its last run", task);
  return !is_marked && status != FERRY_ERR_NO_MEMORY && status != FERRY_ERR_EXPELLED;
}

// Makes its first so many accumulates. Returns false if the task must end.
bool PoolUser::run_task(std::int64_t task, std::size_t terms) {
  if (script_.overflow && script_.overflow->task == task && !overflow()) return false;
  for (const PoolScript::Term& term : std::span(script_.tasks[task]).first(terms)) {
    // The job's time limits are for getting nowhere, and do not run while a task moves on.
    world_.note_thinking(term.thinking + 4 * (cluster_.config.latency + cluster_.config.reaction));
    if (term.thinking != Duration{}) threads_.sleep(term.thinking);
    if (!has_part(term.output, term.target)) continue;
    if (!accumulate(task, [&] { return add(task, term); })) return false;
    if (script_.fence_odds > 0 && world_.random.one_in(script_.fence_odds))
      call("ferry_fence", [&] { return world_.random.one_in(2) ? ferry_fence() : ferry_flush(int(term.target)); });
  }
  return true;
}

// However these terms are merged or diverted, some sum of them is out of range.
bool PoolUser::overflow() {
  const auto& [task, target, thinking] = *script_.overflow;
  if (!has_part(0, target)) return true;
  const ferry_address to{outputs_[0], int(target), script_.outputs[0].start + sizeof(PoolScript::Row)};
  for (const double term : {0.0, 0x1p54, 0x1p54, -0x1p55}) {
    world_.note_thinking(4 * (cluster_.config.latency + cluster_.config.reaction));
    const auto add = [&] { return ferry_accumulate(to, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr); };
    if (!accumulate(task, add)) return false;
  }
  world_.note_thinking(thinking + 4 * (cluster_.config.latency + cluster_.config.reaction));
  threads_.sleep(thinking);
  return true;
}

ferry_status PoolUser::add(std::int64_t task, const PoolScript::Term& term) {
  const PoolScript::Output& output = script_.outputs[term.output];
  PoolScript::Row row{};
  const std::size_t column = task % PoolScript::kColumns;
  row[column] = row[PoolScript::kColumns + column] = to_word(term.value, output.type);
  ferry_address to{outputs_[term.output], int(term.target), output.start};
  if (term.as_whole_row) return ferry_accumulate(to, &row, sizeof row, output.type, nullptr, nullptr);
  to.offset += column * sizeof row[0];
  const ferry_shape two_words{2, {sizeof row[0], 2}, {0, kHalfRow}, {0, kHalfRow}};
  return ferry_accumulate_strided(to, &row[column], &two_words, output.type, nullptr, nullptr);
}

// Not if that rank had failed before the allocation.
bool PoolUser::has_part(std::uint32_t output, std::uint32_t target) const {
  std::size_t bytes = 0;
  ferry_segment_size(outputs_[output], target, &bytes);
  return bytes > 0;
}

// ---- The audit ----

std::int64_t PoolUser::tasks_handed_out() const {
  std::int64_t count = record_.begun.size();
  while (count > 0 && record_.begun[count - 1] == 0) --count;
  return count;
}

void PoolUser::check_ending(const PoolRecord::Ending& ending) {
  if (ending.status != FERRY_OK) return;
  world_.require((record_.marked & set_of(process_.rank)) == 0, "rank {} was marked, and its pool ended well", rank_);
  const std::int64_t handed_out = tasks_handed_out();
  world_.require(handed_out == std::ssize(script_.tasks) || record_.stopped != 0,
                 "a pool that nobody stopped ended after {} of {} tasks", handed_out, script_.tasks.size());
  world_.require(ending.claimed.value_or(handed_out) == handed_out, "{} tasks were handed out, but the report says {}",
                 handed_out, ending.claimed.value_or(0));
  if (const auto& overflow = script_.overflow; overflow && overflow->task < handed_out && has_part(0, overflow->target))
    world_.require(ending.is_inexact, "task {} left the exact range, and the end gave no warning", overflow->task);
}

// Whatever became of the pool, no term may count twice. If it ended well, none may be missing.
void PoolUser::check_sums(std::uint32_t output, std::uint32_t target, bool complete) {
  const PoolScript::Output& kind = script_.outputs[output];
  const ferry_address from{outputs_[output], int(target), kind.start};
  PoolScript::Row row;
  if (call("ferry_get", [&] { return ferry_get(&row, from, sizeof row, nullptr); }) != FERRY_OK || is_out()) return;
  const std::vector<std::int64_t> sums = script_.sums(tasks_handed_out(), output, target);
  for (std::size_t word = 0; word < row.size(); ++word) {
    const std::size_t column = word % PoolScript::kColumns;
    const double sum = from_word(row[word], kind.type), due = sums[column];
    world_.require(sum == due || (!complete && sum < due),
                   "task {} (modulo {}) {} on rank {}: {:.0f} in place of {:.0f}", column, PoolScript::kColumns,
                   sum > due ? "counted twice" : "did not count in full", target, sum, due);
  }
}

}  // namespace ferry::sim
