#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

// The agent that this rank started, which is in its process group; 0 if there is none.
inline pid_t own_agent() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid, parent, group;
    std::string name, state;
    if (std::ifstream(entry.path() / "stat") >> pid >> name >> state >> parent >> group && name == "(ferry-agent)" &&
        state != "Z" && group == getpgrp())
      return pid;
  }
  return 0;
}
