#include "net/ring.h"

#include <poll.h>

#include <system_error>

#include "base/check.h"

namespace ferry {
namespace {

void require(int result, const char* what) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), what);
}

}  // namespace

Ring::Ring(Poller& poller) {
  // The kernel does its share of the work only when we ask, and sets a flag when there is some.
  constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  for (io_uring* ring : {&events_, &sends_}) {
    require(io_uring_queue_init(kDepth, ring, kFlags), "io_uring_setup");
    io_uring_register_ring_fd(ring);
  }
  io_uring_buf_reg buffers{.ring_addr = reinterpret_cast<std::uintptr_t>(buffers_->ring), .ring_entries = kBuffers};
  require(io_uring_register_buf_ring(&events_, &buffers, 0), "io_uring_register");
  for (unsigned index = 0; index < kBuffers; ++index) offer_buffer(index);
  poll(poller.fd(), [&poller](std::uint32_t) { return poller.wait({}, [] {}); });
}

Ring::~Ring() {
  io_uring_queue_exit(&events_);
  io_uring_queue_exit(&sends_);
}

// The ring's tail lies in the first entry's spare field.
void Ring::offer_buffer(unsigned index) {
  std::atomic_ref tail(buffers_->ring[0].resv);
  const std::uint16_t at = tail.load(std::memory_order_relaxed);
  io_uring_buf& entry = buffers_->ring[at % kBuffers];
  entry.addr = reinterpret_cast<std::uintptr_t>(buffers_->data[index]);
  entry.len = kBufferBytes;
  entry.bid = index;
  tail.store(at + 1, std::memory_order_release);
}

io_uring_sqe* Ring::next_request() {
  if (io_uring_sq_space_left(&events_) == 0) io_uring_submit(&events_);
  io_uring_sqe* request = io_uring_get_sqe(&events_);
  FERRY_CHECK(request != nullptr);
  return request;
}

Ring::Watch Ring::add(Watcher watcher) {
  const Watch watch{++last_watch_};
  arm(watch, watchers_[watch] = std::move(watcher));
  return watch;
}

void Ring::arm(Watch watch, const Watcher& watcher) {
  io_uring_sqe* request = next_request();
  if (watcher.on_ready) {
    io_uring_prep_poll_multishot(request, watcher.fd, POLLIN | POLLRDHUP);
  } else {
    io_uring_prep_recv_multishot(request, watcher.fd, nullptr, 0, 0);
    request->flags |= IOSQE_BUFFER_SELECT;
    request->buf_group = 0;
  }
  request->user_data = std::uint64_t(watch);
}

void Ring::cancel(Watch watch) {
  watchers_.at(watch).cancelled = true;
  io_uring_sqe* request = next_request();
  io_uring_prep_cancel64(request, std::uint64_t(watch), 0);
  request->user_data = 0;
  io_uring_submit(&events_);
}

void Ring::send(std::span<Send> sends) {
  for (std::size_t count; !sends.empty(); sends = sends.subspan(count)) {
    count = std::min<std::size_t>(sends.size(), kDepth);
    for (std::size_t i = 0; i < count; ++i) {
      io_uring_sqe* request = io_uring_get_sqe(&sends_);
      io_uring_prep_sendmsg(request, sends[i].fd, &sends[i].message, MSG_NOSIGNAL | MSG_DONTWAIT);
      request->user_data = i;
    }
    while (io_uring_cq_ready(&sends_) < count) io_uring_submit_and_wait(&sends_, count);
    unsigned head;
    io_uring_cqe* done;
    io_uring_for_each_cqe(&sends_, head, done) sends[done->user_data].result = done->res;
    io_uring_cq_advance(&sends_, count);
  }
}

void Ring::collect(Duration limit) {
  if (limit > Duration{} && unfinished_.empty()) {
    __kernel_timespec timeout{limit / 1s, (limit % 1s).count()};
    io_uring_cqe* first;
    io_uring_submit_and_wait_timeout(&events_, &first, 1, &timeout, nullptr);
  } else if (io_uring_sq_ready(&events_) > 0 || (std::atomic_ref(*events_.sq.kflags).load(std::memory_order_relaxed) &
                                                 (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0) {
    io_uring_submit_and_get_events(&events_);
  }
}

bool Ring::dispatch() {
  const unsigned ready = io_uring_cq_ready(&events_);
  if (ready == 0 && unfinished_.empty()) return false;
  for (const Watch watch : std::exchange(unfinished_, {})) notify(watch, POLLIN | POLLRDHUP);
  for (unsigned i = 0; i < ready; ++i) {
    const io_uring_cqe& done = events_.cq.cqes[*events_.cq.khead & events_.cq.ring_mask];
    if (done.user_data != 0) complete(Watch{done.user_data}, done.res, done.flags);
    io_uring_cq_advance(&events_, 1);
  }
  return true;
}

void Ring::notify(Watch watch, std::uint32_t events) {
  const auto found = watchers_.find(watch);
  if (found == watchers_.end() || found->second.cancelled || !found->second.on_ready(events)) return;
  if (std::ranges::count(unfinished_, watch) == 0) unfinished_.push_back(watch);
}

void Ring::complete(Watch watch, int result, unsigned flags) {
  Watcher& watcher = watchers_.at(watch);
  const unsigned buffer = flags >> IORING_CQE_BUFFER_SHIFT;
  if (watcher.on_ready)
    notify(watch, result < 0 ? POLLIN : result);
  else if (!watcher.cancelled && result != -ENOBUFS)
    watcher.on_bytes({buffers_->data[buffer], std::size_t(std::max(result, 0))});
  if ((flags & IORING_CQE_F_BUFFER) != 0) offer_buffer(buffer);
  if ((flags & IORING_CQE_F_MORE) != 0) return;
  watcher.cancelled ? void(watchers_.erase(watch)) : arm(watch, watcher);
}

}  // namespace ferry
