#pragma once

#include <ferry.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <memory>
#include <string>

#include "store/child.h"

namespace ferry::test {

using testing::HasSubstr;

// A job of one rank, and a fresh copy of the saves of one format.
class Samples : public testing::TestWithParam<int> {
 protected:
  using Open = std::unique_ptr<const ferry_saved, decltype(&ferry_saved_close)>;

  void SetUp() override {
    shell("tar -xf '" ARCHIVES "/format-" + std::to_string(GetParam()) + ".tar.xz' -C " + folder.path());
    ASSERT_EQ(ferry_init(), FERRY_OK);
  }
  void TearDown() override { EXPECT_EQ(ferry_finalize(), FERRY_OK); }

  Open open(const std::string& name, int flags, ferry_status expected = FERRY_OK) const {
    const ferry_saved* saved = nullptr;
    EXPECT_EQ(ferry_saved_open((folder / name).c_str(), flags, &saved), expected) << ferry_last_error();
    return {saved, ferry_saved_close};
  }
  ferry_status save_state(const std::string& name) const {
    return ferry_save_all(nullptr, 0, "new", 3, (folder / name).c_str());
  }
  // Of every file's name and bytes.
  std::string digest_of(const std::string& name) const {
    return shell("cd " + folder / name + " && find . -type f | sort | xargs cksum");
  }

  const Scratch folder;
};

}  // namespace ferry::test
