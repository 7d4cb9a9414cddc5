#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <utility>

#include "store/child.h"
#include "store/folder_place.h"

// What happens just before this process next opens something in order to remove it, as it may on a slow file system.
static std::function<void()> meanwhile;

extern "C" [[gnu::visibility("default")]] int slow_openat(int folder, const char* path, int flags,
                                                          mode_t mode) asm("openat");
int slow_openat(int folder, const char* path, int flags, mode_t mode) {
  if (meanwhile) std::exchange(meanwhile, nullptr)();
  return syscall(SYS_openat, folder, path, flags, mode);
}

namespace ferry::test {
namespace {

TEST(FolderMeeting, ThatIsSlowToClearUpLeavesTheNextJobOfItsNameAlone) {
  const Scratch shared;
  const auto place = make_folder_place(shared.path(), "job");
  const MeetingTerms terms{.job = "job", .limit = 10s};
  Meeting first(*place, terms), next(*place, terms);
  first.meet({}, [](auto&) { return "first"; });
  meanwhile = [&] { next.meet({}, [](auto&) { return "next"; }); };
  first.remove();
  if (std::exchange(meanwhile, nullptr)) GTEST_SKIP() << "this C++ library removes folders without openat";
  EXPECT_EQ(Meeting(*place, terms).rejoin(), "next");
}

// The keeper would wait for their launchers at the end of the job.
TEST(FolderMeeting, AMachineThatRejoinsAgainTakesAllItsEarlierAnswersAway) {
  const Scratch shared;
  const auto place = make_folder_place(shared.path(), "job");
  const MeetingTerms terms{.job = "job", .limit = 10s};
  Meeting first(*place, terms), second(*place, terms), third(*place, terms);
  first.meet({}, [](auto&) { return "decision"; });
  second.rejoin();
  third.rejoin();
  EXPECT_EQ(place->tickets(third.run()).size(), 1u);
}

}  // namespace
}  // namespace ferry::test
