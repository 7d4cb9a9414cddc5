// Saves of every earlier format open whole, and none that cannot be read passes for no save.
#include <fstream>
#include <vector>

#include "saves/samples.h"

namespace ferry::test {
namespace {

constexpr std::size_t kLongBytes = (4 << 20) + 5;

std::vector<unsigned char> pattern(int rank, std::size_t from, std::size_t bytes) {
  std::vector<unsigned char> part(bytes);
  for (std::size_t i = 0; i < bytes; ++i) part[i] = (from + i + rank) % 251;
  return part;
}

class Formats : public Samples {
 protected:
  static std::string manifest() { return GetParam() == 1 ? "long/save-2/manifest" : "long/save-2/ferry-2.saved"; }

  // Doing it again undoes it.
  void flip(const std::string& name, std::size_t at, char bits) const {
    std::string bytes = read_file(folder / name);
    bytes.at(at) = static_cast<char>(bytes.at(at) ^ bits);
    std::ofstream(folder / name) << bytes;
  }

  static void expect_range(const Open& saved, int rank, std::size_t from, std::size_t bytes) {
    std::vector<unsigned char> found(bytes);
    EXPECT_EQ(ferry_saved_read(saved.get(), 0, rank, from, found.data(), bytes), FERRY_OK) << ferry_last_error();
    EXPECT_TRUE(found == pattern(rank, from, bytes)) << from;
  }
};

TEST_P(Formats, GiveEveryPartAndItsOptions) {
  const Open saved = open("uneven", FERRY_SAVED_OPTIONAL);
  ASSERT_TRUE(saved);
  EXPECT_EQ(std::tuple(saved->ranks, saved->segments, saved->state_bytes), std::tuple(3, 1, 0));
  ferry_alloc_options options{.size = sizeof options};
  EXPECT_EQ(ferry_saved_options(saved.get(), 0, &options), FERRY_OK);
  EXPECT_EQ(std::tuple(options.unmirrored, options.sums, options.quantum), std::tuple(0, FERRY_SUMS_EXACT, 0.25));
  const std::size_t sizes[] = {1001, 0, 70000};
  for (int rank = 0; rank < 3; ++rank) {
    std::size_t bytes = 0;
    EXPECT_EQ(ferry_saved_size(saved.get(), 0, rank, &bytes), FERRY_OK);
    EXPECT_EQ(bytes, sizes[rank]);
    expect_range(saved, rank, 0, bytes);
  }
}

TEST_P(Formats, AreRestoredAndReadAnywhereWithoutBeingChanged) {
  const std::string before = digest_of("long");
  const Open saved = open("long", FERRY_SAVED_ALONE);
  for (const std::size_t from : {kLongBytes - 70001, std::size_t{3}, std::size_t{(2 << 20) - 7}})
    expect_range(saved, 0, from, 70001);
  ferry_segment segment{};
  ASSERT_EQ(ferry_restore((folder / "long").c_str(), &segment), FERRY_OK) << ferry_last_error();
  std::vector<unsigned char> found(kLongBytes);
  EXPECT_EQ(ferry_get(found.data(), {segment, 0, 0}, found.size(), nullptr), FERRY_OK);
  EXPECT_TRUE(found == pattern(0, 0, kLongBytes));
  EXPECT_EQ(digest_of("long"), before);
}

TEST_P(Formats, ShowDamageToAPartBeforeAndAfterItIsFirstRead) {
  const Open early = open("long", 0), late = open("long", 0);
  expect_range(early, 0, 3 << 20, 1);
  flip("long/save-2/rank-0", 3 << 20, 1);
  for (const Open* saved : {&early, &late}) {
    char byte = 0;
    EXPECT_EQ(ferry_saved_read(saved->get(), 0, 0, 3 << 20, &byte, 1), FERRY_ERR_DISK);
    EXPECT_THAT(ferry_last_error(), HasSubstr("is altered"));
  }
}

TEST_P(Formats, WithADamagedManifestAreNeverTakenForNoSave) {
  const std::size_t size = std::filesystem::file_size(folder / manifest());
  for (std::size_t at = 0; at < size; ++at) {
    flip(manifest(), at, 0x40);
    open("long", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
    flip(manifest(), at, 0x40);
  }
  for (std::size_t left = size; left-- > 0;) {
    std::filesystem::resize_file(folder / manifest(), left);
    open("long", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
  }
}

TEST_P(Formats, WithNoiseForAManifestAreNeverTakenForNoSave) {
  for (const std::string& noise : {std::string(48, '\xff'), std::string(40, 'k') + "\x9c\x02\xe1w\x17"}) {
    std::ofstream(folder / manifest()) << noise;
    open("long", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
  }
}

TEST_P(Formats, WithOnlyTheirPartsAreNeverTakenForNoSave) {
  shell("find " + folder / "long" + " -type f ! -name 'rank-*' -delete");
  open("long", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
}

TEST_P(Formats, ThatAreCompressedAreNeverTakenForNoSave) {
  for (const auto& [name, tool] : {std::pair{"long", "gzip"}, {"uneven", "xz"}}) {
    const std::string before = digest_of(name), on_each_file = "find " + folder / name + " -type f -exec " + tool;
    shell(on_each_file + " -1 {} +");
    for (const int flags : {0, int{FERRY_SAVED_ALONE}}) {
      open(name, flags | FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
      EXPECT_THAT(ferry_last_error(), HasSubstr("Was it compressed"));
    }
    EXPECT_EQ(save_state(name), FERRY_ERR_DISK);
    shell(on_each_file + " -d {} +");
    EXPECT_EQ(digest_of(name), before);
    EXPECT_TRUE(open(name, 0));
  }
}

TEST_P(Formats, InAnArchiveOrWithAnOddEndingAreNeverTakenForNoSave) {
  shell("cd " + folder / "long" + " && for save in save-*; do tar -czf $save.tar.gz $save && rm -r $save; done");
  shell("rm -f " + folder / "long/ferry-has-saved");
  open("long", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
  EXPECT_THAT(ferry_last_error(), HasSubstr("Unpack that"));
  shell("gzip -1 -r -S -z " + folder / "uneven");
  open("uneven", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
}

TEST_P(Formats, OpenBesideCompressedCopiesAndAStrangersManifest) {
  shell("cd " + folder / "long" + " && gzip -rk . && mkdir save-7 && echo {} >save-7/manifest.json");
  expect_range(open("long", 0), 0, 0, kLongBytes);
}

TEST_P(Formats, OnADiskThatIsAwayAreNeverTakenForNoSave) {
  for (const std::string path : {"project/long", "project/long/", "project//long/.", "project/../long"}) {
    for (const int flags : {0, int{FERRY_SAVED_ALONE}}) {
      open(path, flags | FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
      EXPECT_THAT(ferry_last_error(), HasSubstr("is missing. Mount its disk"));
    }
    EXPECT_EQ(save_state(path), FERRY_ERR_DISK);
    EXPECT_FALSE(std::filesystem::exists(folder / "project"));
  }
  for (const std::string path : {"a", "b/", "c//", "d/."}) {
    EXPECT_FALSE(open(path, FERRY_SAVED_OPTIONAL));
    EXPECT_EQ(save_state(path), FERRY_OK) << ferry_last_error();
  }
}

TEST_P(Formats, DoNotStandInForALaterSaveThatWasRenamed) {
  EXPECT_EQ(save_state("ours"), FERRY_OK);
  shell("cp -r " + folder / "ours/save-1" + ' ' + folder / "older");
  EXPECT_EQ(save_state("ours"), FERRY_OK);
  open("ours/save-2", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
  shell("cd " + folder / "ours" + " && cp -r ../older save-1 && cp -r ../older save-9");
  EXPECT_TRUE(open("ours", 0));
  std::filesystem::rename(folder / "ours/save-2", folder / "ours/save-8");
  open("ours", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
}

TEST_P(Formats, OfALaterVersionAreNamed) {
  std::ofstream(folder / manifest()) << "frysav3 and whatever it may hold";
  for (const int flags : {0, int{FERRY_SAVED_ALONE}}) {
    open("long", flags | FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
    EXPECT_THAT(ferry_last_error(), HasSubstr("is a save of format 3, which needs a later version of ferry"));
  }
}

TEST_P(Formats, GiveWayToANewSaveAndNeverStandInForIt) {
  const std::string before = digest_of("long/save-2");
  const Open old = open("long", 0);
  for (int time = 0; time < 2; ++time) EXPECT_EQ(save_state("long"), FERRY_OK);
  EXPECT_EQ(open("long", 0)->state_bytes, 3);
  if (char byte = 0; GetParam() == 1) {
    EXPECT_EQ(digest_of("long/save-2"), before);
  } else {
    EXPECT_EQ(ferry_saved_read(old.get(), 0, 0, 0, &byte, 1), FERRY_ERR_DISK);
    EXPECT_THAT(ferry_last_error(), HasSubstr("a later save has replaced this one"));
  }
  ASSERT_TRUE(std::filesystem::remove(folder / "long/save-4/ferry-4.saved"));
  open("long", FERRY_SAVED_OPTIONAL, FERRY_ERR_DISK);
}

INSTANTIATE_TEST_SUITE_P(Of, Formats, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace ferry::test
