#include "store/folder_place.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <atomic>

#include "base/sys/fd.h"
#include "base/sys/files.h"
#include "base/sys/own_group.h"
#include "net/secret.h"
#include "store/log_files.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr int kMostTries = 100;
constexpr std::size_t kLongestBadge = 256;

std::int64_t kind_of_disk(const std::string& path) {
  struct statfs disk;
  return statfs(path.c_str(), &disk) == 0 ? disk.f_type : 0;
}

// Whenever a pod with an `fsGroup` mounts a volume, Kubernetes opens every folder to that group, and sets S_ISGID.
bool admits_strangers(const Fd& folder, mode_t mode) {
  if ((mode & S_IRWXO) != 0) return true;
  return (mode & S_IRWXG) != 0 &&
         !((mode & S_ISGID) != 0 && is_of_own_group("/proc/self/fd/" + std::to_string(folder.get())));
}

class FolderPlace final : public MeetingPlace {
 public:
  FolderPlace(const std::string& parent, const std::string& job)
      : parent_(parent),
        path_(parent + "/.ferry-" + std::to_string(geteuid())),
        prefix_("job-" + job + '.'),
        badge_prefix_("badge-" + job + '.') {
    folder_ = open_folder();
  }

  // It removes nothing, since a run that shows no decision just now may have one.
  std::string open_run() override {
    for (const std::string& earlier : runs()) mark(earlier, ".earlier");
    const std::string run = random_name();
    or_throw(mkdir(folder_of(run).c_str(), S_IRWXU), "cannot make a folder in " + path_);
    return run;
  }

  void write_call(const Call& call) override { write(call.run, ".call", nlohmann::json(call).dump()); }

  std::vector<std::string> supersede_runs_but(const std::string& kept) override {
    std::vector<std::string> others = runs();
    std::erase(others, kept);
    for (const std::string& run : others) mark(run, ".superseded");
    return others;
  }

  std::optional<Call> read_call() override {
    std::optional<Call> latest;
    for (const std::string& run : runs()) {
      if (has_mark(run, ".earlier")) continue;
      if (auto call = call_of(run); call && (!latest || call->decision.is_null())) latest = std::move(call);
    }
    return latest;
  }

  std::optional<Call> read_decision(const std::string& run) override {
    const std::optional<Call> call = run.find('/') == run.npos ? call_of(run) : std::nullopt;
    return call && !call->decision.is_null() ? call : std::nullopt;
  }

  // A run that has been deleted and put back lacks its mark. But its successor's call names it, unless it had ended
  // and comes from a backup. Only then do clocks decide.
  std::optional<Call> read_decided_call() override {
    std::vector<Call> calls;
    for (const std::string& run : runs())
      if (auto call = read_decision(run); call && !has_mark(run, ".superseded")) calls.push_back(std::move(*call));
    std::ranges::sort(calls, std::greater(), &Call::decided_at);
    for (const Call& call : calls)
      if (std::ranges::none_of(calls, [&](const Call& later) { return later.superseded.contains(call.run); }))
        return call;
    return {};
  }

  void write_answer(const std::string& run, const std::string& ticket, const std::string& text) override try {
    write(run, ticket, text);
  } catch (const std::system_error& error) {
    // The call may have been an earlier job's, which machine 0 is just removing.
    if (error.code().value() != ENOENT && error.code().value() != ESTALE) throw;
  }

  std::optional<std::string> read_answer(const std::string& run, const std::string& ticket) override {
    return read(run, ticket);
  }

  std::vector<std::string> tickets(const std::string& run) override {
    std::vector<std::string> names = list_folder(folder_of(run));
    std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
    return names;
  }

  bool add_badge(const std::string& name, const std::string& text) override try {
    fill(root() / (badge_prefix_ + name), O_EXCL, text, "cannot write " + path_ + '/' + badge_prefix_ + name);
    return true;
  } catch (const std::system_error& error) {
    if (error.code().value() != EEXIST) throw;
    return false;
  }

