#include "launcher/rank_output.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <cstring>
#include <thread>

#include "base/sys/background.h"
#include "launcher/line_relay.h"
#include "launcher/signals.h"
#include "launcher/writable_folder.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kPatienceInHurry = 3s, kPatienceAfterWarning = 10s, kPatienceWithDisk = 1s;

// It is appended to, so that a rank which is started again keeps what its crash has left. Others may be able to write
// to the folder, so a link is refused. So is a named pipe without a reader, for which the launcher must not wait.
Fd open_file_of(Rank rank, const std::string& folder) {
  constexpr mode_t kAsTheUmaskAllows = 0666;
  const std::string path = fmt::format("{}/rank-{}.log", folder, raw(rank));
  Fd file(or_throw(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, kAsTheUmaskAllows),
                   "--output-dir: cannot write " + path));
  fcntl(file.get(), F_SETFL, O_APPEND);
  return file;
}

// The folder may have been moved or removed. On a full disk the file opens, but the program would fail as it prints.
RankOutput::Streams reopen_file_of(Rank rank, const std::string& folder) {
  std::ignore = make_writable_folder(folder);  // Then the open tells what is wrong.
  RankOutput::Streams streams{open_file_of(rank, folder), open_file_of(rank, folder)};
  if (struct statvfs disk{}; fstatvfs(streams[0].get(), &disk) == 0 && disk.f_blocks > 0 && disk.f_bavail == 0)
    throw std::system_error(ENOSPC, std::generic_category(), "--output-dir: cannot write in " + folder);
  return streams;
}

}  // namespace

RankOutput::RankOutput(OutputChoice choice, Signals& signals) : choice_(std::move(choice)), signals_(signals) {
  if (const std::error_code error = choice_.folder.empty() ? std::error_code() : make_writable_folder(choice_.folder))
    throw std::system_error(error, "--output-dir: cannot write in " + choice_.folder);
  if (!choice_.labels) return;
  relay_ = std::make_shared<LineRelay>();
  std::thread([relay = relay_] { relay->run(); }).detach();
}

RankOutput::Streams RankOutput::streams_of(Rank rank) {
  if (!choice_.folder.empty()) return {open_file_of(rank, choice_.folder), open_file_of(rank, choice_.folder)};
  if (!relay_) return {};
  const std::string label = fmt::format("[{}] ", raw(rank));
  return {relay_->add(label, STDOUT_FILENO), relay_->add(label, STDERR_FILENO)};
}

RankOutput::Streams RankOutput::streams_of_newcomer(Rank rank) try {
  if (choice_.folder.empty()) return streams_of(rank);
  const auto is_open_within = [&](Duration limit) { return opening_.wait_for(limit) == std::future_status::ready; };
  if (!opening_.valid() || is_open_within(0s)) {
    opening_ = in_background([rank, folder = choice_.folder] { return reopen_file_of(rank, folder); });
    if (is_open_within(kPatienceWithDisk)) return opening_.get();
  }
  throw std::system_error(ETIMEDOUT, std::generic_category(), "--output-dir: cannot write in " + choice_.folder);
} catch (const std::system_error& error) {
  spdlog::warn("{}; rank {} writes where this launcher does", error.what(), raw(rank));
  return {};
}

int RankOutput::finish(int status) {
  if (!relay_) return status;
  relay_->finish();
  bool is_signalled = signals_.stop_request() != 0;
  Duration waited{};
  for (std::uint64_t writes = 0; !relay_->has_finished_within(kLookEvery);) {
    for (const int signal : signals_.take())
      if (signal != SIGUSR1 && signal != SIGUSR2 && (std::exchange(is_signalled, true) || signal != SIGTERM)) hurry();
    const std::uint64_t earlier = std::exchange(writes, relay_->writes());
    if (!is_hurried_ && (!is_signalled || writes != earlier)) waited = {};
    if ((waited += kLookEvery) < (is_hurried_ ? kPatienceInHurry : kPatienceAfterWarning)) continue;
    spdlog::error("some of the ranks' output was lost: its reader had not taken it, and {} has come",
                  signal_name(signals_.stop_request()));
    return status != 0 ? status : 128 + signals_.stop_request();
  }
  if (const int error = relay_->error()) spdlog::error("some of the ranks' output was lost: {}", std::strerror(error));
  return status;
}

}  // namespace ferry
