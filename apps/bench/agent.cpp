// One agent under load. The ranks of node 0 are the targets, and all other ranks send: half gets, half mirrored
// accumulates. Nothing is sealed and the sums are serial, so every request reaches that agent.
#include <sys/prctl.h>
#include "x.h"

#include <thread>

#include "bench/arena.h"

namespace bench {
namespace {

constexpr int kWindow = 16;  // Gets, and as many accumulates, that an unpaced sender has in flight.

class Load {
 public:
  Load(Run& run, std::size_t bytes)
      : run_(run),
        targets_(ranks_per_node(2, 1)),
        arena_(run, {targets_, 64, bytes, FERRY_SUMS_SERIAL}),
        window_(patient::buffer(kWindow * arena_.length())),
        size_(fmt::format("{} KiB", bytes >> 10)) {
    prctl(PR_SET_TIMERSLACK, 1000);
    if (sends()) send_unpaced(Clock::now() + run.duration / 10);  // Opens the connections and touches the memory.
  }

  void paced(const std::string& name, int rate) {
    Histogram waits;
    const std::string what = fmt::format("{}, {} requests/s offered", size_, rate);
    measure(name, what, [&](Clock::time_point end) { return send_paced(rate, end, waits); });
    allreduce(waits.counts(), FERRY_SUM);
    run_.add(name + "_p50_us", waits.percentile_us(50), what + ": median from due to answered or mirrored");
    run_.add(name + "_p99_us", waits.percentile_us(99), what + ": p99 of the same");
  }

  void unpaced(const std::string& name) {
    measure(name, size_ + ", unpaced", [&](Clock::time_point end) { return send_unpaced(end); });
  }

  void audit() { arena_.audit(); }

 private:
  bool sends() const { return ferry_rank() >= targets_; }

  void measure(const std::string& name, const std::string& what, auto&& send) {
    barrier();
    const auto begin = Clock::now(), end = begin + run_.duration;
    const std::uint64_t cpu_before = patient::node_counters().agent_cpu_ns;
    const std::int64_t mine = sends() ? send(end) : 0;
    std::this_thread::sleep_until(end);
    const std::int64_t requests = reduced(mine, FERRY_SUM);
    const double cpu = (patient::node_counters().agent_cpu_ns - cpu_before) / 1e9;
    const double seconds = apps::in_seconds(Clock::now() - begin);
    run_.add(name + "_requests_per_s", requests / seconds, what + ": served");
    run_.add(name + "_cores", cpu / seconds, what + ": the agent's CPU");
  }

  // An open loop: requests fall due on a fixed schedule, and a late one is timed from when it was due.
  std::int64_t send_paced(int rate, Clock::time_point end, Histogram& waits) {
    const Duration interval = apps::from_seconds(1.0 * (ferry_size() - targets_) / rate);
    auto due = end - run_.duration + Duration(apps::below(interval.count(), arena_.random()));
    std::int64_t sent = 0;
    for (; due < end && Clock::now() < end; due += interval, ++sent) {
      std::this_thread::sleep_until(due);
      const Arena::Place place = arena_.random_place();
      if ((sent + ferry_rank()) % 2 == 0) {
        XTime t{6};
        arena_.get(place);
      } else {
        XTime t{7};
        arena_.accumulate(place);
        flush(place.target);
      }
      waits.record(Clock::now() - due);
      x_count(0, 1, 1);
    }
    for (; due < end; due += interval) waits.record(end - due);  // Never sent, and at least this late.
    return sent;
  }

  std::int64_t send_unpaced(Clock::time_point end) {
    const auto tray = [&](int i) { return window_.subspan(i * arena_.length(), arena_.length()); };
    std::int64_t sent = 0;
    for (; Clock::now() < end; sent += 2 * kWindow) {
      Arena::Place places[kWindow];
      ferry_request gets[kWindow];
      for (int i = 0; i < kWindow; ++i) {
        gets[i] = arena_.start_get(places[i] = arena_.random_place(), tray(i));
        arena_.accumulate(arena_.random_place());
      }
      for (int i = 0; i < kWindow; ++i) arena_.finish_get(places[i], tray(i), gets[i]);
      patient::fence();
    }
    return sent;
  }

  Run& run_;
  int targets_;
  Arena arena_;
  std::span<double> window_;
  std::string size_;
};

void paced_and_unpaced(Run& run, std::size_t kib) {
  Load load(run, kib << 10);
  load.paced(fmt::format("paced_{}k", kib), 120'000);
  load.unpaced(fmt::format("unpaced_{}k", kib));
  load.audit();
}

}  // namespace

void agent_small(Run& run) { paced_and_unpaced(run, 4); }
void agent_large(Run& run) { paced_and_unpaced(run, 64); }

void idle(Run& run) {
  Load load(run, 4 << 10);
  load.paced("light", 1000);

  // The other ranks are asleep in the audit's first collective by the time that rank 0 starts to measure.
  if (ferry_rank() == 0) {
    std::this_thread::sleep_for(run.duration / 10);
    const std::uint64_t cpu_before = patient::node_counters().agent_cpu_ns;
    const Duration elapsed = time_of([&] { std::this_thread::sleep_for(run.duration); });
    run.add("idle_cores", 1.0 * (patient::node_counters().agent_cpu_ns - cpu_before) / elapsed.count(),
            "no requests: the agent's CPU");
  }
  load.audit();
}

}  // namespace bench
