#include "cli/observer.h"

#include <fmt/ranges.h>

#include "inspect/processes.h"
#include "inspect/status.h"
#include "inspect/survey.h"
#include "inspect/words.h"
#include "store/etcd_place.h"

namespace ferry::cli {

void Observer::define(CLI::App& command) {
  command.add_option("job", job_, "The job's name, if there is more than one")->type_name("NAME");
  command.option_defaults()->group("From a machine outside the job");
  etcd_.define_members(command, "The members of the job's etcd, which says where its machines are");
  etcd_.define_credentials(command);
}

// Whoever can read etcd may look at a job, but only those who have its secret may change it.
void Observer::define_secret(CLI::App& command) {
  CLI::Option* secret = command.add_option("--secret-file", secret_file_, "Holds the job's secret")->type_name("FILE");
  command.get_option("--etcd")->needs(secret->needs("--etcd"));
}

std::optional<inspect::Snapshot> Observer::look() {
  inspect::Snapshot seen;
  if (etcd_.is_given()) {
    if (!fingerprint_) contacts_ = contacts_in_etcd();
  } else if (!fingerprint_) {
    seen = choose_here();
  } else {
    for (inspect::Snapshot& job : inspect::survey({job_}).jobs)
      if (job.fingerprint == fingerprint_) seen = std::move(job);
  }
  for (const auto& [id, node] : seen.nodes)
    if (const auto agent = inspect::find_process(node.pid))
      for (const auto& [first, contact] : inspect::contacts_known_to(agent->parent)) contacts_[first] = contact;
  seen = inspect::inquire(contacts_, std::move(seen));
  if (seen.nodes.empty()) {
    // Silence is no end: it may be this machine that is cut off.
    const auto is_out_of_reach = [&](std::uint32_t node) { return seen.out_of_reach.contains(node); };
    if (fingerprint_ && std::ranges::none_of(last_seen_, is_out_of_reach)) return {};
    throw std::runtime_error("no launcher of the job answers; they may be stopped or out of reach, or have died");
  }
  last_seen_.clear();
  for (const auto& [id, node] : seen.nodes)
    if (const auto next = contacts_.upper_bound(id); next != contacts_.begin())
      last_seen_.insert(std::prev(next)->first);
  job_ = seen.job;
  fingerprint_ = seen.fingerprint;
  return seen;
}

void Observer::order(const inspect::DrainOrder& order, const inspect::Snapshot& seen) const {
  if (contacts_.empty()) return deliver(order, seen);
  if (inspect::inquire(contacts_, {}, order).nodes.empty() && !secret_file_.empty())
    throw std::runtime_error("no launcher has confirmed the order; does " + secret_file_ + " hold the job's secret?");
}

inspect::Contacts Observer::contacts_in_etcd() const {
  const auto jobs = published_contacts(etcd_.access(), job_);
  if (jobs.empty())
    throw std::runtime_error(job_.empty() ? "etcd knows of no job" : "etcd knows of no job named " + job_);
  std::vector<std::string> names;
  for (const auto& [name, texts] : jobs) names.push_back(name);
  if (jobs.size() > 1) throw std::runtime_error(fmt::format("which job? etcd knows of {}", fmt::join(names, ", ")));
  const std::string secret =
      secret_file_.empty() ? "" : read_jobs_secret(secret_file_);  // A pipe can be read only once.
  inspect::Contacts contacts;
  for (const std::string& text : jobs.begin()->second) {
    auto contact = nlohmann::json::parse(text).get<inspect::Contact>();
    if (!secret.empty()) contact.order_key = inspect::order_key_from(Secret(secret, names.front()));
    contacts[contact.first_node] = contact;
  }
  return contacts;
}

inspect::Snapshot Observer::choose_here() const {
  auto [jobs, unreadable] = inspect::survey({job_});
  if (jobs.size() == 1) return std::move(jobs.front());
  std::string message = !jobs.empty()  ? "which job? Give one of these names:"
                        : job_.empty() ? "you have no job on this machine"
                                       : "you have no job named " + job_ + " on this machine";
  if (jobs.empty() && unreadable > 0)
    message += ", apart from " + inspect::counted(unreadable, "agent") + " of another version of ferry";
  for (const inspect::Snapshot& job : jobs) message += "\n  " + inspect::headline(job);
  throw std::runtime_error(message);
}

}  // namespace ferry::cli
