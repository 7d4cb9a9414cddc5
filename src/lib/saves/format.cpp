#include "lib/saves/format.h"

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "ferry.h"
#include "lib/saves/file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "save-";

// Gives false if it was there already. A folder that this makes outlasts a power cut.
bool make_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return false;
  make_folder(folder.parent_path());
  std::error_code error;
  const bool is_new = fs::create_directory(folder, error);
  if (error) throw std::system_error(error, "cannot make the folder " + folder.string());
  sync_folder(folder.parent_path());
  return is_new;
}

}  // namespace

void PartChecksum::add(Bytes chunk) { value_ = scramble(value_ + checksum_of(chunk)); }

fs::path SaveFolder::folder_of(std::uint64_t attempt) const {
  return path_ / (std::string(kPrefix) + std::to_string(attempt));
}

fs::path SaveFolder::part(std::uint64_t attempt, Rank rank) const {
  return folder_of(attempt) / ("rank-" + std::to_string(raw(rank)));
}

std::vector<std::uint64_t> SaveFolder::attempts() const {
  std::vector<std::uint64_t> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    std::uint32_t number = 0;
    if (name.starts_with(kPrefix)) std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
    if (number != 0 && folder_of(number).filename() == name) found.push_back(number);
  }
  std::ranges::sort(found, std::greater{});
  return found;
}

// ---- Saving ----

// A shared file system may list a new folder late, so only making one shows that its number was free.
std::uint64_t SaveFolder::begin_attempt() const {
  make_folder(fs::absolute(path_));
  const std::vector<std::uint64_t> earlier = attempts();
  std::uint64_t attempt = earlier.empty() ? 1 : earlier.front() + 1;
  while (!make_folder(fs::absolute(folder_of(attempt)))) ++attempt;
  return attempt;
}

void SaveFolder::commit(std::uint64_t attempt, const Manifest& manifest) const {
  std::vector<std::byte> bytes;
  const auto append = [&](Bytes more) { std::ranges::copy(more, std::back_inserter(bytes)); };
  append(bytes_of(manifest.header));
  append(std::as_bytes(std::span(manifest.sizes)));
  append(bytes_of(checksum_of(bytes)));

  const fs::path folder = folder_of(attempt);
  File file = File::create(folder / "manifest.new", bytes.size());
  file.append(bytes);
  file.sync();
  sync_folder(folder);  // The names of the parts must be on the disk before that of the manifest.
  fs::rename(folder / "manifest.new", folder / "manifest");
  sync_folder(folder);
}

void SaveFolder::remove_obsolete(std::uint64_t attempt) const noexcept try {
  bool has_kept_one = false;
  for (const std::uint64_t other : attempts()) {
    if (other > attempt) continue;
    if (!has_kept_one && fs::exists(folder_of(other) / "manifest")) {
      sync_folder(folder_of(other));  // Whoever committed it may have failed before this.
      has_kept_one = true;
    } else if (other < attempt) {
      discard(other);
    }
  }
} catch (const std::exception&) {
  // What is left takes room until the next save, and does no other harm.
}

// The empty folder stays, and keeps its number from being used again.
void SaveFolder::abandon(std::uint64_t attempt) const noexcept try {
  for (const fs::directory_entry& part : fs::directory_iterator(folder_of(attempt))) fs::remove(part);
} catch (const std::exception&) {
  // The next save removes the rest.
}

// The folder is renamed first, so that nobody can commit it, or take it for a save, while it is half removed.
void SaveFolder::discard(std::uint64_t attempt) const {
  const fs::path discarded = path_ / "save-discarded";
  std::error_code ignored;
  fs::remove_all(discarded, ignored);
  fs::rename(folder_of(attempt), discarded, ignored);
  fs::remove_all(discarded, ignored);
}

// ---- Restoring ----

std::uint64_t SaveFolder::newest_save() const {
  if (fs::is_directory(path_))
    for (const std::uint64_t attempt : attempts())
      if (fs::exists(folder_of(attempt) / "manifest")) return attempt;
  throw std::runtime_error("there is no finished save in " + path_.string());
}

Manifest SaveFolder::read_manifest(std::uint64_t attempt) const {
  File file = File::open(folder_of(attempt) / "manifest");
  constexpr std::size_t kWord = sizeof(std::uint64_t), kFixedBytes = sizeof(Manifest::Header) + kWord;
  const std::uint64_t size = file.size();
  if (size < kFixedBytes || size > kFixedBytes + kMaxRanks * kWord) file.reject("is cut short or altered");
  std::vector<std::byte> bytes(size);
  file.read(bytes);
  const Bytes body = Bytes(bytes).first(size - kWord);
  if (checksum_of(body) != load<std::uint64_t>(&bytes[body.size()])) file.reject("is cut short or altered");

  Manifest manifest{load<Manifest::Header>(body.data())};
  const Manifest::Header& header = manifest.header;
  if (header.format != Manifest::Header{}.format || size != kFixedBytes + header.ranks * kWord ||
      header.sums > FERRY_SUMS_RELAXED)
    file.reject("is of another version of ferry");
  for (std::size_t at = sizeof header; at < body.size(); at += kWord)
    manifest.sizes.push_back(load<std::uint64_t>(&body[at]));
  return manifest;
}

}  // namespace ferry
