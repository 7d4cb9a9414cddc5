#include "launcher/job_store.h"

#include <spdlog/spdlog.h>

#include "net/socket.h"
#include "store/etcd_meeting.h"

namespace ferry {
namespace {

constexpr Duration kRemovalLimit = 5s, kWidestConfirmSpacing = 250ms;

// The way to etcd is the best guess at the way to the other machines, unless etcd is on this one.
std::uint32_t address_for_agents(const std::string& towards_etcd) {
  const bool is_usable = !towards_etcd.starts_with("127.") && towards_etcd.find(':') == towards_etcd.npos;
  return interface_address(is_usable ? towards_etcd : "");
}

}  // namespace

JobStore::JobStore(const Plan& plan, std::function<bool()> is_interrupted) : plan_(plan), agents_address_(kLoopback) {
  const Secret secret(plan.secret, plan.job);
  if (plan.etcd) {
    const std::string& interface = plan.settings.interface;
    if (!interface.empty()) agents_address_ = interface_address(interface);
    const std::string shape = fmt::format("--nodes {} --ranks-per-node {}{} (ferry " VERSION ")", plan.nodes,
                                          plan.ranks_per_node, plan.survive ? " --survive" : "");
    const Meeting meeting{*plan.etcd, plan.job, plan.machine,       plan.machines,
                          shape,      secret,   plan.start_timeout, std::move(is_interrupted)};
    const Admission admission = plan.rejoin ? find_running_job(meeting) : meet(meeting);
    run_ = admission.run;
    respondent_.emplace(*plan.etcd, run_, plan.machine);
    if (interface.empty()) agents_address_ = address_for_agents(admission.local_address);
  }
  server_ = std::make_unique<LogServer>(Endpoint{kLoopback, 0}, secret, [this](EventLog::Listener server) {
    auto backing = make_backing(std::move(server));
    log_ = backing.get();
    return backing;
  });
}

std::unique_ptr<EventLog> JobStore::make_backing(EventLog::Listener server) {
  const auto on_events = [this, pass_on = server.on_events](std::span<const Event> events) {
    const std::lock_guard lock(mutex_);
    news_.events.insert(news_.events.end(), events.begin(), events.end());
    wakeup_.signal();
    pass_on(events);
  };
  if (!plan_.etcd) return make_memory_log({on_events, server.on_confirmed});

  const auto on_removed = [this] {
    const std::lock_guard lock(mutex_);
    news_.removed = true;
    wakeup_.signal();
  };
  return make_etcd_log({.access = *plan_.etcd,
                        .run = run_,
                        .preferred_member = plan_.machine,
                        .confirm_spacing = std::min(plan_.settings.lease / 8, kWidestConfirmSpacing),
                        .on_removed = on_removed},
                       {on_events, server.on_confirmed});
}

void JobStore::append(const Event& event) {
  unlanded_.push_back(event);
  log_->append(event);
}

JobStore::News JobStore::take_news() {
  const std::lock_guard lock(mutex_);
  wakeup_.clear();
  for (const Event& event : news_.events)
    if (!unlanded_.empty() && unlanded_.front() == event) unlanded_.pop_front();
  if (news_.removed) unlanded_.clear();
  return {std::exchange(news_.events, {}), news_.removed};
}

void JobStore::remove() {
  if (plan_.etcd && !remove_run(*plan_.etcd, run_, kRemovalLimit))
    spdlog::warn("etcd does not answer, so the keys under {} stay until they expire, within an hour", run_.prefix);
}

}  // namespace ferry
