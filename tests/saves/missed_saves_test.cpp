// A save whose disk was not mounted when the job looked for it.
#include "saves/samples.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;

class MissedSaves : public Samples {
 protected:
  // From then on `point` shows the save `long`.
  void mount() const {
    fs::remove_all(folder / "point");
    fs::rename(folder / "long", folder / "point");
  }

  void expect_refusal(const std::string& name) const {
    const std::string before = digest_of("point/save-2");
    for (int time = 0; time < 2; ++time) {
      EXPECT_EQ(save_state(name), FERRY_ERR_DISK);
      EXPECT_THAT(ferry_last_error(), HasSubstr("holds a save that this job has not made"));
    }
    EXPECT_EQ(digest_of("point/save-2"), before);
  }
};

TEST_P(MissedSaves, AreNotReplacedUnderAnyNameUntilTheyHaveBeenOpened) {
  EXPECT_FALSE(open("point", FERRY_SAVED_OPTIONAL));
  mount();
  fs::create_directory_symlink("point", folder / "link");
  for (const char* name : {"point", "./point/", "link"}) expect_refusal(name);
  EXPECT_EQ(open("link", 0)->segments, 1);
  EXPECT_EQ(save_state("point"), FERRY_OK);
}

TEST_P(MissedSaves, AreNotReplacedAfterSavesToTheBareMountPoint) {
  ferry_segment segment{};
  EXPECT_EQ(ferry_restore((folder / "point").c_str(), &segment), FERRY_ERR_DISK);
  for (int time = 0; time < 2; ++time) EXPECT_EQ(save_state("point"), FERRY_OK);
  EXPECT_EQ(open("point", 0)->segments, 0);
  mount();
  expect_refusal("point");
}

TEST_P(MissedSaves, AreNotReplacedByAJobThatWentOnFromAnEarlierOnesSaveToTheBareMountPoint) {
  shell("cp -r " + folder / "square" + ' ' + folder / "point");
  EXPECT_TRUE(open("point", 0));
  mount();
  expect_refusal("point");
}

TEST_P(MissedSaves, AreNotThoseThatAnotherJobHasMadeInTheFolderThatWasOpened) {
  EXPECT_TRUE(open("square", 0));
  fs::remove_all(folder / "square/save-1");
  fs::rename(folder / "long/save-2", folder / "square/save-2");
  EXPECT_EQ(save_state("square"), FERRY_OK);
}

// Some file systems give a folder another inode from time to time.
TEST_P(MissedSaves, AreNotTheOneThatWasOpenedInWhateverFolderItIs) {
  shell("cp -r " + folder / "long" + ' ' + folder / "point");
  EXPECT_TRUE(open("point", 0));
  mount();
  EXPECT_EQ(save_state("point"), FERRY_OK);
}

TEST_P(MissedSaves, AreNotReplacedByAJobThatBeginsAfterTheLook) {
  EXPECT_EQ(ferry_finalize(), FERRY_OK);
  EXPECT_FALSE(open("point", FERRY_SAVED_OPTIONAL | FERRY_SAVED_ALONE));
  for (int job = 0; job < 2; ++job) {
    ASSERT_EQ(ferry_init(), FERRY_OK);
    EXPECT_EQ(save_state("point"), FERRY_OK);
    EXPECT_EQ(ferry_finalize(), FERRY_OK);
  }
  ASSERT_EQ(ferry_init(), FERRY_OK);
  mount();
  expect_refusal("point");
}

TEST_P(MissedSaves, IncludeOneThatCouldNotBeRestored) {
  fs::rename(folder / "long/save-2/rank-0", folder / "late");
  mount();
  ferry_segment segment{};
  EXPECT_EQ(ferry_restore((folder / "point").c_str(), &segment), FERRY_ERR_DISK);
  fs::rename(folder / "late", folder / "point/save-2/rank-0");
  expect_refusal("point");
}

TEST_P(MissedSaves, ProtectNoOtherFolder) {
  EXPECT_FALSE(open("point", FERRY_SAVED_OPTIONAL));
  EXPECT_EQ(save_state("long"), FERRY_OK);
  EXPECT_EQ(open("long", 0)->segments, 0);
}

INSTANTIATE_TEST_SUITE_P(Of, MissedSaves, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace ferry::test
