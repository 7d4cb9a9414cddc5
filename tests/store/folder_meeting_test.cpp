#include "store/folder_meeting.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <utility>

#include "store/child.h"

// What happens just before this process next takes a name off the disk, as it may on a slow file system.
static std::function<void()> meanwhile;

extern "C" [[gnu::visibility("default")]] int unlinkat(int folder, const char* path, int flags) noexcept {
  if (meanwhile) std::exchange(meanwhile, nullptr)();
  return syscall(SYS_unlinkat, folder, path, flags);
}

extern "C" [[gnu::visibility("default")]] int remove(const char* path) noexcept {
  return unlinkat(AT_FDCWD, path, 0) == 0 || unlinkat(AT_FDCWD, path, AT_REMOVEDIR) == 0 ? 0 : -1;
}

namespace ferry::test {
namespace {

TEST(FolderMeeting, ThatIsSlowToClearUpLeavesTheNextJobOfItsNameAlone) {
  const Scratch shared;
  const FolderMeeting::Terms terms{.folder = shared.path(), .job = "job", .limit = 10s};
  FolderMeeting first(terms), next(terms);
  first.meet({}, [](auto&) { return "first"; });
  meanwhile = [&] { next.meet({}, [](auto&) { return "next"; }); };
  first.remove();
  ASSERT_FALSE(meanwhile);
  EXPECT_EQ(FolderMeeting(terms).rejoin(), "next");
}

}  // namespace
}  // namespace ferry::test
