// Stops this rank in the middle of a write to its own memory, when whoever injects the faults asks for that.
#pragma once

#include <filesystem>

#include "worker.h"

namespace check {

// If the file exists, removes it and writes to one of the "held" blocks. The process stops itself with SIGSTOP when
// the write reaches the middle of the block, unless the memory is served by another node.
void stop_inside_write_if_asked(Worker& worker, const Memory& memory, const std::filesystem::path& request);

}  // namespace check
