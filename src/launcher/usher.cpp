#include "launcher/usher.h"

#include <spdlog/spdlog.h>

#include "base/sys/background.h"
#include "launcher/dismissals.h"
#include "net/socket.h"
#include "store/etcd_place.h"
#include "store/folder_place.h"

namespace ferry {
namespace {

using Action = Approach::Action;

// Every launcher calls every other, so the more there are, the less often all but machine 0 look.
constexpr Duration kLookEvery = 200ms, kLookPerHolder = 20ms;

// Those of which every node, or with `any` some node, is in that state.
std::set<std::uint32_t> machines_with(NodeState state, bool any, const View& view, const Plan& plan) {
  std::set<std::uint32_t> machines;
  for (std::uint32_t machine = 0; machine < plan.machines; ++machine) {
    std::uint32_t count = 0;
    for (std::uint32_t i = 0; i < plan.nodes; ++i)
      if (view.node(NodeId{(machine * plan.nodes) + i}).state == state) ++count;
    if (count >= (any ? 1 : plan.nodes)) machines.insert(machine);
  }
  return machines;
}

}  // namespace

Usher::Usher(const Plan& plan, const MeetingTerms& terms)
    : plan_(plan),
      terms_(terms),
      only_joins_(plan.rejoin),
      lookout_(open_place(terms.limit), plan.settings.lease),
      badge_(open_place(0s), beacon_endpoint()),
      approach_({.least = plan.least_machines,
                 .most = plan.machines,
                 .number = plan.has_number ? std::optional(plan.machine) : std::nullopt,
                 .only_joins = only_joins_}) {}

// A job that has ended leaves nothing, but the next may be gathering already.
Usher::~Usher() {
  if (sweep_.valid()) sweep_.wait();
  const std::string run = badge_.run();
  badge_.take_off();
  try {
    if (!muster_ || !has_job_ended_ || (!is_first_alive_ && lookout_.place().read_decision(run))) return;
    std::set<std::uint32_t> all;
    for (std::uint32_t machine = 0; machine < plan_.machines; ++machine) all.insert(machine);
    sweep(*muster_, all);
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());
  }
}

// Without patience, each member of etcd is tried once, even after a signal: a badge must come off then too.
std::unique_ptr<MeetingPlace> Usher::open_place(Duration patience) const {
  MeetingTerms terms = terms_;
  terms.limit = patience;
  terms.is_interrupted = [=, this] { return patience > 0s && terms_.is_interrupted(); };
  return plan_.etcd ? make_etcd_place(*plan_.etcd, terms) : make_folder_place(plan_.meet_in.value_or(""), plan_.job);
}

Endpoint Usher::beacon_endpoint() {
  const std::uint32_t port = plan_.settings.port != 0 ? plan_.settings.port + plan_.ports() - 1 : 0;
  if (plan_.etcd) lookout_.place().read_decided_call();  // It shows the way to etcd, or why there is none.
  if (!plan_.etcd || !plan_.settings.interface.empty()) return {interface_address(plan_.settings.interface), port};
  return {address_for_agents(lookout_.place().local_address()), port};
}

Usher::Way Usher::find_way() {
  const auto pause = [this](Duration least) {
    while (!is_time_to_look(least) && !wait_.is_late()) wait_.pause([this] { return awaited(); });
    if (wait_.is_late())
      throw std::runtime_error(
          fmt::format("this machine has waited {:g} s (--start-timeout) for {}", terms_.limit / 1.0s, awaited()));
  };
  const bool has_tried_log = !badge_.run().empty();
  badge_.take_off();
  if (has_tried_log) looked_at_ = Clock::now();  // Each try adds to it.
  if (has_tried_log || (holders_ > 0 && wait_.is_late())) pause(kTendBadgeEvery);
  for (;; pause(kLookEvery)) {
    look("");
    if (step_.action == Action::give_up)
      throw std::runtime_error(only_joins_ ? terms_.nothing_to_rejoin()
                                           : "the job has ended before this machine could join it");
    const auto job = lookout_.decisions().find(step_.run);
    const auto named = only_joins_ && step_.run.empty() ? lookout_.decisions().begin() : job;
    if (named != lookout_.decisions().end() && step_.action != Action::await_answer &&
        named->second.shape != terms_.whole_shape())
      throw std::runtime_error(fmt::format("the machines disagree: this one has {}, but the job has {}",
                                           terms_.whole_shape(), named->second.shape));
    if (const std::optional<Way> way = take_number()) return *way;
    badge_.take_off();
  }
}

