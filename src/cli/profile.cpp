#include "inspect/profile.h"

#include "base/config/profile_folder.h"
#include "base/config/settings.h"
#include "base/sys/files.h"
#include "cli/commands.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string folder, patience = "0";
};

// The folder itself, or else the run in it whose ranks wrote last.
fs::path find_run(const fs::path& folder) {
  if (!inspect::names_of_records(folder).empty()) return folder;
  fs::path newest = folder;
  fs::file_time_type written = fs::file_time_type::min();
  for (const std::string& run : list_folder(folder))
    for (const std::string& name : inspect::names_of_records(folder / run)) {
      if (last_write_time(folder / run / name) <= written) continue;
      written = last_write_time(folder / run / name);
      newest = folder / run;
    }
  return newest;
}

int print_profile(const Options& options) {
  std::string folder = options.folder.empty() ? Settings::from_environment().profile : options.folder;
  if (folder.empty()) folder = profile::kUsualFolder;
  inspect::show_profile(find_run(folder), stdout, parse_duration(options.patience));
  return 0;
}

}  // namespace

Action define_profile(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.add_option("folder", options->folder, "That of a run, or of many for the latest (default: ferry-profile)");
  command.add_option("--wait", options->patience, "How long to wait for ranks that have not ended (default: 0)")
      ->type_name("TIME");
  return [options] { return print_profile(*options); };
}

}  // namespace ferry::cli
