#include "lib/inputs/declared.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <map>
#include <mutex>
#include <thread>

#include "base/sys/files.h"
#include "lib/inputs/launcher_link.h"
#include "lib/inputs/typed_list.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using std::chrono::nanoseconds;

constexpr std::size_t kMostListed = 1000;  // Of a folder's files. Each entry point writes the list for newcomers.

nanoseconds time_of_day() { return std::chrono::system_clock::now().time_since_epoch(); }

// The program may go to another folder before it calls.
const struct Load {
  std::error_code ignored;
  fs::path folder = fs::current_path(ignored);
  nanoseconds at = time_of_day();
} kLoad;

// The kernel counts ticks since the boot. This rounds up, so that what was written just before is older.
nanoseconds start_of_process() {
  const std::string status = contents_of("/proc/self/stat").value_or(")");
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 22; ++field) fields >> skipped;
  std::int64_t ticks = 0;
  timespec up{};
  if (!(fields >> ticks) || clock_gettime(CLOCK_BOOTTIME, &up) != 0) return kLoad.at;
  const nanoseconds booted_at = time_of_day() - std::chrono::seconds(up.tv_sec) - nanoseconds(up.tv_nsec);
  return std::min(kLoad.at, booted_at + (ticks + 1) * (nanoseconds(1s) / sysconf(_SC_CLK_TCK)));
}

struct Input {
  Survey stamps;
  std::vector<std::uint64_t> digests;
  std::string problem;
  bool may_pass = false;

  void doubt(const fs::path& changed) {
    may_pass = true;
    problem = "the input " + changed.string() +
              " has changed since this process started, so nobody knows what it has read. Make inputs before the "
              "program starts, and keep its output apart from them";
  }
};

struct Declarations {
  std::mutex mutex;
  std::map<fs::path, Input> inputs;
  bool are_made = false, are_closed = false;
};

Declarations& declarations() {
  // It is never destroyed, since a thread may still be here as the process exits.
  alignas(Declarations) static std::array<std::byte, sizeof(Declarations)> place;
  static auto& all = *new (place.data()) Declarations;
  return all;
}

bool is_lasting(const std::system_error& error) {
  return std::ranges::count(std::array{EACCES, EPERM, EINVAL, ELOOP, ENAMETOOLONG}, error.code().value()) > 0;
}

// A time that has yet to come is of a server whose clock is ahead, and says nothing.
void examine(const fs::path& path, const LauncherLink& launcher, Input& input) {
  static const nanoseconds started_at = start_of_process();
  input.stamps = survey(path);
  const nanoseconds now = time_of_day();
  const auto is_new = [&](const Stamp& stamp) { return stamp.changed_at > started_at && stamp.changed_at <= now; };
  if (const auto changed = std::ranges::find_if(input.stamps, is_new); changed != input.stamps.end())
    return input.doubt(changed->path);
  if (const auto folder = folder_moved_since(path, started_at, now)) return input.doubt(*folder / "");
  if (input.stamps.back().kind == Stamp::Kind::missing && !launcher.is_late())  // Misspelt, it would check nothing.
    input.problem = "there is no input " + path.string() +
                    ", and patterns and variables are not expanded. Declare an optional file only if it exists, and "
                    "no files by FERRY_INPUTS=none";
  input.digests = launcher.shared_digests_of(input.stamps, started_at);
}

// A newcomer waits for a disk that gives errors, or its rank would be given up. The program may have met those too.
Input take_in(const fs::path& path, const Settings& settings) {
  const LauncherLink launcher(settings);
  Input input;
  for (const Instant start = Clock::now();; std::this_thread::sleep_for(1s)) try {
      examine(path, launcher, input);
      return input;
    } catch (const std::system_error& error) {
      const bool waits = launcher.is_late() && !is_lasting(error) && Clock::now() - start < settings.give_up;
      if (waits && input.problem.empty()) std::fprintf(stderr, "ferry: a newcomer waits for %s\n", error.what());
      input.problem = error.what();
      input.may_pass = !is_lasting(error);
      if (!waits) return input;
    }
}

void look_again(const fs::path& path, Input& input) try {
  const Survey now = survey(path);
  const auto [was, is] = std::ranges::mismatch(input.stamps, now);
  if (was != input.stamps.end())
    input.doubt(was->kind == Stamp::Kind::folder && is != now.end() ? is->path : was->path);
} catch (const std::system_error& error) {
  input.problem = error.what();
  input.may_pass = true;
}

void list_files(const fs::path& path, const Input& input, std::vector<InputFile>& files) {
  const std::size_t skipped = path.native().size() - path.filename().native().size();
  const bool is_one = input.stamps.size() > kMostListed + 1;
  std::uint64_t of_all = 0;
  for (std::size_t i = 0; i < input.stamps.size(); ++i) {
    InputFile file{input.stamps[i].path.native().substr(skipped), input.digests[i], input.stamps[i].path};
    of_all = digest_of(of_all + file.digest, file.name);
    if (!is_one) files.push_back(std::move(file));
  }
  if (is_one) files.push_back({path.filename(), of_all, path});
}

// Two dots stay, since they may follow a link.
fs::path tidied(const fs::path& path) {
  fs::path tidy;
  for (const fs::path& part : fs::absolute(path))
    if (!part.empty() && part != ".") tidy /= part;
  return tidy;
}

}  // namespace

void declare_inputs_of_environment() {
  const Settings settings = Settings::from_environment();
  if (!LauncherLink(settings).can_have_newcomers()) return;
  if (const auto paths = paths_in(settings.inputs, kLoad.folder)) std::ignore = declare_inputs(*paths);
}

Status declare_inputs(std::span<const fs::path> paths) {
  const Settings settings = Settings::from_environment();
  const bool are_compared = LauncherLink(settings).can_have_newcomers();
  Declarations& all = declarations();
  const std::lock_guard lock(all.mutex);
  for (const fs::path& given : paths) {
    const fs::path path = tidied(given);
    if (all.inputs.contains(path)) continue;
    if (all.are_closed)
      return explain(FERRY_ERR_STATE, path.string() + " must be declared before the first entry point");
    all.inputs.emplace(path, are_compared ? take_in(path, settings) : Input{});
  }
  all.are_made = true;
  return FERRY_OK;
}

Inputs inputs_at_entry_point() {
  Declarations& all = declarations();
  const std::lock_guard lock(all.mutex);
  Inputs inputs{.are_declared = all.are_made};
  for (auto& [path, input] : all.inputs) {
    if (input.problem.empty()) look_again(path, input);
    if (!input.problem.empty()) return {.are_declared = true, .problem = input.problem, .may_pass = input.may_pass};
    list_files(path, input, inputs.files);
  }
  std::ranges::stable_sort(inputs.files, {}, &InputFile::name);
  return inputs;
}

void close_inputs() {
  Declarations& all = declarations();
  const std::lock_guard lock(all.mutex);
  all.are_closed = true;
}

}  // namespace ferry
