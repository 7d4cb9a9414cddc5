#include "launcher/earlier_runs.h"

#include <algorithm>
#include <map>
#include <optional>
#include <thread>

#include "net/probe.h"
#include "net/socket.h"
#include "store/log_files.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 10ms;

// Its keepers, and the launchers that could go on in its folder without those. Nothing, if that log cannot be read.
std::optional<std::vector<Endpoint>> servers_of(MeetingPlace& place, const std::string& run) {
  std::vector<Endpoint> servers;
  if (const auto call = place.read_decision(run))
    for (const char* role : {"keepers", "spares"})
      for (const Keeper& one : call->decision.value(role, std::vector<Keeper>()))
        servers.push_back({.address = interface_address(one.address), .port = one.port});

  const LogFiles files(place.path_of(run));
  std::set<std::uint64_t> places;
  if (files.list(places) != 0) return {};
  std::map<std::uint64_t, Endpoint> launchers;
  for (const std::uint64_t start : places) {
    LogBatch batch;
    if (files.read(start, batch) != 0) return {};
    for (const Event& event : batch.events)
      if (event.kind == EventKind::launcher) launchers[event.machine] = event.endpoint;
  }
  for (const auto& [machine, endpoint] : launchers) servers.push_back(endpoint);
  return servers;
}

}  // namespace

// Between machines that are about to share a job, a refusal is not a firewall's.
bool has_run_ended(MeetingPlace& place, const std::string& run, const std::vector<Keeper>& machines,
                   Duration patience) try {
  const auto servers = servers_of(place, run);
  if (!servers) return false;
  std::vector<Probe> calls;
  for (const Endpoint server : *servers) {
    const auto is_host = [&](const Keeper& one) { return one.address == address_text(server.address); };
    const auto has_port = [&](const Keeper& one) { return is_host(one) && one.port == server.port; };
    if (std::ranges::none_of(machines, is_host)) return false;
    if (std::ranges::none_of(machines, has_port)) calls.emplace_back(server);
  }
  for (const Instant until = Clock::now() + patience;
       Clock::now() < until && std::ranges::any_of(calls, &Probe::is_unanswered);)
    std::this_thread::sleep_for(kLookEvery);
  return std::ranges::all_of(calls, &Probe::was_reset);
} catch (const nlohmann::json::exception&) {
  return false;  // It is of another version.
}

}  // namespace ferry
