#include "launcher/rank_output.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <thread>

#include "launcher/line_relay.h"
#include "launcher/signals.h"
#include "launcher/writable_folder.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kPatienceAfterSignal = 3s;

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

}  // namespace

RankOutput::RankOutput(OutputChoice choice, Signals& signals) : choice_(std::move(choice)), signals_(signals) {
  if (const std::error_code error = choice_.folder.empty() ? std::error_code() : make_writable_folder(choice_.folder))
    throw std::system_error(error, "--output-dir: cannot write in " + choice_.folder);
  if (!choice_.labels) return;
  relay_ = std::make_shared<LineRelay>();
  std::thread([relay = relay_] { relay->run(); }).detach();
}

RankOutput::~RankOutput() {
  if (!relay_) return;
  relay_->finish();
  for (Duration since_signal{}; !relay_->has_finished_within(kLookEvery);) {
    if (signals_.stop_request() != 0) since_signal += kLookEvery;
    if (since_signal >= kPatienceAfterSignal) return;
  }
  if (const int error = relay_->error()) spdlog::error("some of the ranks' output was lost: {}", std::strerror(error));
}

std::array<Fd, 2> RankOutput::streams_of(Rank rank) {
  if (!choice_.folder.empty()) return {open_file_of(rank, choice_.folder), open_file_of(rank, choice_.folder)};
  if (!relay_) return {};
  const std::string label = fmt::format("[{}] ", raw(rank));
  return {relay_->add(label, STDOUT_FILENO), relay_->add(label, STDERR_FILENO)};
}

}  // namespace ferry
