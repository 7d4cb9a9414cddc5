#include "launcher/line_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>
#include <climits>

#include "base/data/bytes.h"

namespace ferry {
namespace {

constexpr std::size_t kLongestLine = 1 * MiB;  // A longer one is cut into several.
constexpr std::size_t kPiece = 64 * KiB;       // Written at once, so that a reader's progress shows in a long line too.

void watch(const Fd& events, const Fd& readable, void* source) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = source}};
  or_throw(epoll_ctl(events.get(), EPOLL_CTL_ADD, readable.get(), &event), "epoll_ctl");
}

}  // namespace

LineRelay::LineRelay()
    : events_(or_throw(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      finishing_(or_throw(eventfd(0, EFD_CLOEXEC), "eventfd")) {
  watch(events_, finishing_, nullptr);
}

Fd LineRelay::add(const std::string& label, int destination) {
  std::array<int, 2> ends{};
  or_throw(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe for a rank's output");
  Fd writing(ends[1]);
  const std::lock_guard lock(mutex_);
  Source& source = sources_[ends[0]] = {.pipe = Fd(ends[0]), .label = label, .destination = destination, .unended = {}};
  watch(events_, source.pipe, &source);
  return writing;
}

void LineRelay::finish() { eventfd_write(finishing_.get(), 1); }

bool LineRelay::has_finished_within(Duration limit) const { return end_.wait_for(limit) == std::future_status::ready; }

void LineRelay::run() {
  for (epoll_event event{};;) {
    if (epoll_wait(events_.get(), &event, 1, -1) != 1) continue;
    std::unique_lock lock(mutex_);  // add has returned.
    if (event.data.ptr == nullptr) break;
    lock.unlock();
    if (auto& source = *static_cast<Source*>(event.data.ptr); !pass_on(source)) drop(source);
  }
  for (auto& [number, source] : sources_) pass_on(source), end_line(source);
  finished_.set_value();
}

// It reads all that the pipe holds, and so never waits for a writer. A pipe that wakes us with nothing has ended.
bool LineRelay::pass_on(Source& source) {
  int waiting = 0;
  if (ioctl(source.pipe.get(), FIONREAD, &waiting) != 0 || waiting == 0) return false;
  std::string text(waiting, '\0');
  text.resize(std::max<ssize_t>(read(source.pipe.get(), text.data(), text.size()), 0));
  std::string lines;
  for (const char letter : text) {
    if (letter != '\n') source.unended += letter;
    if (letter != '\n' && source.unended.size() < kLongestLine) continue;
    const std::string line = source.label + std::exchange(source.unended, {}) + '\n';
    // No other process's write can get into the middle of one of up to PIPE_BUF bytes.
    if (lines.size() + line.size() > PIPE_BUF && !write_out(source.destination, std::exchange(lines, {}))) return false;
    lines += line;
  }
  return write_out(source.destination, lines);
}

// If the reader has gone, the pipe is dropped, so that its writer learns of that as it would without us.
bool LineRelay::write_out(int destination, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t written = write(destination, text.data(), std::min(text.size(), kPiece)); written >= 0) {
      text.remove_prefix(written);
      ++writes_;
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd writable{.fd = destination, .events = POLLOUT, .revents = 0};
      poll(&writable, 1, -1);
    } else {
      if (errno == EPIPE) return false;
      error_ = errno;
      break;
    }
  }
  return true;
}

void LineRelay::end_line(Source& source) {
  if (!source.unended.empty()) write_out(source.destination, source.label + std::exchange(source.unended, {}) + '\n');
}

// A child that is being started may hold the pipe too, so closing it need not end its events.
void LineRelay::drop(Source& source) {
  end_line(source);
  epoll_ctl(events_.get(), EPOLL_CTL_DEL, source.pipe.get(), nullptr);
  const std::lock_guard lock(mutex_);
  sources_.erase(source.pipe.get());
}

}  // namespace ferry
