#include "launcher/etcd_member.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <signal.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>

#include "base/sys/files.h"
#include "base/sys/programs.h"
#include "launcher/process.h"
#include "net/socket.h"

namespace ferry {
namespace {

// etcd wants the name of a socket to look like a host and a port, and makes it in its current folder.
const std::string kClientSocket = "clients:0", kPeerSocket = "peers:0";

constexpr Duration kRestartEvery = 1s, kLookEvery = 1s;
constexpr std::uint64_t kDatabaseRoom = 16 * MiB;
constexpr std::size_t kStack = 8 * MiB;  // Each of its threads takes as many addresses as `ulimit -s` says.
constexpr std::size_t kThreads = 64;     // With those of the launcher.

std::uint64_t limit_on(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

// etcd maps about this much for its database, but 10 GiB if the quota is its default of exactly 2 GiB.
std::uint64_t quota() { return std::min<std::uint64_t>(limit_on(RLIMIT_AS) / 8, 2047 * MiB); }

// Variables, and not flags, because etcd ignores a variable that its version does not know.
std::vector<std::string> settings_of(const Keeper& self, std::vector<std::string> peers, EtcdMember::Cluster cluster,
                                     const std::string& folder) {
  for (std::string& peer : peers) peer = peer + '=' + peer;  // Each is named after its URL.
  std::vector<std::string> settings = {
      "ETCD_NAME=" + etcd_url(self, self.peer_port),
      "ETCD_DATA_DIR=" + folder + "/etcd",
      cluster == EtcdMember::Cluster::fresh ? "ETCD_INITIAL_CLUSTER_STATE=new" : "ETCD_INITIAL_CLUSTER_STATE=existing",
      "ETCD_LISTEN_CLIENT_URLS=unix://" + kClientSocket,
      "ETCD_ADVERTISE_CLIENT_URLS=" + etcd_url(self, self.port),
      "ETCD_LISTEN_PEER_URLS=unix://" + kPeerSocket,
      "ETCD_INITIAL_ADVERTISE_PEER_URLS=" + etcd_url(self, self.peer_port),
      fmt::format("ETCD_INITIAL_CLUSTER={}", fmt::join(peers, ",")),
      "ETCD_AUTO_COMPACTION_RETENTION=1",
      "ETCD_PRE_VOTE=true",                // A member that was cut off does not unseat the leader when it is back.
      "ETCD_STRICT_RECONFIG_CHECK=false",  // Launchers count the members that stay, and do not wait 5 s for it.
      "ETCD_PEER_CERT_FILE=" + folder + kCertificateFile,
      "ETCD_PEER_KEY_FILE=" + folder + kKeyFile,
      "ETCD_PEER_TRUSTED_CA_FILE=" + folder + kCertificateFile,
      fmt::format("ETCD_QUOTA_BACKEND_BYTES={}", quota()),
      "MALLOC_ARENA_MAX=1",  // Each further one would take 64 MiB of addresses.
      "ETCD_LOGGER=zap",
      "ETCD_LOG_LEVEL=error",
      "ETCD_UNSUPPORTED_ARCH=arm64",
      "GOMAXPROCS=2"};
  return settings;
}

}  // namespace

std::string find_etcd() { return find_program("etcd"); }

// Its runtime reserves about 900 MiB of addresses, and each file of its log takes 64 MB at once.
bool do_limits_allow_a_member() {
  return limit_on(RLIMIT_AS) >= 1536 * MiB && limit_on(RLIMIT_DATA) >= 256 * MiB &&
         limit_on(RLIMIT_FSIZE) >= 80 * MiB && limit_on(RLIMIT_NPROC) >= 2 * kThreads;
}

// It makes threads as it needs them, and dies if one is refused. The kernel compares the count of all the user's
// threads with the limit of the process that asks.
std::size_t threads_beside_a_member() {
  const std::uint64_t limit = limit_on(RLIMIT_NPROC);
  return limit != RLIM_INFINITY && do_limits_allow_a_member() ? limit - kThreads : 0;
}

std::string etcd_url(const Keeper& member, std::uint32_t port) {
  return fmt::format("https://{}:{}", member.address, port);
}

EtcdMember::EtcdMember(const Keeper& self, const std::vector<std::string>& peers, Cluster cluster,
                       const EtcdAccess& access, const std::string& folder)
    : self_(self),
      access_(access),
      folder_(folder),
      log_path_(folder + "/etcd.log"),
      database_path_(folder + "/etcd/member/snap/db") {
  std::filesystem::remove_all(folder + "/etcd");  // Of an earlier member.
  try {
    start(peers, cluster);
  } catch (const std::runtime_error& error) {
    spdlog::warn("this machine cannot run a member of etcd: {}", error.what());
  }
}

// The user's environment stays out: proxies or ETCD_ variables in it are meant for something else.
void EtcdMember::start(const std::vector<std::string>& peers, Cluster cluster) {
  const Fd log(
      or_throw(open(log_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "cannot write " + log_path_));
  std::list<EtcdDoor> doors;
  for (const auto& [port, name] : {std::pair(self_.port, kClientSocket), std::pair(self_.peer_port, kPeerSocket)}) {
    std::filesystem::remove(folder_ + '/' + name);
    doors.emplace_back(Endpoint{interface_address(self_.address), port}, folder_ + '/' + name, access_);
  }
  pid_ = spawn({.path = std::filesystem::absolute(find_etcd()),
                .arguments = {"etcd"},
                .descriptors = {{log.get(), STDOUT_FILENO}, {log.get(), STDERR_FILENO}},
                .environment = settings_of(self_, peers, cluster, folder_),
                .folder = folder_,
                .most_stack = kStack,
                .warnings = Command::Warnings::ignored_by_force});
  doors_ = std::move(doors);
}

void EtcdMember::tend() {
  if (!is_running()) return;
  keep_room();
  if (wal_ && Clock::now() - looked_at_ < kLookEvery) return;
  looked_at_ = Clock::now();
  hold_newest_wal();
}

// Their names are in the order of their age. A later one counts only if it stands beside the one that is held.
void EtcdMember::hold_newest_wal() {
  const std::string folder = folder_ + "/etcd/member/wal/";
  std::string newest;
  for (const std::string& name : list_folder(folder))
    if (name.ends_with(".wal")) newest = std::max(newest, folder + name);
  struct stat held, named;
  const bool is_in_place =
      fstat(wal_.get(), &held) == 0 && stat(wal_path_.c_str(), &named) == 0 && held.st_ino == named.st_ino;
  if (newest <= wal_path_ || (wal_ && !is_in_place)) return;
  if (Fd file(open(newest.c_str(), O_PATH | O_CLOEXEC)); file) wal_ = std::move(file), wal_path_ = newest;
}

bool EtcdMember::can_restart() const {
  struct stat named;
  return !is_running() && !has_given_up_ && wal_ && stat(wal_path_.c_str(), &named) == 0 &&
         named.st_ino == wal_at_end_.st_ino && named.st_ctim.tv_sec == wal_at_end_.st_ctim.tv_sec &&
         named.st_ctim.tv_nsec == wal_at_end_.st_ctim.tv_nsec;
}

// etcd reads its peers from its log. It is told of none, so it cannot begin afresh if that has just gone.
void EtcdMember::restart() try {
  if (Clock::now() - restarted_at_ < kRestartEvery || !can_restart()) return;
  restarted_at_ = Clock::now();
  start({etcd_url(self_, self_.peer_port)}, Cluster::running);
  spdlog::info("this machine has started its member of etcd again");
} catch (const std::runtime_error& error) {
  spdlog::debug("this machine cannot yet start its member of etcd again: {}", error.what());
}

void EtcdMember::end() {
  if (pid_ != 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
  pid_ = 0;
}

// A member ends if its database cannot grow, and that grows just when a failover needs it.
// etcd itself does so for the files of its log. The size stays as it is, so etcd notices nothing.
// A member that is sent a snapshot puts a new file in the place of its database.
void EtcdMember::keep_room() {
  struct stat file;
  if (stat(database_path_.c_str(), &file) != 0 || file.st_ino == file_with_room_) return;
  const Fd database(open(database_path_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!database) return;
  file_with_room_ = file.st_ino;  // A try that fails takes what room there is for a moment, so there is only one.
  std::ignore = fallocate(database.get(), FALLOC_FL_KEEP_SIZE, 0, kDatabaseRoom);
}

void EtcdMember::check() {
  if (pid_ != 0) on_child_exit(waitpid(pid_, nullptr, WNOHANG));
}

void EtcdMember::on_child_exit(pid_t pid) {
  if (pid != pid_) return;
  pid_ = 0;
  doors_.clear();
  if (wal_) hold_newest_wal();
  fstat(wal_.get(), &wal_at_end_);
  std::string last_words;
  std::ifstream log(log_path_);
  for (std::string line; std::getline(log, line);) {
    if (line.find("fatal") != line.npos) last_words = ": " + line.substr(0, 300);
    has_given_up_ |= line.starts_with(R"({"level":"fatal")") || line.starts_with(R"({"level":"panic")");
  }
  spdlog::log(ends_++ == 0 || has_given_up_ ? spdlog::level::warn : spdlog::level::info,
              "this machine's member of etcd has ended{}", last_words);
}

}  // namespace ferry
