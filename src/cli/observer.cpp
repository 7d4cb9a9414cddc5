#include "cli/observer.h"

#include "inspect/status.h"
#include "inspect/survey.h"
#include "inspect/words.h"

namespace ferry::cli {

void Observer::define(CLI::App& command) {
  command.add_option("job", job_, "The job's name, if there is more than one")->type_name("NAME");
  command.option_defaults()->group("A job on several machines");
  etcd_.define_members(command, "The members of etcd, through which every machine is asked");
  etcd_.define_credentials(command);
}

std::optional<inspect::Snapshot> Observer::look() {
  std::optional<inspect::Snapshot> seen;
  if (is_through_etcd()) {
    if (!inquirer_) inquirer_.emplace(etcd_.access(), job_);
    seen = inquirer_->ask();
  } else if (!fingerprint_) {
    seen = choose_here();
  } else {
    for (inspect::Snapshot& job : inspect::survey({job_}).jobs)
      if (job.fingerprint == fingerprint_) seen = std::move(job);
  }
  if (!seen && !fingerprint_) throw std::runtime_error("the job has ended");
  if (seen) job_ = seen->job, fingerprint_ = seen->fingerprint;
  return seen;
}

void Observer::order(const inspect::DrainOrder& order, const inspect::Snapshot& seen) {
  if (inquirer_) return inquirer_->pass_on(order);
  deliver(order, seen);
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
