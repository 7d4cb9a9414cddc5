// What one process of a profiled job leaves in its file, and where that is. See docs/profile.md.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/data/bytes.h"
#include "memory/telemetry/job_label.h"

namespace ferry::profile {

// What a thread spends its time on. `whom` is the node for `node`, and the holder for `mutex`.
enum class Cause : std::uint32_t { program, call, node, mutex, value, ranks };
inline constexpr std::uint32_t kAnybody = UINT32_MAX;

using Text = std::uint32_t;  // An index into Record::texts. The first is empty.

struct Account {
  Text call = 0, array = 0;
  Cause cause{};
  std::uint32_t whom = kAnybody;
  std::uint64_t calls = 0, bytes = 0, ns = 0;
};

// Times are nanoseconds since 1970, by the machine's own clock.
struct Span {
  enum Kind : std::uint32_t { call, collective, task };

  std::int64_t began = 0, ns = 0;
  std::uint64_t number = 0;  // The task, or the bytes.
  Text name = 0, array = 0;
  Cause cause{};  // Of its longest wait.
  std::uint32_t whom = kAnybody, thread = 0;
  Kind kind{};
};

struct Moment {
  std::int64_t when = 0;
  Milestone what{};
  std::uint32_t number = 0;
};

struct Record {
  struct Head {
    static constexpr std::uint64_t kFormat = 0x3166'6f72'7079'7266;

    std::uint64_t format = kFormat;
    std::uint32_t rank = 0, ranks = 0, node = 0, is_final = 0;
    Text job = 0, host = 0;
    std::int64_t began = 0, ended = 0;
    std::uint64_t tasks = 0, task_ns = 0, no_core_ns = 0, agent_cpu_ns = 0;
  };

  Head head;
  std::vector<Account> accounts;
  std::vector<Span> spans;
  std::vector<Moment> history;
  std::vector<std::string> texts{""};

  Text text_of(std::string_view text);  // Adds it if it is new.
  std::string encode() const;
  static std::optional<Record> decode(std::string_view file);  // Nothing if it is cut short, or makes no sense.
};

// So that a job's profile is bounded, whatever its size and however long it runs.
inline constexpr std::size_t kMostAccounts = 128;
constexpr std::size_t most_spans_of_a_kind(std::uint32_t ranks) {
  return std::clamp<std::size_t>((1 << 17) / ranks, 1, 4096);
}

inline constexpr std::string_view kRecordPrefix = "rank-";
// Each run has a folder of its own, below that of the setting.
std::filesystem::path folder_of_run(const std::string& setting, const std::string& job, std::uint64_t run);

}  // namespace ferry::profile
