#include "lib/saves/folder.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <random>

namespace ferry {
namespace {

using Name = Directory::Name;

constexpr const char* kWitness = "ferry-has-saved";

Name folder_of(std::uint64_t attempt) { return "save-" + std::to_string(attempt); }
Name part(std::uint64_t attempt, Rank rank) { return folder_of(attempt) / ("rank-" + std::to_string(raw(rank))); }
Name proof(std::uint64_t attempt, const char* state) {
  return folder_of(attempt) / ("ferry-" + std::to_string(attempt) + '.' + state);
}
Name manifest(std::uint64_t attempt) { return proof(attempt, "saved"); }
Name manifest_of_format_1(std::uint64_t attempt) { return folder_of(attempt) / "manifest"; }

// A manifest has other bytes, and so has the noise or the erased block that damage may leave in its place.
bool is_in_text(unsigned char byte) { return (byte >= ' ' && byte != 0xff) || (byte >= '\t' && byte <= '\r'); }

// Of a name that is exactly the prefix, a number and the suffix.
std::optional<std::uint64_t> number_in(const std::string& name, const std::string& prefix, const char* suffix = "") {
  std::uint64_t number = 0;
  if (name.starts_with(prefix)) std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return name == prefix + std::to_string(number) + suffix ? std::optional(number) : std::nullopt;
}

bool is_part(const std::string& name) { return number_in(name, "rank-").has_value(); }

// Such as save-7.tar.gz.
bool is_archived_save(const std::string& name) {
  const std::string start = name.substr(0, name.find('.', name.find('.') + 1));
  const auto ends_with = [&](const char* suffix) { return number_in(start, "save-", suffix).has_value(); };
  return std::ranges::any_of(std::array{".tar", ".tgz", ".tbz2", ".txz", ".tzst", ".zip", ".7z"}, ends_with);
}

// The highest attempt that a manifest or an identity among these files names, or 0. A further ending, such as
// gzip's, makes no difference.
std::uint64_t attempt_named_by(const std::vector<std::string>& names) {
  std::uint64_t highest = 0;
  for (const std::string& name : names) {
    const std::string start = name.substr(0, name.find_first_of(".-_", name.find('.') + 1));
    for (const char* suffix : {".saved", ".identity"})
      highest = std::max(highest, number_in(start, "ferry-", suffix).value_or(0));
  }
  return highest;
}

}  // namespace

std::optional<SaveFolder> SaveFolder::find(const std::filesystem::path& path) {
  return std::optional<SaveFolder>(Directory::find(path));
}

// A shared file system may show a proof late, so strangers count too.
std::set<std::uint64_t> SaveFolder::numbers() const {
  std::set<std::uint64_t> found;
  for (const std::string& entry : directory_.entries("."))
    if (const auto number = number_in(entry, "save-")) found.insert(*number);
  return found;
}

// A job may be saving meanwhile. The save only moves up, so a search upwards meets it, unless it moves to a new folder.
SaveFolder::Newest SaveFolder::newest() const {
  for (;;) {
    const std::set<std::uint64_t> listed = numbers();
    std::uint64_t saved = 0;
    for (const std::uint64_t number : listed)
      if (may_be_saved(number)) saved = number;
    if (numbers() != listed) continue;
    Newest newest{saved};
    for (const std::uint64_t number : listed)
      if (number > saved && has_lost_manifest(number, saved)) newest = {number, true};
    return newest;
  }
}

// A program that is told that there is none begins from nothing.
std::uint64_t SaveFolder::newest_save() const {
  const auto [attempt, lacks_manifest] = newest();
  if (lacks_manifest) {
    const bool is_of_format_2 = attempt_named_by(directory_.entries(folder_of(attempt))) != 0;
    throw std::runtime_error(
        "there is no finished save, since " +
        (is_of_format_2 ? (path() / manifest(attempt)).string()
                         : "the manifest of " + (path() / folder_of(attempt)).string()) +
        " is missing. Was it compressed, or its folder renamed, or copied in part? Mend that, or move it away");
  }
  if (attempt == 0 && attempt_named_by(directory_.entries(".")) != 0)
    throw std::runtime_error(path().string() + " has files that belong in a folder save-N. Name the folder above that");
  if (attempt == 0 && std::ranges::any_of(directory_.entries("."), is_archived_save))
    throw std::runtime_error(path().string() + " has a save only in an archive. Unpack that, or move it away");
  if (attempt == 0 && numbers().contains(0) && attempt_named_by(directory_.entries(folder_of(0))) != 0)
    throw std::runtime_error((path() / folder_of(0)).string() + " has been renamed. Mend that, or move it away");
  // In this order, since a job may be making its first save meanwhile.
  if (attempt == 0 && directory_.has_file(kWitness) && newest().attempt == 0)
    throw std::runtime_error("there is no finished save, though there has been one. Was " + path().string() +
                             " copied while a job saved there? To begin from nothing, remove " +
                             (path() / kWitness).string());
  return attempt;
}

// A link that leads nowhere holds none, and no save removes what is behind a link.
std::set<std::uint64_t> SaveFolder::saves_at_stake() const {
  std::set<std::uint64_t> found;
  if (const std::uint64_t top = newest().attempt; top != 0 && !directory_.leads_nowhere(manifest(top)))
    found.insert(top);
  for (const std::uint64_t number : numbers())
    if (!directory_.has_link(folder_of(number)) && directory_.has_file(manifest(number))) found.insert(number);
  return found;
}

// A folder that cannot be searched may be the save, so reading it reports that, unless a higher one is saved.
bool SaveFolder::may_be_saved(std::uint64_t attempt) const try {
  directory_.refresh(folder_of(attempt));
  return directory_.has(manifest(attempt)) || directory_.leads_nowhere(manifest(attempt)) || is_of_format_1(attempt);
} catch (const std::system_error&) {
  return true;
}

bool SaveFolder::is_of_format_1(std::uint64_t attempt) const try {
  return may_be_manifest(manifest_of_format_1(attempt)) && !directory_.has(manifest(attempt));
} catch (const std::system_error&) {
  return true;
}

// Text is a stranger's, and so is what is no file. Whatever else is there may be a save, so reading it reports what is
// wrong.
bool SaveFolder::may_be_manifest(const Name& name) const try {
  if (!directory_.has_file(name) && !directory_.has_link(name)) return false;
  const File file = File::open(directory_, name);
  std::string start(std::min<std::uint64_t>(file.size(), 4 * KiB), '\0');
  file.read(0, std::as_writable_bytes(std::span(start)));
  return !std::ranges::all_of(start, is_in_text) || kManifestMark.starts_with(start.substr(0, kManifestMark.size()));
} catch (const std::system_error&) {
  return true;
}

// A copy of the save, or of an earlier one, is no loss. An unfinished attempt of format 1 has only parts.
// The files come after the first state and go before the last, and the states are looked for in their order.
bool SaveFolder::has_lost_manifest(std::uint64_t attempt, std::uint64_t saved) const {
  const auto has = [&](const char* state) { return directory_.has(proof(attempt, state)); };
  const auto has_files = [&] {
    const std::vector<std::string> names = directory_.entries(folder_of(attempt));
    if (const std::uint64_t named = attempt_named_by(names)) return named > saved;
    const auto is_packed_manifest = [&](const std::string& name) {
      return name.starts_with("manifest") && name != "manifest" && may_be_manifest(folder_of(attempt) / name);
    };
    if (std::ranges::any_of(names, is_packed_manifest)) return true;
    return std::ranges::any_of(names, is_part) && (saved == 0 || !is_of_format_1(saved));
  };
  return has_files() && !has("begun") && !has("saved") && !has("discarded") && has_files();
}

std::optional<std::uint64_t> SaveFolder::identity_of(std::uint64_t attempt) const try {
  directory_.refresh(".");  // Another machine has made it.
  directory_.refresh(folder_of(attempt));
  std::uint64_t identity;
  File::open(directory_, proof(attempt, "identity")).read(0, std::as_writable_bytes(std::span(&identity, 1)));
  return identity;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
}

File SaveFolder::open_manifest(std::uint64_t attempt) const {
  return File::open(directory_, is_of_format_1(attempt) ? manifest_of_format_1(attempt) : manifest(attempt));
}

File SaveFolder::open_part(std::uint64_t attempt, Rank rank) const {
  return File::open(directory_, part(attempt, rank));
}

std::uint64_t SaveFolder::highest_number() const {
  const std::set<std::uint64_t> listed = numbers();
  const std::uint64_t highest = listed.empty() ? 0 : *listed.rbegin();
  if (highest > INT64_MAX / 2)
    throw std::runtime_error((path() / folder_of(highest)).string() + " leaves no higher number");
  return highest;
}

// A folder may be listed late, so only making one shows that its number is free. And only the highest is sure to be
// new: a lower one may have been used and discarded while this rank slept, and its first owner may still commit it.
// It must still be the highest once it has its proof, since only then is whoever begins a higher one sure to meet it.
std::uint64_t SaveFolder::begin_attempt() const {
  for (std::uint64_t attempt = 0;;) {
    attempt = std::max(attempt, highest_number()) + 1;
    if (!directory_.make_folder(folder_of(attempt)) || highest_number() > attempt) continue;
    try {
      File::write(directory_, proof(attempt, "begun"), 0, O_CREAT | O_EXCL).sync();
    } catch (const std::exception&) {
      // Without a proof no later save may remove it, and nobody has its number yet.
      directory_.remove_folder(folder_of(attempt));
      throw;
    }
    directory_.sync_upwards(folder_of(attempt));  // Now, or a power cut could leave parts that nobody may remove.
    if (highest_number() <= attempt) return attempt;
  }
}

// A rank that has slept may find the attempt discarded. Its file must not stay there without a proof.
File SaveFolder::add_file(std::uint64_t attempt, const Name& name, std::uint64_t bytes) const {
  File file = File::write(directory_, name, bytes, O_CREAT | O_EXCL);
  if (directory_.has(proof(attempt, "begun"))) return file;
  directory_.remove_file(name);
  file.reject("belongs to an attempt that has been discarded. Does another job or group save there too?");
}

void SaveFolder::write_identity(std::uint64_t attempt, std::uint64_t identity) const {
  File file = add_file(attempt, proof(attempt, "identity"), sizeof identity);
  file.append_lazily(bytes_of(identity));
  file.sync();
}

File SaveFolder::begin_part(std::uint64_t attempt, Rank rank, std::uint64_t bytes) const {
  return add_file(attempt, part(attempt, rank), bytes);
}

void SaveFolder::commit(std::uint64_t attempt, Bytes bytes) const {
  // It is gone if the attempt was discarded.
  File file = File::write(directory_, proof(attempt, "begun"), bytes.size(), 0);
  file.append(bytes);
  file.sync();
  File folder = File::open(directory_, folder_of(attempt));  // Now, since nothing may need the heap after the rename.
  folder.sync();  // The names of the parts must be on the disk before that of the manifest.
  if (!directory_.rename(proof(attempt, "begun"), manifest(attempt))) file.reject("has been discarded");
  folder.sync();
}

// After a sync has failed, a second one may succeed and write nothing. Only a new file under that name is sure to
// count.
void SaveFolder::commit_again(std::uint64_t attempt) const {
  const File old = File::open(directory_, manifest(attempt), O_NOFOLLOW);  // Others may be able to read the copy.
  std::vector<std::byte> bytes(old.size());
  old.read(0, bytes);
  const Name copy = proof(attempt, "copy-") += std::to_string(std::random_device()());
  try {
    File file = File::write(directory_, copy, bytes.size(), O_CREAT | O_EXCL);
    file.append_lazily(bytes);
    file.sync();
    if (!directory_.rename(copy, manifest(attempt))) file.reject("has been discarded");
  } catch (const std::exception&) {
    directory_.remove_file(copy);
    throw;
  }
  directory_.sync(folder_of(attempt));
}

// Whoever committed the highest save may have died before or in the sync, and a copy of it may have been cut short.
void SaveFolder::tidy_below(std::uint64_t attempt, IsWhole is_whole) const noexcept try {
  std::uint64_t kept = 0;
  bool is_safe = false;
  const std::set<std::uint64_t> listed = numbers();
  for (const std::uint64_t other : std::vector(listed.rbegin(), listed.rend())) {
    if (other > attempt) continue;
    if (!is_safe && may_be_saved(other)) {
      is_safe = kept != 0 && directory_.has(manifest(other)) && is_whole(*this, kept);
      if (is_safe) commit_again(kept);
      kept = other;
    }
    if (other < attempt && (is_safe || other != kept)) discard(other, is_safe);
  }
} catch (const std::exception&) {
  // What is left takes room until the next save, and does no other harm.
}

// Its folder stays, since it has the highest number.
void SaveFolder::make_room(std::uint64_t attempt, IsWhole is_whole) const noexcept try {
  tidy_below(attempt, is_whole);
  if (empty_out(attempt, false)) File::write(directory_, proof(attempt, "discarded"), 0, O_TRUNC);
} catch (const std::exception&) {
  // The next attempt finds the disk as full as before, and says so.
}

void SaveFolder::leave_witness() const noexcept try {
  if (!directory_.has_file(kWitness)) File::write(directory_, kWitness, 0, O_CREAT | O_EXCL);
} catch (const std::exception&) {
  // The save is whole without it, and the next one tries again.
}

void SaveFolder::remove_replaced(std::uint64_t attempt) const noexcept try {
  leave_witness();  // No earlier, since a first save may still be withdrawn after its commit.
  for (const std::uint64_t other : numbers())
    if (other < attempt) discard(other, true);
} catch (const std::exception&) {
  // The next save removes the rest.
}

// Only a rename shows whether the manifest is in place, since NFS may have hidden the success of the first.
// Its parts stay until no power cut can bring it back.
// The room is given back now, since the next attempt needs some before it can tidy up.
void SaveFolder::withdraw(std::uint64_t attempt) const noexcept try {
  directory_.rename(manifest(attempt), proof(attempt, "discarded"));
  const bool was_in_place = directory_.has(proof(attempt, "discarded"));
  if (was_in_place) directory_.sync(folder_of(attempt));
  remove_parts(attempt);
  File::write(directory_, proof(attempt, was_in_place ? "discarded" : "begun"), 0, O_TRUNC);
} catch (const std::exception&) {
  // The next save removes the rest.
}

void SaveFolder::remove_parts(std::uint64_t attempt) const {
  const std::string copy = proof(attempt, "copy-").filename();
  for (const std::string& entry : directory_.entries(folder_of(attempt)))
    if ((is_part(entry) || number_in(entry, copy)) && directory_.has_file(folder_of(attempt) / entry))
      directory_.remove_file(folder_of(attempt) / entry);
  directory_.remove_file(proof(attempt, "identity"));
}

// The state changes first, so that nobody can commit the attempt, or take it for a save, while it is half removed.
// Unless a higher one is saved, it stays if it has a manifest. It may have been committed meanwhile, and a backup may
// have brought back the names of its other states.
bool SaveFolder::empty_out(std::uint64_t attempt, bool is_outranked) const {
  if (directory_.has_link(folder_of(attempt))) return false;  // The user has moved it elsewhere.
  const Name discarded = proof(attempt, "discarded");
  directory_.rename(proof(attempt, "begun"), discarded);
  if (is_outranked) directory_.rename(manifest(attempt), discarded);
  if (!directory_.has(discarded) || directory_.has(manifest(attempt))) return false;  // Or it is a stranger's.
  directory_.sync(folder_of(attempt));
  remove_parts(attempt);
  return true;
}

void SaveFolder::discard(std::uint64_t attempt, bool is_outranked) const try {
  if (!empty_out(attempt, is_outranked)) return;
  if (std::ranges::any_of(directory_.entries(folder_of(attempt)), is_part)) return;  // Keep the proof for them.
  if (directory_.has(proof(attempt, "identity"))) return;
  directory_.sync(folder_of(attempt));  // No power cut may bring them back without it.
  directory_.remove_file(proof(attempt, "discarded"));
  directory_.remove_folder(folder_of(attempt));  // Only if nobody else has put anything there.
  directory_.sync(".");  // Or its name could come back, and claim an inode that has been used again.
} catch (const std::system_error&) {
  // It may be another user's, which must not keep the others from being removed.
}

}  // namespace ferry
