#include "launcher/badge.h"

#include <fmt/format.h>

#include <sstream>

#include "net/socket.h"
#include "store/etcd_place.h"

namespace ferry {

using Answer = BeaconCall::Answer;

namespace {

// One that stays empty is of a launcher that died as it wrote.
std::map<std::string, std::string> read_badges(MeetingPlace& place, Duration patience) {
  for (const Instant until = Clock::now() + patience;; std::this_thread::sleep_for(5ms)) {
    auto badges = place.badges();
    const auto is_empty = [](const auto& badge) { return badge.second.empty(); };
    if (Clock::now() > until || std::ranges::none_of(badges, is_empty)) return badges;
  }
}

}  // namespace

// The launchers of a job that has started are given as long as its nodes, before another job takes its name.
Badge::Badge(const Plan& plan, const MeetingTerms& terms, MeetingPlace& place) : plan_(plan), place_(place) {
  std::map<std::string, std::string> badges = read_badges(place, plan.settings.lease);
  const bool follows_etcd = plan.etcd && plan.settings.interface.empty();
  beacon_.emplace(
      Endpoint{follows_etcd ? address_for_agents(place.local_address()) : interface_address(plan.settings.interface),
               plan.settings.port != 0 ? plan.settings.port + plan.ports() - 1 : 0},
      terms.name);
  const std::string text = fmt::format("{} {} {}\n", terms.name, beacon_->endpoint().address, beacon_->endpoint().port);
  const Instant began = Clock::now();
  for (StartWait wait(terms);; badges = read_badges(place, plan.settings.lease)) {
    call_holders(badges);
    look_for_job(terms);
    const bool is_in_doubt =
        !past_run_.empty() && does_anybody_say(Answer::silent) && Clock::now() - began < plan.settings.expel;
    if (!is_in_doubt && take_number(text)) break;
    const auto awaited = [&] {
      return is_in_doubt ? fmt::format("the silent machines of an earlier job named {}", plan.job)
                         : fmt::format("one of the {} machines of job {} to leave", plan.machines, plan.job);
    };
    if (wait.is_late())
      throw std::runtime_error(
          fmt::format("this machine has waited {:g} s (--start-timeout) for {}", terms.limit / 1.0s, awaited()));
    wait.pause(awaited);
  }
  holders_.clear();
}

// In a job that is running and has a number to spare, the silent are not waited for.
void Badge::call_holders(const std::map<std::string, std::string>& badges) {
  holders_.clear();
  for (const auto& [badge, text] : badges) {
    std::uint32_t machine = 0, generation = 0;
    char dash = 0;
    std::string name;
    Endpoint beacon;
    std::istringstream(text) >> name >> beacon.address >> beacon.port;
    if (std::istringstream(badge) >> machine >> dash >> generation)
      holders_.push_back({badge, name, machine, generation, {beacon, name, plan_.settings.lease}});
  }
  is_job_running_ = true;
  while (does_anybody_say(Answer::awaited) &&
         !(does_anybody_say(Answer::has_place) && (plan_.has_number || std::ranges::count(uses(), Use::none) > 0)))
    std::this_thread::sleep_for(5ms);
}

// The call is read after the beacons, so a launcher with a place and no call is of a job that has ended.
void Badge::look_for_job(const MeetingTerms& terms) {
  const std::optional<MeetingPlace::Call> call = place_.read_decided_call();
  const auto is_in_job = [&](Holder& holder) {
    const Answer answer = holder.call.answer();
    return answer == Answer::has_place || answer == Answer::paused ||
           (answer == Answer::has_no_place && call->has_ticket(holder.machine, holder.name));
  };
  is_job_running_ = call && (plan_.rejoin || std::ranges::any_of(holders_, is_in_job));
  past_run_ = call && !is_job_running_ ? call->run : "";
  if (call && is_job_running_ && call->shape != terms.whole_shape())
    throw std::runtime_error(
        fmt::format("the machines disagree: this one has {}, but the job has {}", terms.whole_shape(), call->shape));
}

bool Badge::does_anybody_say(Answer answer) {
  return std::ranges::count_if(holders_, [answer](Holder& holder) { return holder.call.answer() == answer; }) > 0;
}

std::vector<Badge::Use> Badge::uses() {
  std::vector<Use> all(plan_.machines, Use::none);
  for (Holder& holder : holders_) {
    const Answer answer = holder.call.answer();
    if (holder.machine >= all.size() || answer == Answer::gone || (answer == Answer::has_place && !is_job_running_))
      continue;
    all[holder.machine] = std::max(all[holder.machine], answer == Answer::silent ? Use::doubtful : Use::sure);
  }
  return all;
}

// A job cannot start without machine 0. In one that runs, the number of a silent machine is free only after a wait.
std::vector<std::uint32_t> Badge::choices() {
  if (plan_.has_number) return {plan_.machine};
  const std::vector<Use> all = uses();
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t machine = 0; machine < all.size(); ++machine)
    if (all[machine] != Use::sure) numbers.push_back(machine);
  if (is_job_running_) std::ranges::stable_sort(numbers, {}, [&](std::uint32_t machine) { return all[machine]; });
  return numbers;
}

// Those who saw the same badges want the same generation, which only one gets. Any others see each other afterwards.
bool Badge::take_number(const std::string& text) {
  for (const std::uint32_t machine : choices()) {
    std::uint32_t generation = 0;
    earlier_badges_.clear();
    for (const Holder& holder : holders_) {
      if (holder.machine != machine) continue;
      generation = std::max(generation, holder.generation + 1);
      earlier_badges_.push_back(holder.badge);
    }
    const std::string number = fmt::format("{}-", machine);
    name_ = number + std::to_string(generation);
    if (!place_.add_badge(name_, text)) continue;
    const auto is_rival = [&](const auto& badge) {
      return badge.first.starts_with(number) && badge.first != name_ &&
             std::ranges::count(earlier_badges_, badge.first) == 0;
    };
    machine_ = machine;
    if (plan_.has_number || std::ranges::none_of(place_.badges(), is_rival)) return true;
    place_.remove_badge(name_);
    break;
  }
  return false;
}

void Badge::on_place() {
  beacon_->on_place();
  for (const std::string& badge : std::exchange(earlier_badges_, {})) place_.remove_badge(badge);
}

void Badge::remove_all() {
  for (const auto& [badge, text] : place_.badges()) place_.remove_badge(badge);
}

}  // namespace ferry
