// Saves to disk, and what becomes of them when ranks die, disks fill up and files are damaged.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstdarg>
#include <filesystem>
#include <fstream>
#include <functional>
#include <span>
#include <thread>
#include <utility>

#include "faults/job.h"
#include "faults/steps.h"

// This rank takes this many more steps on the disk (syncs, renames and removals), and stops before the next.
static int steps_before_stopping = -1;
static void take_step() {
  if (steps_before_stopping >= 0 && steps_before_stopping-- == 0) std::raise(SIGSTOP);
}

static std::set<ino_t> synced;
// This rank's syncs fail, this many times, once that file exists.
static int failing_syncs;
static std::string syncs_fail_after;
static bool stops_at_failed_sync;

extern "C" [[gnu::visibility("default")]] int fsync(int fd) {
  take_step();
  if (failing_syncs > 0 && access(syncs_fail_after.c_str(), F_OK) == 0) {
    if (stops_at_failed_sync) std::raise(SIGSTOP);
    return --failing_syncs, errno = EIO, -1;
  }
  if (struct stat status; fstat(fd, &status) == 0) synced.insert(status.st_ino);
  return syscall(SYS_fsync, fd);
}

// What this rank's disk does once a save has written its first bytes. libferry finds this function before libc's.
static enum class Disk { works, stops_process, full, forgets_large_writes, prints } disk;
static std::function<void()> after_writing;  // Once.

extern "C" [[gnu::visibility("default")]] int sync_file_range(int fd, off64_t offset, off64_t bytes, unsigned flags) {
  if (after_writing) std::exchange(after_writing, nullptr)();
  if (disk == Disk::stops_process) std::raise(SIGSTOP);
  if (disk == Disk::prints) dprintf(STDIN_FILENO, "still working\n");  // The other two streams are the test's.
  if (disk == Disk::forgets_large_writes && bytes >= 1 << 20)
    fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
  if (disk != Disk::full) return syscall(SYS_sync_file_range, fd, offset, bytes, flags);
  errno = ENOSPC;
  return -1;
}

// Whether this rank stops just before it next takes a name off the disk.
static bool stops_before_removing;

// A name that this rank takes for missing until it opens the folder above, as a client of NFS may.
static std::string missed_name;
// NFS may have to send a rename again, and then reports that the old name is missing.
static bool renames_twice;

static std::string path_of(int folder, const char* name) {
  namespace fs = std::filesystem;
  if (folder == AT_FDCWD) return name;
  const fs::path base = fs::read_symlink("/proc/self/fd/" + std::to_string(folder));
  return name == std::string_view(".") ? base : base / name;
}

extern "C" [[gnu::visibility("default")]] int fstatat(int folder, const char* name, struct stat* status,
                                                      int flags) noexcept {
  if (!missed_name.empty() && path_of(folder, name) == missed_name) return errno = ENOENT, -1;
  return syscall(SYS_newfstatat, folder, name, status, flags);
}

extern "C" [[gnu::visibility("default")]] int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = flags & O_CREAT ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  if (!missed_name.empty()) {
    const std::string path = path_of(folder, name);
    if ((path + '/').starts_with(missed_name + '/')) return errno = ENOENT, -1;
    if (path == missed_name.substr(0, missed_name.rfind('/'))) missed_name.clear();
  }
  return reinterpret_cast<decltype(&openat)>(dlsym(RTLD_NEXT, "openat"))(folder, name, flags, mode);
}

extern "C" [[gnu::visibility("default")]] int renameat(int in, const char* from, int into, const char* to) noexcept {
  if (std::exchange(stops_before_removing, false)) std::raise(SIGSTOP);
  take_step();
  if (std::exchange(renames_twice, false)) renameat2(in, from, into, to, 0), missed_name = path_of(into, to);
  return renameat2(in, from, into, to, 0);
}

extern "C" [[gnu::visibility("default")]] int unlinkat(int folder, const char* name, int flags) noexcept {
  if (std::exchange(stops_before_removing, false)) std::raise(SIGSTOP);
  take_step();
  return syscall(SYS_unlinkat, folder, name, flags);
}

// A folder that appears only when this rank tries to make one, as on a file system that caches its listings.
static std::string unseen_folder;
// What happens when this rank next begins an attempt, which only the first survivor does.
static bool stops_before_beginning, fills_disk_by_beginning;
static std::string leaves_no_room_for_folders;  // A file, as long as it exists.

extern "C" [[gnu::visibility("default")]] int mkdirat(int folder, const char* name, mode_t mode) noexcept {
  if (std::exchange(stops_before_beginning, false)) std::raise(SIGSTOP);
  if (fills_disk_by_beginning) disk = Disk::full;
  if (access(leaves_no_room_for_folders.c_str(), F_OK) == 0) return errno = ENOSPC, -1;
  if (!unseen_folder.empty()) renameat(AT_FDCWD, std::exchange(unseen_folder, "").c_str(), folder, name);
  return syscall(SYS_mkdirat, folder, name, mode);
}

// This rank lists this many more folders, and stops just after the next.
static int listings_before_stopping = -1;

extern "C" [[gnu::visibility("default")]] int closedir(DIR* folder) {
  if (listings_before_stopping >= 0 && listings_before_stopping-- == 0) std::raise(SIGSTOP);
  return reinterpret_cast<int (*)(DIR*)>(dlsym(RTLD_NEXT, "closedir"))(folder);
}

// What this rank does just before it next reads a large piece of a file.
static std::function<void()> before_reading;

extern "C" [[gnu::visibility("default")]] ssize_t pread(int fd, void* into, size_t bytes, off_t offset) {
  if (bytes >= 1 << 16 && before_reading) std::exchange(before_reading, nullptr)();
  return syscall(SYS_pread64, fd, into, bytes, offset);
}

namespace ferry::test {
namespace {

namespace fs = std::filesystem;

// Uneven, and neither whole pages nor whole chunks. Rank 1 has nothing.
size_t size_of_part(int rank) { return rank == 1 ? 0 : rank * 1100 * KiB + 40; }

class Saves : public testing::Test {
 protected:
  struct Path {
    char text[64] = "/tmp/ferry-saves-XXXXXX";
  };

  Saves() { mkdtemp(path.text); }
  ~Saves() { fs::remove_all(path.text); }

  static ferry_segment allocate(Job& job, ferry_alloc_options options = {}) {
    job.start_all([=] {
      ferry_segment segment{};
      EXPECT_OK(ferry_alloc(size_of_part(ferry_rank()), &options, &segment));
      return segment.id;
    });
    return {finish_alike(job)};
  }

