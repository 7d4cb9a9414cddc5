// The folder that a program saves to.
//
//   PATH/save-7/ferry-7.saved      the manifest
//   PATH/save-7/ferry-7.identity   a random number, which the manifest repeats
//   PATH/save-7/ferry-7.copy-N     the manifest once more, for a moment, after a crash
//   PATH/save-7/rank-0 ...         one rank's parts
//   PATH/ferry-has-saved           the witness: an empty file, there since the first save was finished
//
// Every attempt to save has a new folder with a higher number. The name of one file in it is the attempt's state:
//
//   ferry-7.begun  ->  ferry-7.saved  ->  ferry-7.discarded
//
// The highest attempt that is saved is the save; lower ones are discarded only then. The highest is never removed, so
// no number is used twice and nothing is overwritten. A rank that was given up for dead and wakes in the middle of an
// old attempt can therefore touch only folders that no longer count.
//
// That file is also the proof that ferry made the folder. One without it is neither read nor touched, whatever its
// name, and from one with it ferry removes only the files that are named above. The proof comes first and goes last, so
// those files without it are what is left of a save: an error, unless a higher one is saved.
//
// The identity shows each rank that its folder is the first rank's, and a reader that a manifest is missing or belongs
// to another save. Saves of earlier versions have none, and are read without it.
//
// A copy of PATH that is taken during a save may get the new attempt before its commit, and the old one after it is
// discarded. Only the witness, which stays in place, tells that from a first save that was cut short. Earlier versions
// leave none, and ignore it.
//
// Format 1 has no proof: its manifest is PATH/save-7/manifest, and is known by its first bytes. Such a folder is read
// if it is the highest save, and is never changed or removed. With a further ending, such as gzip's, that file is what
// is left of a save.
//
// Whatever goes wrong here throws a std::runtime_error with a message for the user.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "base/data/bytes.h"
#include "base/job/ids.h"
#include "lib/saves/file.h"

namespace ferry {

// Every manifest begins with these letters and the digit of its format. A later format must keep them, and the name
// ferry-N.saved, so that this version can tell that there is a save which it cannot read.
inline constexpr std::string_view kManifestMark = "frysav";

class SaveFolder {
 public:
  using Name = Directory::Name;
  explicit SaveFolder(Directory directory) : directory_(std::move(directory)) {}
  static std::optional<SaveFolder> find(const std::filesystem::path& path);

  const Directory& directory() const { return directory_; }
  const std::filesystem::path& path() const { return directory_.path(); }

  struct Newest {
    std::uint64_t attempt = 0;  // 0 if there is none.
    bool lacks_manifest = false;
  };
  Newest newest() const;                           // What is a save, was one, or cannot be searched.
  std::uint64_t newest_save() const;               // The same, but it throws if that lacks its manifest.
  std::set<std::uint64_t> saves_at_stake() const;  // What a new save would outrank or remove.
  std::optional<std::uint64_t> identity_of(std::uint64_t attempt) const;
  File open_manifest(std::uint64_t attempt) const;
  File open_part(std::uint64_t attempt, Rank rank) const;

  std::uint64_t highest_number() const;  // Of any attempt; 0 if there is none.
  std::uint64_t begin_attempt() const;
  void write_identity(std::uint64_t attempt, std::uint64_t identity) const;
  File begin_part(std::uint64_t attempt, Rank rank, std::uint64_t bytes) const;
  // Every part must have been synced. Once this returns, the attempt is the save, whatever happens.
  void commit(std::uint64_t attempt, Bytes manifest) const;

  // A rank that was given up for dead may call these four at any later time, so a round of the collective must have
  // shown that `attempt` was the job's latest.
  using IsWhole = bool (*)(const SaveFolder&, std::uint64_t attempt);
  // Removes the lower attempts, but for the highest that is saved and whole.
  void tidy_below(std::uint64_t attempt, IsWhole is_whole) const noexcept;
  void make_room(std::uint64_t attempt, IsWhole is_whole) const noexcept;  // Also this one's parts, unless it is saved.
  void remove_replaced(std::uint64_t attempt) const noexcept;  // All lower ones, once its commit has returned.
  void withdraw(std::uint64_t attempt) const noexcept;         // One that has failed, even if its manifest is in place.

 private:
  std::set<std::uint64_t> numbers() const;  // Of everything called save-N, with a proof or without.
  bool may_be_saved(std::uint64_t attempt) const;
  bool is_of_format_1(std::uint64_t attempt) const;
  bool may_be_manifest(const Name& name) const;  // Of format 1.
  bool has_lost_manifest(std::uint64_t attempt, std::uint64_t saved) const;
  File add_file(std::uint64_t attempt, const Name& name, std::uint64_t bytes) const;
  void commit_again(std::uint64_t attempt) const;
  void leave_witness() const noexcept;
  void remove_parts(std::uint64_t attempt) const;                  // And the identity.
  bool empty_out(std::uint64_t attempt, bool is_outranked) const;  // Gives false if it stays.
  void discard(std::uint64_t attempt, bool is_outranked) const;

  Directory directory_;
};

}  // namespace ferry
