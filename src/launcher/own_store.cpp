#include "launcher/own_store.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/sys/background.h"
#include "base/sys/files.h"
#include "launcher/earlier_runs.h"
#include "launcher/keeper_calls.h"
#include "launcher/scratch.h"
#include "launcher/zoning.h"
#include "net/secret.h"
#include "net/socket.h"
#include "store/certificate.h"
#include "store/folder_log.h"
#include "store/folder_place.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

constexpr Duration kLongestElection = 15s;  // With the time that a client takes to find a member that works.
constexpr Duration kLookEvery = 1s;
constexpr Duration kLongestStepIn = 10s;  // Repairs wait so long for a spare, and the log then moves instead.
constexpr int kLeasesToMove = 5;          // For a folder that is slow, and not served by the machine that has failed.

// A member takes 140 MB for its logs and its database as it starts, and dies without the former.
bool can_run_member(const std::filesystem::path& scratch) {
  return can_use_etcd() && !find_etcd().empty() && do_limits_allow_a_member() &&
         std::filesystem::space(scratch.parent_path()).available >= 192 * MiB;
}

std::string names_of(const std::vector<Keeper>& keepers) {
  std::vector<std::string> names;
  for (const Keeper& keeper : keepers) names.push_back(fmt::format("{} ({})", keeper.machine, keeper.host));
  return fmt::format("machine{} {}", names.size() > 1 ? "s" : "", fmt::join(names, ", "));
}

bool is_among(const std::vector<Keeper>& keepers, std::uint32_t machine) {
  return std::ranges::count(keepers, machine, &Keeper::machine) > 0;
}

// A job that ends at the first death has no use for etcd, nor for a log in its folder.
Json decide(const Plan& plan, const std::vector<Json>& offers, const std::string& folder) {
  const bool outlives_keeper = plan.survive && plan.machines > 1 && plan.settings.keepers == "etcd";
  const bool uses_folder = outlives_keeper && can_keep_log_in(folder);
  const auto all = Json(offers).get<std::vector<Keeper>>();
  std::vector<Keeper> able = all;
  std::erase_if(able, [&](const Keeper& one) { return !outlives_keeper || !one.has_etcd; });
  std::vector<Keeper> members = choose_members(able);
  // The folder outlives any zone, and decides between two.
  if (uses_folder && are_in_several_zones(all) && !outlive_any_zone(members)) members.clear();
  Json decision = {{"secret", Secret::random_text()}, {"uses_folder", uses_folder}};
  if (members.empty()) {
    const std::string first = names_of({offers.front().get<Keeper>()});
    if (outlives_keeper && !uses_folder)
      throw Meeting::Refusal(fmt::format(
          "with --survive this job would not outlive {}: its log cannot be kept in {} (--meet-in), which must have "
          "room and allow hard links, and fewer than three machines can run etcd. To run it all the same, set "
          "FERRY_KEEPERS=one",
          first, *plan.meet_in));
    decision["keepers"] = Json::array({offers.front()});
    if (uses_folder)
      spdlog::info("{} keeps the log of this job, in {}", first, *plan.meet_in);
    else if (plan.survive)
      spdlog::warn("this job cannot outlive {}, which keeps its log", first);
    return decision;
  }
  std::set<std::string> addresses;
  decision["keepers"] = members;
  for (const Keeper& machine : able) {
    addresses.insert(machine.address);
    if (!is_among(members, machine.machine)) decision["spares"].push_back(machine);
  }
  const Certificate made = make_certificate({addresses.begin(), addresses.end()});
  decision["certificate"] = made.certificate;
  decision["key"] = made.key;
  spdlog::info("{} run etcd for this job, which can outlive {} of them", names_of(members), members.size() / 2);
  return decision;
}