  std::optional<std::string> read_badge(const std::string& name) override {
    follow_path();
    const Fd refreshed(open((root() / "").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return text_of_badge(name);
  }

  // One with another dot is of a job with a longer name.
  std::map<std::string, std::string> badges() override {
    follow_path();
    std::map<std::string, std::string> texts;
    std::error_code error;
    for (const std::string& file : list_folder(root(), error)) {
      if (!file.starts_with(badge_prefix_) || file.find('.', badge_prefix_.size()) != file.npos) continue;
      const std::string name = file.substr(badge_prefix_.size());
      texts[name] = text_of_badge(name).value_or("");
    }
    if (error) throw std::system_error(error, "cannot read " + path_);
    return texts;
  }

  std::string command_to_remove_badges() const override { return "rm " + path_ + '/' + badge_prefix_ + "[0-9]*"; }

  void remove_badge(const std::string& name) override { unlink((root() / (badge_prefix_ + name)).c_str()); }

  void remove_answer(const std::string& run, const std::string& ticket) override {
    unlink((folder_of(run) / ticket).c_str());
  }

  // A try fails if an answer comes or goes meanwhile. The call goes first, so that only those under way can.
  void remove_run(const std::string& run) override {
    std::error_code error;
    fs::remove(folder_of(run) / ".call", error);
    LogFiles(folder_of(run)).remove_all();
    for (int tries = 0; tries < kMostTries; ++tries)
      if (fs::remove_all(folder_of(run), error); !error) return;
  }

  // Paths lead through the descriptor, so that keeps its number. A bare mount point is shared with nobody.
  void reopen() override try {
    struct stat status;
    const bool is_removed =
        fstat(folder_.get(), &status) == 0 ? status.st_nlink == 0 : errno == ESTALE || errno == ENOTCONN;
    if (is_removed) was_emptied_ = true;
    if (is_removed && kind_of_disk(parent_) == kind_of_disk_) dup3(open_folder().get(), folder_.get(), O_CLOEXEC);
  } catch (const std::runtime_error&) {
    return;  // The folder stays missing, and the caller tries again.
  }

  bool was_emptied() const override { return was_emptied_; }
  std::string path_of(const std::string& run) const override { return folder_of(run); }
  std::string advice() const override { return " Do all machines share " + parent_ + " (--meet-in)?"; }

 private:
  Fd open_folder() const {
    if (mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST)
      or_throw(-1, "the machines cannot meet in " + parent_ + " (--meet-in)");
    Fd folder(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    struct stat status;
    if (!folder || fstat(folder.get(), &status) != 0 || status.st_uid != geteuid() ||
        admits_strangers(folder, status.st_mode))
      throw std::runtime_error(path_ + " is to hold the job's secret, so it must be a folder of yours that nobody " +
                               "else can enter; remove it, or choose another place with --meet-in");
    if ((status.st_mode & S_IRWXG) != 0) fchmod(folder.get(), S_IRWXU);  // Other pods may get that group later.
    return folder;
  }

  // Badges must be where a launcher that comes now would look.
  void follow_path() {
    if (std::error_code ignored; !fs::equivalent(root(), path_, ignored)) folder_ = open_folder();
  }

  // The folder is checked once and then held open, so nobody can swap it for another.
  fs::path root() const { return "/proc/self/fd/" + std::to_string(folder_.get()); }
  fs::path folder_of(const std::string& run) const { return root() / (prefix_ + run); }

  void mark(const std::string& run, const char* name) const {
    Fd(open((folder_of(run) / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  bool has_mark(const std::string& run, const char* name) const {
    std::error_code ignored;
    return fs::exists(folder_of(run) / name, ignored);
  }

  // Of all jobs of this name.
  std::vector<std::string> runs() const {
    std::vector<std::string> runs;
    for (const std::string& name : list_folder(root()))
      if (name.starts_with(prefix_) && name.size() == prefix_.size() + kRandomNameLength)
        runs.push_back(name.substr(prefix_.size()));
    return runs;
  }

  // One that cannot be understood is an earlier job's, from another version or cut short by a crash.
  std::optional<Call> call_of(const std::string& run) const try {
    const auto text = read(run, ".call");
    return text ? std::optional(nlohmann::json::parse(*text).get<Call>()) : std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return {};
  }

  std::optional<std::string> text_of_badge(const std::string& name) const {
    const Fd file(open((root() / (badge_prefix_ + name)).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno == ENOENT) return {};
    std::string text(kLongestBadge, '\0');
    const ssize_t size = file ? ::read(file.get(), text.data(), text.size()) : -1;
    text.resize(or_throw(size, "cannot read " + path_ + '/' + badge_prefix_ + name));
    return text;
  }

  static void fill(const fs::path& path, int flag, std::string_view rest, const std::string& failure) {
    const Fd file(or_throw(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flag, S_IRUSR | S_IWUSR), failure));
    while (!rest.empty()) rest.remove_prefix(or_throw(::write(file.get(), rest.data(), rest.size()), failure));
  }

  // A reader sees the old contents or the new, never a part.
  void write(const std::string& run, const std::string& name, const std::string& contents) const {
    const std::string failure = "cannot write " + path_ + '/' + prefix_ + run + '/' + name;
    const fs::path target = folder_of(run) / name, draft = folder_of(run) / ('.' + name);
    fill(draft, O_TRUNC, contents, failure);
    or_throw(rename(draft.c_str(), target.c_str()), failure);  // NFS sends the contents first.
  }

  // An NFS client remembers for up to a minute that a name was missing, unless the folder above it is opened again.
  std::optional<std::string> read(const std::string& run, const std::string& name) const {
    for (const fs::path& above : {root() / "", folder_of(run)})
      const Fd refreshed(open(above.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return contents_of(folder_of(run) / name);
  }

  const std::string parent_, path_, prefix_, badge_prefix_;
  const std::int64_t kind_of_disk_ = kind_of_disk(parent_);
  Fd folder_;
  std::atomic<bool> was_emptied_ = false;
};

}  // namespace

std::unique_ptr<MeetingPlace> make_folder_place(const std::string& parent, const std::string& job) {
  return std::make_unique<FolderPlace>(parent, job);
}

}  // namespace ferry
