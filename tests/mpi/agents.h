#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

// An agent is in the process group of the rank that started it. Both give 0 if there is none.
inline pid_t agent_in(pid_t ranks_group) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid, parent, group;
    std::string name, state;
    if (std::ifstream(entry.path() / "stat") >> pid >> name >> state >> parent >> group && name == "(ferry-agent)" &&
        state != "Z" && group == ranks_group)
      return pid;
  }
  return 0;
}
inline pid_t own_agent() { return agent_in(getpgrp()); }
