#include "launcher/arrival.h"

#include <spdlog/spdlog.h>

#include "launcher/is_run_by.h"
#include "store/folder_place.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 2s;

// Those of the chosen files that are no longer what they were.
template <class Filter>
std::set<std::filesystem::path> changed_among(const CodeDigests& earlier, const Filter& is_chosen) {
  std::set<std::filesystem::path> changed;
  for (const auto& [path, digest] : earlier.own)
    if (is_chosen(path) && digests_of({.own = {path}}).own.at(path) != digest) changed.insert(path);
  for (const auto& [path, digest] : earlier.installed)
    if (is_chosen(path) && digests_of({.installed = {path}}).installed.at(path) != digest) changed.insert(path);
  return changed;
}

}  // namespace

Arrival::Arrival(Plan& plan, const std::function<bool()>& is_interrupted)
    : plan_(plan),
      first_code_(plan.survive || plan.meets_others() ? digests_of(code_files_of(plan.program)) : CodeDigests{}),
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
  if (!plan.meets_others()) founders_ = {{0}, {terms_.program}};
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

// A file that was there before may have been edited just after the ranks read it. So only new ones are adopted, and
// programs and libraries that the ranks are seen to run. Any rank will do, since the first may have died.
void Arrival::adopt_generated_code(const std::vector<pid_t>& ranks) try {
  if (const auto first = std::exchange(first_nearest_code_, std::nullopt)) {
    if (changed_among(first_code_, IsRunBy(ranks)).empty() && nearest_code_of(plan_.program) == *first) return;
    with_generated_code_ = fingerprint_of(plan_.program);
    replaced_code_ = digests_of({.own = changed_among(first_code_, [](const auto&) { return true; })});
  }
  std::erase_if(replaced_code_.own, [&](const auto& file) {
    return IsRunBy(ranks)(file.first) && digests_of({.own = {file.first}}).own.at(file.first) == file.second;
  });
} catch (const std::system_error& error) {
  spdlog::warn("{}", error.what());
}

std::string Arrival::objection_to_program(std::future<std::string> reading) const try {
  const std::string fingerprint = reading.get();
  const bool is_adopted = fingerprint == with_generated_code_ && replaced_code_.own.empty();
  return is_adopted ? "" : difference_from(founders_.programs, fingerprint);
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
