#include <algorithm>
#include <array>
#include <cstddef>
#include <random>
#include <thread>

#include "../../client/record.h"
#include "load.h"

namespace check::arrivals {
namespace {

struct Head {
  std::int64_t mutex, guard;
};
// A write puts its life's number and its version in every stamp, and then adds one to its life's count.
struct Cell {
  std::array<std::int64_t, 2048> stamps;
  std::array<std::int64_t, kMostLives> counts;
};

std::size_t cell_of(int writer) { return sizeof(Head) + writer * sizeof(Cell); }
void rest(std::mt19937& dice, unsigned most_us) {
  std::this_thread::sleep_for(std::chrono::microseconds(dice() % most_us));
}

template <class Function>
ferry_status until_accepted(Function function) {
  ferry_status status = function();
  while (status == FERRY_ERR_UNREACHABLE) status = function();
  return status == FERRY_ERR_TIMEOUT ? FERRY_OK : status;
}

}  // namespace

std::vector<int> holders_of(ferry_segment segment) {
  std::vector<int> ranks;
  for (int rank = 0; rank < ferry_size(); ++rank)
    if (std::size_t bytes = 0; ferry_segment_size(segment, rank, &bytes) == FERRY_OK && bytes > 0)
      ranks.push_back(rank);
  return ranks;
}

std::size_t Cells::bytes() { return cell_of(ferry_size()); }

Cells::Cells(ferry_segment segment, Life life)
    : segment_(segment), life_(life), targets_(holders_of(segment)), versions_(ferry_size()) {}

ferry_status Cells::count_write(int target) const {
  const std::int64_t one = 1;
  const std::size_t offset = cell_of(life_.rank) + offsetof(Cell, counts) + life_.number * sizeof one;
  return ferry_accumulate({segment_, target, offset}, &one, sizeof one, FERRY_INT64, nullptr, nullptr);
}

void Cells::trespass() const {
  recorded("trespass", Json::object(), [&] { return count_write(targets_.front()); });
}

void Cells::write(const std::stop_token& stop, unsigned seed) {
  decltype(Cell::stamps) stamps{};
  for (std::mt19937 dice(seed); !stop.stop_requested(); rest(dice, 10'000)) {
    const int target = targets_[dice() % targets_.size()];
    const ferry_address cell{segment_, target, cell_of(life_.rank)};
    for (auto burst = 1 + dice() % 4; burst > 0; --burst) {
      const std::int64_t version = ++versions_[target];
      stamps.fill((std::int64_t{life_.number} << 32) + version);
      recorded("write", {{"target", target}, {"version", version}}, [&] {
        const ferry_status put = until_accepted([&] { return ferry_put(cell, stamps.data(), sizeof stamps, nullptr); });
        return done(put) ? until_accepted([&] { return count_write(target); }) : put;
      });
    }
    if (dice() % 3 == 0)
      recorded("flush", {{"target", target}, {"version", versions_[target]}}, [&] { return ferry_flush(target); });
  }
}

void Cells::read_one(int target, int writer) const {
  Cell cell{};
  const Call call("read", {{"target", target}, {"writer", writer}});
  const ferry_status status = ferry_get(&cell, {segment_, target, cell_of(writer)}, sizeof cell, nullptr);
  std::vector counts(cell.counts.begin(), cell.counts.end());
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
  const auto [oldest, newest] = std::ranges::minmax(cell.stamps);
  call.returned(status, {{"oldest", oldest}, {"newest", newest}, {"counts", counts}});
}

void Cells::read(const std::stop_token& stop, unsigned seed) const {
  for (std::mt19937 dice(seed); !stop.stop_requested(); rest(dice, 4'000)) {
    // A newcomer's own cells are where a late write would show.
    const int writer = dice() % 2 == 0 ? life_.rank : static_cast<int>(dice() % ferry_size());
    read_one(targets_[dice() % targets_.size()], writer);
  }
}

void Cells::read_all() const {
  for (const int target : targets_)
    for (int writer = 0; writer < ferry_size(); ++writer) read_one(target, writer);
}

std::int64_t Cells::swap_guard(int target, std::int64_t value) const {
  std::int64_t old = -1;
  ferry_request request{};
  const ferry_address guard{segment_, target, offsetof(Head, guard)};
  recorded("swap", {{"target", target}},
           [&] { return until_accepted([&] { return ferry_swap(guard, FERRY_INT64, value, &old, &request); }); });
  finish(request);
  return old;
}

void Cells::lock(const std::stop_token& stop, unsigned seed) const {
  for (std::mt19937 dice(seed); !stop.stop_requested(); rest(dice, 5'000)) {
    // Mostly the rank's own, so that it often dies with it, and its next process is the next taker.
    const int target = targets_[(dice() % 4 == 0 ? dice() : life_.rank) % targets_.size()];
    const ferry_address mutex{segment_, target, offsetof(Head, mutex)};
    const ferry_status status = recorded("lock", {{"target", target}}, [&] { return ferry_lock(mutex); });
    if (!done(status)) continue;
    // The guard has its holder's id plus one.
    const std::int64_t before = swap_guard(target, life_.id() + 1);
    note("entered", {{"target", target}, {"found", before - 1}, {"taken_over", status == FERRY_ERR_RANKS_FAILED}});
    rest(dice, 20'000);
    note("left", {{"target", target}, {"found", swap_guard(target, 0) - 1}});
    insist("unlock", {{"target", target}}, [&] { return ferry_unlock(mutex); });
  }
}

}  // namespace check::arrivals
