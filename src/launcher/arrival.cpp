#include "launcher/arrival.h"

#include <spdlog/spdlog.h>

#include "launcher/fingerprint.h"
#include "store/folder_place.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 2s;

}  // namespace

Arrival::Arrival(Plan& plan, const std::function<bool()>& is_interrupted)
    : plan_(plan),
      first_code_(plan.survive || plan.meets_others() ? code_files_of(plan.program) : CodeFiles{}),
      terms_{.job = plan.job,
             .machine = plan.machine,
             .machines = plan.machines,
             .shape = plan.shape(),
             .limit = plan.start_timeout,
             .is_interrupted = is_interrupted,
             .least = plan.least_machines,
             .program = plan.survive || plan.meets_others() ? fingerprint_of(plan.program, first_code_) : "",
             .has_number = plan.has_number,
             .founders = &founders_} {
  if (plan.survive) first_nearest_code_ = nearest_code_of(plan.program);
  if (plan.survive)
    for (const std::string& path : data_named_by(plan.program)) terms_.data.insert(fingerprint_of_data(path));
  if (!plan.meets_others()) {
    founders_ = {{0}, terms_.data};
    founders_.programs.insert(terms_.program);
  }
  if (plan.may_grow()) {
    terms_.gathering = &usher_.emplace(plan, terms_);
    terms_.waits_since = Clock::now();
  }
  terms_.is_interrupted = [=, this] { return is_interrupted() || has_job_gone(); };
}

void Arrival::find_way() {
  if (usher_) {
    const Usher::Way way = usher_->find_way();
    plan_.machine = terms_.machine = way.machine;
    plan_.rejoin = !way.run.empty();
    terms_.name = way.name;
    terms_.run = way.run;
    founders_ = {};
    has_job_gone_ = false;
    spdlog::info("this is machine {} of job {}", plan_.machine, plan_.job);
  }
  if (plan_.rejoin && plan_.meet_in) place_ = make_folder_place(*plan_.meet_in, plan_.job);
}

// A file that was there before may have been edited just after the ranks read it. So only new ones are adopted.
void Arrival::adopt_generated_code() try {
  if (!first_nearest_code_) return;
  const auto first = *std::exchange(first_nearest_code_, std::nullopt);
  if (nearest_code_of(plan_.program) == first) return;
  const CodeFiles present = code_files_of(plan_.program);
  const std::string fingerprint = fingerprint_of(plan_.program, present);
  if (founders_.programs.contains(fingerprint_of(plan_.program, first_code_))) with_generated_code_ = fingerprint;
} catch (const std::system_error& error) {
  spdlog::warn("{}", error.what());
}

std::string Arrival::objection_to_program() const try {
  const std::string fingerprint = fingerprint_of(plan_.program);
  return fingerprint == with_generated_code_ ? "" : difference_from(founders_.programs, fingerprint);
} catch (const std::system_error& error) {
  return error.what();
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

}  // namespace ferry
