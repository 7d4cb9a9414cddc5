#include "lib/saves/save.h"

#include "lib/saves/known_disks.h"
#include "lib/saves/missed_saves.h"

namespace ferry {
namespace {

struct Attempt {
  std::uint64_t number = 0, identity = 0;
  std::uint64_t lacks_room = 0;  // It has not begun, and `number` is that of the last one.
};

// A job that was killed while it saved may have left no room even for a folder.
Attempt begin_attempt(const Attachment& attachment, const SaveFolder& folder, bool may_lack_room) try {
  return {folder.begin_attempt(), choose_identity(attachment)};
} catch (const std::system_error& error) {
  const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
  if (!is_full || !may_lack_room) throw;
  return {.number = folder.highest_number(), .lacks_room = 1};
}

void append_part(Rma& rma, const Segment& segment, std::size_t index, Rank rank, const Manifest& manifest, File& file) {
  const Target part{&segment, segment.shard(rank), manifest.size(index, rank)};
  const std::uint64_t start = manifest.start(index, rank);
  std::vector<std::uint64_t> checksums;
  std::vector<std::byte> buffer(std::min<std::uint64_t>(kChunkBytes, part.size));
  for (std::uint64_t at = 0; at < part.size; at += kChunkBytes) {
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(kChunkBytes, part.size - at));
    Status status = FERRY_ERR_UNREACHABLE;
    const AmongRanks among_ranks(AmongRanks::Stage::midway);
    while (status == FERRY_ERR_UNREACHABLE)
      status = rma.reader.get(part, Patch(chunk.data(), at, chunk.size()), nullptr);
    if (status != FERRY_OK)
      throw StepFailure{status, "the part of rank " + std::to_string(raw(rank)) + " cannot be read"};
    manifest.add_checksums(chunk, rank, start + at, checksums);
    file.append(chunk);
  }
  if (part.size > 0) file.append(std::as_bytes(std::span(checksums)));
}

Manifest describe(std::span<const Segment* const> segments, Bytes state, std::uint32_t ranks, std::uint64_t identity) {
  Manifest manifest{
      {.identity = identity, .ranks = ranks, .segments = std::uint32_t(segments.size()), .state_bytes = state.size()}};
  for (const Segment* segment : segments) {
    manifest.options.push_back(Manifest::Options::of(*segment));
    for (std::uint32_t rank = 0; rank < ranks; ++rank) manifest.sizes.push_back(segment->sizes.of(Rank{rank}));
  }
  manifest.state.assign(state.begin(), state.end());
  return manifest;
}

bool is_whole(const SaveFolder& folder, std::uint64_t attempt) try {
  Manifest::read(folder.open_manifest(attempt)).expect_parts(folder, attempt);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

// What the path leads to at this moment, which must be where the attempt was begun.
SaveFolder folder_with(const Attempt& attempt, const std::filesystem::path& path) {
  std::optional<SaveFolder> folder = SaveFolder::find(path);
  if (folder && folder->identity_of(attempt.number) == attempt.identity) return std::move(*folder);
  throw std::runtime_error(path.string() +
                           " is another folder than the one where the first rank began the save. All must share it, "
                           "and no disk may be mounted there meanwhile");
}

}  // namespace

Status save_segments(const Attachment& attachment, Rma& rma, Rounds& rounds, const Team& team,
                     std::span<const Segment* const> segments, Bytes state, const std::filesystem::path& path) {
  Steps steps(attachment, rounds, team);
  for (bool has_made_room = false;;) {
    steps.deal();
    Attempt attempt;
    std::optional<SaveFolder> folder;  // Only once this rank knows that the attempt is there. It touches no other.
    Status status = steps.together([&] {
      // Each rank goes by its own looks, and must have its say before anything is removed.
      const auto found = SaveFolder::find(path);
      if (found) refuse_to_replace_missed_save(attachment, *found);
      if (steps.is_first() && (!found || found->highest_number() == 0)) refuse_without_its_disk(path);
      if (steps.is_first()) attempt = begin_attempt(attachment, folder.emplace(Directory::make(path)), !has_made_room);
    });
    if (status == FERRY_OK) status = steps.spread(std::as_writable_bytes(std::span(&attempt, 1)));
    if (status != FERRY_OK) return status;
    if (steps.must_deal_again()) continue;
    if (attempt.lacks_room) {
      status = steps.together([&] { folder ? folder->make_room(attempt.number, is_whole) : void(); });
      if (status != FERRY_OK) return status;
      has_made_room = !steps.must_deal_again();
      continue;
    }

    // Every survivor waits for this, so that a rank which sleeps through it finds nothing left to withdraw.
    const auto give_up = [&](Status reason) {
      if (reason == FERRY_ERR_EXPELLED) return reason;
      const Status outcome = steps.by_first([&] { folder ? folder->withdraw(attempt.number) : void(); });
      return outcome == FERRY_ERR_EXPELLED ? outcome : reason;
    };

    status = steps.together([&] {
      if (!steps.is_first()) return;
      refuse_to_replace_missed_save(attachment, *folder);
      // What a crash left behind may keep this attempt from fitting.
      folder->tidy_below(attempt.number, is_whole);
      folder->write_identity(attempt.number, attempt.identity);
    });
    if (status != FERRY_OK) return give_up(status);
    if (steps.must_deal_again()) continue;

    Manifest manifest{};
    Sight made;
    status = steps.together([&] {
      if (!folder) folder = folder_with(attempt, path);
      refuse_to_replace_missed_save(attachment, *folder);  // It may be another than at first.
      if (steps.is_first()) refuse_to_replace_other_group(attachment, team, *folder);
      made = {attempt.identity, attempt.number, folder->directory().identity()};
      manifest = describe(segments, state, attachment.ranks(), attempt.identity);
      for (const Rank rank : steps.parts()) {
        if (manifest.file_bytes(rank) == 0) continue;
        File file = folder->begin_part(attempt.number, rank, manifest.file_bytes(rank));
        for (std::size_t i = 0; i < segments.size(); ++i) append_part(rma, *segments[i], i, rank, manifest, file);
        file.sync();
      }
    });
    if (status != FERRY_OK) return give_up(status);
    if (steps.must_deal_again()) continue;

    status = steps.together([&] {
      if (!steps.is_first()) return;
      manifest.expect_parts(folder_with(attempt, path), attempt.number);  // A save that a mount hides is of no use.
      refuse_to_replace_missed_save(attachment, *folder);                 // One may have arrived meanwhile.
      refuse_to_replace_other_group(attachment, team, *folder);
      folder->commit(attempt.number, manifest.encode());
    });
    if (status != FERRY_OK) return give_up(status);
    note_saved(*folder, made);
    if (steps.is_first()) note_disk_of(path);
    if (!steps.must_deal_again()) return steps.by_first([&] { folder->remove_replaced(attempt.number); });
  }
}

}  // namespace ferry
