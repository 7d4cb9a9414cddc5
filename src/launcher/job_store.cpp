#include "launcher/job_store.h"

#include <spdlog/spdlog.h>

#include "net/socket.h"
#include "store/etcd_meeting.h"

namespace ferry {
namespace {

constexpr Duration kRemovalLimit = 5s, kWidestConfirmSpacing = 250ms, kAskEvery = 500ms;

// The way to etcd is the best guess at the way to the other machines, unless etcd is on this one.
std::uint32_t address_for_agents(const std::string& towards_etcd) {
  const bool is_usable = !towards_etcd.starts_with("127.") && towards_etcd.find(':') == towards_etcd.npos;
  return interface_address(is_usable ? towards_etcd : "");
}

}  // namespace

JobStore::JobStore(const Plan& plan, const std::string& scratch, std::function<bool()> is_interrupted)
    : plan_(plan),
      agents_address_(plan.meets_others() ? interface_address(plan.settings.interface) : kLoopback),
      secret_(plan.etcd ? plan.secret : Secret::random_text()),
      etcd_(plan.etcd) {
  if (plan.meet_in) {
    own_.emplace(plan, agents_address_, scratch, is_interrupted);
    secret_ = own_->secret();
    etcd_ = own_->etcd();
  }
  const Secret secret(secret_, plan.job);
  if (etcd_) {
    const auto keep_watch = [&] {
      if (own_ && own_->member()) own_->member()->check();
      return is_interrupted();
    };
    const Meeting meeting{*etcd_,       plan.job, plan.machine,       plan.machines,
                          plan.shape(), secret,   plan.start_timeout, keep_watch};
    const Admission admission = plan.rejoin ? find_running_job(meeting) : meet(meeting);
    run_ = admission.run;
    respondent_.emplace(*etcd_, run_, plan.machine);
    if (!own_ && plan.settings.interface.empty()) agents_address_ = address_for_agents(admission.local_address);
  }
  const bool serves_all_machines = own_ && !etcd_ && own_->is_kept_here();
  const Endpoint listen = serves_all_machines ? own_->embedded() : Endpoint{kLoopback, 0};
  server_ = std::make_unique<LogServer>(listen, secret, [this](EventLog::Listener server) {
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
  const auto on_confirmed = [this, pass_on = server.on_confirmed](Instant asked) {
    unanswered_ = 0;
    pass_on(asked);
  };
  if (!etcd_ && own_ && !own_->is_kept_here())
    return connect_to_log(own_->embedded(), Secret(secret_, plan_.job), {on_events, on_confirmed});
  if (!etcd_) return make_memory_log({on_events, on_confirmed});

  const auto on_removed = [this] {
    const std::lock_guard lock(mutex_);
    news_.removed = true;
    wakeup_.signal();
  };
  return make_etcd_log({.access = *etcd_,
                        .run = run_,
                        .preferred_member = plan_.machine,
                        .confirm_spacing = std::min(plan_.settings.lease / 8, kWidestConfirmSpacing),
                        .on_removed = on_removed},
                       {on_events, on_confirmed});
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

// Questions are counted, and not time, so that a launcher that has been paused does not blame the store.
bool JobStore::is_lost() {
  if (!own_ || is_given_up_ || Clock::now() - asked_at_ < kAskEvery) return false;
  asked_at_ = Clock::now();
  is_given_up_ = ++unanswered_ > 1 + own_->silence_limit() / kAskEvery;
  log_->confirm(Instant{});  // The server's own rounds count from 1, so this answer tells it nothing.
  return is_given_up_;
}

void JobStore::on_end() {
  if (own_ && !std::exchange(is_given_up_, true)) own_->leave();
}

void JobStore::close(const View& view, bool has_job_ended) {
  if (own_) return own_->close(view, has_job_ended);
  if (etcd_ && has_job_ended && !remove_run(*etcd_, run_, kRemovalLimit))
    spdlog::warn("etcd does not answer, so the keys under {} stay until they expire, within an hour", run_.prefix);
}

}  // namespace ferry
