// What the job's launchers have last said of themselves in the log.
#pragma once

#include <map>

#include "core/view/view.h"

namespace ferry {

// The `status` of a launcher's announcement.
enum class Intent : std::int32_t {
  stays,
  leaves,
  leaves_with_a_vote,  // It runs a member of etcd, and too few of the others answer to go on without it.
  ended,               // The job is over, and its ranks have exited (launcher/farewells.h).
  ended_without_survivors,
};

// Its machine's part in the job's own etcd, as the `too_large` of an announcement.
enum class Seat : std::uint64_t { none, spare, member };

class Roster {
 public:
  explicit Roster(std::uint32_t nodes_per_machine) : nodes_(nodes_per_machine) {}
  // What was sent to an earlier keeper of the log may come again at any time, since that one passes it on too.
  // So may the word of a launcher that has been replaced. Returns whether this is the latest.
  bool on_announcement(const Event& event) {
    Event& latest = latest_[event.machine];
    if (std::pair(event.incarnation, event.epoch) < std::pair(latest.incarnation, latest.epoch)) return false;
    return latest = event, true;
  }

  Intent intent(std::uint32_t machine, std::uint32_t after_moves = 0) const {
    const auto said = latest_.find(machine);
    return said != latest_.end() && said->second.epoch >= after_moves ? Intent{said->second.status} : Intent::stays;
  }
  Seat seat(std::uint32_t machine) const {
    return latest_.contains(machine) ? Seat{latest_.at(machine).too_large} : Seat::none;
  }
  Endpoint endpoint(std::uint32_t machine) const {
    return latest_.contains(machine) ? latest_.at(machine).endpoint : Endpoint{};
  }
  bool is_leaving(std::uint32_t machine) const { return intent(machine) != Intent::stays; }
  bool was_warned(std::uint32_t machine) const { return is_leaving(machine) && !has_ended(machine); }
  bool has_ended(std::uint32_t machine) const {
    return intent(machine) == Intent::ended || intent(machine) == Intent::ended_without_survivors;
  }
  bool stays(std::uint32_t machine, const View& view) const { return !is_leaving(machine) && is_live(machine, view); }
  bool has_anybody_staying(const View& view) const {
    return std::ranges::any_of(latest_, [&](const auto& entry) { return stays(entry.first, view); });
  }
  // Until then, some machine needs an earlier store, to learn from it where the log has gone.
  bool have_all_followed(std::uint32_t moves, const View& view) const {
    return std::ranges::none_of(
        latest_, [&](const auto& entry) { return entry.second.epoch < moves && is_live(entry.first, view); });
  }
  bool is_live(std::uint32_t machine, const View& view) const {
    for (std::uint32_t i = 0; i < nodes_; ++i)
      if (view.is_live(NodeId{machine * nodes_ + i})) return true;
    return false;
  }

 private:
  const std::uint32_t nodes_;
  std::map<std::uint32_t, Event> latest_;  // By machine.
};

}  // namespace ferry
