// A job's profile on one screen, however large the job.
#include <fmt/format.h>

#include <set>

#include "inspect/profile.h"
#include "inspect/words.h"

namespace ferry::inspect {
namespace {

using profile::Cause;
using profile::Record;

constexpr std::size_t kMostCalls = 10, kMostEvents = 8;
constexpr double kLeastShare = 0.005;

using Wait = std::pair<Cause, std::uint32_t>;
using Call = std::pair<std::string, std::string>;  // With its array.

// The time of a call, a rank or a node, in seconds.
struct Time {
  void add(const profile::Account& account) {
    const double seconds = double(account.ns) / 1e9;
    all += seconds;
    by_cause.at(raw(account.cause)) += seconds;
    if (account.cause > Cause::call) waits[{account.cause, account.whom}] += seconds;
  }
  double of(Cause cause) const { return by_cause.at(raw(cause)); }
  double in_ferry() const { return of(Cause::call) + of(Cause::node); }
  double for_ranks() const { return of(Cause::ranks) + of(Cause::value) + of(Cause::mutex); }
  double share(double part) const { return all > 0 ? part / all : 0; }

  double all = 0;
  std::array<double, raw(Cause::ranks) + 1> by_cause{};
  std::map<Wait, double> waits;
};

struct CallTime : Time {
  std::uint64_t calls = 0, bytes = 0;
  std::map<std::uint32_t, double> for_ranks_by_rank;
};

// A rank or a node.
struct Worker : Time {
  double busy() const { return (all - for_ranks()) / double(std::max<std::size_t>(ranks.size(), 1)); }
  double per_task() const { return tasks > 0 ? task_seconds / tasks : 0; }

  std::string place;  // The node of a rank, or the host of a node.
  Ranks ranks;
  double tasks = 0, task_seconds = 0, lifetime = 0, without_core = 0;
  double awaited = 0, agent_load = 0;  // Of a node.
};
using Workers = std::map<std::uint32_t, Worker>;

struct Column {
  const char* title;
  std::function<double(const Worker&)> value;
  std::string (*words)(double);
};

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * share); }
std::string time_or_dash(double seconds) { return seconds > 0 ? time_of(seconds) : "-"; }
std::string amount_or_dash(double count) { return count > 0 ? amount_of(count) : "-"; }

double median_of(std::vector<double> values) {
  std::ranges::sort(values);
  return (values.at(values.size() / 2) + values.at((values.size() - 1) / 2)) / 2;
}

// The entries of a map, with the largest measure first.
template <class Map>
std::vector<const typename Map::value_type*> largest(const Map& map, std::size_t most, const auto& measure) {
  std::vector<const typename Map::value_type*> entries;
  entries.reserve(map.size());
  for (const auto& entry : map) entries.push_back(&entry);
  std::ranges::stable_sort(entries, std::greater(), [&](auto* entry) { return std::invoke(measure, entry->second); });
  entries.erase(entries.begin() + std::ptrdiff_t(std::min(most, entries.size())), entries.end());
  return entries;
}

std::string longest_wait(const Time& time) {
  const auto longest = largest(time.waits, 1, std::identity());
  if (longest.empty() || time.share(longest[0]->second) < 0.05) return "-";
  const auto& [wait, seconds] = *longest[0];
  return fmt::format("{} ({})", waited_for(wait.first, wait.second), percent(time.share(seconds)));
}

// Whoever comes last to a collective waits least in it.
std::string latecomers(const CallTime& call) {
  if (call.share(call.of(Cause::ranks)) < 0.5) return "";
  double longest = 0;
  for (const auto& [rank, seconds] : call.for_ranks_by_rank) longest = std::max(longest, seconds);
  Ranks late;
  for (const auto& [rank, seconds] : call.for_ranks_by_rank)
    if (seconds < longest / 3) late.insert(rank);
  return late.empty() ? "" : ", " + named("rank", late) + " last";
}

