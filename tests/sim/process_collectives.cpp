// A rank's collectives, and the allocation of segments through them.
#include "memory/ops/collective_call.h"
#include "sim/process.h"

namespace ferry::sim {
namespace {

using Values = std::array<RankSet, 2>;

struct Given {
  Parcel parcel;
  Values values;
};

// Nothing, unless each is where its rank has put it, and has come once.
Values join(Bytes parcels) {
  Values all{};
  for (const auto& [parcel, values] : load_all<Given>(parcels)) {
    if (values[0] != set_of(Rank(parcel.offset / sizeof values)) || (all[0] & values[0]) != 0) return {};
    all = {all[0] | values[0], all[1] | values[1]};
  }
  return all;
}

}  // namespace

// Ors together who is present, and who holds a part of the segment being allocated. With Combine::join, as in a
// broadcast or an allgather, the rank does that itself.
Task Process::agree(RankSet team, RankSet holders, std::uint32_t refusal, std::size_t padding, Combine combine) {
  co_await fence();
  std::vector<RankRun> runs;
  for (std::uint32_t member = 0; member < kMostRanks; ++member)
    if (team & set_of(Rank{member})) runs.push_back({member, 1});
  const std::size_t round = ++rounds_entered[team];
  if (team == everybody_) rounds_of_era_.clear();
  const std::uint64_t era = rounds_entered[everybody_] + 1;
  CollectiveCall call{.tally = {.signature = round, .combine = combine, .type = FERRY_INT64, .refusal = refusal},
                      .team = team,
                      .runs = std::uint32_t(runs.size()),
                      .length = sizeof(Given)};
  const auto reported = outcomes[team].empty() ? std::nullopt : std::optional(outcomes[team].back().failures);
  call.tally.set_reported(reported, admission, team == everybody_);
  const Values values{set_of(rank), holders};
  const Given given{{std::uint32_t(raw(rank) * sizeof values), sizeof values}, values};
  const bool joins = combine == Combine::join;
  if (joins) padding += runs.size() * sizeof given;
  const std::size_t values_at = sizeof call + runs.size() * sizeof(RankRun);

  Slot& slot = prepare(ShardId{}, {.bytes = std::uint32_t(values_at + sizeof values + padding)});
  std::byte* const payload = memory_.at(slot.op->payload);
  std::memcpy(payload, &call, sizeof call);
  std::memcpy(payload + sizeof call, runs.data(), runs.size() * sizeof(RankRun));
  std::ranges::copy(joins ? Bytes(bytes_of(given)) : Bytes(bytes_of(values)), payload + values_at);
  world_.trace("rank {} enters round {} of team {:x}", raw(rank), round, team);
  const bool pushed = memory_.header().inboxes[NodeHeader::kConductor].ops.push(*slot.op, memory_.place_of(slot.op));
  world_.require(pushed, "an inbox is closed");
  agent_.conductor.ring();
  in_collective_ = true;
  co_await fence();
  in_collective_ = false;

  const auto answer = load<CollectiveCall>(payload);
  const auto [present, all_holders] =
      joins ? join({payload + values_at, answer.length}) : load<Values>(payload + values_at);
  const Outcome outcome{present,
                        all_holders,
                        answer.tally.refusal,
                        answer.tally.warning,
                        answer.tally.failures,
                        answer.tally.seal(),
                        answer.tally.stamp};
  world_.trace("rank {} leaves round {} of team {:x} with {:x}", raw(rank), round, team, present);
  RankSet missing = 0;
  for (std::uint32_t other = 0; other < memory_.shape().ranks; ++other)
    if (const std::uint32_t at = memory_.entry(Rank{other}).failed_at; at != 0 && at <= outcome.failures)
      missing |= set_of(Rank{other}) & team;
  const bool ranks_return = agent_.around.config.ranks_return;  // Then Returns judges the whole job's warnings.
  if (!ranks_return) reported_ |= missing;

  const RankSet before = outcomes[team].empty() ? team : outcomes[team].back().present;
  const bool closes = answer.tally.closes;
  world_.require(!closes || memory_.shape().kept_teams < NodeShape{}.kept_teams, "a series was closed needlessly");
  world_.require(!closes || (team != everybody_ && rounds_of_era_[team] == 0), "a series was closed too late");
  const std::uint64_t number = team == everybody_ ? round
                               : closes           ? std::uint64_t{1} << 63 | answer.tally.stamp
                                                  : (era << 32) + ++rounds_of_era_[team];
  world_.require(outcomes[team].empty() || outcomes[team].back().stamp < outcome.stamp, "a stamp came twice");
  world_.require(answer.round == number && answer.tally.signature == round, "rank {} is in the wrong round", raw(rank));
  world_.require((present & reported_) == 0 || team != everybody_ || ranks_return,
                 "a failed rank took part in a collective");
  world_.require((team & ~present) == missing, "rank {} was not told who is missing", raw(rank));
  world_.require(int(answer.tally.survivors) == std::popcount(present), "survivors were miscounted");
  const bool warns = outcome.warning == FERRY_ERR_RANKS_FAILED;
  const bool has_shrunk = !outcomes[team].empty() && (before & ~present) != 0;
  world_.require(!ranks_return ? warns == (present != before)
                 : warns       ? team == everybody_ || missing != 0
                               : !has_shrunk,
                 "rank {} got warning {} as {:x} became {:x}", raw(rank), outcome.warning, before, present);
  outcomes[team].push_back(outcome);
  on_outcome(team, outcome);
}

Task Process::manage(Segment segment, Verb verb, ferry_status& status) {
  const bool reserves = verb == Verb::reserve;
  const std::uint64_t bytes = segment.bytes() + segment.extra;
  co_await fence();
  Slot& slot = prepare(segment.part(rank).shard, {.segment = segment.id,
                                                  .offset = verb == Verb::define ? bytes : 0,
                                                  .bytes = reserves ? std::uint32_t(bytes) : 0,
                                                  .verb = verb,
                                                  .flags = std::uint8_t(model_.exact_sums ? Action::exact : 0),
                                                  .quantum_exponent = -1074});
  relay(slot);
  co_await fence();
  status = slot.op->result.status == FERRY_ERR_UNPROTECTED ? FERRY_OK : ferry_status(slot.op->result.status);
}

Task Process::allocate(Segment segment) {
  ferry_status status;
  co_await manage(segment, Verb::define, status);
  if (status == FERRY_OK) co_await manage(segment, Verb::reserve, status);
  co_await agree(everybody_, status == FERRY_OK ? set_of(rank) : 0, status == FERRY_ERR_LOST ? FERRY_OK : status);
  const Outcome outcome = outcomes[everybody_].back();
  if (outcome.refusal == FERRY_OK)
    allocations_[segment.id] = {segment, outcome.holders};
  else
    co_await manage(segment, Verb::drop, status);
}

// The parts of failed ranks stay behind, until their slot is defined again or for ever.
Task Process::release(Segment segment) {
  co_await agree(everybody_, 0, FERRY_OK);
  allocations_.erase(segment.id);
  ferry_status status;
  co_await manage(segment, Verb::drop, status);
}

}  // namespace ferry::sim