  static void write(Job& job, ferry_segment segment, uint64_t identity) {
    job.on(job.survivors().front(), [=] {
      for (int rank = 0; rank < ferry_size(); ++rank)
        if (size_of_part(rank) > 0) put_pattern({segment, rank, 0}, size_of_part(rank), identity + rank);
    });
  }

  void start_saving(Job& job, ferry_segment segment) {
    job.start_all([=, path = path] { return ferry_save(segment, path.text); });
  }
  ferry_status save(Job& job, ferry_segment segment) {
    start_saving(job, segment);
    return ferry_status(finish_alike(job));
  }

  ferry_segment expect_restored(Job& job, uint64_t identity) {
    job.start_all([=, path = path] {
      ferry_segment segment{};
      EXPECT_PRED1(is_done, ferry_restore(path.text, &segment)) << ferry_last_error();
      for (int rank = 0; rank < ferry_size(); ++rank) {
        size_t bytes = 1;
        EXPECT_OK(ferry_segment_size(segment, rank, &bytes));
        EXPECT_EQ(bytes, size_of_part(rank));
        EXPECT_TRUE(bytes == 0 || holds_pattern({segment, rank, 0}, bytes, identity + rank)) << "rank " << rank;
      }
      return segment.id;
    });
    return {finish_alike(job)};
  }

  void expect_refused(Job& job, ferry_status expected, Path words) {
    job.on_all([=, path = path] {
      ferry_segment segment{};
      EXPECT_STATUS(ferry_restore(path.text, &segment), expected);
      EXPECT_THAT(ferry_last_error(), testing::HasSubstr(words.text));
      EXPECT_EQ(segment.id, 0u);
    });
  }

  static uint64_t finish_alike(Job& job) {
    std::set<uint64_t> results;
    for (const int rank : job.survivors()) results.insert(job.finish(rank));
    EXPECT_EQ(results.size(), 1u);
    return *results.begin();
  }

  fs::path file(const std::string& name) const { return fs::path(path.text) / name; }
  size_t folders() const { return names_in("").size(); }
  std::set<std::string> names_in(const std::string& folder) const {
    std::set<std::string> names;
    for (const auto& entry : fs::directory_iterator(file(folder))) names.insert(entry.path().filename());
    if (folder.empty()) names.erase("ferry-has-saved");  // It belongs to no attempt.
    return names;
  }

