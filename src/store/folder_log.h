// A log in a folder that the machines share, so that it outlives any of them.
//
// Each batch of events is a file, named after the place of its first event in the log. It gets that name through
// link(2) or symlink(2), which fail if the name is taken. So the file system puts the batches in order, and any number
// of launchers may append side by side. A writer tells nobody of an event before that name is on the disk.
// Each also has a digest of the log so far, so nobody goes on from a history that is not its own.
//
// A folder may come back in an older state, or empty. What it has lost is then put back as one batch (store/trust.h).
// One that takes no writes is waited for: no event counts that a crash of its writer would take along.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "store/event_log.h"
#include "store/log_files.h"
#include "store/trust.h"

namespace ferry {

struct FolderLogOptions {
  std::filesystem::path folder;
  std::uint64_t known = 0;     // So many events the listener has had already,
  LogDigest digest{};          // and these.
  std::vector<Event> past;     // If the log began in another store: all that it had there.
  std::vector<Event> history;  // The known events themselves. Without them nothing is put back.
  bool is_keeper = false;
  bool is_founder = false;         // It begins the log if the keeper has not.
  Instant sure_at = Clock::now();  // When nobody can have been doing without this machine yet.
  Duration look_every = 50ms;
  Duration slow_look = 250ms;  // With the rest before it, a longer one may count as an absence.
  Trust trust;

  std::function<bool()> is_keeper_there = [] { return false; };  // If not, a folder that fails is waited for.
  std::function<void()> find_folder = [] {};                     // The way to it may have been removed, and made anew.
  std::function<void()> make_folder = [] {};                     // Anew, with the meeting's call.
  std::function<void()> put_call_back = [] {};                   // Only that, and only if the folder is there.

  enum class End {
    ask_keeper,  // The folder does not have the log. The keeper may.
    failing,     // The folder fails this machine, perhaps only for now. The keeper may do better.
    removed,     // The run has ended, perhaps with events that this machine has not had.
    forked,      // It has gone back, and has taken other events in place of those.
  };
  std::function<void(End)> on_end = [](End) {};  // Nothing follows it.
};

std::unique_ptr<EventLog> make_folder_log(FolderLogOptions options, EventLog::Listener listener);

// These three may hang with the folder.
bool can_keep_log_in(const std::filesystem::path& folder);
bool can_still_keep_log_in(const std::filesystem::path& folder);
bool has_log(const std::filesystem::path& folder);

}  // namespace ferry