Fd write_file(const std::string& path, const std::string& contents) {
  if (!(std::ofstream(path) << contents << std::flush)) throw std::runtime_error("cannot write " + path);
  return Fd(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot read " + path));
}

// It still leads to the file when that has been removed.
std::string path_to(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

bool is_removed(const Fd& file) {
  struct stat status;
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

OwnStore::OwnStore(const Plan& plan, std::uint32_t address, const std::string& scratch, const MeetingTerms& terms)
    : plan_(plan), place_(make_folder_place(*plan.meet_in, plan.job)), meeting_(*place_, terms) {
  if (plan.rejoin) {
    take_up(meeting_.rejoin(), scratch);
    const std::vector<Keeper> answering = keepers_that_answer(keepers_, spares_, plan.settings.lease / 4);
    has_missed_move_ = (etcd_ || answering.empty()) && uses_folder_ && has_log(log_folder());
    if (has_missed_move_) etcd_.reset();
    for (std::size_t i = 0; etcd_ && i < answering.size(); ++i) {  // To its clients, the others are spares.
      std::swap(etcd_->urls[i], *std::ranges::find(etcd_->urls, etcd_url(answering[i], answering[i].port)));
      etcd_->spares = etcd_->urls.size() - i - 1;
    }
    if (was_keeper() && !uses_folder_) throw std::runtime_error(kHasGoneWithIt);
    // Its ports are the same as before, since the others call no new ones.
    for (const auto* some : {&keepers_, &spares_})
      for (const Keeper& self : *some)
        if (etcd_ && self.machine == plan.machine && self.address == address_text(address) && can_run_member(scratch))
          membership_.emplace(self, keepers_, *etcd_, scratch, Membership::Arrival::again);
    return;
  }
  Keeper self{plan.machine, host_name(), address_text(address)};
  self.has_etcd = can_run_member(scratch);
  self.zone = plan.zone;
  {
    // Held until the last moment, so that nothing else is given these ports.
    const std::uint32_t first = plan.settings.port ? plan.settings.port + plan.nodes : 0;
    port_ = listen_tcp({address, first});
    const Fd peer_port = listen_tcp({address, first ? first + 1 : 0});
    self.port = local_endpoint(port_.get()).port;
    self.peer_port = local_endpoint(peer_port.get()).port;
    const auto decides = [&](const auto& offers) { return decide(plan, offers, place_->path_of(meeting_.run())); };
    const auto has_ended = [&](const std::string& run, const std::vector<Json>& offers) {
      return has_run_ended(*place_, run, Json(offers).get<std::vector<Keeper>>(), plan.settings.lease);
    };
    take_up(meeting_.meet(self, decides, has_ended), scratch);
  }
  is_keeper_ = !etcd_ && is_among(keepers_, plan.machine);
  if (!is_keeper_) port_ = {};
  if (etcd_ && self.has_etcd) membership_.emplace(self, keepers_, *etcd_, scratch, Membership::Arrival::first);
}

// The certificate is copied to this machine, so that a shared folder that hangs does not stop the job.
void OwnStore::take_up(const Json& decision, const std::string& scratch) {
  call_ = place_->read_decision(meeting_.run());
  secret_ = decision.at("secret");
  keepers_ = decision.at("keepers").get<std::vector<Keeper>>();
  moves_ = decision.value("moves", 0);
  uses_folder_ = decision.at("uses_folder");
  if (!decision.contains("certificate")) return;
  scratch_lock_ = make_scratch(scratch);
  certificate_ = write_file(scratch + kCertificateFile, decision.at("certificate"));
  key_ = write_file(scratch + kKeyFile, decision.at("key"));
  etcd_ = EtcdAccess{.ca_file = path_to(certificate_), .cert_file = path_to(certificate_), .key_file = path_to(key_)};
  spares_ = decision.value("spares", std::vector<Keeper>());
  etcd_->spares = spares_.size();
  for (const auto& some : {keepers_, spares_})
    for (const Keeper& keeper : some) etcd_->urls.push_back(etcd_url(keeper, keeper.port));
}

void OwnStore::make_folder() {
  find_folder();
  mkdir(log_folder().c_str(), S_IRWXU);
  put_call_back();
}

void OwnStore::put_call_back() try {
  std::unique_lock lock(call_mutex_);
  const std::optional<MeetingPlace::Call> call = call_;
  lock.unlock();
  if (call && meeting_.decision().is_null()) place_->write_call(*call);
} catch (const std::runtime_error& error) {
  spdlog::debug("{}", error.what());
}

// Machines that arrive need the run's files. The end of the job removes them too, so they are put back only if it has
// run on since they were missed.
void OwnStore::tend_folder(Instant ran_at) {
  if (missed_at_.valid() && missed_at_.wait_for(0s) == std::future_status::ready) lacked_run_at_ = missed_at_.get();
  if (seat() != Seat::member || missed_at_.valid() || Clock::now() - folder_tended_at_ < kLookEvery) return;
  const bool is_missing = lacked_run_at_ != kNever;
  if (is_missing && ran_at < lacked_run_at_) return;
  folder_tended_at_ = Clock::now();
  missed_at_ = in_background([this, is_missing] {
    is_missing ? make_folder() : find_folder();
    return meeting_.decision().is_null() ? Clock::now() : kNever;
  });
}

Endpoint OwnStore::embedded() const { return {interface_address(keepers_.front().address), keepers_.front().port}; }

Duration OwnStore::silence_limit(Fate fate) const {
  const int expels = fate == Fate::dead ? kExpelsInDoubt : kExpelsForLastCopies;
  return expels * plan_.settings.expel + (etcd_ ? kLongestElection : 0s);
}

std::string OwnStore::loss() const {
  return fmt::format("the job's log is kept by {}{}{}, and has been out of reach for {:g} s; this machine cannot go on",
                     etcd_ ? "a majority of " : "", names_of(keepers_), spares_.empty() ? "" : " or their successors",
                     silence_limit(fate_) / 1.0s);
}

std::vector<Keeper> OwnStore::keepers(const Roster& roster) const {
  std::vector<Keeper> all;
  for (const auto* some : {&keepers_, &spares_})
    for (const Keeper& one : *some)
      if (!etcd_ || roster.seat(one.machine) == Seat::member) all.push_back(one);
  return all;
}

// The kernel of a paused process still accepts. A firewall can forge a reset, but it cannot close a tether, or speak
// for a launcher that has outlived its member.
OwnStore::Fate OwnStore::fate_of_keepers(const Roster& roster, const LauncherTethers& tethers) {
  const std::size_t all = std::max(calls_to_keepers_.size(), keepers_.size());
  std::size_t accepted = 0, possible = 0;
  for (const auto& [machine, call] : calls_to_keepers_) {
    accepted += call.was_accepted();
    possible += !call.was_reset() || (tethers.holds(machine) && !ended_members_.contains(machine));
  }
  fate_ = accepted > all / 2 ? Fate::paused : possible > all / 2 ? Fate::unreachable : Fate::dead;
  calls_to_keepers_.clear();
  for (const Keeper& one : keepers(roster))
    calls_to_keepers_.emplace(one.machine, Endpoint{interface_address(one.address), one.port});
  return fate_;
}

OwnStore::Sight OwnStore::look_in_folder(bool has_member_ended) const {
  find_folder();
  const std::string folder = place_->path_of(meeting_.run()), mark = ".ended-";
  const std::string own_mark = fmt::format("{}/{}{}", folder, mark, plan_.machine);
  if (has_member_ended)
    Fd(open(own_mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  else
    unlink(own_mark.c_str());  // Of an earlier launcher.
  Sight sight{meeting_.decision(), has_log(folder)};
  for (const std::string& name : list_folder(folder))
    if (name.starts_with(mark)) sight.ended_members.insert(std::atoi(&name[mark.size()]));
  return sight;
}

OwnStore::Clue OwnStore::look_for_log() {
  if (!look_.valid() && Clock::now() - looked_at_ >= kLookEvery) {
    looked_at_ = Clock::now();
    const bool has_member_ended = etcd_ && seat() == Seat::none && !(membership_ && membership_->can_restart_member());
    look_ = in_background(std::bind_front(&OwnStore::look_in_folder, this, has_member_ended));
  }
  if (!look_.valid() || look_.wait_for(0s) != std::future_status::ready) return {};
  const auto [decision, is_in_folder, ended_members] = look_.get();
  ended_members_ = ended_members;
  if (!decision.is_null() && decision.value("moves", 0u) == 0 && !is_in_folder) return {.lacked_log_at = looked_at_};
  if (decision.is_null() || decision.value("moves", 0u) <= std::max(moves_, moves_found_)) return {{}, is_in_folder};
  moves_found_ = decision.at("moves");
  const auto keeper = decision.at("keepers").front().get<Keeper>();
  return {Endpoint{interface_address(keeper.address), keeper.port}, is_in_folder};
}

std::vector<Candidate> OwnStore::candidates(const Roster& roster, const View& view) const {
  std::vector<Candidate> all;
  for (const auto* some : {&keepers_, &spares_})
    for (const Keeper& one : *some)
      all.push_back({one, roster.seat(one.machine), roster.is_leaving(one.machine), roster.is_live(one.machine, view),
                     roster.endpoint(one.machine)});
  for (Candidate& one : all) one.keeper.zone = view.node(NodeId{one.keeper.machine * plan_.nodes}).zone.name();
  return all;
}

// Once a repair has finished, the memory could outlive another crash. So the log moves as soon as the failover begins.
// A member whose files have been removed ends itself within 30 s, and what has removed them may do so on every machine.
bool OwnStore::should_move(const Roster& roster, const View& view) const {
  const bool holds_up_fences = awaited_since_ != kNever || view.is_log_exposed();
  if (!etcd_ || !uses_folder_) return are_keepers_leaving(roster, view);
  return is_folder_safer_ == true &&
         (are_keepers_leaving(roster, view) || holds_up_fences || needs_outsider(roster, view) ||
          (membership_ && (membership_->lacks_slack() || is_removed(key_))));
}

// Only members know when etcd lacks slack, and only a machine with a node takes the log. One crash must leave a machine
// that is both.
bool OwnStore::needs_outsider(const Roster& roster, const View& view) const {
  const auto could_take_log = [](const Candidate& one) { return one.seat == Seat::member && one.is_live; };
  return std::ranges::count_if(candidates(roster, view), could_take_log) < 2;
}

// Two members would need both their machines, and the embedded store needs only one. A keeper announces the move to it
// only after it has noted that in the folder, so its successor's note comes later.
bool OwnStore::are_keepers_leaving(const Roster& roster, const View& view) const {
  if (!etcd_) return roster.intent(keepers_.front().machine, moves_) != Intent::stays;
  std::size_t seats = 0;
  bool is_keeper_leaving = false;
  for (const Candidate& one : candidates(roster, view)) {
    if (roster.intent(one.keeper.machine) == Intent::leaves_with_a_vote) return true;
    is_keeper_leaving |= one.is_leaving && (one.seat == Seat::member || is_among(keepers_, one.keeper.machine));
    // A member outlives its machine's agents, so only a roll call can tell that it has gone.
    seats += (one.seat == Seat::member && !one.is_leaving) || one.stays_as(Seat::spare);
  }
  return is_keeper_leaving && seats < 3;
}

std::optional<Event> OwnStore::vouch(const RepairGate& gate, const Roster& roster, const View& view) {
  if (seat() != Seat::member) return awaited_since_ = kNever, std::nullopt;
  const Instant now = Clock::now();
  if (std::exchange(failovers_, gate.failovers()) != gate.failovers())
    failed_over_at_ = now, awaited_since_ = std::min(awaited_since_, now);
  if (!gate.awaits_word()) awaited_since_ = kNever;
  const bool is_awaited = awaited_since_ != kNever;
  if (!is_awaited && (now - vouched_at_ < kLookEvery || view.over())) return {};

  // A machine that is failed over has been silent for most of a lease, so no new calls are needed as a rule.
  const Instant since = std::max(failed_over_at_ - view.rules().lease / 2, now - kLookEvery);
  const bool is_safe = membership_->has_slack_since(since) && !is_removed(key_);
  const Duration patience = uses_folder_ && is_folder_safer_ != false ? kLeasesToMove * plan_.settings.lease : 0s;
  const bool is_hopeless = doubted_since_ <= now - patience || !roster.has_anybody_staying(view);
  const bool wants_move = membership_->lacks_slack() ||
                          (uses_folder_ && roster.has_anybody_staying(view) && are_keepers_leaving(roster, view));
  const bool is_news = is_safe ? may_end_exposure(roster, view) : !view.is_log_exposed() && wants_move;
  if (!(is_awaited || is_news) || !(is_safe || is_hopeless)) return {};
  awaited_since_ = kNever;
  vouched_at_ = now;
  return Event{
      .kind = EventKind::vouch, .epoch = failovers_, .status = is_safe ? 0 : kLogIsExposed, .machine = plan_.machine};
}

// That is left to the member which has found it, or two that hear different machines would contradict each other for
// ever.
bool OwnStore::may_end_exposure(const Roster& roster, const View& view) const {
  const std::optional<std::uint32_t> finder = view.log_exposed_by();
  return finder && (finder == plan_.machine || !roster.is_live(*finder, view) || roster.seat(*finder) != Seat::member);
}

std::uint32_t OwnStore::votes() const {
  if (!etcd_) return uses_folder_ ? 0 : 1;
  return seat() == Seat::member ? membership_->most_votes() : keepers_.size();
}

void OwnStore::on_move(const Event& move, bool is_keeper) {
  const std::string address = address_text(move.endpoint.address);
  keepers_ = {
      {.machine = std::uint32_t(move.machine), .host = address, .address = address, .port = move.endpoint.port}};
  spares_.clear();
  etcd_.reset();
  moves_ = move.epoch;
  moves_found_ = 0;  // The log is now followed to that keeper, which may have gone too.
  is_keeper_ = is_keeper;
  const Json decision = {{"secret", secret_}, {"keepers", keepers_}, {"moves", moves_}, {"uses_folder", uses_folder_}};
  if (const std::lock_guard lock(call_mutex_); call_) call_->decision = decision;
  spdlog::info("the job's log has moved to {}", names_of(keepers_));  // Its keeper may die before it says so.
  if (!is_keeper_) return;
  if (uses_folder_)
    spdlog::warn("this job now relies on {}, where {} has taken over its log", *plan_.meet_in, names_of(keepers_));
  else
    spdlog::warn("from now on this job cannot outlive {}, which has taken over its log", names_of(keepers_));
  note_ = in_background([this, decision] {
    try {
      meeting_.revise(decision);
    } catch (const std::runtime_error& error) {
      spdlog::warn("no machine can rejoin this job: {}", error.what());
    }
  });
}

std::uint32_t OwnStore::noted_moves() const {
  return moves_ - (note_.valid() && note_.wait_for(0s) != std::future_status::ready);
}

void OwnStore::tend_etcd(const Roster& roster, const View& view, const LauncherTethers& tethers, bool may_retire) {
  if (!etcd_ || !view.started() || view.over()) return;
  doubted_since_ = std::min(doubted_since_, Clock::now());
  const bool is_left = are_keepers_leaving(roster, view);
  if (membership_ && !is_left) membership_->tend(candidates(roster, view), tethers, spans_zones(view), may_retire);
  if (trial_.valid() && trial_.wait_for(0s) == std::future_status::ready) {
    is_folder_safer_ = trial_.get();
    // A member may be late for long before the log must move. That is not held against the folder.
    if (*is_folder_safer_ && !should_move(roster, view)) doubted_since_ = Clock::now();
  }
  const bool is_in_doubt = is_left || view.is_log_exposed() || needs_outsider(roster, view) ||
                           (membership_ && (membership_->lacks_slack() || membership_->may_lack_slack() ||
                                            is_removed(key_) || awaited_since_ < Clock::now() - kLongestStepIn));
  if (!is_in_doubt) doubted_since_ = kNever, is_folder_safer_.reset();
  if (uses_folder_ && is_in_doubt && !trial_.valid() && Clock::now() - tried_at_ >= kLookEvery) {
    tried_at_ = Clock::now();
    trial_ = in_background([this, makes_folder = may_make_folder_] {
      makes_folder ? make_folder() : find_folder();
      return can_still_keep_log_in(log_folder());
    });
  }
}

void OwnStore::restart_member() {
  if (membership_ && membership_->can_restart_member()) member()->restart();
}

void OwnStore::close(const View& view, const Roster& roster, const LauncherTethers& tethers, bool has_job_ended,
                     bool is_in_folder) {
  meeting_.leave();
  if (!(is_kept_here() || is_in_folder) || !has_job_ended) return;
  if (note_.valid()) note_.wait();
  // A machine that has said its last word waits for that of the others, and may be cut off meanwhile.
  meeting_.see_off([&](std::uint32_t machine) { return roster.has_ended(machine); }, plan_.settings.expel);
  // Only a launcher that has outlived a node reports it gone. It may have stayed on, for its member of etcd.
  meeting_.see_off([&](std::uint32_t machine) {
    for (std::uint32_t i = 0; i < plan_.nodes; ++i) {
      const NodeInfo& node = view.node(NodeId{machine * plan_.nodes + i});
      if (node.state != NodeState::failed || (node.gone && tethers.holds(machine))) return true;
    }
    return false;
  });
  meeting_.remove();
}

}  // namespace ferry