  Path path;
};

TEST_F(Saves, AreRestoredOnOtherNodesWithTheirOptions) {
  {
    Job job({.nodes = 2, .ranks_per_node = 2});
    const ferry_segment segment = allocate(job, {.sums = FERRY_SUMS_EXACT, .quantum = 0.25});
    for (const uint64_t identity : {10, 20}) {
      write(job, segment, identity);
      EXPECT_EQ(save(job, segment), FERRY_OK);
    }
    EXPECT_EQ(folders(), 1u);
  }
  Job later({.nodes = 4, .ranks_per_node = 1});
  const ferry_segment segment = expect_restored(later, 20);
  later.on(0, [=] {
    double value = 0, term = 1.3;
    EXPECT_OK(ferry_put({segment, 2, 0}, &value, 8, nullptr));
    EXPECT_OK(ferry_accumulate({segment, 2, 0}, &term, 8, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_OK(ferry_get(&value, {segment, 2, 0}, 8, nullptr));
    EXPECT_EQ(value, 1.25);
  });
  Job smaller({.nodes = 3, .ranks_per_node = 1});
  expect_refused(smaller, FERRY_ERR_ARGUMENT, {"of 4 ranks"});
}

TEST_F(Saves, IncludeThePartsOfFailedRanksAndRestoreThem) {
  Job job({.nodes = 4, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  job.on(0, [] { EXPECT_OK(ferry_fence()); });
  job.crash_node(2);
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  const ferry_segment restored = expect_restored(job, 10);
  job.on_all([=] { EXPECT_OK(ferry_free(restored)); });
}

TEST_F(Saves, AreNotReplacedUntilTheProgramHasHeardOfFailedRanks) {
  Job job({.nodes = 4, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  write(job, segment, 20);
  job.crash_node(2);
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  job.on_all([] { EXPECT_TRUE(ferry_rank_failed(2)); });
  expect_restored(job, 10);

  job.crash_node(3);  // A call that is refused for another reason does not tell it.
  job.on_all([=] { EXPECT_STATUS(ferry_save(segment, ""), FERRY_ERR_ARGUMENT); });
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_THAT(names_in(""), testing::ElementsAre("save-1"));
}

// The whole job and each group hear of a failure by themselves.
TEST_F(Saves, OfAGroupAreRefusedOnceOnAllMembersIfOneOfThemHasFailed) {
  Job job({.nodes = 5, .ranks_per_node = 1});
  job.start_all([] {
    const int members[] = {0, 1, 3};
    ferry_segment segment{};
    if (std::ranges::count(members, ferry_rank()) == 0) return segment.id;
    EXPECT_OK(ferry_alloc_group(members, 3, 64, nullptr, &segment));
    return segment.id;
  });
  const ferry_segment segment{uint64_t(job.finish(0))};
  for (int rank : {1, 2, 3, 4}) job.finish(rank);
  const auto expect_save = [&](std::initializer_list<int> members, ferry_status expected, const char* name) {
    for (int rank : members) job.start(rank, [=, path = path] { return ferry_save(segment, path.text); });
    for (int rank : members) EXPECT_EQ(job.finish(rank), expected) << "rank " << rank;
    EXPECT_THAT(names_in(""), testing::ElementsAre(name));
  };
  job.crash_rank(4);
  job.on_all([] { EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED); });
  expect_save({0, 1, 3}, FERRY_OK, "save-1");
  job.crash_node(0);
  expect_save({1, 3}, FERRY_ERR_NOT_SAVED, "save-1");
  job.on_all([path = path] { EXPECT_STATUS(ferry_save_all(nullptr, 0, "", 1, path.text), FERRY_ERR_NOT_SAVED); });
  expect_save({1, 3}, FERRY_OK, "save-2");
}

TEST_F(Saves, DoNotForgetARefusalThatAnotherThreadAsksForMeanwhile) {
  Job job({.nodes = 1, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job), gate = allocate(job);
  job.on_all([=, path = path] {
    const ferry_address word{gate, 0, 0};
    int64_t is_open = 0;
    ferry_status first = FERRY_OK;
    while (ferry_rank() == 1 && !is_open) EXPECT_OK(ferry_get(&is_open, word, 8, nullptr));
    std::thread saver([&] { first = ferry_save(segment, path.text); });
    if (ferry_rank() == 0) {
      usleep(200'000);  // The save is waiting for rank 1. If it has not yet begun, the test only proves less.
      EXPECT_OK(ferry_refuse_next_save());
      EXPECT_OK(ferry_put(word, &++is_open, 8, nullptr));
      EXPECT_OK(ferry_fence());
    }
    saver.join();
    EXPECT_THAT((std::vector{first, ferry_save(segment, path.text)}),
                testing::UnorderedElementsAre(FERRY_OK, FERRY_ERR_NOT_SAVED));
  });
}

TEST_F(Saves, AreNotReplacedWhenALossOutranksTheFailedRanks) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job), scratch = allocate(job, {.unmirrored = 1});
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.pause_agent(2);
  job.on(0, [=] { EXPECT_OK(ferry_put({scratch, 2, 0}, "lost", 4, nullptr)); });
  job.crash_node(2);
  EXPECT_EQ(save(job, segment), FERRY_ERR_LOST);
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_THAT(names_in(""), testing::ElementsAre("save-1"));
  EXPECT_EQ(save(job, segment), FERRY_OK);
}

TEST_F(Saves, AreNotReplacedBecauseAGroupHasHeardOfItsOwnFailure) {
  Job job({.nodes = 1, .ranks_per_node = 4});
  const ferry_segment segment = allocate(job);
  static ferry_tasks pool;  // Each rank has its own.
  job.on_all([] { EXPECT_OK(ferry_tasks_begin(10, nullptr, 0, &pool)); });
  job.crash_rank(2);
  job.crash_rank(3);
  job.on_all([] {
    const int members[] = {0, 1, 2};
    ferry_segment ours;
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_TASK);
    EXPECT_STATUS(ferry_alloc_group(members, 3, 64, nullptr, &ours), FERRY_ERR_RANKS_FAILED);
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_EQ(save(job, segment), FERRY_OK);
}

TEST_F(Saves, OfAGroupDoNotUseUpARefusalThatWasAskedFor) {
  Job job({.nodes = 1, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  job.on_all([path = path] {
    const int me = ferry_rank();
    const std::string folder = path.text + std::string("/") + std::to_string(me);
    ferry_segment mine;
    EXPECT_OK(ferry_alloc_group(&me, 1, 64, nullptr, &mine));
    EXPECT_OK(ferry_refuse_next_save());
    EXPECT_STATUS(ferry_save(mine, folder.c_str()), FERRY_ERR_NOT_SAVED);
    EXPECT_OK(ferry_save(mine, folder.c_str()));
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_EQ(save(job, segment), FERRY_OK);
}

TEST_F(Saves, AreNotReplacedAfterALossHasHiddenFailedRanksInAnotherCall) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job), scratch = allocate(job, {.unmirrored = 1});
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.pause_agent(2);
  job.on(0, [=] { EXPECT_OK(ferry_put({scratch, 2, 0}, "lost", 4, nullptr)); });
  job.crash_node(2);
  job.on_all([] {
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_LOST);
    EXPECT_OK(ferry_barrier());
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_THAT(names_in(""), testing::ElementsAre("save-1"));
  EXPECT_EQ(save(job, segment), FERRY_OK);
}

TEST_F(Saves, OfAGroupThatFindALossDoNotStandForTheRefusalOfOthers) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job), scratch = allocate(job, {.unmirrored = 1});
  static ferry_tasks pool;  // Each rank has its own.
  static ferry_segment ours;
  job.on_all([] {
    const int members[] = {0, 1};
    if (ferry_rank() < 2) {
      EXPECT_OK(ferry_alloc_group(members, 2, 64, nullptr, &ours));
    }
    EXPECT_OK(ferry_tasks_begin(10, nullptr, 0, &pool));
  });
  job.pause_agent(2);
  job.on(0, [=] { EXPECT_OK(ferry_put({scratch, 2, 0}, "lost", 4, nullptr)); });
  job.crash_node(2);
  job.on_all([path = path] {
    EXPECT_STATUS(ferry_save(ours, path.text), FERRY_ERR_LOST);
    EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_TASK);
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_EQ(save(job, segment), FERRY_OK);
}

TEST_F(Saves, AreNotReplacedAfterAPoolHasHiddenFailedRanks) {
  Job job({.nodes = 1, .ranks_per_node = 4});
  const ferry_segment segment = allocate(job);
  static ferry_tasks pool;  // Each rank has its own.
  const auto begin_and_crash = [&](int rank) {
    job.on_all([] { EXPECT_OK(ferry_tasks_begin(10, nullptr, 0, &pool)); });
    job.crash_rank(rank);
  };
  const auto leave_early = [] { EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_TASK); };
  begin_and_crash(3);
  job.on_all(leave_early);
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);

  begin_and_crash(2);  // The loop takes the news, and keeps it for the end of the pool.
  job.on_all([] {
    for (int64_t task = 0; task >= 0;) EXPECT_OK(ferry_tasks_next(pool, &task));
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  job.on_all([] { EXPECT_STATUS(ferry_tasks_end(pool), FERRY_ERR_RANKS_FAILED); });

  job.on_all([] { EXPECT_OK(ferry_tasks_begin(10, nullptr, 0, &pool)); });
  job.on_all(leave_early);  // This hides nothing.
  EXPECT_EQ(save(job, segment), FERRY_OK);
}

TEST_F(Saves, SyncTheFoldersThatTheUserHasMadeForThem) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  fs::create_directories(file("new/newer"));
  job.on(0, [path = path] {
    const fs::path top = path.text;
    EXPECT_PRED1(is_done, ferry_save_all(nullptr, 0, "state", 5, (top / "new/newer/newest/").c_str()));
    for (const char* folder : {"", "new", "new/newer", "new/newer/newest"}) {
      struct stat status;
      EXPECT_TRUE(stat((top / folder).c_str(), &status) == 0 && synced.contains(status.st_ino)) << folder;
    }
  });
}

// A link to itself stands for another user's folder, since root may search any.
TEST_F(Saves, AreFoundAboveAFolderThatCannotBeSearched) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  fs::create_symlink("save-3", file("save-3"));
  expect_refused(job, FERRY_ERR_DISK, {"save-3"});
  EXPECT_EQ(save(job, segment), FERRY_OK);
  expect_restored(job, 10);
}

// The first rank also numbers the attempt, and commits it.
TEST_F(Saves, BeginAgainWhenTheFirstRankDiesInTheMiddle) {
  Job job({.nodes = 4, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  write(job, segment, 20);
  job.on(0, [] { EXPECT_OK(ferry_fence()); });
  job.on(0, [] { disk = Disk::stops_process; });
  start_saving(job, segment);
  job.await_paused(0);
  {
    Job meanwhile({.nodes = 2, .ranks_per_node = 2});  // What a job would find if all of this one died now.
    expect_restored(meanwhile, 10);
  }
  job.crash_node(0);
  EXPECT_EQ(finish_alike(job), FERRY_ERR_RANKS_FAILED);
  expect_restored(job, 20);
  EXPECT_EQ(folders(), 1u);
}

TEST_F(Saves, LeaveTheEarlierOneWhenAFileCannotBeWritten) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  write(job, segment, 20);
  job.on(3, [] { disk = Disk::full; });
  job.on_all([=, path = path] {
    EXPECT_STATUS(ferry_save(segment, path.text), FERRY_ERR_DISK);
    EXPECT_THAT(ferry_last_error(), testing::ContainsRegex("rank-3: No space left"));
  });
  EXPECT_EQ(folders(), 2u);
  EXPECT_THAT(names_in("save-2"), testing::ElementsAre("ferry-2.begun"));
  expect_restored(job, 10);
}

TEST_F(Saves, ThatFailLeaveAWholeOneBelowACopyThatWasCutShort) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  fs::copy(file("save-1"), file("backup"));
  EXPECT_EQ(save(job, segment), FERRY_OK);
  fs::rename(file("backup"), file("save-1"));
  std::ofstream{file("save-1/ferry-1.begun")};  // As from a backup that deletes nothing.
  fs::remove(file("save-2/rank-2"));
  job.on(3, [] { disk = Disk::full; });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  fs::remove_all(file("save-2"));
  expect_restored(job, 10);
}

// The second sync would succeed, but that does not show that the manifest's name is on the disk.
TEST_F(Saves, LeaveTheEarlierOneWhenTheManifestCannotBeSynced) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  write(job, segment, 20);
  job.on(0, [path = path] {
    failing_syncs = 1;
    syncs_fail_after = path.text + std::string("/save-2/ferry-2.saved");
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  job.on(3, [] { disk = Disk::full; });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  expect_restored(job, 10);
}

// A name whose sync has failed may never reach the disk, unless it is given again.
TEST_F(Saves, OutlastAPowerCutAfterARankHasDiedInAFailingSync) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.on(0, [path = path] {
    failing_syncs = 1, stops_at_failed_sync = true;
    syncs_fail_after = path.text + std::string("/save-2/ferry-2.saved");
  });
  job.on(1, [] { fills_disk_by_beginning = true; });
  start_saving(job, segment);
  job.await_paused(0);
  const fs::path manifest = file("save-2/ferry-2.saved");
  fs::create_hard_link(manifest, file("unsynced"));
  job.crash_node(0);
  EXPECT_EQ(finish_alike(job), FERRY_ERR_DISK);

  if (fs::exists(manifest) && fs::equivalent(manifest, file("unsynced")))
    fs::rename(manifest, file("save-2/ferry-2.begun"));  // The power fails.
  expect_restored(job, 10);
}

TEST_F(Saves, LeaveTheEarlierOneWhenTheManifestsRenameOnlySeemsToFail) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.on(0, [] { renames_twice = true; });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  expect_restored(job, 10);
}

// Somebody on this machine has looked for the manifest while the save was being written.
TEST_F(Saves, AreFoundByAMachineThatHasMissedTheManifestBefore) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  job.on(0, [path = path] {
    const ferry_saved* saved;
    EXPECT_PRED1(is_done, ferry_save_all(nullptr, 0, "state", 5, path.text));
    missed_name = path.text + std::string("/save-1/ferry-1.saved");
    EXPECT_PRED1(is_done, ferry_saved_open(path.text, FERRY_SAVED_OPTIONAL, &saved));
    EXPECT_NE(saved, nullptr);
    ferry_saved_close(saved);
  });
}

// A program looks for a save as it starts, and the folder is made only afterwards, on another machine.
TEST_F(Saves, AreWrittenByAMachineThatHasMissedTheFolderBefore) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  job.on(1, [path = path] { missed_name = path.text; });
  ASSERT_EQ(save(job, segment), FERRY_OK);
  expect_restored(job, 10);
}

TEST_F(Saves, GiveTheirRoomBackWhenTheDiskFillsAtTheManifest) {
  Job job({.nodes = 1, .ranks_per_node = 2});
  job.on(0, [] { disk = Disk::full; });  // This rank writes only the manifest.
  job.on_all([path = path] {
    ferry_segment segment;
    EXPECT_OK(ferry_alloc(ferry_rank() * 4096, nullptr, &segment));
    EXPECT_STATUS(ferry_save(segment, path.text), FERRY_ERR_DISK);
  });
  EXPECT_THAT(names_in("save-1"), testing::ElementsAre("ferry-1.begun"));
  EXPECT_EQ(fs::file_size(file("save-1/ferry-1.begun")), 0u);
}

TEST_F(Saves, MakeRoomOnADiskThatAKilledJobHasFilled) {
  {
    Job killed({.nodes = 1, .ranks_per_node = 1});
    const ferry_segment segment = allocate(killed);
    write(killed, segment, 10);
    EXPECT_EQ(save(killed, segment), FERRY_OK);
  }
  fs::create_directory(file("save-2"));
  for (const char* name : {"save-2/ferry-2.begun", "save-2/rank-0", "other"}) std::ofstream{file(name)};
  Job job({.nodes = 1, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 20);
  job.on(0, [path = path] { leaves_no_room_for_folders = std::string(path.text) + "/save-2/rank-0"; });
  EXPECT_PRED1(is_done, save(job, segment));
  EXPECT_THAT(names_in(""), testing::ElementsAre("other", "save-3"));

  job.on(0, [path = path] { leaves_no_room_for_folders = std::string(path.text) + "/other"; });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  expect_restored(job, 20);
}

// Whoever else may write to the folder can put links there.
TEST_F(Saves, FollowNoLinkInPlaceOfTheirOwnFiles) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  const auto link_secret = [&](const char* name) {
    std::ofstream(file("secret")) << "secret";
    fs::create_directory(file(name).parent_path());
    fs::create_symlink(file("secret"), file(name));
  };

  link_secret("save-1/ferry-1.discarded");  // It is emptied when the disk is full.
  job.on(0, [path = path] { leaves_no_room_for_folders = path.text; });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  EXPECT_EQ(fs::file_size(file("secret")), 6u);

  link_secret("save-2/ferry-2.saved");  // So the next is copied before this one is discarded.
  link_secret("save-3/ferry-3.saved");
  link_secret("link");
  job.on(0, [path = path] {
    leaves_no_room_for_folders.clear();
    after_writing = [=] { fs::rename(fs::path(path.text) / "link", fs::path(path.text) / "save-4/ferry-4.begun"); };
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  EXPECT_TRUE(fs::is_symlink(file("save-3/ferry-3.saved")));
  EXPECT_EQ(fs::file_size(file("secret")), 6u);

  write(job, segment, 10);
  EXPECT_PRED1(is_done, save(job, segment));
  expect_restored(job, 10);
}

// Opening one would wait for somebody to open its other end.
TEST_F(Saves, WaitForNoPipeInPlaceOfTheirOwnFiles) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_PRED1(is_done, save(job, segment));

  fs::create_directory(file("save-2"));
  ASSERT_EQ(mkfifo(file("save-2/ferry-2.saved").c_str(), 0600), 0);  // It would be copied before save-1 is discarded.
  ASSERT_EQ(mkfifo(file("pipe").c_str(), 0600), 0);
  job.on(0, [path = path] {
    after_writing = [=] { fs::rename(fs::path(path.text) / "pipe", fs::path(path.text) / "save-3/ferry-3.begun"); };
  });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  EXPECT_TRUE(fs::remove(file("save-2/ferry-2.saved")));
  expect_restored(job, 10);

  write(job, segment, 20);
  EXPECT_PRED1(is_done, save(job, segment));
  expect_restored(job, 20);
}

// Each rank's working folder stands for the disk of a machine. The first save leaves save-1 on one of them.
TEST_F(Saves, AreRefusedUnlessAllRanksShareTheFolder) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  for (const char* name : {"0", "1"}) fs::create_directory(file(name));
  job.on_all([path = path] {
    ferry_segment segment;
    EXPECT_OK(ferry_alloc(4096, nullptr, &segment));
    for (const int turn : {0, 1}) {
      fs::current_path(fs::path(path.text) / std::to_string(ferry_rank() ^ turn));
      EXPECT_STATUS(ferry_save(segment, "parts"), FERRY_ERR_DISK);
      EXPECT_STATUS(ferry_save_all(nullptr, 0, "state", 5, "state"), FERRY_ERR_DISK);
    }
  });
}

TEST_F(Saves, TakeNothingThatIsPrintedToAStreamThatWasClosed) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  job.on(0, [] {
    disk = Disk::prints;
    close(STDIN_FILENO);
  });
  EXPECT_PRED1(is_done, save(job, segment));
  expect_restored(job, 10);
}

TEST(ClosedStream, DoesNotBecomeARanksOwnSocket) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  const ferry_segment segment = job.allocate(8);
  job.on(0, [=] {
    struct stat status {};
    close(STDIN_FILENO);
    for (int i = 0; i < 10'000 && fstat(STDIN_FILENO, &status) != 0; ++i) get({segment, 1, 0});
    EXPECT_FALSE(S_ISSOCK(status.st_mode));
  });
}

TEST_F(Saves, AreSafeFromARankThatWakesWhileItRemovesAFailedAttempt) {
  Job job({3, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=2s"}});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.on(2, [] { disk = Disk::full; });
  job.on(0, [] { stops_before_removing = true; });
  start_saving(job, segment);
  job.await_paused(0);
  job.pause_agent(0);
  job.note_crash(0);
  EXPECT_EQ(finish_alike(job), FERRY_ERR_DISK);
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);  // The refusal has not reported rank 0.
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);

  job.on(2, [] { disk = Disk::works; });
  write(job, segment, 20);
  EXPECT_PRED1(is_done, save(job, segment));
  job.resume(0);
  job.finish(0);
  expect_restored(job, 20);
}

// Ranks 0 and 1 stop in turn while they are the first, and are expelled. Then the attempt of rank 2 fails.
class SavesOfSleepers : public Saves {
 protected:
  SavesOfSleepers() {
    write(job, segment, 10);
    EXPECT_EQ(save(job, segment), FERRY_OK);
    write(job, segment, 20);
    job.on(2, [] { fills_disk_by_beginning = true; });
  }
  void expel(int rank) {
    job.await_paused(rank);
    job.pause_agent(rank);
    job.note_crash(rank);
  }
  void wake(int rank) {
    job.resume(rank);
    job.finish(rank);
  }

  Job job{{5, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=2s"}}};
  const ferry_segment segment = allocate(job);
};

TEST_F(SavesOfSleepers, OneThatWasCommittedLateIsNotDiscardedAsUnfinished) {
  for (const int rank : {0, 1}) job.on(rank, [] { stops_before_removing = true; });
  start_saving(job, segment);
  expel(0);             // It is about to commit attempt 2,
  job.await_paused(1);  // and this one to discard it.
  wake(0);
  expel(1);
  EXPECT_EQ(finish_alike(job), FERRY_ERR_DISK);
  EXPECT_FALSE(fs::exists(file("save-1")));
  wake(1);
  expect_restored(job, 20);
}

TEST_F(SavesOfSleepers, OneThatWasDiscardedIsNotBegunAgainAndCommitted) {
  job.on(0, [] { stops_before_beginning = true; });
  job.on(1, [] { stops_before_removing = true; });
  start_saving(job, segment);
  expel(0);  // It is about to begin attempt 2,
  expel(1);  // and this one to commit its own of that number.
  EXPECT_EQ(finish_alike(job), FERRY_ERR_DISK);
  EXPECT_FALSE(fs::exists(file("save-2")));
  wake(0);
  wake(1);
  expect_restored(job, 10);
}

TEST_F(Saves, LeaveOneThatTheFirstRankSeesLate) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  fs::rename(file("save-1"), file("unseen"));
  job.on(0, [path = path] { unseen_folder = path.text + std::string("/unseen"); });
  job.on(3, [] { disk = Disk::full; });
  EXPECT_EQ(save(job, segment), FERRY_ERR_DISK);
  expect_restored(job, 10);
}

TEST_F(Saves, OutrankOneWhoseProofTheFirstRankSeesLate) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(save(job, segment), FERRY_OK);
  fs::rename(file("save-2/ferry-2.saved"), file("unseen"));
  write(job, segment, 20);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  fs::rename(file("unseen"), file("save-2/ferry-2.saved"));
  expect_restored(job, 20);
}

TEST_F(Saves, ThatAreMissingCutShortOrAlteredAreRefused) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  expect_refused(job, FERRY_ERR_DISK, {"no finished save"});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  fs::copy(file("save-1/rank-2"), file("older"));
  EXPECT_EQ(save(job, segment), FERRY_OK);

  const auto with_damage = [&](const std::string& name, auto damage, Path words) {
    const fs::path victim = file("save-2/" + name);
    fs::copy(victim, file("spare"));
    damage(victim);
    expect_refused(job, FERRY_ERR_DISK, words);
    fs::rename(file("spare"), victim);
  };
  const auto flip = [](const fs::path& victim) {
    std::fstream bytes(victim, std::ios::in | std::ios::out | std::ios::binary);
    const auto middle = fs::file_size(victim) / 2;
    const int old = bytes.seekg(middle).get();
    bytes.seekp(middle).put(old ^ 1);
  };
  const auto cut = [](const fs::path& victim) { fs::resize_file(victim, fs::file_size(victim) - 8); };
  const auto remove = [](const fs::path& victim) { fs::remove(victim); };
  with_damage("rank-3", flip, {"rank-3 is altered"});
  with_damage("rank-0", cut, {"rank-0 is cut short"});
  with_damage("rank-2", remove, {"rank-2: No such file"});
  with_damage("rank-2", [&](const fs::path& victim) { fs::rename(file("older"), victim); }, {"rank-2 is altered"});
  with_damage("ferry-2.saved", flip, {".saved is cut short or altered"});
  with_damage("ferry-2.saved", cut, {".saved is cut short or altered"});
  with_damage("ferry-2.identity", flip, {"belongs to another save"});
  with_damage("ferry-2.saved", remove, {"no finished save"});
  expect_restored(job, 10);
}

// Two segments and the state are of one generation, whose number is the state.
class Checkpoints : public Saves {
 protected:
  struct Pair {
    ferry_segment segments[2];
  };

  void start_saving(Job& job, Pair pair, uint64_t generation) {
    for (int i = 0; i < 2; ++i) write(job, pair.segments[i], generation + 100 * i);
    job.on(0, [] { EXPECT_OK(ferry_fence()); });
    job.start_all([=, path = path] { return ferry_save_all(pair.segments, 2, &generation, 8, path.text); });
  }

  // As a program without a job finds it.
  uint64_t generation_on_disk() {
    const ferry_saved* saved;
    if (ferry_saved_open(path.text, FERRY_SAVED_ALONE, &saved) != FERRY_OK)
      throw std::runtime_error(ferry_last_error());
    const uint64_t generation = *static_cast<const uint64_t*>(saved->state);
    EXPECT_EQ(saved->segments, 2);
    for (int i = 0; i < 2; ++i)
      for (int rank = 0; rank < saved->ranks; ++rank) {
        std::vector<uint64_t> words(size_of_part(rank) / 8);
        EXPECT_OK(ferry_saved_read(saved, i, rank, 0, words.data(), size_of_part(rank)));
        EXPECT_TRUE(words == pattern(size_of_part(rank), generation + 100 * i + rank));
      }
    ferry_saved_close(saved);
    return generation;
  }
};

// While the rank is stopped, the folder is as a crash of the whole job would leave it. Then only its node crashes.
TEST_F(Checkpoints, AreWholeAfterACrashAtEachStep) {
  for (const int victim : {0, 2}) {
    std::set<uint64_t> found;
    for (int step = -1, steps = 0; step < steps; ++step) {
      SCOPED_TRACE(testing::Message() << "rank " << victim << ", step " << step);
      fs::remove_all(path.text);
      Job job({.nodes = 3, .ranks_per_node = 1});
      const Pair pair{{allocate(job), allocate(job)}};
      start_saving(job, pair, 10);
      ASSERT_EQ(finish_alike(job), FERRY_OK);
      job.on(victim, [=] { steps_before_stopping = step < 0 ? 1000 : step; });
      start_saving(job, pair, 20);
      if (step < 0) {  // This run only counts them.
        ASSERT_EQ(finish_alike(job), FERRY_OK);
        steps = job.on(victim, [] { return 1000 - std::exchange(steps_before_stopping, -1); });
        continue;
      }
      job.await_paused(victim);
      found.insert(generation_on_disk());
      job.crash_node(victim);
      EXPECT_EQ(finish_alike(job), FERRY_ERR_RANKS_FAILED);
      EXPECT_EQ(generation_on_disk(), 20u);
      EXPECT_FALSE(fs::exists(file("save-1/ferry-1.saved")));

      // The next save clears away what the crash has left.
      job.on_all([path = path] { EXPECT_PRED1(is_done, ferry_save_all(nullptr, 0, nullptr, 0, path.text)); });
      for (const auto& entry : fs::recursive_directory_iterator(path.text))
        EXPECT_THAT(entry.path().filename(), testing::Not(testing::StartsWith("rank-")));
    }
    EXPECT_EQ(found, victim == 0 ? std::set<uint64_t>({10, 20}) : std::set<uint64_t>({10}));
  }
}

TEST_F(Checkpoints, KeepAPrecisionAndTheValuesThatLackIt) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  start_saving(job, {{allocate(job), allocate(job, {.quantum = 1})}}, 10);
  ASSERT_EQ(finish_alike(job), FERRY_OK);
  job.on_all([path = path] {
    const ferry_saved* saved;
    EXPECT_OK(ferry_saved_open(path.text, 0, &saved));
    for (const int index : {0, 1}) {
      ferry_alloc_options options{.size = sizeof options};
      EXPECT_OK(ferry_saved_options(saved, index, &options));
      EXPECT_EQ(std::pair(options.sums, options.quantum), std::pair(FERRY_SUMS_SERIAL, double(index)));
    }
    ferry_segment second;
    EXPECT_OK(ferry_saved_restore(saved, 1, &second));
    EXPECT_TRUE(holds_pattern({second, 3, 0}, size_of_part(3), 113));
    ferry_saved_close(saved);
  });
}

TEST_F(Checkpoints, AreReadInAnyRangeByAJobOfAnotherSize) {
  {
    Job job({.nodes = 2, .ranks_per_node = 2});
    start_saving(job, {{allocate(job), allocate(job, {.sums = FERRY_SUMS_EXACT, .quantum = 0.25})}}, 10);
    ASSERT_EQ(finish_alike(job), FERRY_OK);
    expect_refused(job, FERRY_ERR_ARGUMENT, {"not of one segment"});
    job.on_all([path = path] {
      const ferry_saved* saved;
      ferry_segment second;
      EXPECT_OK(ferry_saved_open(path.text, 0, &saved));
      EXPECT_STATUS(ferry_saved_restore(saved, ferry_rank() % 2, &second), FERRY_ERR_ARGUMENT);
      EXPECT_OK(ferry_saved_restore(saved, 1, &second));
      EXPECT_TRUE(holds_pattern({second, 3, 0}, size_of_part(3), 113));
      ferry_saved_close(saved);
    });
  }
  Job smaller({.nodes = 3, .ranks_per_node = 1});
  smaller.on_all([path = path] {
    const ferry_saved* saved;
    EXPECT_OK(ferry_saved_open(path.text, 0, &saved));
    ferry_alloc_options options{.size = sizeof options};
    EXPECT_OK(ferry_saved_options(saved, 1, &options));
    EXPECT_EQ(options.quantum, 0.25);
    size_t size;
    EXPECT_OK(ferry_saved_size(saved, 1, 3, &size));
    const auto words = pattern(size, 113);
    const auto whole = std::as_bytes(std::span(words));
    std::vector<std::byte> got(size);
    const size_t edges[] = {0, 1, 64 * KiB - 1, 64 * KiB, 128 * KiB, 2 * MiB + 64 * KiB + 3, size - 1, size};
    for (const size_t begin : edges)
      for (const size_t end : edges) {
        if (end < begin) continue;
        EXPECT_OK(ferry_saved_read(saved, 1, 3, begin, got.data(), end - begin));
        EXPECT_TRUE(std::equal(whole.begin() + begin, whole.begin() + end, got.begin())) << begin << " to " << end;
      }
    EXPECT_STATUS(ferry_saved_read(saved, 1, 3, size, got.data(), 1), FERRY_ERR_BOUNDS);
    EXPECT_STATUS(ferry_saved_read(saved, 1, 4, 0, got.data(), 1), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(ferry_saved_read(saved, 2, 3, 0, got.data(), 1), FERRY_ERR_ARGUMENT);
    ferry_segment segment;
    EXPECT_STATUS(ferry_saved_restore(saved, 0, &segment), FERRY_ERR_ARGUMENT);

    EXPECT_OK(ferry_save_all(nullptr, 0, "later", 5, path.text));
    EXPECT_STATUS(ferry_saved_read(saved, 1, 3, 0, got.data(), 1), FERRY_ERR_DISK);
    ferry_saved_close(saved);
  });
}

TEST_F(Checkpoints, RefuseStateThatDiffersAndTellAMissingSaveFromADamagedOne) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  job.on_all([path = path] {
    const int rank = ferry_rank();
    const ferry_saved* saved;
    EXPECT_STATUS(ferry_save_all(nullptr, 0, &rank, sizeof rank, path.text), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(ferry_save_all(nullptr, rank, nullptr, 0, path.text), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(ferry_saved_open(path.text, 0, &saved), FERRY_ERR_DISK);
    EXPECT_OK(ferry_saved_open(path.text, FERRY_SAVED_OPTIONAL, &saved));
    EXPECT_EQ(saved, nullptr);
    EXPECT_OK(ferry_save_all(nullptr, 0, "state", 5, path.text));
  });
  fs::resize_file(file("save-1/ferry-1.saved"), 42);
  job.on_all([path = path] {
    const ferry_saved* saved;
    EXPECT_STATUS(ferry_saved_open(path.text, FERRY_SAVED_OPTIONAL, &saved), FERRY_ERR_DISK);
  });
}

TEST_F(Checkpoints, BehindALinkToADiskThatIsAwayAreNotMissing) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  job.on(0, [path = path] {
    const auto expect_opened = [](const char* folder, ferry_status expected) {
      for (const int alone : {0, int{FERRY_SAVED_ALONE}}) {
        const ferry_saved* saved;
        EXPECT_STATUS(ferry_saved_open(folder, FERRY_SAVED_OPTIONAL | alone, &saved), expected);
        ferry_saved_close(saved);
      }
    };
    fs::current_path(path.text);
    fs::create_symlink("disk", "scratch");
    for (const char* folder : {"scratch", "scratch/", "scratch/a/b"}) expect_opened(folder, FERRY_ERR_DISK);
    fs::create_directories("disk/a");
    for (const char* folder : {"scratch", "scratch/", "scratch/a/b"}) expect_opened(folder, FERRY_OK);
    fs::create_symlink("elsewhere", "disk/save-1");
    expect_opened("disk", FERRY_ERR_DISK);
    EXPECT_OK(ferry_save_all(nullptr, 0, "state", 5, "disk"));
    expect_opened("disk", FERRY_OK);
  });
}

TEST_F(Checkpoints, WhoseManifestIsDeletedOrExchangedAreDamaged) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  job.on(0, [path = path] {
    const auto expect_opened = [](ferry_status expected) {
      for (const int alone : {0, int{FERRY_SAVED_ALONE}}) {
        const ferry_saved* saved;
        EXPECT_STATUS(ferry_saved_open("ours", FERRY_SAVED_OPTIONAL | alone, &saved), expected);
        EXPECT_EQ(saved != nullptr, expected == FERRY_OK);
        ferry_saved_close(saved);
      }
    };
    fs::current_path(path.text);
    for (const char* name : {"ours", "theirs"}) EXPECT_OK(ferry_save_all(nullptr, 0, name, 4, name));
    fs::rename("ours/save-1/ferry-1.saved", "spare");
    expect_opened(FERRY_ERR_DISK);
    fs::rename("theirs/save-1/ferry-1.saved", "ours/save-1/ferry-1.saved");
    expect_opened(FERRY_ERR_DISK);
    fs::rename("spare", "ours/save-1/ferry-1.saved");
    fs::remove("ours/save-1/ferry-1.identity");  // As an earlier version would have saved it.
    expect_opened(FERRY_OK);
  });
}

TEST_F(Checkpoints, StayOpenWhenTheProgramChangesItsFolder) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job);
  job.on(0, [=, path = path] {
    const ferry_saved* saved;
    int64_t word;
    fs::current_path(path.text);
    EXPECT_OK(ferry_save(segment, "relative"));
    EXPECT_OK(ferry_saved_open("relative", 0, &saved));
    fs::current_path("/");
    EXPECT_OK(ferry_saved_read(saved, 0, 0, 0, &word, 8));
    ferry_saved_close(saved);
  });
}

