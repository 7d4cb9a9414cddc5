// A file that a test and all processes of its job map. What a rank writes here outlives the rank.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <string>

namespace ferry::test {

inline constexpr char kDirectoryVariable[] = "FAULTS_DIRECTORY";  // Holds the board, the pid file and the output.
inline constexpr int kMostRanks = 16;

struct Board {
  std::atomic<uint32_t> reset_one_send_in;  // 0 leaves connections alone. See resets.cpp.
  std::atomic<uint64_t> resets;
  std::atomic<uint32_t> damage_one_send_in, damage_from_bytes;  // Shorter sends are spared.
  std::atomic<uint64_t> damage_only_word;                       // Unless 0, so are those without this word.
  std::atomic<uint64_t> damaged;
  // These agents miss the outcome of that round of the whole job, until somebody fails. See missed_outcomes.cpp.
  std::atomic<pid_t> deaf_agents[2];
  std::atomic<uint64_t> missed_round, outcomes_missed;
  std::atomic<bool> failed_over;
  std::atomic<int> stopped_rank;             // Plus one.
  std::atomic<bool> stop;                    // Ends the ranks' loops.
  std::atomic<uint64_t> rounds[kMostRanks];  // How many rounds of its loop each rank has completed.
  std::atomic<uint8_t> claims[1 << 24];      // How often each number of the shared counter was handed out.

  static Board* map(const std::string& directory) {
    const int file = open((directory + "/board").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(file, sizeof(Board)) != 0) std::abort();
    void* memory = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return static_cast<Board*>(memory);
  }
};

inline Board* board = nullptr;

}  // namespace ferry::test
