// The launchers of a job that may grow, with the real Approach and Muster. The meeting and the log are models.
#pragma once

#include <deque>

#include "core/arrival/approach.h"
#include "core/arrival/muster.h"
#include "sim/world.h"

namespace ferry::sim {

class Fleet {
 public:
  static constexpr Duration kExpel = 10s;

  struct Place {
    std::map<BadgeId, BadgeHolder> badges;
    std::string open_run;
    std::map<std::string, std::map<std::uint32_t, std::string>> decisions;  // The first launchers, by run.
  };
  enum class Phase : std::uint8_t { seeks, takes, gathers, has_named_run, decides, joins, is_in, has_gone };
  struct Launcher {
    Approach approach;
    Phase phase = Phase::seeks;
    Presence presence = Presence::answers;  // As those on its side find it.
    bool side = false;                      // Of a cut.
    std::string name, run, attended;
    BadgeId badge;
    Approach::Step step;
    std::optional<Muster> muster;
    Instant due;

    [[nodiscard]] bool runs() const { return phase != Phase::has_gone && presence == Presence::answers; }
  };

  Fleet(std::uint64_t seed, std::uint32_t least, std::uint32_t most) : random_(seed), least_(least), most_(most) {}

  Place place;
  bool is_place_down = false;
  std::deque<Launcher> launchers;

  Launcher& arrive() { return launchers.emplace_back(Launcher{Approach({.least = least_, .most = most_})}); }
  void run_for(Duration duration);
  void take_off(Launcher& one);
  [[nodiscard]] std::size_t count(Phase phase) const { return std::ranges::count(launchers, phase, &Launcher::phase); }
  [[nodiscard]] bool has_split() const { return has_split_; }  // Two runs have had members alive at once.
  [[nodiscard]] std::size_t runs_begun() const { return logs_.size(); }
  [[nodiscard]] std::size_t void_claims() const { return void_claims_; }

 private:
  struct Seat {
    std::string name;
    std::optional<Instant> heard_at;  // Once it has joined.
  };
  using Log = std::map<std::uint32_t, Seat>;  // The numbers that are not free.

  void step(Launcher& one);
  void approach(Launcher& one);
  void take(Launcher& one);
  void gather(Launcher& one);
  void decide(Launcher& one);
  void join(Launcher& one);
  void tend(Launcher& one);
  void start_over(Launcher& one);
  void wear_anew(Launcher& one);
  [[nodiscard]] bool has_seat(const Launcher& one) const;
  Look look(const Launcher& from);
  std::set<std::uint32_t> free_numbers(const std::string& run);
  std::string new_name() { return std::to_string(++names_); }

  Random random_;
  std::uint32_t least_, most_;
  Instant now_;
  std::map<std::string, Log> logs_;
  std::size_t names_ = 0, void_claims_ = 0;
  bool has_split_ = false;
};

}  // namespace ferry::sim
