#include "lib/saves/missed_saves.h"

#include <sys/stat.h>

#include <algorithm>
#include <mutex>
#include <random>

namespace ferry {
namespace {

namespace fs = std::filesystem;

std::uint64_t run_of(const Attachment& attachment) { return attachment.memory().header().agent.run; }

// The low half is chance, and the high half follows from that and the run.
std::uint64_t identity_from(std::uint64_t run, std::uint32_t chance) {
  return scramble(scramble(run) + chance) << 32 | chance;
}

Sight sight_of(const SaveFolder& folder, std::uint64_t attempt) {
  struct stat about {};
  if (attempt == 0) return {};
  or_throw(stat(folder.path().c_str(), &about), "cannot look at " + folder.path().string());
  return {folder.identity_of(attempt).value_or(attempt), about.st_ino};
}

struct Notes {
  Sights sights;
  std::set<std::uint64_t> runs;  // Of the jobs in which this process has saved.
};

// `use` must not wait for a disk. The notes are never destroyed, since a program may save in an exit handler.
std::mutex mutex;
Notes* notes = nullptr;
auto with_notes(const auto& use) {
  const std::lock_guard lock(mutex);
  if (notes == nullptr) notes = new Notes;
  return use();
}

// Nothing, if there is no save that could be replaced. What cannot be read may be one.
std::optional<Sight> sight_of_newest(const SaveFolder& folder) try {
  const std::uint64_t newest = folder.newest_save();
  // A link that leads nowhere holds none, and no save removes what is behind it.
  if (newest == 0 || !(fs::exists(folder.manifest(newest)) || folder.manifest_of_format_1(newest))) return {};
  return sight_of(folder, newest);
} catch (const std::runtime_error&) {
  return sight_of(folder, UINT64_MAX);
}

}  // namespace

std::uint64_t choose_identity(const Attachment& attachment) {
  return identity_from(run_of(attachment), std::random_device()());
}

void note_found(const SaveFolder& folder, std::uint64_t attempt) {
  const Sight sight = sight_of(folder, attempt);
  with_notes([&] { notes->sights[folder.path()] = sight; });
}

Sights all_found() {
  return with_notes([] { return notes->sights; });
}

void note_found(Sights sights) {
  with_notes([&] { sights.merge(notes->sights), notes->sights = std::move(sights); });
}

void refuse_to_replace_missed_save(const Attachment& attachment, const SaveFolder& folder) {
  if (with_notes([&] { return notes->runs.insert(run_of(attachment)), notes->sights.empty(); })) return;
  const std::optional<Sight> now = sight_of_newest(folder);
  if (!now) return;
  const auto has_chosen = [&](std::uint64_t run) { return now->identity == identity_from(run, now->identity); };
  const auto has_seen = [&](const Sight& then) { return then.identity == now->identity || then.folder == now->folder; };
  const auto is_known = [&] {
    const auto named = notes->sights.find(folder.path());
    return std::ranges::any_of(notes->runs, has_chosen) || (named != notes->sights.end() && has_seen(named->second));
  };
  if (with_notes(is_known)) return;

  // Only now are other names followed, since there may be many, and their disks may hang.
  Sights sights = all_found();
  std::error_code ignored;
  std::erase_if(sights, [&](const auto& named) { return !fs::equivalent(named.first, folder.path(), ignored); });
  if (sights.empty() || std::ranges::any_of(sights, has_seen, [](const auto& named) { return named.second; })) return;
  throw std::runtime_error(folder.path().string() +
                           " holds a save that this job has not made, and that was not there when it looked. Was its "
                           "disk not mounted? It is kept: open it, move it away, or save elsewhere");
}

}  // namespace ferry
