#include "launcher/farewells.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "net/socket.h"

namespace ferry {
namespace {

constexpr Duration kCallEvery = 1s;

// A launcher greets every caller, unless it is paused.
bool was_greeted(const Fd& socket) {
  char byte;
  return recv(socket.get(), &byte, 1, MSG_DONTWAIT) == 1;
}

}  // namespace

void Farewells::on_event(const Event& event) {
  endpoints_[event.machine] = event.endpoint;
  const Intent intent{event.status};
  if (intent != Intent::ended && intent != Intent::ended_without_survivors) return;
  said_.try_emplace(event.machine, intent);
  awaited_.erase(event.machine);
}

void Farewells::expect(const View& view) {
  is_expecting_ = true;
  bool has_survivors = false;
  for (std::uint32_t rank = 0; rank < plan_.all_ranks(); ++rank) has_survivors |= view.failed_at(Rank{rank}) == 0;
  for (std::uint32_t rank = 0; rank < plan_.all_ranks(); ++rank) {
    const std::uint32_t machine = plan_.machine_of(Rank{rank});
    const bool counts = !plan_.survive || view.failed_at(Rank{rank}) == 0;
    if ((counts || !has_survivors) && machine != plan_.machine && is_missing(machine))
      awaited_[machine].counts |= counts;
  }
}

// While one machine answers, the wait goes on anyway. So those after it are not called.
void Farewells::call_the_awaited() {
  if (Clock::now() < call_at_) return;
  call_at_ = Clock::now() + kCallEvery;
  for (auto next = awaited_.begin(); next != awaited_.end();) {
    auto& [machine, call] = *next;
    if (call.socket && was_greeted(call.socket)) call.unanswered = 0;
    if (!call.counts && call.unanswered > 0 && !is_established(call.socket.get())) {
      next = awaited_.erase(next);
      continue;
    }
    if (call.unanswered > 1 + plan_.settings.expel / kCallEvery) {
      spdlog::warn("machine {} has fallen silent, and has not said how its ranks ended", machine);
      next = awaited_.erase(next);
      continue;
    }
    call.socket = dial_tcp(endpoints_[machine]);
    if (call.unanswered++ == 0 && call.counts) return;
    ++next;
  }
}

bool Farewells::are_complete() const {
  return std::ranges::none_of(awaited_, [](const auto& entry) { return entry.second.counts; });
}

bool Farewells::has_survivors(std::uint32_t machine) const {
  return said_.contains(machine) && said_.at(machine) == Intent::ended;
}

bool Farewells::may_have_survivors(std::uint32_t machine) const {
  return said_.contains(machine) ? has_survivors(machine) : !is_expecting_;
}

}  // namespace ferry
