#include "lib/saves/restore.h"

#include "lib/collectives/allocation.h"
#include "lib/saves/known_disks.h"
#include "lib/saves/missed_saves.h"

namespace ferry {
namespace {

// For a segment in which failed ranks have parts, which an allocation never gives them.
void set_sizes(Sizes& sizes, std::span<const std::uint64_t> saved) {
  sizes.own.clear();
  std::uint64_t level = 0;
  for (std::uint32_t rank = 0; rank < saved.size(); ++rank)
    if (std::exchange(level, saved[rank]) != saved[rank]) sizes.own.push_back({level, rank});
  sizes.steps = sizes.own;
  sizes.dense = {};
}

void copy_part(Rma& rma, const SavedPart& from, const Target& to, const std::string& whose) {
  std::vector<std::byte> buffer(std::min<std::uint64_t>(kChunkBytes, to.size));
  for (std::uint64_t at = 0; at < to.size; at += kChunkBytes) {
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(kChunkBytes, to.size - at));
    from.read(at, chunk);
    Status status = FERRY_ERR_UNREACHABLE;
    const AmongRanks among_ranks(AmongRanks::Stage::midway);
    while (status == FERRY_ERR_UNREACHABLE) status = rma.writer.put(to, Patch(chunk.data(), at, chunk.size()));
    if (!is_done(status) && status != FERRY_ERR_TIMEOUT) throw StepFailure{status, whose + " cannot be written"};
  }
}

bool is_lost(Rma& rma, const Target& part) {
  std::byte first;
  Status status = FERRY_ERR_UNREACHABLE;
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  while (part.size > 0 && status == FERRY_ERR_UNREACHABLE) status = rma.reader.get(part, Patch(&first, 0, 1), nullptr);
  return status == FERRY_ERR_LOST;
}

}  // namespace

Status open_together(Steps& steps, Rounds& rounds, Saved& saved) {
  // A shared file system may show one machine a new folder later than another, so the highest that any sees counts.
  std::optional<SaveFolder> folder;
  const auto look = [&] {
    note_look(saved);
    folder = SaveFolder::find(saved.path);
    if (folder) saved.attempt = folder->newest_save();
    if (saved.attempt == 0) refuse_without_its_disk(saved.path);
  };
  if (const Status status = steps.together(look)) return status;
  if (const Status status = rounds.run(Combine::max, std::as_writable_bytes(std::span(&saved.attempt, 1))))
    return status;
  if (saved.attempt == 0) return FERRY_OK;
  const Status status = steps.together([&] {
    if (!folder) throw std::runtime_error(saved.path.string() + " is missing, though other ranks find a save there");
    saved.read_manifest(*folder);
  });
  if (status != FERRY_OK) return status;

  // Machines that do not share the folder may each have a whole save of their own there.
  std::uint64_t highest = saved.manifest.header.identity;
  if (const Status status = rounds.run(Combine::max, std::as_writable_bytes(std::span(&highest, 1)))) return status;
  return steps.together([&] {
    if (highest != saved.manifest.header.identity)
      throw std::runtime_error("the folder holds another save than elsewhere");
  });
}

void open_alone(Saved& saved) {
  note_look(saved);
  const std::optional<SaveFolder> folder = SaveFolder::find(saved.path);
  while (folder && (saved.attempt = folder->newest_save()) != 0) {
    try {
      return saved.read_manifest(*folder);
    } catch (const std::system_error&) {
      if (folder->newest_save() == saved.attempt) throw;  // Or else a job has just replaced it.
    }
  }
  refuse_without_its_disk(saved.path);
}

Status restore_segment(const Attachment& attachment, Rma& rma, Rounds& rounds, const Saved& saved, std::size_t index,
                       Segment& segment) {
  const std::uint32_t ranks = attachment.ranks();
  Steps steps(attachment, rounds, segment.team);
  const auto part_of = [&](Rank rank) {
    return Target{&segment, segment.shard(rank), saved.manifest.size(index, rank)};
  };
  const auto restore_parts = [&] {
    for (const Rank rank : steps.parts()) {
      const Target part = part_of(rank);
      if (part.size == 0) continue;
      const std::string whose = "the part of rank " + std::to_string(raw(rank));
      if (segment.sizes.of(rank) == 0) {
        // An earlier deal may have given it room already, and there may be none for a second copy.
        rma.routes.via_agent.send_control(part.shard, {.segment = segment.id, .verb = Verb::drop}, {});
        if (const Status status =
                Allocation(attachment, rma, rounds).reserve(segment.id, segment, part.shard, part.size, part.size))
          throw StepFailure{status, "there is no room for " + whose};
      }
      copy_part(rma, SavedPart(saved, index, rank), part, whose);
    }
    // A fence speaks of the writes of all threads, and another thread's may take the news of these. So ask the memory.
    rounds.fence();
    for (const Rank rank : steps.parts())
      if (is_lost(rma, part_of(rank))) throw StepFailure{FERRY_ERR_LOST, "memory that was being restored is gone"};
  };
  Sizes saved_sizes;  // Now, since nothing may need the heap after the last round.
  set_sizes(saved_sizes, std::span(saved.manifest.sizes).subspan(index * ranks, ranks));
  do {
    steps.deal();
    if (const Status status = steps.together(restore_parts)) return status;
  } while (steps.must_deal_again());
  if (rounds.survivors() < ranks) segment.sizes = std::move(saved_sizes);
  return FERRY_OK;
}

}  // namespace ferry