// The disk keeps only the small segment at the end, so the test needs no room.
TEST_F(Checkpoints, AreReadFromARanksFileOfOverTwoGiB) {
  Job job({.nodes = 1, .ranks_per_node = 1});
  job.on(0, [path = path] {
    ferry_segment large, small;
    EXPECT_OK(ferry_alloc(16 * MiB, nullptr, &large));
    EXPECT_OK(ferry_alloc(40, nullptr, &small));
    put_pattern({small, 0, 0}, 40, 10);
    std::vector<ferry_segment> segments(128, large);
    segments.push_back(small);
    disk = Disk::forgets_large_writes;
    EXPECT_PRED1(is_done, ferry_save_all(segments.data(), segments.size(), nullptr, 0, path.text));

    const ferry_saved* saved;
    std::vector<uint64_t> words(5);
    EXPECT_OK(ferry_saved_open(path.text, FERRY_SAVED_ALONE, &saved));
    EXPECT_OK(ferry_saved_read(saved, 128, 0, 0, words.data(), 40));
    EXPECT_EQ(words, pattern(40, 10));
    ferry_saved_close(saved);
  });
}

// A program that is told that there is none begins from nothing, and its first save replaces the real one.
TEST_F(Checkpoints, AreFoundByAReaderThatANewSaveOvertakes) {
  Job writer({.nodes = 1, .ranks_per_node = 1}), reader({.nodes = 1, .ranks_per_node = 1});
  const auto save_state = [path = path] { EXPECT_PRED1(is_done, ferry_save_all(nullptr, 0, "state", 5, path.text)); };
  writer.on(0, save_state);
  for (const int listings : {0, 1}) {
    reader.start_all([=, path = path] {
      const ferry_saved* saved;
      listings_before_stopping = listings;
      EXPECT_OK(ferry_saved_open(path.text, FERRY_SAVED_ALONE | FERRY_SAVED_OPTIONAL, &saved));
      const bool is_found = saved != nullptr;
      ferry_saved_close(saved);
      return is_found;
    });
    reader.await_paused(0);
    writer.on(0, save_state);
    reader.resume(0);
    ASSERT_TRUE(reader.finish(0)) << "after listing " << listings;
  }
}

