#include "store/log_files.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/data/checksum.h"
#include "base/sys/fd.h"
#include "base/sys/files.h"
#include "net/secret.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".log-";
constexpr std::size_t kReservedFiles = 64, kReservedBytes = 8 * KiB;  // In each.

// Follows the events.
struct Trailer {
  std::uint64_t place;
  LogDigest digest;
  std::uint64_t checksum;  // Of all before it.
};

using LinkText = std::array<char, 1024>;  // XFS takes no more.
constexpr int kBase64 = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
static_assert(sodium_base64_ENCODED_LEN(LogFiles::kEventsInLink * sizeof(Event) + sizeof(Trailer), kBase64) <=
              sizeof(LinkText));

std::vector<std::byte> encode(const LogBatch& batch) {
  const Bytes events = std::as_bytes(std::span(batch.events));
  std::vector<std::byte> bytes(events.size() + sizeof(Trailer));
  std::ranges::copy(events, bytes.begin());
  Trailer trailer{batch.place, batch.digest, 0};
  std::memcpy(&bytes[events.size()], &trailer, sizeof trailer);
  trailer.checksum = checksum_of(Bytes(bytes).first(bytes.size() - sizeof trailer.checksum));
  std::memcpy(&bytes[events.size()], &trailer, sizeof trailer);
  return bytes;
}

Fd open_folder(const fs::path& folder) { return Fd(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); }

int decode(Bytes bytes, LogBatch& batch) {
  if (bytes.size() < sizeof(Event) + sizeof(Trailer)) return EBADMSG;
  const auto trailer = load<Trailer>(&bytes[bytes.size() - sizeof(Trailer)]);
  batch.events = load_all<Event>(bytes.first(bytes.size() - sizeof(Trailer)));
  batch.digest = trailer.digest;
  return std::ranges::equal(encode(batch), bytes) ? 0 : EBADMSG;
}

int read_link(const fs::path& path, LogBatch& batch) {
  LinkText text;
  const ssize_t length = readlink(path.c_str(), text.data(), text.size());
  if (length < 0) return errno;
  std::array<unsigned char, sizeof text> bytes;
  std::size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), length, nullptr, &size, nullptr, kBase64) != 0)
    return EBADMSG;
  return decode(std::as_bytes(std::span(bytes).first(size)), batch);
}

int read_file(const fs::path& path, LogBatch& batch) {
  batch.events.clear();
  const Fd file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status;
  if (!file || fstat(file.get(), &status) != 0) return errno == ELOOP ? read_link(path, batch) : errno;
  std::vector<std::byte> bytes(status.st_size);
  const ssize_t count = read(file.get(), bytes.data(), bytes.size());
  if (count < 0) return errno;
  return count == status.st_size ? decode(bytes, batch) : EBADMSG;
}

// If NFS has to send its request again, it may find the name taken by this very batch.
int unless_there(int error, const LogBatch& batch, const fs::path& path) {
  LogBatch there{batch.place};
  return error == EEXIST && read_file(path, there) == 0 && there == batch ? 0 : error;
}

using Naming = std::function<int(const char* draft, const char* name)>;  // As link(2).

Naming link_if(const LogFiles::Condition& may_count) {
  return [may_count](const char* draft, const char* name) {
    if (may_count && !may_count()) return errno = ENOENT, -1;
    return link(draft, name);
  };
}

fs::path draft_of(const fs::path& path) { return path.parent_path() / (".draft-" + random_name()); }

int write_link(const LogBatch& batch, const fs::path& path, const Naming& give_name) {
  if (batch.events.size() > LogFiles::kEventsInLink) return ENAMETOOLONG;
  const std::vector<std::byte> bytes = encode(batch);
  LinkText text;
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                    kBase64);
  const fs::path draft = draft_of(path);
  const int error = symlink(text.data(), draft.c_str()) == 0 && give_name(draft.c_str(), path.c_str()) == 0 ? 0 : errno;
  unlink(draft.c_str());
  return unless_there(error, batch, path);
}

// Only the write after a short one says why.
bool write_whole(const Fd& file, Bytes rest) {
  for (ssize_t count = 0; !rest.empty(); rest = rest.subspan(count))
    if ((count = write(file.get(), rest.data(), rest.size())) < 0) return false;
  return true;
}

