#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

// An agent and its standby are in the process group of the rank that started them. All give 0 if there is none.
inline pid_t process_in(pid_t ranks_group, const std::string& wanted) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid, parent, group;
    std::string name, state;
    if (std::ifstream(entry.path() / "stat") >> pid >> name >> state >> parent >> group && name == wanted &&
        state != "Z" && group == ranks_group)
      return pid;
  }
  return 0;
}
inline pid_t agent_in(pid_t ranks_group) { return process_in(ranks_group, "(ferry-agent)"); }
inline pid_t standby_in(pid_t ranks_group) { return process_in(ranks_group, "(ferry-standby)"); }
inline pid_t own_agent() { return agent_in(getpgrp()); }
inline pid_t own_standby() { return standby_in(getpgrp()); }
