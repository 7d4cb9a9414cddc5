// Times in which the whole job only reads. Some promises hold only for memory that is not written.
#pragma once

#include <filesystem>

namespace check {

// A thread has one while it may write. None can be made while the rank keeps still.
class LeaveToWrite {
 public:
  LeaveToWrite();
  LeaveToWrite(const LeaveToWrite&) = delete;
  ~LeaveToWrite();
};

bool is_still();
// Waits for this rank's writers, and fences. It then makes the file `answer`, and returns once `request` is gone.
// Meanwhile the rank writes only while there is a file like `answer`, with the extension "writes".
void keep_still(const std::filesystem::path& request, const std::filesystem::path& answer);

}  // namespace check
