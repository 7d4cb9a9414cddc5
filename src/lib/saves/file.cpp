#include "lib/saves/file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "base/sys/standard_streams.h"

namespace ferry {
namespace {

constexpr std::uint64_t kMostUnwritten =
    32 * MiB;  // Of one file in the page cache, which the job's memory competes with.

}  // namespace

File::File(const Directory& in, const Directory::Name& name, int flags, const char* verb) : path_(in.path() / name) {
  fill_closed_standard_streams();
  const std::string complaint = std::string("cannot ") + verb + ' ' + path_.string();
  // Opening a named pipe would wait for its other end. A file heeds the flag only if a file server has leased it.
  int fd = openat(in.fd(), name.c_str(), flags | O_CLOEXEC | O_NONBLOCK, 0666);
  if (fd < 0 && errno == EWOULDBLOCK) fd = openat(in.fd(), name.c_str(), flags | O_CLOEXEC, 0666);
  fd_ = Fd(or_throw(fd, complaint));
  if (struct stat status; fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode)) reject("is a named pipe");
  if (fd_.get() <= STDERR_FILENO && (flags & O_WRONLY)) reject("took the place of a stream that was closed just now");
}

File File::write(const Directory& in, const Directory::Name& name, std::uint64_t bytes, int flags) {
  // Writing beyond this limit would end the process with a signal.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes > limit.rlim_cur)
    throw std::runtime_error((in.path() / name).string() + " would be larger than ulimit -f allows");
  return File(in, name, O_WRONLY | O_NOFOLLOW | flags, "write");
}

File File::open(const Directory& in, const Directory::Name& name, int flags) {
  return File(in, name, O_RDONLY | flags, "read");
}

void File::append_lazily(Bytes bytes) {
  const std::string complaint = "cannot write " + path_.string();
  for (Bytes rest = bytes; !rest.empty();)
    rest = rest.subspan(or_throw(TEMP_FAILURE_RETRY(::write(fd_.get(), rest.data(), rest.size())), complaint));
  written_ += bytes.size();
}

void File::append(Bytes bytes) {
  const std::string complaint = "cannot write " + path_.string();
  const std::uint64_t start = written_;
  append_lazily(bytes);

  // Not every file system can do this, and it is only for speed. But an error that it takes, fsync no longer reports.
  const auto write_out = [&](std::uint64_t from, std::uint64_t to, unsigned flags) {
    const int result = sync_file_range(fd_.get(), from, to - from, flags);
    if (result != 0 && errno != ENOSYS && errno != EINVAL && errno != ESPIPE) or_throw(result, complaint);
  };
  write_out(start, written_, SYNC_FILE_RANGE_WRITE);
  if (written_ <= kMostUnwritten) return;
  const std::uint64_t old_from = start - std::min(start, kMostUnwritten), old_to = written_ - kMostUnwritten;
  write_out(old_from, old_to, SYNC_FILE_RANGE_WAIT_BEFORE);
  posix_fadvise(fd_.get(), old_from, old_to - old_from, POSIX_FADV_DONTNEED);
}

void File::sync() {
  if (TEMP_FAILURE_RETRY(fsync(fd_.get())) != 0) or_throw(-1, "cannot write " + path_.string());
}

std::uint64_t File::size() const {
  struct stat status;
  or_throw(fstat(fd_.get(), &status), "cannot read " + path_.string());
  return status.st_size;
}

void File::read(std::uint64_t position, MutableBytes into) const {
  while (!into.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(fd_.get(), into.data(), into.size(), position));
    if (or_throw(count, "cannot read " + path_.string()) == 0) reject("is cut short");
    into = into.subspan(count);
    position += count;
  }
}

}  // namespace ferry
