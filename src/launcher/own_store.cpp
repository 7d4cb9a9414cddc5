#include "launcher/own_store.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "launcher/scratch.h"
#include "net/secret.h"
#include "net/socket.h"
#include "store/certificate.h"
#include "store/folder_place.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

constexpr Duration kLongestElection = 15s;  // With the time that a client takes to find a member that works.
constexpr Duration kLookEvery = 1s;

// A member reserves 125 MB for its logs as it starts, and dies without them.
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

// etcd needs a majority of its members, so fewer than three would outlive no more than the embedded store does. They
// are spread out, because machines with neighbouring numbers tend to share a rack.
std::vector<Keeper> choose_members(const std::vector<Json>& offers) {
  std::vector<Keeper> able, members;
  for (const Json& offer : offers)
    if (offer.get<Keeper>().has_etcd) able.push_back(offer.get<Keeper>());
  const std::size_t count = able.size() >= 5 ? 5 : able.size() >= 3 ? 3 : 0;
  for (std::size_t i = 0; i < count; ++i) members.push_back(able[i * able.size() / count]);
  return members;
}

// A job that ends at the first death has no use for etcd. Nor has one on two machines: neither could tell the other's
// crash from a cut between them, so only one of them may ever go on alone.
Json decide(const Plan& plan, const std::vector<Json>& offers) {
  const bool needs_etcd = plan.survive && plan.machines >= 3 && plan.settings.keepers == "etcd";
  const std::vector<Keeper> members = needs_etcd ? choose_members(offers) : std::vector<Keeper>();
  Json decision = {{"secret", Secret::random_text()}};
  if (members.empty()) {
    const std::string first = names_of({offers.front().get<Keeper>()});
    if (needs_etcd)
      throw Meeting::Refusal(fmt::format(
          "with --survive this job needs etcd, or it would not outlive {}; {}. To run it all the same, set "
          "FERRY_KEEPERS=one",
          first,
          can_use_etcd() ? "install that on three of its machines that have 192 MiB free in /dev/shm, and allow 1.5 "
                           "GiB by ulimit -v, 256 MiB by ulimit -d and 80 MiB by ulimit -f; or use --etcd"
                         : "but this ferry was built without libcurl or OpenSSL"));
    decision["keepers"] = Json::array({offers.front()});
    if (plan.survive)
      spdlog::warn("this job cannot outlive {}, which keeps its log; it could with etcd on three machines", first);
    return decision;
  }
  std::set<std::string> addresses;
  decision["keepers"] = members;
  for (const Json& offer : offers) {
    const auto machine = offer.get<Keeper>();
    if (machine.has_etcd) addresses.insert(machine.address);
    if (machine.has_etcd && !is_among(members, machine.machine)) decision["spares"].push_back(offer);
  }
  const Certificate made = make_certificate({addresses.begin(), addresses.end()});
  decision["certificate"] = made.certificate;
  decision["key"] = made.key;
  spdlog::info("{} run etcd for this job, which can outlive {} of them", names_of(members), members.size() / 2);
  return decision;
}

std::string write_file(const std::string& path, const std::string& contents) {
  if (!(std::ofstream(path) << contents << std::flush)) throw std::runtime_error("cannot write " + path);
  return path;
}

}  // namespace

OwnStore::OwnStore(const Plan& plan, std::uint32_t address, const std::string& scratch, const MeetingTerms& terms)
    : plan_(plan), place_(make_folder_place(*plan.meet_in, plan.job)), meeting_(*place_, terms) {
  if (plan.rejoin) {
    take_up(meeting_.rejoin(), scratch);
    if (!etcd_ && plan.machine == keepers_.front().machine) throw std::runtime_error(kHasGoneWithIt);
    // Its ports are the same as before, since the others call no new ones.
    for (const auto* some : {&keepers_, &spares_})
      for (const Keeper& self : *some)
        if (etcd_ && self.machine == plan.machine && self.address == address_text(address) && can_run_member(scratch))
          membership_.emplace(self, keepers_, *etcd_, scratch, Membership::Arrival::again);
    return;
  }
  Keeper self{plan.machine, host_name(), address_text(address)};
  self.has_etcd = can_run_member(scratch);
  {
    // Held until the last moment, so that nothing else is given these ports.
    const std::uint32_t first = plan.settings.port ? plan.settings.port + plan.nodes : 0;
    const Fd port = listen_tcp({address, first}), peer_port = listen_tcp({address, first ? first + 1 : 0});
    self.port = local_endpoint(port.get()).port;
    self.peer_port = local_endpoint(peer_port.get()).port;
    take_up(meeting_.meet(self, [&](const auto& offers) { return decide(plan, offers); }), scratch);
  }
  is_keeper_ = !etcd_ && is_among(keepers_, plan.machine);
  if (etcd_ && self.has_etcd) membership_.emplace(self, keepers_, *etcd_, scratch, Membership::Arrival::first);
}

