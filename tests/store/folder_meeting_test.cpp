#include <gtest/gtest.h>
#include <sys/inotify.h>
#include <sys/syscall.h>

#include <fstream>
#include <utility>

#include "base/data/bytes.h"
#include "base/sys/fd.h"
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

// A machine that still has its last batch, and finds no later one, takes that for the end of the log.
TEST(FolderMeeting, RemovesItsLogFromTheStart) {
  const Scratch shared;
  const auto place = make_folder_place(shared.path(), "job");
  const std::string run = place->open_run(), folder = place->path_of(run);
  std::vector<std::string> names, removed;
  for (int i = 0; i < 20; ++i) names.push_back(".log-" + std::to_string(i * 7));
  for (int i = 0; i < 20; ++i) std::ofstream{folder + '/' + names[i * 3 % 20]};
  const Fd watch(inotify_init1(IN_NONBLOCK));
  if (inotify_add_watch(watch.get(), folder.c_str(), IN_DELETE) < 0) GTEST_SKIP() << "no inotify";
  place->remove_run(run);
  char news[4096];
  for (ssize_t at = 0, end = read(watch.get(), news, sizeof news); at < end;) {
    const auto event = load<inotify_event>(news + at);
    if (event.len > 0) removed.push_back(news + at + sizeof event);
    at += sizeof event + event.len;
  }
  EXPECT_EQ(removed, names);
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
  EXPECT_EQ(place->tickets(third.run()).size(), 3u);
  third.take_place();
  EXPECT_EQ(place->tickets(third.run()).size(), 1u);
}

}  // namespace
}  // namespace ferry::test
