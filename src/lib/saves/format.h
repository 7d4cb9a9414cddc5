// What the files of a save hold. Whatever is wrong with one throws a std::runtime_error that names it.
//
//   the manifest      a header, each segment's options, the size of each part, the program's state, and a checksum
//   a rank's file     for each segment: the bytes of that rank's part, and then a checksum for each block of them
//
// So any range can be read and checked without the rest. A rank whose parts are all empty has no file.
//
// Format 1 is read too. It has one segment and no state, and a rank's file has one checksum, of the whole part.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "lib/node/segment.h"
#include "lib/saves/folder.h"

namespace ferry {

inline constexpr std::size_t kSavedBlockBytes = 64 * KiB;
inline constexpr std::size_t kChunkBytes = 32 * kSavedBlockBytes;  // Written or read at a time.

struct Manifest {
  struct Header {
    std::uint64_t format = 0x32'7661'7379'7266;  // "frysav2"
    std::uint64_t identity;                      // Random. It ties the parts to this save.
    std::uint32_t ranks, segments;
    std::uint64_t state_bytes;
  } header;
  struct Options {
    std::uint32_t unmirrored, sums;
    std::int64_t quantum_exponent;  // Without exact sums it is 0, or else kPrecisionBias more than a precision's.

    static constexpr int kPrecisionBias = 4096;
    static Options of(const SegmentKind& kind);
    SegmentKind kind() const;
  };
  std::vector<Options> options;      // By segment.
  std::vector<std::uint64_t> sizes;  // By segment, and then by rank.
  std::vector<std::byte> state;

  bool is_of_format_1() const;
  static Manifest read(const File& file);
  static std::uint64_t identity_in(const File& file);  // Without checking the rest.
  std::vector<std::byte> encode() const;

  std::uint64_t size(std::size_t segment, Rank rank) const { return sizes[segment * header.ranks + raw(rank)]; }
  std::uint64_t start(std::size_t segment, Rank rank) const;  // In the rank's file.
  std::uint64_t file_bytes(Rank rank) const { return start(header.segments, rank); }
  // Appends those of the blocks that lie at `position` in a rank's file. They also differ if the right bytes are in
  // another place, or in the file of another rank or another save.
  void add_checksums(Bytes blocks, Rank rank, std::uint64_t position, std::vector<std::uint64_t>& checksums) const;
  // Throws unless that very folder has each rank's file, at its full length.
  void expect_parts(const SaveFolder& folder, std::uint64_t attempt) const;
};

// Which save was found, and in which folder. All are 0 if there was none.
struct Sight {
  std::uint64_t identity = 0, attempt = 0;
  Directory::Identity folder{};
};

// What a read of a save asks for. A restore has no rank.
struct SavedPlace {
  int segment = 0;
  std::optional<int> rank{};
  std::uint64_t offset = 0, bytes = 0;
  auto operator<=>(const SavedPlace&) const = default;
};

// A finished save. It does not hold its folder open: the checksums show whether a part is its own.
struct Saved {
  std::filesystem::path path;
  std::uint64_t attempt = 0;
  Manifest manifest{};
  // These three are for missed_saves.h.
  Sight sight{};
  bool is_first_look = false;
  mutable std::set<SavedPlace> unread{};

  // Format 1 has none for blocks. They are worked out, by rank, when a part is first read and checked as a whole.
  mutable std::map<Rank, std::vector<std::uint64_t>> block_checksums{};
  mutable std::mutex mutex{};  // For those.

  void read_manifest(const SaveFolder& folder);  // That of `attempt`.
};

// One part of it, which must not be empty.
class SavedPart {
 public:
  SavedPart(const Saved& saved, std::size_t segment, Rank rank);
  void read(std::uint64_t offset, MutableBytes into) const;

 private:
  void read_blocks(std::uint64_t offset, MutableBytes into) const;
  const std::vector<std::uint64_t>& check_whole(const Saved& saved) const;

  const Manifest& manifest_;
  const Rank rank_;
  const std::uint64_t start_, size_;
  const File file_;
  const std::vector<std::uint64_t>* block_checksums_ = nullptr;  // Unless they are in the file.
};

}  // namespace ferry
