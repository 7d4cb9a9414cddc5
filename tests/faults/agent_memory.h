// Reaches into a running agent's memory, for what no call and no command shows.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "base/sys/fd.h"
#include "memory/node/node_memory.h"

namespace ferry::test {

void with_memory_of(pid_t agent, auto use) {
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", agent))) {
    std::error_code closed;
    if (std::filesystem::read_symlink(entry, closed) != "/memfd:ferry (deleted)") continue;
    const Fd file(open(entry.path().c_str(), O_RDWR));
    Window window(file.get(), std::filesystem::file_size(entry), AddressRange::Access::write);
    use(NodeMemory::open(window));
    return;
  }
  FAIL() << "the agent has no memory";
}

}  // namespace ferry::test
