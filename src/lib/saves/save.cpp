#include "lib/saves/save.h"

#include <random>

#include "lib/saves/file.h"

namespace ferry {
namespace {

struct Attempt {
  std::uint64_t number = 0, identity = 0;
};

void write_part(Rma& rma, const Segment& segment, Rank rank, const SaveFolder& folder, Attempt attempt) {
  const Target part{&segment, shard_of(rank, segment.unmirrored), segment.sizes.of(rank)};
  if (part.size == 0) return;
  File file = File::create(folder.part(attempt.number, rank), part.size + sizeof(std::uint64_t));
  PartChecksum checksum(attempt.identity, rank);
  std::vector<std::byte> buffer(std::min<std::uint64_t>(kChunkBytes, part.size));
  for (std::uint64_t at = 0; at < part.size; at += kChunkBytes) {
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(kChunkBytes, part.size - at));
    Status status = FERRY_ERR_UNREACHABLE;
    while (status == FERRY_ERR_UNREACHABLE)
      status = rma.reader.get(part, Patch(chunk.data(), at, chunk.size()), nullptr);
    if (status != FERRY_OK)
      throw StepFailure{status, "the part of rank " + std::to_string(raw(rank)) + " cannot be read"};
    checksum.add(chunk);
    file.append(chunk);
  }
  file.append(bytes_of(checksum.value()));
  file.sync();
}

Manifest describe(const Segment& segment, std::uint32_t ranks, Attempt attempt) {
  Manifest manifest{{.identity = attempt.identity,
                     .ranks = ranks,
                     .unmirrored = segment.unmirrored,
                     .sums = segment.sums,
                     .quantum_exponent = segment.quantum_exponent}};
  for (std::uint32_t rank = 0; rank < ranks; ++rank) manifest.sizes.push_back(segment.sizes.of(Rank{rank}));
  return manifest;
}

}  // namespace

Status save_segment(const Attachment& attachment, Rma& rma, Rounds& rounds, const Segment& segment,
                    const SaveFolder& folder) {
  Steps steps(attachment, rounds, segment.team);
  for (;;) {
    steps.deal();
    Attempt attempt;
    Status status = steps.together([&] {
      if (!steps.is_first()) return;
      std::random_device entropy;
      attempt = {folder.begin_attempt(), std::uniform_int_distribution<std::uint64_t>()(entropy)};
    });
    if (status == FERRY_OK) status = steps.spread(std::as_writable_bytes(std::span(&attempt, 1)));
    if (status != FERRY_OK) return status;
    if (steps.must_deal_again()) continue;

    // What a crash left behind may be all that keeps this attempt from fitting on the disk.
    const auto tidy = [&] {
      if (steps.is_first()) folder.remove_obsolete(attempt.number);
    };
    status = steps.together(tidy);
    if (status != FERRY_OK) return status;

    status = steps.together([&] {
      for (const Rank rank : steps.parts()) write_part(rma, segment, rank, folder, attempt);
    });
    if (status == FERRY_ERR_EXPELLED) return status;
    if (status != FERRY_OK) {
      if (steps.is_first()) folder.abandon(attempt.number);
      return status;
    }
    if (steps.must_deal_again()) continue;

    status = steps.together([&] {
      if (steps.is_first()) folder.commit(attempt.number, describe(segment, attachment.ranks(), attempt));
    });
    if (status != FERRY_OK) return status;
    if (!steps.must_deal_again()) return steps.together(tidy);
  }
}

}  // namespace ferry
