#include "lib/node/profile_file.h"

#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <mutex>
#include <utility>

#include "base/sys/programs.h"
#include "base/sys/replace_file.h"
#include "lib/profile/profile.h"
#include "lib/startup/spawn.h"

namespace ferry {
namespace {

std::atomic<ProfileFile*> open_file = nullptr;
pid_t owner = 0;  // A child has no thread, and no business with the file.

std::unique_ptr<ProfileFile> take_open_file() {
  if (open_file == nullptr || getpid() != owner) return nullptr;
  Profile::stop();
  return std::unique_ptr<ProfileFile>(open_file.exchange(nullptr));
}

// How long the process's first thread has been ready to run, but had no core.
std::uint64_t ns_without_core() {
  std::uint64_t running = 0, ready = 0;
  std::ifstream("/proc/self/schedstat") >> running >> ready;
  return ready;
}

// While it lives, this thread takes no signal, nor does any that it starts.
class WithoutSignals {
 public:
  WithoutSignals() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before_);
  }
  WithoutSignals(const WithoutSignals&) = delete;
  ~WithoutSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

void complain(Rank rank, const char* reason) {
  std::fprintf(stderr, "ferry: rank %u cannot write its profile: %s\n", raw(rank), reason);
}

}  // namespace

ProfileFile::ProfileFile(const Attachment& attachment)
    : attachment_(attachment),
      folder_(profile::folder_of_run(attachment.settings().profile, attachment.memory().header().agent.job.get(),
                                     attachment.memory().header().agent.run)),
      no_core_before_(ns_without_core()),
      agent_cpu_before_(cpu_ns_of(attachment.memory().header().agent_pid)) {
  Profile::start(attachment.ranks());
  const WithoutSignals without_signals;
  thread_ = std::jthread([this](const std::stop_token& stop) { keep_up(stop); });
}

void ProfileFile::open(const Attachment& attachment) try {
  if (attachment.settings().profile.empty()) return;
  open_file = new ProfileFile(attachment);
  owner = getpid();
  [[maybe_unused]] static const int registered = std::atexit([] { take_open_file(); });
} catch (const std::exception& error) {
  Profile::stop();
  complain(attachment.rank(), error.what());
}

// A job under another launcher has nobody else to print its table.
void ProfileFile::close() {
  const std::unique_ptr<ProfileFile> file = take_open_file();
  if (!file) return;
  file->thread_ = {};
  const Attachment& attachment = file->attachment_;
  try {
    if (attachment.rank() == Rank{0} && attachment.settings().connect.empty())
      print_profile(attachment.settings(), file->folder_);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "ferry: cannot show the profile in %s: %s\n", file->folder_.c_str(), error.what());
  }
}

// Large jobs and long ones write less often, for the sake of a shared disk. All writing is here, where no signal for a
// file that is too large can end the process.
void ProfileFile::keep_up(const std::stop_token& stop) {
  const Duration least = std::max<Duration>(1s, attachment_.ranks() * 2ms);
  const Instant began = Clock::now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  for (bool is_final = false;; is_final = stop.stop_requested()) {
    write(is_final);
    if (is_final) return;
    const Duration pause = std::max(least, std::min<Duration>((Clock::now() - began) / 20, 30s));
    stopping.wait_for(lock, stop, pause, [] { return false; });
  }
}

profile::Record ProfileFile::record() const {
  const NodeHeader& header = attachment_.memory().header();
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  const Duration to_wall_clock = wall - Clock::now().time_since_epoch();
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);

  profile::Record record;
  record.head = {.rank = raw(attachment_.rank()),
                 .ranks = attachment_.ranks(),
                 .node = raw(header.shape.node),
                 .job = record.text_of(header.agent.job.get()),
                 .host = record.text_of(host.data()),
                 .ended = wall.count(),
                 .no_core_ns = std::max(ns_without_core(), no_core_before_) - no_core_before_,
                 .agent_cpu_ns = std::max(cpu_ns_of(header.agent_pid), agent_cpu_before_) - agent_cpu_before_};
  Profile::copy_into(record, to_wall_clock);
  const History& history = header.agent.history;
  const std::uint64_t made = history.made;
  for (std::uint64_t i = made - std::min<std::uint64_t>(made, History::kEntries); i < made; ++i) {
    const History::Entry& entry = history.entries[i % History::kEntries];
    record.history.push_back(
        {(entry.when.load().time_since_epoch() + to_wall_clock).count(), entry.what, entry.number});
  }
  return record;
}

// A reader finds the old file or the new one.
void ProfileFile::write(bool is_final) try {
  profile::Record now = record();
  now.head.is_final = is_final ? 1 : 0;
  agent_cpu_ns_ = now.head.agent_cpu_ns = std::max(now.head.agent_cpu_ns, agent_cpu_ns_);  // The agent may have gone.
  const std::string name = std::string(profile::kRecordPrefix) + std::to_string(now.head.rank) + '.' +
                           std::to_string(attachment_.incarnation());
  std::filesystem::create_directories(folder_);
  replace_file(folder_ / name, [&](std::ostream& file) { file << now.encode(); });
} catch (const std::exception& error) {
  if (!std::exchange(has_complained_, true)) complain(attachment_.rank(), error.what());
}

}  // namespace ferry