TEST_F(Saves, RemoveNothingThatTheyDidNotMake) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  const ferry_segment segment = allocate(job);
  write(job, segment, 10);
  job.on_all([=, path = path] { EXPECT_OK(ferry_save(segment, (path.text + std::string("/save-1")).c_str())); });
  std::vector<std::string> kept = {"save-1/save-1/rank-2"};
  const auto keep = [&](const std::string& name) {
    fs::create_directories(file(name).parent_path());
    std::ofstream(file(kept.emplace_back(name))) << "the user's";
  };
  for (const char* name : {"save-3", "save-4/rank-0", "save-4/manifest", "save-discarded/notes", "save-99/manifest"})
    keep(name);
  fs::create_directory(file(kept.emplace_back("save-5")));
  EXPECT_EQ(save(job, segment), FERRY_OK);
  for (const std::string& name : kept) ASSERT_TRUE(fs::exists(file(name))) << name;
  fs::copy(file("save-100"), file("save-6"));  // A spare copy, under a name that ferry might have chosen.
  kept.push_back("save-6/rank-2");
  keep("save-100/notes");

  write(job, segment, 20);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(save(job, segment), FERRY_OK);
  for (const std::string& name : kept) EXPECT_TRUE(fs::exists(file(name))) << name;
  EXPECT_THAT(names_in("save-100"), testing::ElementsAre("notes"));
  EXPECT_FALSE(fs::exists(file("save-101")));
  expect_restored(job, 20);
}

