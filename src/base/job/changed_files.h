// A file that the command names may differ from what the job began with. That is harmless if it is the job's output,
// and spoils the answer if it is an input. So the launcher watches such files, and a rank asks the watch at its first
// entry point whether any has been read since that rank was started.
#pragma once

#include <filesystem>
#include <string>

#include "base/sys/files.h"

namespace ferry {

inline constexpr int kChangedFilesWatch = 7;  // A rank's descriptor, if it has FERRY_CHANGED_FILES.
inline constexpr std::string_view kBetweenChangedFiles = " or ";

// Ranks share the watch, so none takes anything from it. It drops each file once that has been read, and the kernel
// lists the rest. A wrapper may have kept the descriptor to itself.
inline bool may_have_read_any_of(const std::string& changed_files) {
  const auto parts = [](const std::string& text, std::string_view separator) {
    std::ptrdiff_t count = text.empty() ? 0 : 1;
    for (std::size_t at = 0; (at = text.find(separator, at)) != std::string::npos; at += separator.size()) ++count;
    return count;
  };
  const std::string descriptor = std::to_string(kChangedFilesWatch), label = "\nPPid:\t";
  const std::string setting = "FERRY_CHANGED_FILES=" + changed_files + '\0';
  for (std::filesystem::path process = "/proc/self";;) {
    if (std::error_code ignored; read_symlink(process / "fd" / descriptor, ignored) == "anon_inode:inotify")
      return parts(contents_of(process / "fdinfo" / descriptor).value_or(""), "\ninotify wd:") - 1 !=
             parts(changed_files, kBetweenChangedFiles);
    const std::string status = contents_of(process / "status").value_or("");
    const std::size_t parent = status.find(label);
    if (parent == std::string::npos) return true;
    process.replace_filename(std::to_string(std::stoi(status.substr(parent + label.size()))));
    if (contents_of(process / "environ").value_or("").find(setting) == std::string::npos) return true;
  }
}

}  // namespace ferry
