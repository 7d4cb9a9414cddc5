// The supervisor's second half: deaths, and the end of the job.
#include "launcher/supervisor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "base/sys/wait_for_memory.h"
#include "inspect/words.h"
#include "launcher/last_words.h"

namespace ferry {
namespace {

constexpr Duration kTick = 100ms, kRestartDelay = 1s;
constexpr Duration kLastWords = 500ms;  // When one rank exits with an error, another may be about to explain it.
constexpr Duration kTermGrace = 2s;     // From SIGTERM to SIGKILL.
constexpr Duration kExitTime = 2s;      // From closing its socket to being reaped, for a process that is exiting.
constexpr Duration kSettleLimit = 10s;
constexpr Duration kSameBlow = 500ms;    // What has ended our nodes may be about to end those of other machines.
constexpr Duration kLeftoverTime = 10s;  // For what the ranks have left running.
constexpr Duration kFilterTime = 10min;  // For what of that reads from a pipe, as a filter of their output does.
constexpr Duration kLastOutput = 3s;     // For such a filter if a rank has failed, since it may hold the reason.

void wait_for(int one, int other) {
  pollfd fds[] = {{.fd = one, .events = POLLIN}, {.fd = other, .events = POLLIN}};
  poll(fds, 2, kTick / 1ms);
}

// Once there are nodes, their memory would end with this process.
void on_failed_allocation() {
  if (!wait_for_memory()) throw std::bad_alloc();
}

}  // namespace

int Supervisor::run() {
  try {
    if (plan_.machine == 0 || plan_.rejoin) pass_over_absent_machines();
    plan_.rejoin ? ask_for_place() : start_all();
  } catch (const std::exception& error) {
    abort_job(1, error.what(), {.rank = kNoRank});
  }
  std::set_new_handler(on_failed_allocation);
  for (step(); has_work(); step()) wait_for(signals_.fd(), store_.fd());
  for (; ending_ ? is_last_output_awaited() : over_at_ && are_leftovers_awaited(); step())
    wait_for(signals_.fd(), store_.fd());
  take_leave();
  settle();
  if (ending_) return ending_->status;
  if (!plan_.survive) return 0;
  const int status = outcome_.conclude(view_, warning_ ? 128 + warning_->signal : 1);
  return status == 0 && has_left() ? 128 + warning_->signal : status;
}

// A machine that keeps the job's log stays for the others, even when its own nodes have all died. Any other machine
// stays until it has found that the job goes on, since no other may have a survivor either, and until the log has its
// ranks' last words.
bool Supervisor::has_work() {
  if (!nodes_.empty() || !restarts_.empty()) return idle_since_ = kNever, true;
  if (ending_ || is_finished()) return false;
  if (!store_.has_place()) return true;
  idle_since_ = std::min(idle_since_, Clock::now());
  if (!view_.started() || Clock::now() - idle_since_ < kSameBlow) return true;
  return !look_for_others() || store_.is_needed_by_others(view_) || (has_passed_on_words_ && !store_.is_settled());
}

bool Supervisor::has_admitted_ranks() const {
  std::size_t processes = 0;
  for (const Node& node : nodes_) processes += node.ranks();
  return processes > newcomers_.size();
}

// Returns whether another machine answers just now.
bool Supervisor::look_for_others() {
  const Neighbours::Verdict verdict = neighbours_.look(view_, store_.is_tethered_to_others(view_));
  if (verdict == Neighbours::Verdict::gone)
    end_here(1, "no other machine answers, so what became of the job is not known here");
  return verdict == Neighbours::Verdict::there;
}

void Supervisor::step() {
  const bool had_sigterm = warning_ && warning_->has_had_sigterm;
  for (const int signal : signals_.take()) on_signal(signal, had_sigterm);
  read_log();
  if (store_.is_lost(view_.started() && !over_at_ && !ending_, over_at_.has_value())) {
    is_log_gone_ = true;
    if (!over_at_) end_here(1, store_.own()->loss());  // Afterwards no rank needs it.
  }
  reap();
  check_arrivals();
  check_deserters();
  seek_place();
  tend_badge();
  restart_agents();
  // Empty agents would be started for ever.
  if (plan_.restart_agents && plan_.machines > 1 && view_.started() && !is_finished() &&
      !(nodes_.empty() && restarts_.empty()) && !has_admitted_ranks())
    look_for_others();
  store_.offer_to_keep(view_);
  leave_if_unneeded();
  leave_if_abandoned();
  store_.tend_etcd(view_);
  store_.tend_tethers(view_);
  tend_nodes();
  tend_newcomers();
  janitor_.forget_empty_groups();
  report_gone_nodes();
}

void Supervisor::reap() {
  int status;
  for (pid_t pid; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
    const auto owner = owners_.find(pid);
    EtcdMember* member = store_.own() ? store_.own()->member() : nullptr;
    if (member && (WIFEXITED(status) || WIFSIGNALED(status))) member->on_child_exit(pid);
    if (owner == owners_.end()) continue;  // An orphan.
    Node& node = *owner->second;
    if (WIFSTOPPED(status) || WIFCONTINUED(status)) {
      node.on_stop(pid, WIFSTOPPED(status));
      continue;
    }
    owners_.erase(owner);
    read_log();  // The process may have acted on an event, which is then the cause.
    const std::optional<Rank> rank = node.rank_of(pid);
    if (rank && adopt_program(node, *rank, pid, {status})) continue;
    const Exit exit = rank ? entry_watch_.exit_of(*rank, {status}) : Exit{status};
    node.on_exit(pid, exit);
    rank ? on_rank_exit(node, *rank, exit) : on_agent_exit(node, exit);
  }
}

// A wrapper's end is not its rank's. A warning, for one, ends a shell while the program that it ran still saves.
bool Supervisor::adopt_program(Node& node, Rank rank, pid_t wrapper, Exit exit) {
  const pid_t program = entry_watch_.adopt_program(rank);
  if (program == 0 || !owners_.emplace(program, &node).second) return false;
  if (exit.code() != 0)
    spdlog::warn("the wrapper of rank {} has ended with {}; its program goes on without it", raw(rank), exit.code());
  node.replace(wrapper, program);
  if (newcomers_.contains(rank)) newcomers_[rank] = program;
  pid_records_[node.id()]["ranks"][view_.layout().local_rank(rank)] = program;
  pid_file_is_stale_ = true;
  return true;
}

void Supervisor::on_rank_exit(const Node& node, Rank rank, Exit exit) {
  const bool was_in_job = newcomers_.erase(rank) == 0;
  if (was_in_job) outcome_.on_rank_exit(rank, node.incarnation(), exit, Clock::now());
  if (ending_ || node.lost_at || exit.code() == 0 || (!was_in_job && (warning_ || is_finished()))) return;
  std::string cause = name_of(rank) + ' ' + exit.text();
  if (plan_.survive)
    return spdlog::log(warning_ && exit.code() == 128 + SIGTERM ? spdlog::level::info : spdlog::level::warn, "{}",
                       cause);
  if (first_deserter_ && first_deserter_ != rank && !exit.by_signal())
    cause += fmt::format(", after {} had left without calling ferry_finalize", name_of(*first_deserter_));
  abort_job(exit.code(), cause, {.rank = rank}, exit.by_signal() ? 0s : kLastWords);
}

void Supervisor::on_agent_exit(Node& node, Exit exit) {
  std::optional<LivenessLock> lock = node.take_liveness_lock();
  if (exit.code() == 0 || is_finished()) return;
  const bool is_news = !node.lost_at && !ending_, expelled = exit.code() == kExpelledStatus;
  const std::string cause = fmt::format(
      "node {} has {}", raw(node.id()),
      expelled ? "been expelled: it lost touch with the job for too long" : "died: its agent " + exit.text());
  if (!plan_.survive) return abort_job(exit.by_signal() ? exit.code() : 1, cause, {.subject = node.id()});

  if (is_news) spdlog::warn("{}{}", cause, node.has_had_ranks() ? "; going on without " + ranks_of(node.id()) : "");
  if (!node.lost_at) node.lost_at = Clock::now();
  outcome_.on_agent_death(node.incarnation(), Clock::now());
  if (expelled) outcome_.on_expulsion(node.incarnation());
  pass_on_last_words(node.id(), lock);
  store_.append(node.event(EventKind::agent_exited));
  if (lock) remains_.push_back({node.event(EventKind::node_gone), std::move(*lock)});
  if (plan_.restart_agents) restarts_[node.id()] = Clock::now() + kRestartDelay;
}

void Supervisor::pass_on_last_words(NodeId node, const std::optional<LivenessLock>& lock) {
  if (!lock) return;
  for (const Event& word : take_last_words(*lock, view_.layout().ranks_on(node))) {
    store_.append(word);
    has_passed_on_words_ = true;
  }
}

void Supervisor::read_log() {
  const JobStore::News news = store_.take_news();
  for (const Event& event : news.events) {
    if (view_.apply(event)) on_event(event);
    if (view_.over() && !over_at_) {
      over_at_ = Clock::now();
      farewells_.expect(view_);
    }
  }
  is_log_gone_ |= news.removed;
  if (news.removed && store_.has_withdrawn()) {
    end_here(1, "a restored store has shown this machine events that the job never had; it goes on without this one");
  } else if (news.removed && !is_finished()) {
    aborted_ = true;
    end_here(1, store_.own() ? "the job's log has been removed, so it has ended without this machine"
                             : "the job's keys have gone from etcd, so it has ended without this machine");
  }
}

void Supervisor::on_event(const Event& event) {
  switch (event.kind) {
    case EventKind::launcher:
      farewells_.on_event(event);
      break;
    case EventKind::claim:
      if (plan_.is_here(event.subject)) on_claim(event);
      break;
    case EventKind::join:
      on_join(event);
      break;
    case EventKind::admit:
      on_admission();
      break;
    case EventKind::vouch:
      if (event.machine == plan_.machine && view_.is_log_exposed())
        spdlog::warn(
            "one more crash could end the job's etcd, and its folder does not take the log; until one of them "
            "recovers, fences give FERRY_ERR_UNPROTECTED");
      break;
    case EventKind::lags:
      if (const Slowness why = view_.node(event.author).slowness; plan_.is_here(event.author))
        spdlog::info("node {} is slow: its messages wait {} ms, and others' {} ms", raw(event.author),
                     why.wait_us / 1000, why.usual_wait_us / 1000);
      break;
    case EventKind::keeps_up:
      if (plan_.is_here(event.author)) spdlog::info("node {} takes its memory back", raw(event.author));
      break;
    case EventKind::expel:
      on_expel(event);
      break;
    case EventKind::agent_exited:
      if (!plan_.is_here(event.subject) && tells_news())
        spdlog::warn("node {} has {}", raw(event.subject),
                     store_.roster().was_warned(raw(event.subject) / plan_.nodes) ? "left" : "died");
      break;
    case EventKind::rank_failed:
      if (!first_deserter_) first_deserter_ = event.rank;
      if (!plan_.survive && plan_.is_here(plan_.node_of(event.rank)))
        deserters_.emplace_back(event.rank, Clock::now() + kExitTime);
      break;
    case EventKind::abort: {
      const std::string culprit = event.subject != kNoNode ? fmt::format(" because of node {}", raw(event.subject))
                                  : event.rank != kNoRank  ? " because of " + name_of(event.rank)
                                                           : "";
      aborted_ = true;
      store_.on_end();
      end_here(event.status,
               fmt::format("machine {} has ended the job with status {}{}", event.machine, event.status, culprit), 0s,
               blames_rank(event));
      break;
    }
    default:
      break;
  }
}

void Supervisor::on_expel(const Event& event) {
  bool is_news = tells_news();
  for (Node& node : nodes_) {
    if (node.incarnation() != event.subject_incarnation) continue;
    pass_on_last_words(node.id(), node.liveness_lock());
    is_news &= !node.lost_at;
    if (!node.lost_at) node.lost_at = Clock::now();
  }
  if (incarnations_.contains(event.subject_incarnation)) outcome_.on_expulsion(event.subject_incarnation);
  const bool was_leaving = store_.roster().was_warned(raw(event.subject) / plan_.nodes);
  std::string cause = fmt::format(
      "node {} has been expelled: it was {}", raw(event.subject),
      was_leaving ? "leaving, and fell silent" : fmt::format("silent for {:g} s", view_.rules().expel / 1.0s));
  if (event.status == kHasExited) {  // Its own launcher was not the first to tell, or has died too.
    if (is_news) spdlog::warn("node {} has been expelled: its connections have closed", raw(event.subject));
    cause = fmt::format("node {} has died", raw(event.subject));
  }
  if (!plan_.survive) return abort_job(1, cause, {.subject = event.subject});
  if (is_news) spdlog::warn("{}; going on without {}", cause, ranks_of(event.subject));
}

// Usually a deserter's exit status tells the rest. A wrapper script, though, may outlive the program that it ran.
void Supervisor::check_deserters() {
  for (; !deserters_.empty() && deserters_.front().second < Clock::now(); deserters_.pop_front()) {
    const Rank rank = deserters_.front().first;
    if (std::ranges::any_of(nodes_,
                            [&](const Node& node) { return node.id() == plan_.node_of(rank) && node.has_rank(rank); }))
      abort_job(1, name_of(rank) + " has left the job without calling ferry_finalize", {.rank = rank});
  }
}

void Supervisor::tend_nodes() {
  const bool has_healthy_ranks =
      std::ranges::any_of(nodes_, [](const Node& node) { return node.has_ranks() && !node.lost_at; });
  if (ending_ && !ending_->terminated && (Clock::now() >= ending_->terminate_at || !has_healthy_ranks) &&
      !is_last_output_awaited()) {
    ending_->terminated = true;
    ending_->terminate_at = Clock::now();
    for (const Node& node : nodes_) node.terminate();
  }
  nodes_.remove_if([&](Node& node) {
    if (should_kill(node)) node.signal(SIGKILL);
    return node.tend((ending_ && ending_->terminated) || node.lost_at);
  });
}

// Mirrors skip the lease on this event, so nothing but the liveness lock may vouch for it.
void Supervisor::report_gone_nodes() {
  if (is_finished()) remains_.clear();
  remains_.remove_if([&](const Remains& remains) {
    if (!remains.lock.is_memory_unused()) return false;
    store_.append(remains.gone);
    return true;
  });
}

// The ranks of a healthy node may go on for as long as they like after ferry_finalize. Those of a lost node get the
// time that it takes them to find out.
bool Supervisor::should_kill(const Node& node) const {
  if (ending_) return ending_->terminated && Clock::now() >= ending_->terminate_at + kTermGrace;
  if (!over_at_ || (node.has_ranks() && !node.lost_at)) return false;
  return node.is_stopped() || Clock::now() >= *over_at_ + plan_.settings.timeout + kExitTime;
}

std::vector<pid_t> Supervisor::leftovers() {
  const EtcdMember* member = store_.own() ? store_.own()->member() : nullptr;
  std::vector<pid_t> found = janitor_.leftovers(member ? member->pid() : 0);
  std::erase_if(found, [&](pid_t pid) { return owners_.contains(pid); });
  return found;
}

bool Supervisor::is_any_a_filter(const std::vector<pid_t>& processes) const {
  return std::ranges::any_of(processes, [&](pid_t pid) {
    const ino_t pipe = pipe_at(fmt::format("/proc/{}/fd/0", pid));
    return pipe != 0 && pipe != input_pipe_;
  });
}

// Filters share a process group with the ranks that are left, so those are not ended meanwhile either.
bool Supervisor::is_last_output_awaited() {
  if (!ending_->filters_until || !is_any_a_filter(leftovers())) return false;
  if (Clock::now() < *ending_->filters_until) return true;
  spdlog::warn("ending what the ranks have left behind; output may be cut short");
  ending_->filters_until.reset();
  return false;
}

// Once the ranks have ended by themselves, what they have left running may still be writing their output.
bool Supervisor::are_leftovers_awaited() {
  const std::vector<pid_t> left = leftovers();
  if (left.empty()) return false;
  leftovers_since_ = std::min(leftovers_since_, Clock::now());
  const Duration waited = Clock::now() - leftovers_since_;
  if (waited <= kLeftoverTime || (waited <= kFilterTime && is_any_a_filter(left))) return true;
  spdlog::warn("killing what the ranks have left behind, after {} s; output may be cut short", waited / 1s);
  return false;
}

// Without --survive a rank's failure is an abort, so a machine that has ended without one has succeeded.
void Supervisor::take_leave() {
  if (!over_at_ || aborted_ || (ending_ && !plan_.survive) || !plan_.meets_others() || !store_.has_place()) return;
  store_.announce(outcome_.has_survivors_here(view_) ? Intent::ended : Intent::ended_without_survivors);
  for (; !ending_ && !is_log_gone_ && farewells_.is_anybody_awaited(); step()) {
    farewells_.call_the_awaited();
    wait_for(signals_.fd(), store_.fd());
  }
  for (std::uint32_t machine = 0; machine < plan_.machines && !plan_.survive; ++machine)
    if (machine != plan_.machine && farewells_.is_missing(machine))
      end_here(1, fmt::format("how the ranks of machine {} have ended is not known here", machine));
}

// Gives our last events the time to land, since other machines may be waiting for them.
void Supervisor::settle() {
  for (const Instant until = Clock::now() + kSettleLimit; !store_.is_settled(); read_log()) {
    if (Clock::now() > until && over_at_) return;
    if (Clock::now() > until) return end_here(1, "etcd does not answer, so what became of the job is not known here");
    wait_for(store_.fd(), -1);
  }
  store_.close(view_, aborted_ || (over_at_ && farewells_.are_complete()));
}

// The job has done without a machine that has had no ranks in it, and can do so again. Whether it ends is for the log
// to say, since this launcher may not know yet that it has been replaced.
void Supervisor::abort_job(int status, const std::string& cause, Event event, Duration grace) {
  if (ending_) return;
  if (!has_had_ranks_ || is_replaced_) return end_here(status, cause + "; the job goes on without this machine");
  end_here(status, cause + "; ending the job", grace, blames_rank(event));
  event.kind = EventKind::abort;
  event.author = plan_.first_node();
  event.incarnation = first_incarnation_of(store_.term());
  event.status = status;
  event.machine = plan_.machine;
  store_.append(event);
}

void Supervisor::end_here(int status, const std::string& message, Duration grace, bool awaits_filters) {
  if (ending_) return;
  spdlog::error("{}", message);
  ending_ = {status, Clock::now() + grace};
  if (awaits_filters) ending_->filters_until = Clock::now() + kLastOutput;
}

std::string Supervisor::name_of(Rank rank) const {
  return fmt::format("rank {} (node {})", raw(rank), raw(plan_.node_of(rank)));
}

std::string Supervisor::ranks_of(NodeId node) const {
  inspect::Ranks ranks;
  for (const Rank rank : view_.layout().ranks_on(node)) ranks.insert(raw(rank));
  return inspect::named("rank", ranks);
}

}  // namespace ferry
