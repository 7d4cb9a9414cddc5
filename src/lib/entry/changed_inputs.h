// A rank's side of launcher/input_watch.h.
#pragma once

#include <sys/socket.h>

#include <climits>
#include <string>
#include <system_error>

#include "lib/node/attachment.h"
#include "net/local.h"

namespace ferry {

// Tells the launcher that this process has come to its first entry point. Gives a file that it may have read on the
// way, and of which the job began with another version, or else nothing. It waits only if some file has changed.
inline std::string ask_for_changed_input(const Attachment& attachment) {
  const Settings& settings = attachment.settings();
  if (settings.input_watch.empty()) return "";
  std::string answer(PATH_MAX, '\0');
  try {
    const Fd launcher = connect_to_agent(settings.input_watch);
    const Rank rank = attachment.rank();
    or_throw(send(launcher.get(), &rank, sizeof rank, MSG_NOSIGNAL), "the launcher");
    if (settings.changed_files.empty()) return "";
    const ssize_t size = TEMP_FAILURE_RETRY(recv(launcher.get(), answer.data(), answer.size(), 0));
    return size > 0 ? answer.substr(0, size - 1) : settings.changed_files;
  } catch (const std::system_error&) {
    return settings.changed_files;
  }
}

}  // namespace ferry
