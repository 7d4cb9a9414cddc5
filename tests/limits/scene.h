// What the ranks' programs of this folder share.
#pragma once

#include <ferry.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#define REQUIRE(condition) ((condition) ? void() : fail(#condition))
#define OK(call) REQUIRE((call) == FERRY_OK)

constexpr std::size_t MiB = 1 << 20;
constexpr ferry_alloc_options kUnmirrored{.size = sizeof kUnmirrored, .unmirrored = 1};
inline int me, ranks;

[[noreturn]] inline void fail(const char* what) {
  std::printf("rank %d: not so: %s; %s\n", ferry_rank(), what, ferry_last_error());
  std::exit(1);
}

template <class Condition>
bool comes_true(Condition condition) {
  for (int tries = 0; tries < 3000 && !condition(); ++tries) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return condition();
}

// The memory that the node's file really takes. Nothing if the process has ended.
inline std::size_t node_memory(const std::string& process = "self") {
  std::error_code error;
  for (std::filesystem::directory_iterator link("/proc/" + process + "/fd", error), end; link != end;
       link.increment(error)) {
    struct stat about {};
    if (read_symlink(*link, error) == "/memfd:ferry (deleted)" && stat(link->path().c_str(), &about) == 0)
      return about.st_blocks * 512;
  }
  REQUIRE(process != "self");
  return 0;
}

inline void join() {
  OK(ferry_init());
  me = ferry_rank();
  ranks = ferry_size();
}

inline std::size_t kib_in_status(pid_t process, const std::string& field) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  std::size_t kib = 0;
  for (std::string word; status >> word && word != field;) continue;
  REQUIRE(status >> kib);
  return kib;
}

// The test has made these files up.
inline void pretend_group_uses(std::size_t bytes) {
  for (const char* file : {"memory.current", "memory/memory.usage_in_bytes"}) {
    const std::string path = std::string("/sys/fs/cgroup/") + file;
    REQUIRE(std::ofstream(path + ".new") << bytes);
    std::filesystem::rename(path + ".new", path);  // So that nobody finds it empty.
  }
}
