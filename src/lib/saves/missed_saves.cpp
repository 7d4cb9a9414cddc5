#include "lib/saves/missed_saves.h"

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

struct Notes {
  Sights sights;
  std::set<std::uint64_t> runs;  // Of the jobs in which this process has saved.
  Sights last_made;              // The last save under each name in which it took part.

  bool is_own(std::uint64_t identity) const {
    return std::ranges::any_of(runs, [&](std::uint64_t run) { return identity == identity_from(run, identity); });
  }
};

// `use` must not wait for a disk. The notes are never destroyed, since a program may save in an exit handler.
std::mutex mutex;
Notes* notes = nullptr;
auto with_notes(const auto& use) {
  const std::lock_guard lock(mutex);
  if (notes == nullptr) notes = new Notes;
  return use();
}

// Two files have it, and either may be damaged.
std::vector<std::uint64_t> identities_of(const SaveFolder& folder, std::uint64_t attempt) {
  std::vector<std::uint64_t> found;
  const auto add = [&](const auto& read) {
    try {
      if (const std::optional<std::uint64_t> identity = read()) found.push_back(*identity);
    } catch (const std::runtime_error&) {
      return;
    }
  };
  add([&] { return folder.identity_of(attempt); });
  add([&] { return Manifest::identity_in(folder.open_manifest(attempt)); });
  return found;
}

// Under any name. There may be many, and their disks may hang, so this is a last resort.
std::vector<Sight> sights_of(const SaveFolder& folder) {
  std::vector<Sight> sights;
  std::error_code ignored;
  for (const auto& [name, sight] : all_found())
    if (fs::equivalent(name, folder.path(), ignored)) sights.push_back(sight);
  return sights;
}

bool may_replace(const SaveFolder& folder, std::uint64_t attempt, bool is_highest) {
  const std::vector<std::uint64_t> identities = identities_of(folder, attempt);
  const Directory::Identity here = folder.directory().identity();
  const auto has_seen = [&](const Sight& then) {
    return then.folder == here || (then.identity != 0 && std::ranges::count(identities, then.identity) > 0) ||
           (!is_highest && attempt < then.attempt);
  };
  const auto is_known = [&] {
    const Sight& made = notes->last_made[folder.path()];
    if (identities.empty() && made.attempt == attempt && made.folder == here) return true;
    const auto named = notes->sights.find(folder.path());
    return std::ranges::any_of(identities, [](std::uint64_t each) { return notes->is_own(each); }) ||
           (named != notes->sights.end() && has_seen(named->second));
  };
  if (with_notes(is_known)) return true;
  const std::vector<Sight> sights = sights_of(folder);
  return sights.empty() || std::ranges::any_of(sights, has_seen);
}

bool is_inherited(const Attachment& attachment, const SaveFolder& folder, const Manifest& old) {
  for (std::uint32_t rank = 0; rank < old.header.ranks; ++rank)
    if (old.file_bytes(Rank{rank}) > 0 && !attachment.has_failed(Rank{rank}, UINT32_MAX)) return false;
  return std::ranges::count(sights_of(folder), old.header.identity, &Sight::identity) > 0;
}

}  // namespace

std::uint64_t choose_identity(const Attachment& attachment) {
  return identity_from(run_of(attachment), std::random_device()());
}

void note_look(Saved& saved) {
  saved.is_first_look = with_notes([&] { return notes->sights.try_emplace(saved.path).second; });
}

// A job that has begun afresh learns nothing by going back to its own save.
void note_found(const Saved& saved) {
  with_notes([&] {
    Sight& sight = notes->sights[saved.path];
    if (saved.is_first_look || sight.attempt != 0 || !notes->is_own(saved.sight.identity)) sight = saved.sight;
  });
}

void note_failed_read(const Saved& saved, SavedPlace place) {
  with_notes([&] {
    Sight& sight = notes->sights[saved.path];
    if (sight.identity == saved.sight.identity && !notes->is_own(sight.identity)) {
      sight = {};
      saved.unread.clear();
    } else if (saved.unread.empty()) {
      return;
    }
    try {
      saved.unread.insert(place);
    } catch (const std::bad_alloc&) {
      saved.unread.clear();
    }
  });
}

void note_read(const Saved& saved, SavedPlace place) {
  with_notes([&] {
    const auto is_of_segment = [&](const SavedPlace& other) { return other.segment == place.segment; };
    const std::size_t mended = place.rank ? saved.unread.erase(place) : std::erase_if(saved.unread, is_of_segment);
    if (mended > 0 && saved.unread.empty()) notes->sights[saved.path] = saved.sight;
  });
}

void note_saved(const SaveFolder& folder, const Sight& made) {
  with_notes([&] { notes->last_made[folder.path()] = made; });
}

Sights all_found() {
  return with_notes([] { return notes->sights; });
}

void note_found(Sights sights) {
  with_notes([&] { sights.merge(notes->sights), notes->sights = std::move(sights); });
}

void refuse_to_replace_missed_save(const Attachment& attachment, const SaveFolder& folder) {
  with_notes([&] { notes->runs.insert(run_of(attachment)), notes->last_made.try_emplace(folder.path()); });
  if (with_notes([] { return notes->sights.empty(); })) return;
  const std::set<std::uint64_t> at_stake = folder.saves_at_stake();
  for (const std::uint64_t attempt : at_stake)
    if (!may_replace(folder, attempt, attempt == *at_stake.rbegin()))
      throw std::runtime_error(folder.path().string() + " holds a save that this job has not made, save-" +
                               std::to_string(attempt) +
                               ", and that it did not get when it looked. Was its disk not mounted? It is kept: open "
                               "it, move it away, or save elsewhere");
}

void refuse_to_replace_other_group(const Attachment& attachment, const Team& team, const SaveFolder& folder) {
  if (team.runs.front().count == attachment.ranks()) return;
  Manifest old{};
  try {
    old = Manifest::read(folder.open_manifest(folder.newest().attempt));
  } catch (const std::runtime_error&) {
    return;  // There is none to lose.
  }
  if (old.header.identity != identity_from(run_of(attachment), old.header.identity)) return;
  if (std::ranges::all_of(old.sizes, std::logical_not{})) return;
  for (const RankRun& run : team.runs)
    for (std::uint32_t rank = run.first; rank < std::min(run.first + run.count, old.header.ranks); ++rank)
      if (old.file_bytes(Rank{rank}) > 0) return;
  if (with_notes([&] { return notes->last_made[folder.path()].identity == old.header.identity; })) return;
  if (is_inherited(attachment, folder, old)) return;
  throw std::runtime_error(folder.path().string() +
                           " holds a save of other ranks of this job. It is kept: give each group a path of its own");
}

}  // namespace ferry
