// While it is open, the process is profiled, and a thread keeps the file up to date. So a rank that is killed leaves
// all but its last moments, and no call waits for a disk. A failure to write is reported, and stops nothing.
#pragma once

#include <thread>

#include "lib/node/attachment.h"
#include "memory/telemetry/profile_record.h"

namespace ferry {

class ProfileFile {
 public:
  // These do nothing unless FERRY_PROFILE is set. The attachment must last from the one to the other.
  static void open(const Attachment& attachment);
  static void close();

 private:
  explicit ProfileFile(const Attachment& attachment);
  void keep_up(const std::stop_token& stop);
  profile::Record record() const;
  void write(bool is_final);

  const Attachment& attachment_;
  const std::filesystem::path folder_;
  const std::uint64_t no_core_before_, agent_cpu_before_;
  std::uint64_t agent_cpu_ns_ = 0;
  bool has_complained_ = false;
  std::jthread thread_;
};

}  // namespace ferry