// The certificate is copied to this machine, so that a shared folder that hangs does not stop the job.
void OwnStore::take_up(const Json& decision, const std::string& scratch) {
  secret_ = decision.at("secret");
  keepers_ = decision.at("keepers").get<std::vector<Keeper>>();
  moves_ = decision.value("moves", 0);
  if (!decision.contains("certificate")) return;
  scratch_lock_ = make_scratch(scratch);
  const std::string certificate = write_file(scratch + "/certificate.pem", decision.at("certificate"));
  etcd_ = EtcdAccess{.ca_file = certificate,
                     .cert_file = certificate,
                     .key_file = write_file(scratch + "/key.pem", decision.at("key"))};
  spares_ = decision.value("spares", std::vector<Keeper>());
  etcd_->spares = spares_.size();
  for (const auto& some : {keepers_, spares_})
    for (const Keeper& keeper : some) etcd_->urls.push_back(etcd_url(keeper, keeper.port));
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

// The kernel of a paused process still accepts.
OwnStore::Fate OwnStore::fate_of_keepers(const Roster& roster) {
  const std::optional<Keeper> sole = etcd_ && membership_ ? membership_->sole_keeper() : std::nullopt;
  const std::size_t all = std::max(calls_to_keepers_.size(), sole ? 1 : keepers_.size());
  const std::size_t accepted = std::ranges::count_if(calls_to_keepers_, &Probe::was_accepted);
  const std::size_t possible = calls_to_keepers_.size() - std::ranges::count_if(calls_to_keepers_, &Probe::was_reset);
  fate_ = accepted > all / 2 ? Fate::paused : possible > all / 2 ? Fate::unreachable : Fate::dead;
  calls_to_keepers_.clear();
  for (const auto* some : {&keepers_, &spares_})
    for (const Keeper& one : *some)
      if (sole ? one.machine == sole->machine : !etcd_ || roster.seat(one.machine) == Seat::member)
        calls_to_keepers_.emplace_back(Endpoint{interface_address(one.address), one.port});
  return fate_;
}

std::optional<Endpoint> OwnStore::look_for_later_keeper() {
  if (!look_.valid() && Clock::now() - looked_at_ >= kLookEvery) {
    looked_at_ = Clock::now();
    look_ = std::async(std::launch::async, &Meeting::decision, &meeting_);
  }
  if (!look_.valid() || look_.wait_for(0s) != std::future_status::ready) return {};
  const Json decision = look_.get();
  if (decision.is_null() || decision.value("moves", 0u) <= std::max(moves_, moves_found_)) return {};
  moves_found_ = decision.at("moves");
  const auto keeper = decision.at("keepers").front().get<Keeper>();
  return Endpoint{interface_address(keeper.address), keeper.port};
}

std::vector<Candidate> OwnStore::candidates(const Roster& roster, const View& view) const {
  std::vector<Candidate> all;
  for (const auto* some : {&keepers_, &spares_})
    for (const Keeper& one : *some)
      all.push_back({one, roster.seat(one.machine), roster.is_leaving(one.machine), roster.is_live(one.machine, view),
                     roster.endpoint(one.machine)});
  return all;
}

// Two members would need both their machines, and the embedded store needs only one. A keeper announces the move to it
// only after it has noted that in the folder, so its successor's note comes later.
bool OwnStore::should_move(const Roster& roster, const View& view) const {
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

void OwnStore::on_move(const Event& move) {
  const std::string address = address_text(move.endpoint.address);
  keepers_ = {
      {.machine = std::uint32_t(move.machine), .host = address, .address = address, .port = move.endpoint.port}};
  spares_.clear();
  etcd_.reset();
  moves_ = move.epoch;
  moves_found_ = 0;  // The log is now followed to that keeper, which may have gone too.
  is_keeper_ = move.machine == plan_.machine;
  if (!is_keeper_) return;
  spdlog::warn("from now on this job cannot outlive {}, which has taken over its log", names_of(keepers_));
  const Json decision = {{"secret", secret_}, {"keepers", keepers_}, {"moves", moves_}};
  note_ = std::async(std::launch::async, [this, decision] {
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

void OwnStore::tend_etcd(const Roster& roster, const View& view, bool may_retire) {
  if (etcd_ && membership_ && view.started() && !view.over() && !should_move(roster, view))
    membership_->tend(candidates(roster, view), may_retire);
}

void OwnStore::close(const View& view, const Roster& roster, bool has_job_ended) {
  meeting_.leave();
  if (!is_kept_here() || !has_job_ended) return;
  if (note_.valid()) note_.wait();
  // A machine that has said its last word waits for that of the others, and may be cut off meanwhile.
  meeting_.see_off([&](std::uint32_t machine) { return roster.has_ended(machine); }, plan_.settings.expel);
  meeting_.see_off([&](std::uint32_t machine) {
    for (std::uint32_t i = 0; i < plan_.nodes; ++i)
      if (view.node(NodeId{machine * plan_.nodes + i}).state != NodeState::failed) return true;
    return false;
  });
  meeting_.remove();
}

}  // namespace ferry
