// What a profile keeps in memory: sums of time, and the longest spans. Both are bounded.
#pragma once

#include <functional>
#include <unordered_map>

#include "memory/telemetry/profile_record.h"

namespace ferry::profile {

struct Activity {
  const char* call = "";    // A literal.
  std::uint32_t array = 0;  // A number that the owner of the books can put into words, or 0 for none.
  Cause cause{};
  std::uint32_t whom = kAnybody;

  bool operator==(const Activity&) const = default;
};

struct Stretch {
  Activity activity;
  Instant began;
  Duration length{};
  std::uint64_t number = 0;  // As in Span.
  std::uint32_t thread = 0;
};

class Books {
 public:
  explicit Books(std::size_t most_spans = 1) : most_spans_(most_spans) {}

  // These three throw std::bad_alloc.
  void add_time(Activity activity, Duration time, std::uint64_t calls = 0, std::uint64_t bytes = 0);
  void add_span(Span::Kind kind, const Stretch& stretch) {
    if (stretch.length > too_short_.at(kind)) keep(kind, stretch);
  }
  void operator+=(const Books& other);

  void copy_into(Record& record, Duration to_wall_clock, const std::function<std::string(std::uint32_t)>& array);

  Duration program_time{}, task_time{};
  std::uint64_t tasks = 0;

 private:
  struct Sum {
    Duration time{};
    std::uint64_t calls = 0, bytes = 0;
  };
  struct Hash {
    std::size_t operator()(const Activity& activity) const;
  };

  void keep(Span::Kind kind, const Stretch& stretch);
  void drop_shortest(Span::Kind kind);

  std::size_t most_spans_;
  std::array<Duration, Span::task + 1> too_short_{};
  std::unordered_map<Activity, Sum, Hash> sums_;
  std::array<std::vector<Stretch>, Span::task + 1> spans_;  // Up to twice as many, so that few calls pay for choosing.
};

}  // namespace ferry::profile
