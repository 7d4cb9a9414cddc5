#include "lib/saves/restore.h"

#include "lib/collectives/allocation.h"
#include "lib/saves/file.h"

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

}  // namespace

// A shared file system may show one machine a new folder later than another, so the highest number that any sees
// counts.
Status Restore::open() {
  if (const Status status = steps_.together([&] { attempt_ = folder_.newest_save(); })) return status;
  if (const Status status = rounds_.run(Combine::max, std::as_writable_bytes(std::span(&attempt_, 1)))) return status;
  const Status status = steps_.together([&] {
    manifest_ = folder_.read_manifest(attempt_);
    if (manifest_.header.ranks != attachment_.ranks())
      throw StepFailure{FERRY_ERR_ARGUMENT, "the save is of " + std::to_string(manifest_.header.ranks) +
                                                " ranks, and this job has " + std::to_string(attachment_.ranks())};
  });
  if (status != FERRY_OK) return status;

  // Machines that do not share the folder may each have a whole save of their own there.
  std::uint64_t highest = manifest_.header.identity;
  if (const Status status = rounds_.run(Combine::max, std::as_writable_bytes(std::span(&highest, 1)))) return status;
  return steps_.together([&] {
    if (highest != manifest_.header.identity) throw std::runtime_error("the folder holds another save than elsewhere");
  });
}

Status Restore::read_into(Segment& segment) {
  do {
    steps_.deal();
    const Status status = steps_.together([&] {
      for (const Rank rank : steps_.parts()) read_part(segment, rank);
    });
    if (status != FERRY_OK) return status;
  } while (steps_.must_deal_again());
  if (rounds_.warning() == FERRY_ERR_LOST) return explain(FERRY_ERR_LOST, "memory that was being restored");
  if (rounds_.survivors() < attachment_.ranks()) set_sizes(segment.sizes, manifest_.sizes);
  return FERRY_OK;
}

void Restore::read_part(const Segment& segment, Rank rank) {
  const Target part{&segment, shard_of(rank, segment.unmirrored), manifest_.sizes[raw(rank)]};
  if (part.size == 0) return;
  const std::string whose = "the part of rank " + std::to_string(raw(rank));
  File file = File::open(folder_.part(attempt_, rank));
  if (file.size() != part.size + sizeof(std::uint64_t)) file.reject("is cut short or altered");
  if (segment.sizes.of(rank) == 0)
    if (const Status status =
            Allocation(attachment_, rma_, rounds_).reserve(segment.id, segment, part.shard, part.size, part.size))
      throw StepFailure{status, "there is no room for " + whose};

  PartChecksum checksum(manifest_.header.identity, rank);
  std::vector<std::byte> buffer(std::min<std::uint64_t>(kChunkBytes, part.size));
  for (std::uint64_t at = 0; at < part.size; at += kChunkBytes) {
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(kChunkBytes, part.size - at));
    file.read(chunk);
    checksum.add(chunk);
    Status status = FERRY_ERR_UNREACHABLE;
    while (status == FERRY_ERR_UNREACHABLE) status = rma_.writer.put(part, Patch(chunk.data(), at, chunk.size()));
    if (!is_done(status) && status != FERRY_ERR_TIMEOUT) throw StepFailure{status, whose + " cannot be written"};
  }
  std::uint64_t saved = 0;
  file.read(std::as_writable_bytes(std::span(&saved, 1)));
  if (saved != checksum.value()) file.reject("is altered");
}

}  // namespace ferry
