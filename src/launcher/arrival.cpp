#include "launcher/arrival.h"

#include <spdlog/spdlog.h>

#include "launcher/fingerprint.h"
#include "net/secret.h"
#include "store/etcd_place.h"
#include "store/folder_place.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 2s;

}  // namespace

Arrival::Arrival(Plan& plan, const std::function<bool()>& is_interrupted)
    : plan_(plan),
      terms_{.job = plan.job,
             .machine = plan.machine,
             .machines = plan.machines,
             .shape = plan.shape(),
             .limit = plan.start_timeout,
             .is_interrupted = [=, this] { return !insists_ || is_interrupted(); },
             .least = plan.least_machines,
             .program = plan.survive ? fingerprint_of(plan.program) : "",
             .name = random_name(),
             .founders = &founders_} {
  if (!plan.meets_others()) founders_ = {{0}, {terms_.program}};
  if (plan.may_grow() || (plan.rejoin && plan.meet_in))
    place_ = plan.etcd ? make_etcd_place(*plan.etcd, terms_) : make_folder_place(plan.meet_in.value_or(""), plan.job);
  if (plan.may_grow()) {
    badge_.emplace(plan, terms_, *place_);
    plan.machine = terms_.machine = badge_->machine();
    plan.rejoin |= badge_->is_job_running();
    terms_.past_run = badge_->past_run();
    spdlog::info("this is machine {} of job {}", plan.machine, plan.job);
  }
  insists_ = false;
  terms_.is_interrupted = [=, this] { return is_interrupted() || has_job_gone(); };
}

// Machines that have died have left their badges.
Arrival::~Arrival() {
  try {
    if (badge_ && has_place_ && !place_->read_call()) badge_->remove_all();
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());
  }
}

std::string Arrival::objection_to_program() const {
  return difference_from(founders_.programs, fingerprint_of(plan_.program));
}

// An etcd of the user's outlives the job, and tells of its end.
bool Arrival::has_job_gone() {
  if (!plan_.rejoin || !plan_.meet_in || has_place_ || founders_.machines.empty()) return false;
  if (!has_job_gone_ && Clock::now() - looked_at_ >= kLookEvery) {
    has_job_gone_ = !place_->read_decided_call();
    looked_at_ = Clock::now();
  }
  return has_job_gone_;
}

void Arrival::on_place() {
  has_place_ = true;
  if (badge_) badge_->on_place();
}

}  // namespace ferry
