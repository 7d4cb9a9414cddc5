#include "inspect/profile.h"

#include <fmt/format.h>

#include <thread>

#include "base/sys/files.h"
#include "base/sys/replace_file.h"
#include "inspect/words.h"

namespace ferry::inspect {
namespace {

using profile::Cause;
using profile::Record;

JobProfile read_records(const std::filesystem::path& folder) {
  JobProfile job;
  for (const std::string& name : names_of_records(folder)) {
    std::optional<Record> record = Record::decode(contents_of(folder / name).value_or(""));
    if (record)
      job.records.push_back(std::move(*record));
    else
      ++job.damaged_files;
  }
  return job;
}

std::string words_for(const profile::Moment& moment) {
  switch (moment.what) {
    case Milestone::node_failed:
      return fmt::format("node {} failed", moment.number);
    case Milestone::node_joined:
      return fmt::format("node {} joined", moment.number);
    case Milestone::rank_failed:
      return fmt::format("rank {} failed", moment.number);
    case Milestone::rank_joined:
      return fmt::format("rank {} joined", moment.number);
    case Milestone::failover:
      return "failover";
    case Milestone::shards_at_risk:
      return "repair";
  }
  return {};
}

// A repair lasts while any shard is at risk, and all the failovers within it are told as one.
void add_events(JobProfile& job) {
  const auto has_heard = [](const Record& record) {  // A node that was paused hears late.
    return std::pair(record.history.size(), record.history.empty() ? 0 : -record.history.front().when);
  };
  std::optional<std::size_t> repair;
  for (const profile::Moment& moment : std::ranges::max_element(job.records, {}, has_heard)->history) {
    const bool is_of_repair = moment.what == Milestone::shards_at_risk;
    if (is_of_repair && repair) job.events[*repair].ns = moment.when - job.events[*repair].when;
    if (is_of_repair) repair = moment.number == 0 ? std::nullopt : std::optional(job.events.size());
    if ((is_of_repair && !repair) || (moment.what == Milestone::failover && repair)) continue;
    job.events.push_back({moment.when, is_of_repair ? job.ended - moment.when : 0, words_for(moment)});
  }
}

}  // namespace

// As in rank-3.0. Ranks' logs and the parts of a save have the same prefix.
std::vector<std::string> names_of_records(const std::filesystem::path& folder) {
  std::vector<std::string> names = list_folder(folder);
  std::erase_if(names, [](const std::string& name) {
    return !name.starts_with(profile::kRecordPrefix) || std::ranges::count(name, '.') != 1 ||
           name.find_first_not_of("0123456789.", profile::kRecordPrefix.size()) != std::string::npos;
  });
  return names;
}

JobProfile read_profile(const std::filesystem::path& folder, Duration patience) {
  JobProfile job = read_records(folder);
  const auto is_complete = [&] {
    const auto is_final = [](const Record& record) { return record.head.is_final != 0; };
    return !job.records.empty() && std::ranges::count_if(job.records, is_final) >= job.records[0].head.ranks;
  };
  for (const Instant until = Clock::now() + patience; !is_complete() && Clock::now() < until;) {
    std::this_thread::sleep_for(100ms);
    job = read_records(folder);
  }
  if (job.records.empty())
    throw std::invalid_argument(folder.string() + " holds no profile" +
                                (job.damaged_files > 0 ? " that this version of ferry can read" : ""));
  std::ranges::sort(job.records, {}, [](const Record& one) { return std::pair(one.head.rank, one.head.began); });
  job.began = job.records[0].head.began;
  for (Record& record : job.records) {
    for (std::string& text : record.texts) text = printable(text);
    job.began = std::min(job.began, record.head.began);
    job.ended = std::max(job.ended, record.head.ended);
  }
  add_events(job);
  return job;
}

std::string waited_for(Cause cause, std::uint32_t whom) {
  const bool is_known = whom != profile::kAnybody;
  if (cause == Cause::node) return is_known ? fmt::format("node {}", whom) : "various nodes";
  if (cause == Cause::mutex) return is_known ? fmt::format("a mutex that rank {} held", whom) : "a mutex";
  if (cause == Cause::value) return "a signal";
  return cause == Cause::ranks ? "other ranks" : "";
}

void show_profile(const std::filesystem::path& folder, std::FILE* out, Duration patience) {
  const JobProfile job = read_profile(folder, patience);
  fmt::print(out, "{}", profile_table(job));
  const std::filesystem::path timeline = absolute(folder / "timeline.json");
  replace_file(timeline, [&](std::ostream& file) { write_timeline(job, file); });
  fmt::print(out, "\nThe timeline, for ui.perfetto.dev, is {}\n", printable(timeline.string()));
}

}  // namespace ferry::inspect
