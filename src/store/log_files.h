// The files of a log in a folder (folder_log.h). Each is one batch, and is named after the place of its first event.
// A file must be synced before it gets its name. Where that is slow, a batch is the text of a symbolic link instead,
// which appears with its name.
//
// All of these functions may hang with the folder. Those that give a number give an errno, or 0.
#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <span>
#include <vector>

#include "core/view/log_digest.h"

namespace ferry {

struct LogBatch {
  std::uint64_t place = 0;
  std::vector<Event> events;
  LogDigest digest{};  // Up to its end.

  std::uint64_t end() const { return place + events.size(); }
  bool operator==(const LogBatch&) const = default;
};

class LogFiles {
 public:
  static constexpr std::size_t kEventsInLink = 4;

  explicit LogFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Before the others, since an NFS client remembers that a name was missing. Gives ENOENT only if the folder has gone
  // for everybody.
  int refresh() const;
  int list(std::set<std::uint64_t>& places) const;
  int find_call() const;  // That of the meeting, which goes first when a run is removed (folder_place.h).
  int read(std::uint64_t place, LogBatch& batch) const;  // Gives EBADMSG if it is damaged or cut.
  // Gives EEXIST if another batch has its place. It may be there after any other error.
  // In a folder that is full it takes the room of a reserved file.
  // It is first a draft, which no older backup has. If that then `may_count` no more, this gives ENOENT.
  using Condition = std::function<bool()>;
  int add(const LogBatch& batch, const Condition& may_count = {}) const;
  int add_as_link(const LogBatch& batch, const Condition& may_count) const;  // As add(), if that cannot be done.
  void sync_names() const;                  // Until then, a crash of the folder's server may take new batches back.
  int mend(const LogBatch& batch) const;    // Replaces what has its place.
  int remove(const LogBatch& batch) const;  // Unless another has its place.
  void remove_all() const;  // From the start, so that no batch passes for the last if this is cut short.

  bool try_out() const;        // Whether there is room, and a name can be taken only once.
  bool takes_a_batch() const;  // Whether it still does. This waits for the disk only once, since it races a repair.

 private:
  std::filesystem::path name_of(std::uint64_t place) const;
  std::filesystem::path reserved(std::size_t index) const;
  void reserve_room() const;

  const std::filesystem::path folder_;
};

}  // namespace ferry
