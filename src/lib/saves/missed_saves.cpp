#include "lib/saves/missed_saves.h"

#include <algorithm>
#include <mutex>
#include <random>
#include <set>

namespace ferry {
namespace {

namespace fs = std::filesystem;

std::uint64_t run_of(const Attachment& attachment) { return attachment.memory().header().agent.run; }

// The low half is chance, and the high half follows from that and the run.
std::uint64_t identity_from(std::uint64_t run, std::uint32_t chance) {
  return scramble(scramble(run) + chance) << 32 | chance;
}

struct Notes {
  // As they were named: a link on the way may lead elsewhere once the disk is back.
  std::set<fs::path> without_save;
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

bool is_own(std::uint64_t identity) {
  const auto has_chosen = [=](std::uint64_t run) { return identity == identity_from(run, identity); };
  return with_notes([&] { return std::ranges::any_of(notes->runs, has_chosen); });
}

// The names under which that folder was found without a save.
std::set<fs::path> noted_names_of(const SaveFolder& folder) {
  std::set<fs::path> names = with_notes([] { return notes->without_save; });
  std::error_code ignored;
  std::erase_if(names, [&](const fs::path& name) { return !fs::equivalent(name, folder.path(), ignored); });
  return names;
}

bool holds_foreign_save(const SaveFolder& folder) try {
  const std::uint64_t newest = folder.newest_save();
  // A link that leads nowhere holds none, and no save removes what is behind it.
  if (newest == 0 || !(fs::exists(folder.manifest(newest)) || folder.manifest_of_format_1(newest))) return false;
  const std::optional<std::uint64_t> identity = folder.identity_of(newest);
  return !identity || !is_own(*identity);
} catch (const std::runtime_error&) {
  return true;  // What cannot be read may be one.
}

}  // namespace

std::uint64_t choose_identity(const Attachment& attachment) {
  return identity_from(run_of(attachment), std::random_device()());
}

void note_no_save(const SaveFolder& folder) {
  with_notes([&] { notes->without_save.insert(folder.path()); });
}

void note_opened(const SaveFolder& folder, std::uint64_t identity) {
  if (is_own(identity)) return;
  for (const fs::path& name : noted_names_of(folder)) with_notes([&] { notes->without_save.erase(name); });
}

void refuse_to_replace_missed_save(const Attachment& attachment, const SaveFolder& folder) {
  with_notes([&] { notes->runs.insert(run_of(attachment)); });
  if (with_notes([] { return notes->without_save.empty(); })) return;
  if (holds_foreign_save(folder) && !noted_names_of(folder).empty())
    throw std::runtime_error(folder.path().string() +
                             " holds a save that this job has not made, and that was not there when it looked. Was its "
                             "disk not mounted? It is kept: open it, move it away, or save elsewhere");
}

}  // namespace ferry