TEST_F(Saves, AreRestoredAfterAWriteToOtherMemoryWasLost) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job), scratch = allocate(job, {.unmirrored = 1});
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.pause_agent(2);
  job.on(0, [=] { EXPECT_OK(ferry_put({scratch, 2, 0}, "lost", 4, nullptr)); });
  job.crash_node(2);
  job.on_all([path = path] {
    ferry_segment restored{};
    EXPECT_STATUS(ferry_restore(path.text, &restored), FERRY_ERR_LOST);  // Of the opening fence.
    ASSERT_NE(restored.id, 0u);
    for (const int rank : {0, 2}) EXPECT_TRUE(holds_pattern({restored, rank, 0}, size_of_part(rank), 10 + rank));
    EXPECT_PRED1(is_done, ferry_barrier());
  });
}

TEST_F(Saves, AreRestoredWhileAnotherThreadLosesAWrite) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job), scratch = allocate(job, {.unmirrored = 1});
  write(job, segment, 10);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.on(2, [=] {
    before_reading = [=] {
      std::raise(SIGSTOP);
      std::thread([=] { EXPECT_OK(ferry_put({scratch, 0, 0}, "lost", 4, nullptr)); }).join();
      std::raise(SIGSTOP);
    };
  });
  job.start_all([path = path] {
    ferry_segment restored{};
    EXPECT_STATUS(ferry_restore(path.text, &restored), FERRY_ERR_LOST);  // Of that write.
    ASSERT_NE(restored.id, 0u);
    for (const int rank : {0, 2}) EXPECT_TRUE(holds_pattern({restored, rank, 0}, size_of_part(rank), 10 + rank));
  });
  job.await_paused(2);
  job.pause_agent(0);
  job.resume(2);
  job.await_paused(2);
  job.crash_node(0);
  job.resume(2);
  job.finish_all();
}