class Table {
 public:
  explicit Table(const JobProfile& job) : job_(job) {
    for (const Record& record : job.records) add(record);
  }

  std::string text() const {
    const Record& first = job_.records[0];
    return fmt::format("Profile of job {}: {} on {}, {}\n", first.texts[first.head.job], counted(ranks_.size(), "rank"),
                       counted(nodes_.size(), "node"), since_start(job_.ended)) +
           gaps() + calls() + workers("rank", "node", ranks_, {}) +
           workers("node", "host", nodes_,
                   {{"awaited", [this](const Worker& node) { return total_.share(node.awaited); }, percent},
                    {"agent", &Worker::agent_load, percent}}) +
           events();
  }

 private:
  void add(const Record& record) {
    const Record::Head& head = record.head;
    Worker &rank = ranks_[head.rank], &node = nodes_[head.node];
    const double lifetime = std::max(double(head.ended - head.began), 1.0) / 1e9;
    rank.place = std::to_string(head.node);
    node.place = record.texts[head.host];
    node.agent_load = std::max(node.agent_load, double(head.agent_cpu_ns) / 1e9 / lifetime);
    if (head.is_final == 0) unfinished_.insert(head.rank);
    for (Worker* worker : {&rank, &node}) {
      worker->ranks.insert(head.rank);
      worker->tasks += double(head.tasks);
      worker->task_seconds += double(head.task_ns) / 1e9;
      worker->lifetime += lifetime;
      worker->without_core += double(head.no_core_ns) / 1e9;
    }
    for (const profile::Account& account : record.accounts) {
      CallTime& call = calls_[{record.texts[account.call], record.texts[account.array]}];
      for (Time* time : std::initializer_list<Time*>{&total_, &call, &rank, &node}) time->add(account);
      call.calls += account.calls;
      call.bytes += account.bytes;
      if (head.is_final != 0)
        call.for_ranks_by_rank[head.rank] += account.cause == Cause::ranks ? double(account.ns) / 1e9 : 0;
      if (account.cause == Cause::node && account.whom != profile::kAnybody)
        nodes_[account.whom].awaited += double(account.ns) / 1e9;
    }
  }

  std::string since_start(std::int64_t when) const {
    return time_of(double(std::max(when, job_.began) - job_.began) / 1e9);
  }

  std::string gaps() const {
    Ranks missing;
    for (std::uint32_t rank = 0; rank < job_.records[0].head.ranks; ++rank)
      if (!ranks_.contains(rank)) missing.insert(rank);
    std::string text;
    if (!missing.empty())
      text += fmt::format("There is no record of {}. Copy the folders of other machines into this one.\n",
                          named("rank", missing));
    if (job_.damaged_files > 0) text += fmt::format("{} could not be read.\n", counted(job_.damaged_files, "file"));
    if (!unfinished_.empty()) text += fmt::format("The record of {} breaks off early.\n", named("rank", unfinished_));
    return text;
  }

  // A wait has no bytes. So the call that has moved most of its array is shown too, however quickly that returns.
  auto notable_calls() const {
    auto shown = largest(calls_, kMostCalls, &Time::all);
    std::erase_if(shown, [&](auto* entry) { return total_.share(entry->second.all) < kLeastShare; });
    std::set<std::string> awaited;
    for (const auto* entry : shown)
      if (entry->second.bytes == 0 && !entry->first.second.empty()) awaited.insert(entry->first.second);
    for (const auto* entry : largest(calls_, calls_.size(), &CallTime::bytes))
      if (entry->second.bytes > 0 && awaited.erase(entry->first.second) > 0 && std::ranges::count(shown, entry) == 0)
        shown.push_back(entry);
    return shown;
  }

