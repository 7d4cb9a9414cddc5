// How a launcher gets into a job that may grow: it gathers with others to begin one, or joins the one that runs.
//
// - A job begins only while no badge names a run. The launcher that decides first names its run on its own badge, and
//   then looks again, so of two that decide at once, at least one stands back.
// - A badge that names a run is removed by its holder, on the word of that run's log (muster.h), on a proof that its
//   holder has ended, or by the operator. Silence removes none.
// - In a job that runs, only the log frees a number, and only a claim in the log gives it.
// - Before that nothing can be lost, so the launchers start over whenever their numbers no longer fit.
#pragma once

#include <map>
#include <optional>

#include "core/arrival/look.h"

namespace ferry {

class Approach {
 public:
  struct Config {
    std::uint32_t least = 1, most = 1;
    std::optional<std::uint32_t> number;  // If the operator has chosen it.
    bool only_joins = false;
  };
  enum class Action : std::uint8_t {
    take,    // Take the first of `choices` that can be had, under a new name. If there is a `run`, then join it.
    gather,  // Keep the badge, and meet the others.
    // These three are done without a badge.
    await_number,
    await_answer,    // Of the launchers of `run`.
    await_decision,  // They answer, and have yet to put it back.
    give_up,         // The job that this launcher came for has ended.
  };
  struct Step {
    Action action = Action::await_number;
    std::vector<BadgeId> choices;
    std::string run;
    std::map<std::uint32_t, std::string> present;  // Those who gather and answer, by number.
    bool may_begin = false;
  };

  explicit Approach(Config config) : config_(config) {}
  // `name` is this launcher's, and `attended` the run that it has called or answered, if any. The caller removes the
  // badges of those who have ended.
  Step on_look(Look look, const std::string& name, const std::string& attended, Instant now);
  void on_failed_look() { quiet_for_ = {}; }

 private:
  void remember(const Look& look, Instant now);
  Step join(const Look& look, const std::string& name, const BadgeHolder& guide);
  [[nodiscard]] Step gather(const Look& look, const std::string& name) const;
  [[nodiscard]] std::vector<std::uint32_t> open_numbers(const Look& look, const std::string& name) const;
  [[nodiscard]] Step take(const Look& look, std::vector<std::uint32_t> numbers, const std::string& run) const;

  Config config_;
  std::optional<Instant> looked_at_;
  Duration quiet_for_{};  // The meeting place has answered, and has shown no job.
  bool has_seen_job_ = false;
  std::map<std::string, Instant> unheard_since_;  // By name.
  std::set<std::uint32_t>
      orphaned_;  // Numbers whose launchers have ended. The log may not know yet, so each gets a try.
};

}  // namespace ferry
