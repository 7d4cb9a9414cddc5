// A job that is only shown a control group, in the files of both versions.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace ferry::test {

inline constexpr char kPatiently[] = "env FERRY_LEASE=1min FERRY_TIMEOUT=1min FERRY_MIRROR_WIDTH=1 FERRY_LANES=2 ";

struct InAControlGroup : testing::Test {
  void SetUp() override {
    if (std::system("unshare --mount true") != 0) GTEST_SKIP() << "no mount namespace can be made";
  }
  static std::string of(std::uint64_t mib) {
    return fmt::format(
        "{} unshare --mount sh -c 'mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir memory && "
        "echo {} | tee memory.max > memory/memory.limit_in_bytes && exec \"$@\"' -",
        kPatiently, mib << 20);
  }
};

}  // namespace ferry::test
