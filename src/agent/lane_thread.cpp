#include "agent/lane_thread.h"

#include <fmt/format.h>

#include <utility>

#include "base/sys/time_slice.h"
#include "base/time/spinner.h"

namespace ferry {

LaneThread::LaneThread(NodeFile& file, const Secret& secret, AgentName name, EventLog& log,
                       std::shared_ptr<const View> view, Duration spin)
    : Worker(file, secret, name),
      file_(file),
      log_(log),
      spin_(spin),
      round_trip_(file.memory().header().pace.round_trip),
      lane_(file.memory(), file.heap(), *this, name.channel) {
  fit_queues(Clock::now());
  transport_->on_view(*view);
  lane_.on_view(std::move(view));
  std::promise<void> end;
  ended_ = end.get_future();
  thread_ = std::thread([this, end = std::move(end)]() mutable {
    run();
    end.set_value();
  });
}

LaneThread::~LaneThread() {
  post([this] { stopping_ = true; });
  thread_.join();
}

bool LaneThread::stop(Duration patience) {
  post([this] { stopping_ = true; });
  return ended_.wait_for(patience) == std::future_status::ready;
}

void LaneThread::show(std::shared_ptr<const View> view) {
  post([this, view] {
    transport_->on_view(*view);
    lane_.on_view(view);
  });
}

void LaneThread::adopt(Fd socket, const Hello& hello) {
  post([this, socket = std::make_shared<Fd>(std::move(socket)), hello] {
    transport_->adopt(std::move(*socket), hello);
  });
}

void LaneThread::fit_queues(Instant now) {
  file_.share_machine(now);
  if (const std::uint64_t room = file_.room_for_queues(); std::exchange(room_for_queues_, room) != room)
    lane_.set_limits(LaneLimits::within(room, file_.memory().shape().local_ranks));
}

Instant LaneThread::count_busy_time() {
  const Instant now = Clock::now();
  inbox_.busy_ns += (now - std::exchange(busy_since_, now)) / 1ns;
  return now;
}

void LaneThread::run() {
  pthread_setname_np(pthread_self(), fmt::format("ferry-lane-{}", name_.channel).c_str());
  const auto look = [this] { return poller_.wait({}, [] {}); };
  const auto has_work = [this] { return lane_.has_work(); };
  bool is_polling = false;  // It has polled since it last slept, and has the slice that ranks have.
  const auto finds_work = [&] {
    if (!std::exchange(is_polling, true)) ask_for_short_slices(false);
    busy_since_ = Clock::now();
    return has_work() || look();
  };
  Spinner spinner;
  while (!stopping_) {
    const Instant now = count_busy_time();
    fit_queues(now);
    bool again = lane_.poll(now);
    again |= transport_->flush();
    if (again) {
      look();
      continue;
    }
    count_busy_time();
    const Instant due = std::min(lane_.next_poll(), transport_->next_flush());
    spinner.wait(spin_, round_trip_, due - now, finds_work, [&] {
      if (std::exchange(is_polling, false)) ask_for_short_slices();
      sleep_until(due, has_work);
    });
  }
}

}  // namespace ferry
