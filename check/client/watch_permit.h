// With FERRY_GIVE_UP set, a watched rank that nobody can hear gives its errors late, which is a known issue. So a fault
// that can do that to a rank and a watched pool take turns, by a lock on a file (see nemesis/nemesis.py).
#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <string>

namespace check {

// All ranks ask before the pool begins, and get the answer of the first.
class WatchPermit {
 public:
  WatchPermit(const std::filesystem::path& directory, std::int64_t pool)
      : lock_(open((directory / "all-are-heard").c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600)) {
    const std::filesystem::path answer = directory / ("watch-" + std::to_string(pool));
    std::error_code is_answered, ignored;
    std::filesystem::create_symlink(flock(lock_, LOCK_SH | LOCK_NB) == 0 ? "yes" : "no", answer, is_answered);
    is_granted_ = std::filesystem::read_symlink(answer, ignored) != "no";
    if (!is_granted_) flock(lock_, LOCK_UN);
  }
  WatchPermit(const WatchPermit&) = delete;
  WatchPermit& operator=(const WatchPermit&) = delete;
  ~WatchPermit() { close(lock_); }

  [[nodiscard]] bool is_granted() const { return is_granted_; }

 private:
  const int lock_;
  bool is_granted_;
};

}  // namespace check