// Each node holds 64 MiB, so there is no room for a second copy of the part of rank 1.
TEST_F(Saves, AreRestoredOnFullNodesWhenOneRankHasFailedAndAnotherFails) {
  Job job({2, 2, {"FERRY_MEMORY=72MiB"}});
  const ferry_segment segment = job.allocate(16 * MiB);
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.on_all([=] { EXPECT_OK(ferry_free(segment)); });
  job.crash_rank(1);
  job.expect_failures_reported();
  job.on(3, [] { before_reading = [] { std::raise(SIGSTOP); }; });
  job.start_all([path = path] {
    ferry_segment restored;
    return ferry_restore(path.text, &restored);
  });
  job.await_paused(3);
  job.crash_rank(3);
  EXPECT_EQ(finish_alike(job), FERRY_ERR_RANKS_FAILED);
}

TEST_F(Saves, OfLostMemoryReportTheFailedRanksOnce) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job, {.unmirrored = 1});
  job.on(2, [] { disk = Disk::stops_process; });
  start_saving(job, segment);
  job.await_paused(2);
  job.crash_node(2);
  EXPECT_EQ(finish_alike(job), FERRY_ERR_LOST);
  job.on_all([] {
    EXPECT_TRUE(ferry_rank_failed(2));
    EXPECT_OK(ferry_barrier());
  });
}

TEST_F(Saves, OfMemoryThatWasLostBeforeTheCallReplaceNothing) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  const ferry_segment segment = allocate(job, {.unmirrored = 1});
  EXPECT_EQ(save(job, segment), FERRY_OK);
  job.crash_node(2);
  EXPECT_EQ(save(job, segment), FERRY_ERR_NOT_SAVED);
  EXPECT_EQ(save(job, segment), FERRY_ERR_LOST);
  job.on_all([] {
    EXPECT_TRUE(ferry_rank_failed(2));
    EXPECT_OK(ferry_barrier());
  });
  EXPECT_THAT(names_in("save-1"), testing::Contains(testing::HasSubstr("rank-2")));
}

TEST_F(Saves, AreNotRestoredIntoMemoryThatIsLost) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  EXPECT_EQ(save(job, allocate(job, {.unmirrored = 1})), FERRY_OK);
  job.crash_node(2);
  expect_refused(job, FERRY_ERR_LOST, {"rank 2"});
}

}  // namespace
}  // namespace ferry::test
