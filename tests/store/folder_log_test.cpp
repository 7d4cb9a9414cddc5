#include "store/folder_log.h"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "store/recorder.h"

// The linker sends this program's calls here, so that a folder can misbehave as one on NFS does.
namespace {
std::atomic<bool> links_are_sent_twice = false, links_are_refused = false, symbolic_links_are_refused = false;
std::atomic<int> error_of_opening = 0, error_of_creating = 0;
std::atomic<int> failing_listings = 0, syncs = 0, milliseconds_to_open = 0, milliseconds_to_sync = 0;
std::atomic<int> milliseconds_to_create = 0;  // Once. The folder is away meanwhile.

void hold_up_creation() {
  if (const int time = milliseconds_to_create.exchange(0))
    error_of_opening = EIO, usleep(1000 * time), error_of_opening = 0;
}
}  // namespace

extern "C" int __wrap_link(const char* from, const char* to) {
  if (links_are_refused) return errno = EPERM, -1;
  if (links_are_sent_twice) std::ignore = linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}

extern "C" int __wrap_symlink(const char* text, const char* to) {
  hold_up_creation();
  if (error_of_creating != 0) return errno = error_of_creating, -1;
  if (symbolic_links_are_refused) return errno = EPERM, -1;
  if (links_are_sent_twice) std::ignore = symlinkat(text, AT_FDCWD, to);
  return symlinkat(text, AT_FDCWD, to);
}

extern "C" int __wrap_open(const char* path, int flags, mode_t mode) {
  usleep(1000 * milliseconds_to_open);
  if (flags & O_CREAT) hold_up_creation();
  const int error = flags & O_CREAT ? error_of_creating.load() : error_of_opening.load();
  return error ? (errno = error, -1) : openat(AT_FDCWD, path, flags, mode);
}

extern "C" int __wrap_fsync(int fd) { return ++syncs, usleep(1000 * milliseconds_to_sync), fdatasync(fd); }

// The C++ library makes this call, which the linker cannot wrap.
extern "C" [[gnu::visibility("default")]] dirent* readdir(DIR* folder) {
  if (failing_listings > 0) return --failing_listings, errno = EIO, nullptr;
  static const auto next = reinterpret_cast<dirent* (*)(DIR*)>(dlsym(RTLD_NEXT, "readdir"));
  return next(folder);
}

namespace ferry::test {
namespace {

namespace fs = std::filesystem;
using End = FolderLogOptions::End;

class FolderLog : public testing::Test {
 protected:
  FolderLog() { fs::create_directory(folder); }
  ~FolderLog() override {
    symbolic_links_are_refused = false, milliseconds_to_sync = 0;
    links_are_sent_twice = links_are_refused = false, error_of_opening = error_of_creating = milliseconds_to_open = 0;
  }

  LogFactory client(FolderLogOptions options) {
    options.folder = folder;
    if (options.digest == LogDigest{} && options.known <= past.size())
      options.digest = extended({}, std::span(past).first(options.known));
    options.on_end = [this](End end) { ++(end == End::removed || end == End::forked ? removals : referrals); };
    return [options](EventLog::Listener listener) { return make_folder_log(options, listener); };
  }
  void remove_folder() const { fs::rename(folder, scratch / "removed"); }
  // Adds the batches 2, 3 and 4 to the past.
  void write_three(Recorder& keeper) {
    keeper.confirm();
    for (std::uint32_t i = 0; i < 3; ++i) keeper->append(numbered(0, i)), keeper.await_size(3 + i);
  }
  // Makes a log of five events, of which the folder keeps only the past. Returns what their writer knows,
  // which has been away since.
  FolderLogOptions lose_three(bool is_keeper) {
    scratch.write("run/.call", "");
    Recorder(client({.past = past, .is_keeper = true})).confirm();
    FolderLogOptions options{.is_keeper = is_keeper};
    {
      Recorder writer(client(options));
      write_three(writer);
      options.history = writer.events();
    }
    go_back();
    options.known = 5;
    options.digest = extended({}, options.history);
    options.sure_at = Clock::now() - 1min;
    return options;
  }
  // In one step for those who look.
  void go_back() const {
    const fs::path old = scratch / "old";
    fs::create_directory(old);
    for (const char* name : {".call", ".log-0"}) fs::copy(folder / name, old / name, fs::copy_options::copy_symlinks);
    ASSERT_EQ(renameat2(AT_FDCWD, old.c_str(), AT_FDCWD, folder.c_str(), RENAME_EXCHANGE), 0);
  }
  void expect_to_go_on(Recorder& one) {
    one->append(numbered(7, 0));
    await("its answer", [&] { return removals + referrals > 0 || std::ranges::count(one.events(), numbered(7, 0)); });
    ASSERT_EQ(removals + referrals, 0);
    Recorder late(client({}));
    ASSERT_EQ(late.confirm(), 6u);
    EXPECT_TRUE(late.events()[4] == numbered(0, 2));
  }
  void expect_to_end(const FolderLogOptions& options) {
    Recorder one(client(options));
    one->append(numbered(7, 0));
    await("its answer", [&] { return removals > 0 || one.size() > 0; });
    EXPECT_EQ(one.size(), 0u);
  }
  void expect_to_be_sent_to_keeper() {
    const int before = referrals;
    Recorder other(client({.known = 2, .past = past, .sure_at = Clock::now() - 1min}));
    other->append(numbered(1, 0));
    const auto has_written = [&] { return std::ranges::count(other.events(), numbered(1, 0)) > 0; };
    await("the other's answer", [&] { return referrals > before || has_written(); });
    EXPECT_FALSE(has_written());
  }

