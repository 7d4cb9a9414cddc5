#include "launcher/member_watch.h"

#include <spdlog/spdlog.h>

namespace ferry {
namespace {

constexpr Duration kAskEvery = 400ms;
constexpr std::int64_t kMissesIfLate = 3, kMissesIfBehind = 4s / kAskEvery, kMissesIfMute = 60s / kAskEvery;

}  // namespace

bool MemberWatch::Line::take_answer() try {
  if (!answer.valid() || answer.wait_for(0s) != std::future_status::ready) return false;
  answer.get();
  worked_at = asked_at;
  return true;
} catch (const EtcdError&) {
  return false;
}

void MemberWatch::Line::ask_if_due() try {
  if (answer.valid() || Clock::now() - asked_at < kAskEvery) return;
  asked_at = Clock::now();
  answer = std::async(std::launch::async, &EtcdClient::read_in_large_packets, &client);
} catch (const std::system_error& error) {
  spdlog::debug("no thread to ask a member of etcd: {}", error.what());
}

void MemberWatch::tend(const std::vector<Candidate>& candidates) {
  for (const Candidate& one : candidates) {
    if (one.seat != Seat::member)
      lines_.erase(one.keeper.machine);
    else if (!lines_.contains(one.keeper.machine))
      lines_.try_emplace(one.keeper.machine, through(access_, one.keeper));
  }
  for (auto& [machine, line] : lines_) {
    if (line.take_answer()) {
      for (auto& other : lines_) other.second.misses += machine == own_machine_ || other.first == own_machine_;
      line.misses = 0;
    }
    line.ask_if_due();
  }
}

bool MemberWatch::has_worked_since(std::uint32_t machine, Instant since) const {
  return lines_.contains(machine) && lines_.at(machine).worked_at >= since;
}

std::int64_t MemberWatch::misses_of(std::uint32_t machine) const {
  return lines_.contains(machine) ? lines_.at(machine).misses : 0;
}

bool MemberWatch::is_late(std::uint32_t machine) const { return misses_of(machine) >= kMissesIfLate; }

bool MemberWatch::is_mute(std::uint32_t machine) const { return misses_of(machine) >= kMissesIfMute; }

bool MemberWatch::is_own_member_behind() const {
  return lines_.size() > 1 && misses_of(own_machine_) >= kMissesIfBehind * (std::ssize(lines_) - 1);
}

}  // namespace ferry
