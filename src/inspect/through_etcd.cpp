#include "inspect/through_etcd.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "inspect/survey.h"
#include "store/etcd_meeting.h"

namespace ferry::inspect {
namespace {

constexpr Duration kAnswerWithin = 3s;
constexpr Duration kRewatchEvery = 30s;  // A watch on a hung member looks just like nobody asking.
// etcd keeps every answer until it is compacted, and a full etcd would stop the job from recovering.
constexpr std::uint64_t kMostAnswered = 64 * MiB;

std::string question_key(const EtcdRun& run) { return run.prefix + "question"; }
std::string answers_prefix(const EtcdRun& run) { return run.prefix + "answers/"; }

bool is_complete(const Snapshot& job) {
  for (std::uint32_t node = 0; node < job.view.nodes; ++node)
    if (!job.nodes.contains(node) && !job.view.failed_nodes.contains(node)) return false;
  return !job.nodes.empty();
}

}  // namespace

Respondent::Respondent(const EtcdAccess& access, const EtcdRun& run, std::uint32_t machine)
    : run_(run), machine_(machine), etcd_(access, machine), thread_(std::bind_front(&Respondent::run, this)) {}

void Respondent::run(std::stop_token stop) {
  const std::stop_callback cancel(stop, [this] { etcd_.cancel(); });
  std::int64_t asked = 0, answered = 0;  // Revisions of the question.
  std::vector<std::string> orders;
  const auto note = [&](const std::vector<EtcdClient::Entry>& questions) {
    for (const auto& question : questions) {
      if (question.revision > asked && !question.value.empty()) orders.push_back(question.value);
      asked = std::max(asked, question.revision);
    }
  };
  while (!stop.stop_requested()) {
    try {
      const auto listing = etcd_.get(question_key(run_));
      note(listing.entries);
      etcd_.watch(question_key(run_), listing.revision + 1, {note, [] {}, [] {}});
      for (const Instant until = Clock::now() + kRewatchEvery;
           !stop.stop_requested() && etcd_.is_watching() && Clock::now() < until;)
        std::exchange(answered, asked) != asked ? answer(std::exchange(orders, {})) : etcd_.wait(until - Clock::now());
    } catch (const std::exception& error) {
      spdlog::debug("cannot answer observers: {}", error.what());
    }
    if (etcd_.is_watching()) continue;
    for (const Instant until = Clock::now() + 500ms; !stop.stop_requested() && Clock::now() < until;) etcd_.wait(100ms);
  }
}

void Respondent::answer(const std::vector<std::string>& orders) {
  for (const Snapshot& job : survey({.launcher = getpid()}).jobs) {
    for (const std::string& order : orders) deliver(nlohmann::json::parse(order).get<DrainOrder>(), job);
    std::string packed;
    nlohmann::json::to_msgpack(job, packed);
    etcd_.put(answers_prefix(run_) + std::to_string(machine_), packed, run_.lease);
  }
}

template <class Request>
auto Inquirer::from_any_member(Request request) {
  for (std::size_t tries = 1;; ++tries) {
    try {
      return request();
    } catch (const EtcdError& error) {
      if (tries > members_ || error.kind == EtcdError::Kind::no_lease) throw;
    }
  }
}

Inquirer::Inquirer(const EtcdAccess& access, const std::string& job) : members_(access.urls.size()), etcd_(access, 0) {
  const auto runs = from_any_member([&] { return announced_runs(etcd_, job); });
  if (runs.empty())
    throw std::runtime_error(job.empty() ? "etcd knows of no job" : "etcd knows of no job named " + job);
  if (runs.size() > 1) {
    std::vector<std::string> names;
    for (const auto& [name, run] : runs) names.push_back(name);
    throw std::runtime_error(fmt::format("which job? etcd knows of {}", fmt::join(names, ", ")));
  }
  run_ = runs.begin()->second;
}

std::optional<Snapshot> Inquirer::ask() try {
  if (bytes_answered_ > kMostAnswered)
    throw std::runtime_error("stopping, since the answers have added 64 MiB to etcd's history");
  Snapshot job = from_any_member([&] { return gather(etcd_.put(question_key(run_), "", run_.lease)); });
  if (job.nodes.empty()) throw std::runtime_error("no launcher of the job answers; they may be stopped, or have died");
  return job;
} catch (const EtcdError& error) {
  if (error.kind == EtcdError::Kind::no_lease) return {};
  throw;
}

void Inquirer::pass_on(const DrainOrder& order) {
  from_any_member([&] { return etcd_.put(question_key(run_), nlohmann::json(order).dump(), run_.lease); });
}

// An answer to somebody else's question is as good, if it came after ours.
Snapshot Inquirer::gather(std::int64_t asked) {
  Snapshot job;
  const auto inbox = std::make_shared<std::vector<EtcdClient::Entry>>();  // The watch outlives this call.
  etcd_.watch(answers_prefix(run_), asked + 1,
              {[inbox](const auto& more) { inbox->insert(inbox->end(), more.begin(), more.end()); }, [] {}, [] {}});
  for (const Instant until = Clock::now() + kAnswerWithin; !is_complete(job) && Clock::now() < until;) {
    etcd_.wait(100ms);
    for (const auto& answer : std::exchange(*inbox, {})) {
      bytes_answered_ += answer.value.size();
      try {
        job.merge(nlohmann::json::from_msgpack(answer.value).get<Snapshot>());
      } catch (const nlohmann::json::exception&) {
        throw std::runtime_error("the job runs another version of ferry");
      }
    }
  }
  return job;
}

}  // namespace ferry::inspect
