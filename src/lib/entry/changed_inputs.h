// A rank's side of launcher/input_watch.h.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <climits>
#include <string>
#include <system_error>

#include "lib/node/attachment.h"
#include "net/local.h"

namespace ferry {

inline void await_answer(const Fd& launcher, Duration limit) {
  pollfd answer{.fd = launcher.get(), .events = POLLIN};
  for (const Instant start = Clock::now(); Clock::now() - start < limit;)
    if (poll(&answer, 1, 100) > 0) return;
}

// Tells the launcher that this process has come to its first entry point. Gives a file that it may have read on the
// way, and of which the job began with another version, or else nothing. It waits only if some file has changed, or
// for up to a timeout while the launcher notes what has been read so far (launcher/folder_inputs.h).
inline std::string ask_for_changed_input(const Attachment& attachment) {
  const Settings& settings = attachment.settings();
  if (settings.input_watch.empty()) return "";
  std::string answer(PATH_MAX, '\0');
  try {
    const Fd launcher = connect_to_agent(settings.input_watch.substr(0, settings.input_watch.find(' ')));
    const Rank rank = attachment.rank();
    or_throw(send(launcher.get(), &rank, sizeof rank, MSG_NOSIGNAL), "the launcher");
    if (settings.input_watch.ends_with(" wait")) await_answer(launcher, settings.timeout);
    if (settings.changed_files.empty()) return "";
    const ssize_t size = TEMP_FAILURE_RETRY(recv(launcher.get(), answer.data(), answer.size(), 0));
    return size > 0 ? answer.substr(0, size - 1) : settings.changed_files;
  } catch (const std::system_error&) {
    return settings.changed_files;
  }
}

}  // namespace ferry
