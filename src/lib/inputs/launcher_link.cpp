#include "lib/inputs/launcher_link.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/un.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/data/bytes.h"
#include "base/sys/descriptors.h"
#include "base/sys/files.h"
#include "base/sys/newer_linux.h"
#include "net/local.h"

namespace ferry {
namespace {

// Opening a file costs about as much as reading so many bytes. A disk that gives fewer in a second counts as stuck.
constexpr std::uint64_t kBytesPerFile = 16 * KiB, kLeastRate = 10 * MiB;
constexpr std::uint64_t kLeastShared = MiB, kMostNotes = 16 * MiB;

// None has a destructor, since they are needed as the process exits. A forked child has no last word to say.
std::atomic<pid_t> known_process = 0;
std::uint32_t own_rank = 0;
std::array<char, sizeof(sockaddr_un::sun_path)> own_socket{};

void call(const char* socket, RankCall::Kind kind, const Fd& process = {}) try {
  const int descriptor = process.get();
  const RankCall words{kind, own_rank};
  send_with_descriptors(connect_to_agent(socket).get(), bytes_of(words), {&descriptor, process ? 1U : 0U});
} catch (const std::exception&) {
  return;  // At worst the launcher misjudges a wrapper's exit, or takes code that the job has made for another's.
}

bool introduce_process(RankCall::Kind kind) noexcept {
  const char *ticket = std::getenv("FERRY_CONNECT"), *link = std::getenv("FERRY_NEWCOMERS");
  const char* socket = link != nullptr ? std::strrchr(link, ' ') : nullptr;
  if (ticket == nullptr || socket == nullptr) return false;
  std::string_view(socket + 1).copy(own_socket.data(), own_socket.size() - 1);
  own_rank = std::strtoul(ticket, nullptr, 0);
  known_process = getpid();
  [[maybe_unused]] static const int registered = std::atexit(report_end_to_launcher);
  call(own_socket.data(), kind, Fd(newer_linux::pidfd_open(getpid())));
  return true;
}

// A program may be killed long before ferry_init, as while it reads its input.
[[maybe_unused]] const bool kIsIntroduced = introduce_process(RankCall::Kind::loads);

// The holder may be paused.
bool lock(const Fd& file, Duration limit) {
  for (const Instant start = Clock::now(); flock(file.get(), LOCK_EX | LOCK_NB) != 0; std::this_thread::sleep_for(50ms))
    if (errno != EWOULDBLOCK || Clock::now() - start > limit) return false;
  return true;
}

// A note is a line: the key, when the reading began, the digests, and a full stop, which a killed writer's lacks.
std::vector<std::uint64_t> find_note(const std::string& notes, std::uint64_t key, std::chrono::nanoseconds since) {
  std::istringstream lines(notes);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::uint64_t its_key = 0;
    std::int64_t began_at = 0;
    if (!(words >> its_key >> began_at) || its_key != key || began_at < since.count() || !line.ends_with('.')) continue;
    return {std::istream_iterator<std::uint64_t>(words), {}};
  }
  return {};
}

}  // namespace

LauncherLink::LauncherLink(const Settings& settings) : expel_(settings.expel) {
  std::istringstream(settings.newcomers) >> is_late_ >> notes_ >> socket_;
}

void report_init_to_launcher() { introduce_process(RankCall::Kind::joins); }

void report_end_to_launcher() {
  if (known_process.exchange(0) == getpid()) call(own_socket.data(), RankCall::Kind::ends);
}

void LauncherLink::report_entry_point() const {
  if (can_have_newcomers()) call(socket_.c_str(), RankCall::Kind::enters);
}

// An older note is not trusted, since a write through a mapping need not show in a stamp.
std::vector<std::uint64_t> LauncherLink::shared_digests_of(const Survey& stamps,
                                                           std::chrono::nanoseconds started_at) const {
  std::uint64_t key = 0, cost = 0;
  for (const Stamp& stamp : stamps) {
    key = digest_of(digest_of(key + stamp.inode, stamp.path) + stamp.size, std::to_string(stamp.changed_at.count()));
    cost += stamp.size + kBytesPerFile;
  }
  std::error_code ignored;  // In a container, that path may lead elsewhere.
  if (cost < kLeastShared || std::filesystem::read_symlink(notes_, ignored).string().find(socket_) == std::string::npos)
    return digests_of(stamps);
  const Fd file(open(notes_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file || !lock(file, expel_ + std::chrono::seconds(cost / kLeastRate))) return digests_of(stamps);

  const std::string notes = contents_of(notes_).value_or("");
  std::vector<std::uint64_t> digests = find_note(notes, key, started_at);
  if (digests.size() == stamps.size()) return digests;
  const std::chrono::nanoseconds began_at = std::chrono::system_clock::now().time_since_epoch();
  digests = digests_of(stamps);
  if (survey(stamps.back().path) != stamps) return digests;
  std::string note = '\n' + std::to_string(key) + ' ' + std::to_string(began_at.count());
  for (const std::uint64_t digest : digests) note += ' ' + std::to_string(digest);
  note += " .";
  if (notes.size() < kMostNotes || ftruncate(file.get(), 0) == 0)
    std::ignore = write(file.get(), note.data(), note.size());
  return digests;
}

}  // namespace ferry
