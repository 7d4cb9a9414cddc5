#include "lib/profile/books.h"

#include <map>
#include <utility>

namespace ferry::profile {
namespace {

constexpr std::size_t kMostSums = 8192;

}  // namespace

std::size_t Books::Hash::operator()(const Activity& activity) const {
  return std::hash<const void*>{}(activity.call) ^
         scramble((std::uint64_t{activity.whom} << 32) + (activity.array << 3) + raw(activity.cause));
}

// Once the sums are many, a new one tells only its call and its cause, and those are few.
void Books::add_time(Activity activity, Duration time, std::uint64_t calls, std::uint64_t bytes) {
  if (sums_.size() >= kMostSums && !sums_.contains(activity)) activity = {activity.call, 0, activity.cause};
  Sum& sum = sums_[activity];
  sum.time += time;
  sum.calls += calls;
  sum.bytes += bytes;
}

void Books::keep(Span::Kind kind, const Stretch& stretch) {
  spans_.at(kind).push_back(stretch);
  if (spans_.at(kind).size() == 2 * most_spans_) drop_shortest(kind);
}

void Books::drop_shortest(Span::Kind kind) {
  std::vector<Stretch>& spans = spans_.at(kind);
  if (spans.size() <= most_spans_) return;
  const auto first_dropped = spans.begin() + std::ptrdiff_t(most_spans_);
  std::ranges::nth_element(spans, first_dropped, std::greater(), &Stretch::length);
  too_short_.at(kind) = first_dropped->length;
  spans.erase(first_dropped, spans.end());
}

void Books::operator+=(const Books& other) {
  program_time += other.program_time;
  tasks += other.tasks;
  task_time += other.task_time;
  for (const auto& [activity, sum] : other.sums_) add_time(activity, sum.time, sum.calls, sum.bytes);
  for (const Span::Kind kind : {Span::call, Span::collective, Span::task})
    for (const Stretch& stretch : other.spans_.at(kind)) add_span(kind, stretch);
}

void Books::copy_into(Record& record, Duration to_wall_clock, const std::function<std::string(std::uint32_t)>& array) {
  add_time({}, std::exchange(program_time, {}));
  for (const Span::Kind kind : {Span::call, Span::collective, Span::task}) drop_shortest(kind);
  record.head.tasks = tasks;
  record.head.task_ns = task_time.count();
  std::map<std::pair<const char*, std::uint32_t>, std::pair<Text, Text>> known;
  const auto texts_of = [&](const Activity& activity) {
    const auto [entry, is_new] = known.try_emplace({activity.call, activity.array});
    if (is_new) entry->second = {record.text_of(activity.call), record.text_of(array(activity.array))};
    return entry->second;
  };

  // The longest keep all their detail, the next lose whom they waited for, and the rest their arrays too.
  std::vector<std::pair<Activity, Sum>> sorted(sums_.begin(), sums_.end());
  std::ranges::sort(sorted, std::greater(), [](const auto& entry) { return entry.second.time; });
  Books few;
  for (auto [activity, sum] : sorted) {
    if (few.sums_.size() >= kMostAccounts / 2) activity.whom = kAnybody;
    if (few.sums_.size() >= kMostAccounts && !few.sums_.contains(activity)) activity.array = 0;
    few.add_time(activity, sum.time, sum.calls, sum.bytes);
  }
  for (const auto& [activity, sum] : few.sums_) {
    const auto [call, name] = texts_of(activity);
    record.accounts.push_back(
        {call, name, activity.cause, activity.whom, sum.calls, sum.bytes, std::uint64_t(sum.time.count())});
  }
  for (const Span::Kind kind : {Span::call, Span::collective, Span::task})
    for (const auto& [activity, began, length, number, thread] : spans_.at(kind)) {
      const auto [call, name] = texts_of(activity);
      record.spans.push_back({(began.time_since_epoch() + to_wall_clock).count(), length.count(), number, call, name,
                              activity.cause, activity.whom, thread, kind});
    }
}

}  // namespace ferry::profile