  const Scratch scratch;
  const fs::path folder = scratch / "run";
  const std::vector<Event> past{numbered(9, 0), numbered(9, 1)};
  std::atomic<int> removals = 0, referrals = 0;
};

TEST_F(FolderLog, WritersSideBySideSeeOneOrder) {
  std::deque<Recorder> writers;
  for (int i = 0; i < 4; ++i) writers.emplace_back(client({.past = past, .is_keeper = i == 0}));
  for (std::uint32_t number = 0; number < 100; ++number, std::this_thread::sleep_for(100us))
    for (std::uint32_t i = 0; i < 4; ++i) writers[i]->append(numbered(i, number));
  writers[0].await_size(402);
  for (Recorder& writer : writers) {
    EXPECT_EQ(writer.confirm(), 402u);
    EXPECT_TRUE(writer.events() == writers[0].events());
  }
  for (const auto& [writer, count] : progress_in(writers[0].events())) EXPECT_EQ(count, raw(writer) == 9 ? 2u : 100u);
}

TEST_F(FolderLog, AClientGoesOnFromWithinABatch) {
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  Recorder late(client({.known = 1}));
  EXPECT_EQ(late.confirm(), 1u);
  EXPECT_TRUE(late.events().front() == past.back());
}

TEST_F(FolderLog, AClientNeverStartsASecondLog) {
  Recorder other(client({.known = 5}));
  other->append(numbered(1, 0));
  await("it to be sent to the keeper", [&] { return referrals == 1; });
  EXPECT_TRUE(fs::is_empty(folder));
}

TEST_F(FolderLog, ThatHasBeenRemovedTakesNothingUntilTheRunIsKnownToGoOn) {
  for (const bool is_keeper : {true, false}) {
    fs::remove_all(scratch / "old"), fs::remove_all(folder), fs::create_directory(folder);
    FolderLogOptions options = lose_three(is_keeper);
    fs::remove_all(folder);
    std::atomic<RunFate> fate = RunFate::unknown;
    std::atomic<int> questions = 0;
    options.trust.fate_of_run = [&] { return ++questions, fate.load(); };
    options.make_folder = [&] { fs::create_directory(folder), scratch.write("run/.call", ""); };
    Recorder one(client(options));
    await("it to keep asking", [&] { return one->confirm(Clock::now()), questions > 5; });
    EXPECT_FALSE(fs::exists(folder) || one.has_confirmation_since({}));
    fate = RunFate::goes_on;
    expect_to_go_on(one);
  }
}

TEST_F(FolderLog, ThatHasBeenRemovedEndsIfTheRunHas) {
  FolderLogOptions options = lose_three(true);
  remove_folder();
  const Recorder keeper(client(options));
  options.is_keeper = false;
  const Recorder other(client(options));
  await("the end of both", [&] { return removals == 2; });
  EXPECT_FALSE(fs::exists(folder));
}

TEST_F(FolderLog, NobodyGoesOnFromADamagedFileOrAGap) {
  {
    Recorder keeper(client({.past = past, .is_keeper = true}));
    write_three(keeper);
  }
  std::string damaged = read_file(folder / ".log-3");
  damaged[8] ^= 1;
  scratch.write("run/.log-3", damaged);
  expect_to_be_sent_to_keeper();
  fs::remove(folder / ".log-3");
  expect_to_be_sent_to_keeper();
}

TEST_F(FolderLog, NorFromADamagedLink) {
  milliseconds_to_sync = 20;
  {
    Recorder keeper(client({.past = past, .is_keeper = true, .slow_look = 10ms}));
    write_three(keeper);
  }
  std::string damaged = fs::read_symlink(folder / ".log-3");
  damaged[8] = damaged[8] == 'A' ? 'B' : 'A';
  fs::remove(folder / ".log-3");
  fs::create_symlink(damaged, folder / ".log-3");
  expect_to_be_sent_to_keeper();
}

TEST_F(FolderLog, ThatIsSlowTakesOneSyncForAllThatWaits) {
  constexpr std::uint32_t kEvents = 32;
  milliseconds_to_sync = 300;
  Recorder keeper(client({.past = past, .is_keeper = true}));
  keeper.confirm();
  syncs = 0;
  keeper->append(numbered(1, 0));
  keeper.await_size(3);
  EXPECT_EQ(syncs.exchange(0), 1);
  for (std::uint32_t i = 0; i < kEvents; ++i) keeper->append(numbered(0, i));
  keeper.await_size(3 + kEvents);
  EXPECT_LE(syncs, 3);  // It may have begun before it had them all.
  EXPECT_EQ(Recorder(client({})).confirm(), 3 + kEvents);
}

TEST_F(FolderLog, ThatIsSlowNeedsNoSymbolicLinks) {
  symbolic_links_are_refused = true, milliseconds_to_sync = 20;
  Recorder keeper(client({.past = past, .is_keeper = true, .slow_look = 10ms}));
  write_three(keeper);
  EXPECT_EQ(Recorder(client({})).confirm(), 5u);
}

TEST_F(FolderLog, AFileThatIsCutIsMended) {
  Recorder keeper(client({.past = past, .is_keeper = true}));
  keeper.confirm();
  fs::resize_file(folder / ".log-0", sizeof(Event));
  keeper.confirm();
  Recorder other(client({}));
  other.confirm();
  EXPECT_TRUE(other.events() == past);
}

TEST_F(FolderLog, OldFilesMayBePurged) {
  Recorder keeper(client({.past = past, .is_keeper = true}));
  write_three(keeper);
  fs::remove(folder / ".log-0");
  Recorder other(client({.known = 2}));
  await("the other's answer", [&] { return referrals > 0 || other.size() == 3; });
  EXPECT_EQ(referrals, 0);
}

TEST_F(FolderLog, WhatAnOlderStateLacksIsPutBackByAnotherWriter) {
  scratch.write("run/.call", "");
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  Recorder other(client({}));
  write_three(other);
  go_back();
  expect_to_go_on(other);
}

TEST_F(FolderLog, AlsoIfThatHasTurnedToTheKeeperMeanwhile) {
  Recorder other(client(lose_three(false)));
  expect_to_go_on(other);
}

TEST_F(FolderLog, AndByAKeeperThatWasAway) {
  Recorder keeper(client(lose_three(true)));
  expect_to_go_on(keeper);
}

TEST_F(FolderLog, OneWhoPutsBackLessWaitsForOneWhoHasMore) {
  const FolderLogOptions more = lose_three(true);
  FolderLogOptions less = more;
  less.history.resize(less.known = 3);
  less.digest = extended({}, less.history);
  less.trust.may_act = [](bool has_lost) { return has_lost; };
  Recorder first(client(less));
  first->append(numbered(1, 0));
  await("the first to put back", [&] { return fs::exists(folder / ".log-2") || removals > 0; });
  std::this_thread::sleep_for(200ms);  // If it did not ask, it would write meanwhile.
  Recorder second(client(more));
  expect_to_go_on(second);
}

TEST_F(FolderLog, NothingIsPutBackUntilTheOthersHaveAnswered) {
  FolderLogOptions options = lose_three(true);
  ScriptedTrust trust;
  options.trust = trust.trust();
  Recorder keeper(client(options));
  keeper->append(numbered(7, 0));
  await("it to keep asking", [&] { return keeper->confirm(Clock::now()), trust.losses > 5; });
  EXPECT_FALSE(fs::exists(folder / ".log-2"));  // That would hide the loss from the next one who wakes.
  EXPECT_FALSE(keeper.has_confirmation_since({}));
  EXPECT_EQ(removals + referrals, 0);
  trust.is_given = true;
  keeper.await_size(1);
  EXPECT_EQ(Recorder(client({})).confirm(), 6u);
}

TEST_F(FolderLog, AnAbsenceIsToldBeforeAnyEventAndNothingIsDoneWithoutTrust) {
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  ScriptedTrust trust;
  Recorder other(client({.trust = trust.trust()}));
  other.await_size(2);
  EXPECT_EQ(trust.absences, 1);
  other->append(numbered(1, 0));
  error_of_opening = EIO;
  std::this_thread::sleep_for(2 * ScriptedTrust::kAbsence);
  const int before = trust.absences;
  error_of_opening = 0;
  await("its return", [&] { return other->confirm(Clock::now()), trust.absences > before; });
  EXPECT_FALSE(fs::exists(folder / ".log-2"));
  EXPECT_FALSE(other.has_confirmation_since({}));
  trust.is_given = true;
  other.await_size(3);
}

TEST_F(FolderLog, AWriteThatSpansAnAbsenceDoesNotCount) {
  ScriptedTrust trust;
  trust.is_given = true;
  Recorder keeper(client({.past = past, .is_keeper = true, .trust = trust.trust()}));
  keeper.confirm();
  trust.forgiven = trust.absences.load();
  trust.is_given = false;
  keeper->append(numbered(0, 0));
  milliseconds_to_create = 2 * ScriptedTrust::kAbsence / 1ms;
  trust.is_given = true;
  await("the absence", [&] { return trust.absences > trust.forgiven; });
  std::this_thread::sleep_for(300ms);  // If it did not ask, it would write meanwhile.
  EXPECT_FALSE(fs::exists(fs::symlink_status(folder / ".log-2")));
  milliseconds_to_create = 0, trust.forgiven = INT_MAX;
  keeper.await_size(3);
}

// Each look counts as an absence, and a silent machine makes each question take longer than a look.
TEST_F(FolderLog, ThatIsAlwaysSlowIsStillUsed) {
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  milliseconds_to_open = 50;
  Instant doubted_at;
  Recorder other(client({.slow_look = 50ms,
                         .trust = {[&](Duration absence) { doubted_at = absence >= 100ms ? Clock::now() : doubted_at; },
                                   [&](bool) { return Clock::now() - doubted_at > 200ms; }}}));
  other->append(numbered(1, 0));
  other.await_size(3);
  EXPECT_EQ(other.confirm(), 3u);
}

TEST_F(FolderLog, AJobThatIsBeingRemovedIsNotRevived) {
  const FolderLogOptions options = lose_three(true);
  fs::remove(folder / ".call");
  expect_to_end(options);
  EXPECT_FALSE(fs::exists(folder / ".log-2"));
}

TEST_F(FolderLog, NothingIsPutBackAfterAnotherHistory) {
  const FolderLogOptions options = lose_three(true);
  const std::vector other{numbered(5, 0)};
  LogFiles(folder).add({2, other, extended(extended({}, past), other)});
  expect_to_end(options);
  EXPECT_FALSE(fs::exists(folder / ".log-3"));
}

// Its writer was held up, and found that place free in an older state.
TEST_F(FolderLog, ABatchWithinOneThatWasPutBackDoesNotCount) {
  const FolderLogOptions all = lose_three(true);
  const std::vector known(all.history.begin(), all.history.begin() + 3), stray{numbered(5, 0)};
  LogFiles(folder).add({2, {all.history.begin() + 2, all.history.end()}, all.digest});
  LogFiles(folder).add({3, stray, extended(extended({}, known), stray)});
  Recorder other(client({.known = 3, .digest = extended({}, known)}));
  ASSERT_EQ(other.confirm(), 2u);
  EXPECT_TRUE(other.events().front() == all.history[3]);
}

TEST_F(FolderLog, NobodyGoesOnFromAnotherHistory) {
  Recorder keeper(client({.past = past, .is_keeper = true}));
  write_three(keeper);
  Recorder other(client({.known = 3, .digest = extended({}, std::vector{past[0], past[1], numbered(5, 0)})}));
  await("the other's answer", [&] { return removals > 0 || other.size() > 0; });
  EXPECT_EQ(other.size(), 0u);
}

// The others may still reach the folder, and go on there.
TEST_F(FolderLog, AKeeperThatHasLostItsAccessWaits) {
  Recorder keeper(client({.past = past, .is_keeper = true}));
  keeper.confirm();
  error_of_opening = error_of_creating = ESTALE;
  keeper->append(numbered(0, 0));
  std::this_thread::sleep_for(300ms);  // Nothing shows that it has tried.
  EXPECT_EQ(keeper.size(), 2u);
  error_of_opening = error_of_creating = 0;
  keeper.await_size(3);
  EXPECT_TRUE(fs::is_regular_file(folder / ".log-2"));
}

TEST_F(FolderLog, ThatCannotBeListedIsNotTakenForRemoved) {
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  for (const bool is_keeper : {true, false}) {
    failing_listings = 1;
    Recorder next(client({.known = 2, .is_keeper = is_keeper, .sure_at = Clock::now() - 1min}));
    await("its answer",
          [&] { return next->confirm(Clock::now()), next.has_confirmation_since({}) || removals + referrals > 0; });
    EXPECT_EQ(removals + referrals, 0);
  }
}

// Otherwise only those machines that have something to append would seem to have lost it.
TEST_F(FolderLog, ThatTakesNoWritesStillConfirms) {
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  error_of_creating = EROFS;
  Recorder keeper(client({.is_keeper = true})), other(client({}));
  for (Recorder* one : {&keeper, &other}) {
    (*one)->append(numbered(one == &keeper ? 0 : 1, 0));  // Equal batches in one place would count once.
    for (int question = 0; question < 3; ++question) EXPECT_EQ(one->confirm(), 2u);
  }
  error_of_creating = 0;
  keeper.await_size(4);
}

// The log leaves etcd only after this trial, which has less than a lease to finish before a repair does.
TEST_F(FolderLog, IsTriedAgainWithOneSync) {
  syncs = 0;
  EXPECT_TRUE(can_still_keep_log_in(folder));
  EXPECT_EQ(syncs, 1);
  EXPECT_TRUE(fs::is_empty(folder));
  error_of_creating = ENOSPC;
  EXPECT_FALSE(can_still_keep_log_in(folder));
}

TEST_F(FolderLog, NeedsHardLinks) {
  links_are_refused = true;
  EXPECT_FALSE(can_keep_log_in(folder));
}

TEST_F(FolderLog, ALinkThatIsSentTwiceCountsOnce) {
  links_are_sent_twice = true;
  ASSERT_TRUE(can_keep_log_in(folder));
  Recorder keeper(client({.past = past, .is_keeper = true}));
  write_three(keeper);
  EXPECT_EQ(keeper.confirm(), 5u);
}

TEST_F(FolderLog, ThatTakesNoFileAtAllIsWaitedFor) {
  Recorder keeper(client({.past = past, .is_keeper = true}));
  keeper.confirm();
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder), {}))
    if (file.filename().string().starts_with(".reserve")) fs::remove(file);
  error_of_creating = EDQUOT;
  keeper->append(numbered(0, 0));
  for (int question = 0; question < 3; ++question) EXPECT_EQ(keeper.confirm(), 2u);
  error_of_creating = 0;
  keeper.await_size(3);
  EXPECT_EQ(Recorder(client({})).confirm(), 3u);
}

TEST_F(FolderLog, GoesOnInReservedRoomThoughNoFileCanBeMade) {
  Recorder keeper(client({.past = past, .is_keeper = true}));
  keeper.confirm();
  error_of_creating = EDQUOT;
  write_three(keeper);
  Recorder other(client({}));
  expect_to_go_on(other);
}

}  // namespace
}  // namespace ferry::test
