#include "store/folder_log.h"

#include <atomic>
#include <deque>
#include <thread>

#include "store/recorder.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;
using End = FolderLogOptions::End;

class FolderLog : public testing::Test {
 protected:
  FolderLog() { fs::create_directory(folder); }

  LogFactory client(FolderLogOptions options) {
    options.folder = folder;
    options.on_end = [this](End end) { ++(end == End::removed ? removals : referrals); };
    return [options](EventLog::Listener listener) { return make_folder_log(options, listener); };
  }
  void remove_folder() const { fs::rename(folder, scratch / "removed"); }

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

TEST_F(FolderLog, AfterAnEmptyBatchOnlyTheKeeperGoesOn) {
  Recorder(client({.past = past, .is_keeper = true})).confirm();
  scratch.write("run/.log-2", "");
  Recorder keeper(client({.is_keeper = true})), other(client({}));
  other->append(numbered(1, 0));
  keeper->append(numbered(0, 0));
  keeper.await_size(3);
  await("the other to be sent to the keeper", [&] { return referrals == 1; });
  EXPECT_TRUE(other.events() == past);
}

TEST_F(FolderLog, AClientNeverStartsASecondLog) {
  Recorder other(client({.known = 5}));
  other->append(numbered(1, 0));
  await("it to be sent to the keeper", [&] { return referrals == 1; });
  EXPECT_TRUE(fs::is_empty(folder));
}

TEST_F(FolderLog, AKeeperThatAloneHasWrittenOutlivesTheFolder) {
  Recorder keeper(client({.known = 2, .past = past, .is_keeper = true}));
  keeper.confirm();
  remove_folder();
  keeper->append(numbered(0, 0));
  keeper.await_size(1);

  fs::rename(scratch / "removed", folder);
  await("the old log to be closed", [&] { return fs::exists(folder / ".log-2"); });
  const Recorder other(client({.known = 2}));
  await("the other to be sent to the keeper", [&] { return referrals == 1; });
}

// The others may have finished the job without it.
TEST_F(FolderLog, AKeeperThatWasAwayDoesNot) {
  remove_folder();
  Recorder keeper(client({.known = 2, .is_keeper = true, .sure_at = Clock::now() - 1min}));
  await("its end", [&] { return removals == 1; });
}

TEST_F(FolderLog, NorDoesOneThatWasNotAlone) {
  Recorder keeper(client({.known = 2, .past = past, .is_keeper = true})), other(client({.known = 2, .past = past}));
  other->append(numbered(1, 0));
  keeper.await_size(1);
  remove_folder();
  await("the end of both", [&] { return removals == 2; });
}

}  // namespace
}  // namespace ferry::test