// The contents are on the server's disk before they get the name. They overwrite the file `room`, if one is named.
int write_as(const LogBatch& batch, const fs::path& path, const Naming& give_name, const fs::path& room = {}) {
  const fs::path draft = draft_of(path);
  if (!room.empty() && rename(room.c_str(), draft.c_str()) != 0) return ENOSPC;
  Fd file(open(draft.c_str(), O_WRONLY | (room.empty() ? O_CREAT | O_EXCL : 0) | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return errno;
  const std::vector<std::byte> bytes = encode(batch);
  const bool is_written = write_whole(file, bytes) && (room.empty() || ftruncate(file.get(), std::ssize(bytes)) == 0) &&
                          (fsync(file.get()) == 0 || errno == EINVAL) && close(file.release()) == 0;
  const int error = is_written && give_name(draft.c_str(), path.c_str()) == 0 ? 0 : errno;
  unlink(draft.c_str());
  return unless_there(error, batch, path);
}

// So is the name, before this returns.
int publish(const LogBatch& batch, const fs::path& path, const Naming& give_name) {
  const int error = write_as(batch, path, give_name);
  if (error == 0) fsync(open_folder(path.parent_path()).get());
  return error;
}

}  // namespace

fs::path LogFiles::name_of(std::uint64_t place) const {
  return folder_ / (std::string(kPrefix) + std::to_string(place));
}

// The way to the folder leads through a descriptor. NFS calls that stale if it has been removed, but also if only this
// machine has lost its access.
int LogFiles::refresh() const {
  if (open_folder(folder_)) return 0;
  if (errno != ESTALE) return errno;
  std::error_code no_link;
  const fs::path above = fs::read_symlink(folder_.parent_path(), no_link);
  return !no_link && !open_folder(above / folder_.filename()) && errno == ENOENT ? ENOENT : ESTALE;
}

int LogFiles::list(std::set<std::uint64_t>& places) const {
  std::error_code error;
  for (const std::string& name : list_folder(folder_, error))
    if (name.starts_with(kPrefix)) places.insert(std::strtoull(&name[kPrefix.size()], nullptr, 10));
  return error.value();
}

int LogFiles::find_call() const { return Fd(open((folder_ / ".call").c_str(), O_RDONLY | O_CLOEXEC)) ? 0 : errno; }

int LogFiles::read(std::uint64_t place, LogBatch& batch) const {
  batch.place = place;
  return read_file(name_of(place), batch);
}

// The reserved files are used from the first on, so that one shows whether any are missing.
int LogFiles::add(const LogBatch& batch, const Condition& may_count) const {
  int error = write_as(batch, name_of(batch.place), link_if(may_count));
  if (error == 0 && access(reserved(0).c_str(), F_OK) != 0) reserve_room();
  for (std::size_t index = 0; index < kReservedFiles && (error == ENOSPC || error == EDQUOT); ++index)
    error = write_as(batch, name_of(batch.place), link_if(may_count), reserved(index));
  return error;
}

int LogFiles::add_as_link(const LogBatch& batch, const Condition& may_count) const {
  const int error = write_link(batch, name_of(batch.place), link_if(may_count));
  return error == 0 || error == EEXIST || error == ENOENT ? error : add(batch, may_count);
}

void LogFiles::sync_names() const { fsync(open_folder(folder_).get()); }

int LogFiles::mend(const LogBatch& batch) const { return publish(batch, name_of(batch.place), rename); }

fs::path LogFiles::reserved(std::size_t index) const { return folder_ / (".reserve-" + std::to_string(index)); }

// It takes at most a quarter of what is free. A file system without a limit on files says that it has none.
void LogFiles::reserve_room() const {
  struct statvfs disk;
  if (statvfs(folder_.c_str(), &disk) != 0) return;
  std::uint64_t count = std::min<std::uint64_t>(kReservedFiles, disk.f_bavail * disk.f_frsize / kReservedBytes / 4);
  if (disk.f_files != 0) count = std::min<std::uint64_t>(count, disk.f_favail / 4);
  std::array<std::byte, kReservedBytes> noise;  // Which cannot be compressed.
  randombytes_buf(noise.data(), noise.size());
  for (std::size_t index = 0; index < count; ++index) {
    const Fd file(open(reserved(index).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (file ? write(file.get(), noise.data(), noise.size()) < 0 : errno != EEXIST) return;
  }
}

int LogFiles::remove(const LogBatch& batch) const {
  LogBatch there;
  if (const int error = read(batch.place, there)) return error;
  if (there != batch) return ENOENT;
  return unlink(name_of(batch.place).c_str()) == 0 ? 0 : errno;
}

void LogFiles::remove_all() const {
  std::set<std::uint64_t> places;
  list(places);
  for (const std::uint64_t place : places) unlink(name_of(place).c_str());
}

bool LogFiles::try_out() const {
  const fs::path trial = folder_ / (".trial-" + random_name());
  const bool works = publish({.events = std::vector<Event>(64)}, trial, link) == 0 &&
                     publish({.events = std::vector<Event>(1)}, trial, link) == EEXIST;
  unlink(trial.c_str());
  return works;
}

bool LogFiles::takes_a_batch() const {
  const fs::path trial = folder_ / (".trial-" + random_name());
  const bool works = write_as({.events = std::vector<Event>(64)}, trial, link) == 0;
  unlink(trial.c_str());
  return works;
}

}  // namespace ferry
