#include "launcher/node.h"

#include <fmt/format.h>
#include <signal.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/sys/descriptors.h"

namespace ferry {

Node::Node(const AgentConfig& config, const std::string& agent_path, int input, Janitor& janitor)
    : id_{config.node},
      incarnation_{config.incarnation},
      janitor_(janitor),
      socket_name_(fmt::format("{}-{:x}", janitor.mark(), config.incarnation)),
      listener_(listen_for_ranks(socket_name_)),
      unsent_(nlohmann::json(config).dump() + '\n') {
  Fd far_end;
  std::tie(lifeline_, far_end) = make_lifeline();
  feed_lifeline();
  group_ = spawn({.path = agent_path,
                  .arguments = {agent_path},
                  .descriptors = {{input, 0}, {far_end.get(), kLifelineFd}, {listener_.get(), kRankListenerFd}},
                  .warnings = Command::Warnings::ignored});
  janitor_.add_group(group_);
  processes_[group_] = {};
}

pid_t Node::start_rank(Rank rank, Command command) {
  command.connect = fmt::format("{}@{}", raw(rank), socket_name_);
  command.group = group_;
  const pid_t pid = spawn(command);
  processes_[pid] = {rank};
  has_had_ranks_ = true;
  unsent_ += nlohmann::json{{"started", raw(rank)}, {"pid", pid}}.dump() + '\n';
  return pid;
}

void Node::on_exit(pid_t pid, Exit exit) {
  const std::optional<Rank> rank = processes_.extract(pid).mapped().rank;
  receive_liveness_lock();
  if (rank && !exit.by_signal()) quitters_.insert(*rank);
  if (rank)
    unsent_ += nlohmann::json{{"exited", raw(*rank)}}.dump() + '\n';
  else
    lifeline_ = {};
}

bool Node::has_rank(Rank rank) const {
  return std::ranges::any_of(processes_, [&](const auto& entry) { return entry.second.rank == rank; });
}

void Node::report_ranks(const View& view) {
  std::set<Rank> present;
  for (const Rank rank : view.layout().ranks_on(id_))
    if (!view.is_vacant(rank) || has_rank(rank)) present.insert(rank);
  std::vector<Rank> changes;
  std::ranges::set_symmetric_difference(present, reported_, std::back_inserter(changes));
  for (const Rank rank : changes)
    unsent_ += nlohmann::json{{"rank", raw(rank)}, {"expected", present.contains(rank)}}.dump() + '\n';
  reported_ = std::move(present);
  feed_lifeline();
}

bool Node::is_stopped() const {
  return std::ranges::any_of(processes_, [](const auto& entry) { return entry.second.stopped; });
}

void Node::terminate() const {
  if (has_agent()) kill(group_, SIGKILL);
  signal(SIGTERM);
  signal(SIGCONT);
}

void Node::signal(int number) const {
  kill(-group_, number);
  for (const auto& [pid, process] : processes_)
    if (getpgid(pid) != group_) kill(pid, number);
}

bool Node::tend(bool kills_leftovers) {
  feed_lifeline();
  receive_liveness_lock();
  if (!processes_.empty()) return false;
  if (kills_leftovers) kill(-group_, SIGKILL);
  janitor_.release_group(group_);
  return true;
}

void Node::receive_liveness_lock() {
  if (liveness_lock_ || !lifeline_) return;
  std::vector<Fd> descriptors;
  receive_with_descriptors<char>(lifeline_.get(), descriptors, MSG_DONTWAIT);
  if (!descriptors.empty()) liveness_lock_.emplace(std::move(descriptors[0]));
}

void Node::feed_lifeline() {
  if (unsent_.empty() || !lifeline_) return;
  const ssize_t sent = send(lifeline_.get(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent > 0) unsent_.erase(0, sent);
}

}  // namespace ferry
