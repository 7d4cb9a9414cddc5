#include "still.h"

#include <atomic>
#include <fstream>
#include <thread>

#include "record.h"

namespace check {
namespace {

std::atomic<bool> still;
std::atomic<int> writers;

void wait_a_little() { std::this_thread::sleep_for(std::chrono::milliseconds(10)); }

}  // namespace

LeaveToWrite::LeaveToWrite() {
  for (++writers; still; ++writers) {
    --writers;
    while (still) wait_a_little();
  }
}

LeaveToWrite::~LeaveToWrite() { --writers; }

bool is_still() { return still; }

void keep_still(const std::filesystem::path& request, const std::filesystem::path& answer) {
  still = true;
  while (writers > 0) wait_a_little();
  insist("fence", Json::object(), ferry_fence);
  std::ofstream{answer}.close();
  for (const auto permit = std::filesystem::path(answer).replace_extension("writes"); exists(request); wait_a_little())
    still = !exists(permit);
  still = false;
}

}  // namespace check
