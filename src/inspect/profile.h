// The profile of a whole job, from the files of its ranks: a table to read, and a timeline for Perfetto.
#pragma once

#include <cstdio>
#include <ostream>

#include "memory/telemetry/profile_record.h"

namespace ferry::inspect {

struct JobProfile {
  std::vector<profile::Record> records;  // By rank, and never none. Their texts are printable.
  std::size_t damaged_files = 0;
  std::int64_t began = 0, ended = 0;

  // As the process that has heard most knows it. The end of each repair is left out, and given as a length.
  struct Event {
    std::int64_t when, ns;
    std::string what;
  };
  std::vector<Event> events;
};

std::vector<std::string> names_of_records(const std::filesystem::path& folder);
// Throws std::invalid_argument if the folder has no record. Waits so long at most for the ranks' last ones.
JobProfile read_profile(const std::filesystem::path& folder, Duration patience = {});
std::string waited_for(profile::Cause cause, std::uint32_t whom);  // "node 2". Empty for what is no wait.

std::string profile_table(const JobProfile& job);
void write_timeline(const JobProfile& job, std::ostream& out);  // In Chrome's trace format.

// Prints the table, and writes the timeline into the folder. Throws.
void show_profile(const std::filesystem::path& folder, std::FILE* out, Duration patience = {});

}  // namespace ferry::inspect
