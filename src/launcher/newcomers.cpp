// The supervisor's part in ranks that come back. Once the program has asked for them, every vacant rank of a node that
// has an agent gets a process. That is a newcomer, and is nothing to the job until the log has admitted it.
#include <spdlog/spdlog.h>

#include "inspect/words.h"
#include "launcher/supervisor.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr Duration kUsualReading = 100ms;

}  // namespace

// A process that has exited of its own accord has had its say.
bool Supervisor::lacks_process(const Node& node, Rank rank) const {
  return view_.is_vacant(rank) && !node.rank_starts.is_given_up(rank) &&
         !node.rank_starts.is_put_off(rank, Clock::now()) && !outcome_.survived(rank, view_) && !node.has_quit(rank) &&
         std::ranges::none_of(nodes_, [rank](const Node& any) { return any.has_rank(rank); });
}

void Supervisor::tend_newcomers() {
  if (const std::vector<pid_t> come = entry_watch_.take_arrivals(); !come.empty()) arrival_.adopt_generated_code(come);
  const bool is_open = !ending_ && !warning_ && !is_finished();
  const bool has_heirs = !ending_ && !is_finished() && view_.has_no_rank_left();  // They are warned as ranks are.
  for (const auto& [rank, pid] : newcomers_)
    if (!(is_open || has_heirs) || owners_.at(pid)->lost_at) kill(pid, SIGKILL);
  const bool awaits_disk = is_open && view_.wants_ranks() && !plan_.program.empty() && !fill_vacancies();
  for (const auto& [rank, pid] : newcomers_)
    if (view_.has_no_rank_left()) owners_.at(pid)->rank_starts.give_up(rank);  // A rank has only one heir.
  if (awaits_disk) return;  // The agents must go on expecting those ranks, or their memory would not stay for heirs.
  code_reading_ = {};       // It would be old by the next vacancy.
  for (Node& node : nodes_)
    if (plan_.survive) node.report_ranks(view_);
}

// The job may need this loop while the program's disk hangs. So the loop goes there only once that has just answered.
bool Supervisor::fill_vacancies() {
  std::vector<std::pair<Node*, Rank>> vacancies;
  for (Node& node : nodes_)
    for (const Rank rank : view_.layout().ranks_on(node.id()))
      if (node.has_agent() && !node.lost_at && lacks_process(node, rank)) vacancies.emplace_back(&node, rank);
  if (vacancies.empty()) return true;
  if (!code_reading_.valid()) (code_reading_ = begin_fingerprint_of(plan_.program)).wait_for(kUsualReading);
  if (code_reading_.wait_for(0s) != std::future_status::ready) return false;
  const std::string objection = arrival_.objection_to_program(std::move(code_reading_));
  if (!objection.empty()) {
    inspect::Ranks ranks;
    for (const auto& [node, rank] : vacancies)
      if (node->rank_starts.put_off(rank, Clock::now())) ranks.insert(raw(rank));
    if (!ranks.empty()) spdlog::error("not starting {}: {}", inspect::named("rank", ranks), objection);
    return true;
  }
  add_to_oom_score(-oom_points_);  // Ranks would inherit them.
  for (const auto& [node, rank] : vacancies) start_newcomer(*node, rank);
  add_to_oom_score(oom_points_);
  write_pid_file();
  return true;
}

void Supervisor::start_newcomer(Node& node, Rank rank) try {
  if (!view_.may_come_back(rank)) {
    node.rank_starts.give_up(rank);
    return spdlog::error("not starting {}: its mirrored memory is lost", name_of(rank));
  }
  if (!node.rank_starts.allow(rank, Clock::now()))
    return spdlog::error("{} has been started again {} times in {} minutes, and is given up", name_of(rank),
                         RankStarts::kMostRestarts, RankStarts::kPeriod / 1min);
  newcomers_.emplace(rank, start_rank(node, rank, no_input_));
} catch (const std::system_error& error) {
  node.rank_starts.give_up(rank);
  spdlog::error("{}; the job goes on without {}", error.what(), name_of(rank));
}

void Supervisor::on_admission() {
  inspect::Ranks admitted;
  std::erase_if(newcomers_, [&](const auto& newcomer) {
    return view_.failed_at(newcomer.first) == 0 && admitted.insert(raw(newcomer.first)).second;
  });
  if (admitted.empty()) return;
  has_had_ranks_ = true;
  spdlog::warn("{} {} joined the job", inspect::named("rank", admitted), admitted.size() == 1 ? "has" : "have");
}

}  // namespace ferry
