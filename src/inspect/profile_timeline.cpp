// A job's profile in Chrome's trace format: a process for each node, and in it a track for each thread of each rank.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "inspect/profile.h"

namespace ferry::inspect {
namespace {

using Json = nlohmann::json;
using profile::Span;

constexpr std::array kCategories{"call", "collective", "task"};
// Processes and threads share one range of numbers, in which 0 is special. Viewers sort by them.
constexpr std::uint32_t kJob = 1, kFirstNode = 2, kFirstThread = 100'000;

class Timeline {
 public:
  Timeline(std::ostream& out, std::int64_t began) : out_(out), began_(began) {}

  void add_job(const JobProfile& job) {
    name("process_name", kJob, kJob, "job " + job.records[0].texts[job.records[0].head.job]);
    name("thread_name", kJob, kJob, "failures and repairs");
    for (const auto& [when, ns, what] : job.events) add(kJob, kJob, when, ns, {{"name", what}, {"cat", "job"}});
  }

  void add_rank(const profile::Record& record) {
    const std::uint32_t process = kFirstNode + record.head.node;
    if (processes_.insert(process).second)
      name("process_name", process, process,
           fmt::format("node {} on {}", record.head.node, record.texts[record.head.host]));
    std::vector<Span> spans = record.spans;
    std::ranges::sort(spans, {}, [](const Span& span) { return std::tuple(span.thread, span.began, -span.ns); });
    std::optional<std::uint32_t> thread;
    for (const Span& span : spans) {
      if (std::exchange(thread, span.thread) != span.thread)
        name(
            "thread_name", process, ++track_,
            fmt::format("rank {}{}", record.head.rank, span.thread > 0 ? fmt::format(", thread {}", span.thread) : ""));
      const std::string &array = record.texts[span.array], wait = waited_for(span.cause, span.whom);
      Json event{{"name", record.texts[span.name] + (array.empty() ? "" : ' ' + array)},
                 {"cat", kCategories.at(span.kind)}};
      if (span.kind == Span::task || span.number > 0)
        event["args"][span.kind == Span::task ? "task" : "bytes"] = span.number;
      if (!wait.empty()) event["args"]["waited for"] = wait;
      add(process, track_, span.began, span.ns, std::move(event));
    }
  }

 private:
  void name(const char* what, std::uint32_t process, std::uint32_t thread, const std::string& name) {
    write({{"ph", "M"}, {"name", what}, {"pid", process}, {"tid", thread}, {"args", {{"name", name}}}});
  }

  void add(std::uint32_t process, std::uint32_t thread, std::int64_t when, std::int64_t ns, Json event) {
    event["pid"] = process;
    event["tid"] = thread;
    event["ts"] = double(std::max(when, began_) - began_) / 1e3;
    event["ph"] = ns > 0 ? "X" : "i";
    if (ns > 0) event["dur"] = double(ns) / 1e3;
    write(event);
  }

  void write(const Json& event) { out_ << std::exchange(separator_, ",\n") << event.dump(); }

  std::ostream& out_;
  const std::int64_t began_;
  const char* separator_ = "";
  std::set<std::uint32_t> processes_;
  std::uint32_t track_ = kFirstThread;
};

}  // namespace

void write_timeline(const JobProfile& job, std::ostream& out) {
  out << "{\"traceEvents\":[\n";
  Timeline timeline(out, job.began);
  timeline.add_job(job);
  for (const profile::Record& record : job.records) timeline.add_rank(record);
  out << "\n]}\n";
}

}  // namespace ferry::inspect
