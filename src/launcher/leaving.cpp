// The supervisor's part in a warning: the ranks hear of it, and a machine that others outlive leaves in good order.
#include <spdlog/spdlog.h>

#include <thread>

#include "base/sys/background.h"
#include "inspect/words.h"
#include "launcher/supervisor.h"

namespace ferry {
namespace {

constexpr Duration kSameWarning = 50ms;  // `timeout` signals its child, and then the whole group.
constexpr Duration kCheckRoomEvery = 1s;

bool has_leaving_roles(const View& view) {
  for (NodeId node{0}; raw(node) < view.layout().nodes(); node = NodeId{raw(node) + 1})
    if (view.is_leaving(node) && view.roles_of(node) > 0) return true;
  return false;
}

}  // namespace

void Supervisor::on_signal(int signal, bool follows_sigterm) {
  const bool may_leave = plan_.survive && plan_.machines > 1;
  const bool is_warning = signal == SIGTERM || (signal == SIGHUP && may_leave);
  const std::string cause = "interrupted by " + signal_name(signal);
  if (signal == SIGUSR1 || signal == SIGUSR2) {
    pass_on(signal);
  } else if (is_warning && !warning_ && pid_records_.size() == plan_.nodes) {
    warning_ = {.signal = signal, .at = Clock::now(), .has_had_sigterm = signal == SIGTERM};
    spdlog::info("warned by {}", signal_name(signal));
    pass_on(SIGTERM);
    if (may_leave) store_.announce(Intent::leaves);
    drop_copies();
    spdlog::warn("passing SIGTERM on to the ranks{}", warning_->has_had_sigterm ? "; another ends them at once" : "");
  } else if (signal == SIGTERM && warning_ && !warning_->has_had_sigterm) {
    warning_->has_had_sigterm = true;  // The warning was a SIGHUP, so this is the first.
    drop_copies();
  } else if (is_warning && warning_ && (!follows_sigterm || signal == SIGHUP)) {
    return;  // systemd sends SIGHUP after SIGTERM, and so does a terminal that is closed meanwhile.
  } else {
    output_.hurry();
    if (is_warning && may_leave) return end_here(128 + signal, cause + "; this machine leaves the job at once");
    abort_job(128 + signal, cause, {.rank = kNoRank});
  }
}

// A signal carries no time. So copies are waited for here, and whatever is read afterwards was sent later.
void Supervisor::drop_copies() {
  std::this_thread::sleep_for(kSameWarning);
  for (const int next : signals_.take()) on_signal(next, false);
}

// A wrapper may have put the program in a process group of its own.
void Supervisor::pass_on(int signal) const {
  janitor_.signal_marked(signal, [&](pid_t pid) {
    return owners_.contains(pid) || std::ranges::count(nodes_, getpgid(pid), &Node::group) > 0;
  });
  for (const Node& node : nodes_) node.signal(signal);
}

// The machine goes only when its going is no failure to anybody: it has no rank, no copy and no part in the log.
// A launcher that has been replaced cannot say in the log that it is leaving. If it keeps that, so does the folder.
void Supervisor::leave_if_unneeded() {
  if (warning_ && is_replaced_ && !is_finished())
    return end_here(128 + warning_->signal, "this launcher has been replaced, so it leaves the job at once");
  if (is_replaced_) store_.let_go(view_, !has_leaving_roles(view_));  // Nobody watches its member of etcd any more.
  if (!store_.roster().is_leaving(plan_.machine) || !warning_ || ending_ || is_finished() || !view_.started()) return;
  bool has_roles = false, has_ranks = false;
  for (const Node& node : nodes_) {
    has_ranks |= node.has_ranks();
    if (!view_.is_live(node.id(), node.incarnation())) continue;
    if (warning_->vacated.insert(node.incarnation()).second)
      store_.append({.kind = EventKind::vacate,
                     .author = node.id(),
                     .incarnation = node.incarnation(),
                     .subject = node.id(),
                     .status = raw(Vacancy::leaving)});
    has_roles |= !view_.is_leaving(node.id()) || view_.roles_of(node.id()) > 0;
    has_ranks |= view_.node(node.id()).is_busy();  // Their last writes are under way.
  }
  if (has_roles) return check_room();
  // A move stands still while it waits for the log, so etcd is not disturbed until the moves are over.
  if (!store_.let_go(view_, !has_leaving_roles(view_)) || has_ranks || are_leftovers_awaited()) return;
  end_here(128 + warning_->signal, "nothing is left here that the others need, so this machine leaves the job");
}

// Every machine that answers may come to the same verdict, so the silent must be able to do without all of them.
void Supervisor::leave_if_abandoned() {
  if (!plan_.meets_others() || !store_.has_place() || !view_.started() || is_finished() || ending_ ||
      has_admitted_ranks())
    return rank_search_.start_over();
  const auto silent = rank_search_.look(view_, store_.is_tethered_to_others(view_));
  if (!silent) return;
  inspect::Ranks names;
  std::vector<NodeId> answering;
  for (NodeId node{0}; raw(node) < plan_.all_nodes(); node = NodeId{raw(node) + 1})
    std::ranges::binary_search(*silent, node) ? void(names.insert(raw(node))) : answering.push_back(node);
  // An heir is never admitted, and shows as no rank until it has joined.
  const auto expects_newcomer = [&](NodeId node) { return view_.node(node).expects_newcomer(); };
  if (view_.has_no_rank_left() && !view_.over() && std::ranges::any_of(answering, expects_newcomer)) return;
  const auto has_last_copy = [&](const Node& node) { return view_.is_among_last_holders(node.id(), answering); };
  const bool keeps_log = store_.own() && store_.own()->votes() > 0 && store_.own()->has_vote();
  const std::string news = fmt::format(
      "this machine has found no rank for {:g} s (FERRY_GIVE_UP), and the end of the job still waits for {}",
      plan_.settings.longest_wait / 1.0s, names.empty() ? "its log" : "the silent " + inspect::named("node", names));
  if (names.empty() || !(keeps_log || std::ranges::any_of(nodes_, has_last_copy))) return end_here(1, news);
  if (!std::exchange(has_told_why_it_stays_, true))
    spdlog::error("{}. Ranks there would need its {}, so it stays until you {}end it", news, keeps_log ? "log" : "memory",
                  store_.is_own_etcd_silent() ? "" : "use ferry drain --gone or ");
}

// In good order or not: the job has gone on without the ranks of this warned machine, or without its nodes.
bool Supervisor::has_left() const {
  if (!warning_ || plan_.machines == 1) return false;
  if (!outcome_.has_survivors_here(view_)) return true;
  for (std::uint32_t i = 0; i < plan_.nodes; ++i) {
    const NodeId id{raw(plan_.first_node()) + i};
    if (view_.is_live(id) && incarnations_.contains(view_.node(id).incarnation)) return false;
  }
  return true;
}

// Other machines may take seconds to answer, so they are asked from a thread.
void Supervisor::check_room() {
  std::future<std::string>& check = warning_->room_check;
  if (check.valid() && check.wait_for(0s) == std::future_status::ready) {
    const std::string obstacle = check.get();
    // One look may catch the nodes at different moments.
    const bool is_sure = std::exchange(warning_->saw_obstacle, !obstacle.empty()) && !obstacle.empty();
    if (is_sure) spdlog::error("this machine cannot hand over its memory, and keeps serving it: {}", obstacle);
    warning_->check_at = is_sure ? kNever : Clock::now() + (obstacle.empty() ? kCheckRoomEvery : kCheckRoomEvery / 4);
  }
  if (check.valid() || Clock::now() < warning_->check_at || !store_.roster().has_anybody_staying(view_)) return;
  const auto node = std::ranges::find_if(nodes_, [&](const Node& one) { return view_.is_leaving(one.id()); });
  if (node == nodes_.end()) return;
  check = in_background([id = raw(node->id())] {
    const inspect::Snapshot job = inspect::inquire(inspect::contacts_known_to(getpid()));
    return job.nodes.empty() ? "" : obstacle_to_draining(job, id);
  });
}

}  // namespace ferry
