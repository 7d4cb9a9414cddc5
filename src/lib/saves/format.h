// A save on disk.
//
//   PATH/save-7/manifest     the options, every rank's size, and a checksum
//   PATH/save-7/rank-0 ...   the bytes of one part, and a checksum
//
// Every attempt to save has a new folder with a higher number, and ends by renaming its manifest into place. The
// highest that has a manifest is the save; lower ones are removed only then. The highest folder is never removed, so no
// number is used twice and nothing is overwritten. A rank that was given up for dead and wakes in the middle of an old
// attempt can therefore touch only folders that no longer count.
//
// Whatever goes wrong here throws a std::runtime_error with a message for the user.
#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace ferry {

// Parts are written, checksummed and read in chunks of this size, so it is part of the format.
inline constexpr std::size_t kChunkBytes = 2 * MiB;

struct Manifest {
  struct Header {
    std::uint64_t format = 0x31'7661'7379'7266;  // "frysav1"
    std::uint64_t identity;                      // Random. It ties the parts to this save.
    std::uint32_t ranks, unmirrored, sums;
    std::int32_t quantum_exponent;
  } header;
  std::vector<std::uint64_t> sizes;  // By rank. An empty part has no file.
};

// Of one part. It also differs if the right bytes are in the file of another rank, or of another save.
class PartChecksum {
 public:
  PartChecksum(std::uint64_t identity, Rank rank) : value_(scramble(identity + raw(rank))) {}
  void add(Bytes chunk);
  std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_;
};

class SaveFolder {
 public:
  explicit SaveFolder(const char* path) : path_(path) {}

  std::filesystem::path part(std::uint64_t attempt, Rank rank) const;

  std::uint64_t begin_attempt() const;
  // Every part must have been synced. Once this returns, the attempt is the save, whatever happens.
  void commit(std::uint64_t attempt, const Manifest& manifest) const;
  // Removes the lower attempts, but for the one that is the save. A rank that was given up for dead may call these
  // two at any later time, so a round of the collective must have shown that `attempt` was the job's current one.
  void remove_obsolete(std::uint64_t attempt) const noexcept;
  void abandon(std::uint64_t attempt) const noexcept;  // Removes the parts of one that will never be committed.

  std::uint64_t newest_save() const;
  Manifest read_manifest(std::uint64_t attempt) const;

 private:
  std::filesystem::path folder_of(std::uint64_t attempt) const;
  std::vector<std::uint64_t> attempts() const;  // The highest first.
  void discard(std::uint64_t attempt) const;

  std::filesystem::path path_;
};

}  // namespace ferry