  std::string calls() const {
    constexpr auto kRow = "{:>6} {:>8} {:>10}  {:<{}}  {}\n";
    const auto shown = notable_calls();
    const auto title = [](const Call& call) {
      if (call.first.empty()) return std::string("the program itself");
      return call.second.empty() ? call.first : call.first + " of " + call.second;
    };
    std::size_t width = 0;
    for (const auto* entry : shown) width = std::max(width, title(entry->first).size());
    std::string text = '\n' + fmt::format(kRow, "time", "calls", "bytes", "in", width, "waited most for");
    for (const auto* entry : shown) {
      const CallTime& call = entry->second;
      text += fmt::format(kRow, fmt::format("{:.1f}%", 100 * total_.share(call.all)),
                          amount_or_dash(double(call.calls)), call.bytes > 0 ? volume_of(double(call.bytes)) : "-",
                          title(entry->first), width, longest_wait(call) + latecomers(call));
    }
    return text;
  }

  // The busiest, and then whoever leads in some other way.
  std::string workers(const char* noun, const char* place, const Workers& all, std::vector<Column> columns) const {
    if (all.size() == 1 && columns.empty()) return "";
    const auto without_core = [](const Worker& one) { return one.lifetime > 0 ? one.without_core / one.lifetime : 0; };
    columns.insert(columns.begin(),
                   {{"program", [](const Worker& one) { return one.share(one.of(Cause::program)); }, percent},
                    {"in ferry", [](const Worker& one) { return one.share(one.in_ferry()); }, percent},
                    {"idle", [](const Worker& one) { return one.share(one.for_ranks()); }, percent},
                    {"no core", without_core, percent}});
    if (std::ranges::any_of(all, [](const auto& entry) { return entry.second.tasks > 0; }))
      columns.insert(columns.end(),
                     {{"tasks", &Worker::tasks, amount_or_dash}, {"each", &Worker::per_task, time_or_dash}});

    auto shown = largest(all, 3, &Worker::busy);
    std::string head, medians;
    std::size_t width = std::strlen(place);
    for (const Column& column : columns) {
      std::vector<double> values;
      for (const auto& [number, worker] : all) values.push_back(column.value(worker));
      const double median = median_of(values);
      const auto* leader = largest(all, 1, column.value)[0];
      const bool is_a_fault = column.title != std::string_view("idle") && column.title != std::string_view("tasks");
      if (is_a_fault && column.value(leader->second) > 1.25 * median && std::ranges::count(shown, leader) == 0)
        shown.push_back(leader);
      head += fmt::format("{:>10}", column.title);
      medians += fmt::format("{:>10}", column.words(median));
    }
    for (const auto* entry : shown) width = std::max(width, entry->second.place.size());

    constexpr auto kRow = "{:>6}  {:<{}}{}  {}\n";
    std::string text =
        fmt::format("\nThe slowest {}s\n", noun) + fmt::format(kRow, noun, place, width, head, "waited most for");
    for (const auto* entry : shown) {
      std::string cells;
      for (const Column& column : columns) cells += fmt::format("{:>10}", column.words(column.value(entry->second)));
      text += fmt::format(kRow, entry->first, entry->second.place, width, cells, longest_wait(entry->second));
    }
    return text + fmt::format("median  {:{}}{}\n", "", width, medians);
  }

  std::string events() const {
    std::string text = job_.events.empty() ? "" : "\n";
    for (const auto& [when, ns, what] : std::span(job_.events).first(std::min(job_.events.size(), kMostEvents)))
      text +=
          fmt::format("after {}: {}{}\n", since_start(when), what, ns > 0 ? ", for " + time_of(double(ns) / 1e9) : "");
    if (job_.events.size() > kMostEvents) text += fmt::format("and {} more\n", job_.events.size() - kMostEvents);
    return text;
  }

  const JobProfile& job_;
  Time total_;
  std::map<Call, CallTime> calls_;
  Workers ranks_, nodes_;
  Ranks unfinished_;
};

}  // namespace

std::string profile_table(const JobProfile& job) { return Table(job).text(); }

}  // namespace ferry::inspect