void Usher::look(const std::string& attended) {
  try {
    const Look seen = lookout_.look();
    holders_ = seen.holders.size();
    step_ = approach_.on_look(seen, badge_.name(), attended, Clock::now());
    for (const BadgeHolder& holder : seen.holders)
      if (holder.presence == Presence::ended) lookout_.remove(holder);
    failure_.clear();
  } catch (const std::runtime_error& error) {
    approach_.on_failed_look();
    step_ = {.action = Action::gather};  // With nobody.
    failure_ = error.what();
  }
  looked_at_ = Clock::now();
}

std::optional<Usher::Way> Usher::take_number() try {
  if (step_.action != Action::take) return {};
  const std::optional<std::uint32_t> machine = badge_.put_on(step_.choices, step_.run);
  if (!machine) return {};
  return Way{.machine = *machine, .name = badge_.name(), .run = step_.run};
} catch (const std::runtime_error& error) {
  failure_ = error.what();
  return {};
}

std::string Usher::awaited() {
  if (!failure_.empty()) return "the place where the machines meet: " + failure_;
  if (step_.action == Action::await_answer)
    return fmt::format(
        "a way to the machines of job {}, which has not ended. They may be suspended or cut off. If they have all gone "
        "for good, this lets it begin again: {}",
        plan_.job, lookout_.place().command_to_remove_badges());
  if (step_.action == Action::await_decision)
    return fmt::format("the machines of job {} to put back what the place where they meet has lost", plan_.job);
  return fmt::format("one of the {} machines of job {} to leave", plan_.machines, plan_.job);
}

bool Usher::is_time_to_look(Duration least) const {
  return Clock::now() - looked_at_ >= least + kLookPerHolder * static_cast<int>(holders_);
}

Gathering::Attendance Usher::attendance(const std::string& run) {
  if (plan_.machine == 0 || is_time_to_look(kLookEvery)) {
    look(run);
    if (step_.action != Action::gather) throw Meeting::StartOver();
  }
  return {.names = step_.present, .may_begin = step_.may_begin};
}

void Usher::before_decision(const MeetingPlace::Call& call) {
  try {
    badge_.name_run(call.run);
  } catch (const std::runtime_error&) {
    throw Meeting::StartOver();
  }
  const Attendance now = attendance(call.run);
  const auto is_called = [&](const auto& one) { return call.has_ticket(one.first, one.second); };
  if (!now.may_begin || std::ranges::count_if(now.names, is_called) < std::ssize(call.tickets))
    throw Meeting::StartOver();
}

void Usher::on_decision(const MeetingPlace::Call& call) {
  try {
    badge_.name_run(call.run);
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());  // The decision names this launcher until its badge has been put back.
  }
  badge_.keep_up();
  muster_.emplace(call.run, badge_.name());
  if (plan_.etcd) lookout_.move_to(open_place(0s));  // No sweep may hold up the launcher's exit.
}

std::set<std::uint32_t> Usher::tend(const View& view, bool is_idle) {
  if (badge_.run().empty() || has_job_ended_) return {};
  std::set<std::uint32_t> released = machines_with(NodeState::failed, false, view, plan_);
  is_first_alive_ = !released.contains(plan_.machine) &&
                    std::cmp_equal(std::distance(released.begin(), released.lower_bound(plan_.machine)), plan_.machine);
  if (!is_idle) released.erase(plan_.machine);
  badge_.tell_of(released);

  std::set<std::uint32_t> dropouts;
  if (sweep_.valid() && sweep_.wait_for(0s) == std::future_status::ready) {
    looked_at_ = Clock::now();
    try {
      dropouts = muster_->dropouts(sweep_.get(), machines_with(NodeState::absent, true, view, plan_),
                                   plan_.settings.expel, Clock::now());
    } catch (const std::runtime_error& error) {
      spdlog::debug("{}", error.what());
      swept_.clear();
    }
  }
  // One launcher clears up after those that have gone, and each after its own predecessors.
  if (!is_first_alive_) released.clear();
  if (is_first_alive_ || plan_.rejoin) released.insert(plan_.machine);
  if (!sweep_.valid() && (released != swept_ || !view.started()) && is_time_to_look(kTendBadgeEvery)) {
    swept_ = released;
    sweep_ = in_background(std::bind_front(&Usher::sweep, this, *muster_, released));
  }
  return dropouts;
}

Look Usher::sweep(const Muster& muster, const std::set<std::uint32_t>& released) {
  Look seen = lookout_.look();
  for (const BadgeHolder& holder : seen.holders) {
    if (!muster.is_stale(holder, released)) continue;
    const bool may_wake = holder.presence == Presence::silent || holder.presence == Presence::paused;
    if (may_wake && !holder.run.empty() && lookout_.place().read_badge(badge_name(holder.badge)))
      Dismissals(lookout_.place(), holder.badge.machine).add(holder.name);
    lookout_.remove(holder);
  }
  return seen;
}

void Usher::on_end_of_job() {
  has_job_ended_ = true;
  badge_.tell_of({});
}

}  // namespace ferry
