#include "launcher/roll_call.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/sys/background.h"
#include "launcher/etcd_member.h"

namespace ferry {
namespace {

// And is in touch with a majority, and has every change of members that came before.
bool answers(const EtcdAccess& access) try {
  EtcdClient(access, 0).get("/");
  return true;
} catch (const EtcdError& error) {
  spdlog::debug("{}", error.what());
  return false;
}

// During an election every member fails, and the first to answer after it says nothing of the others. Another election
// may begin at any time. So a member must fail on both sides of an answer from the witness, which never fails.
bool answers_after_all(const EtcdAccess& access, const EtcdAccess& witness) {
  for (const Instant until = Clock::now() + 1s; Clock::now() < until; std::this_thread::sleep_for(100ms)) {
    if (answers(access)) return true;
    if (!answers(witness)) throw EtcdError(EtcdError::Kind::unavailable, "etcd has lost its leader again");
  }
  return answers(access);
}

}  // namespace

EtcdAccess through(EtcdAccess access, const Keeper& keeper) {
  access.urls = {etcd_url(keeper, keeper.port)};
  access.spares = 0;
  return access;
}

RollCall::RollCall(const EtcdAccess& common, const std::vector<Candidate>& candidates) {
  std::map<std::uint32_t, std::shared_future<bool>> calls;
  const auto call = [&](const Keeper& keeper) {
    if (!calls.contains(keeper.machine))
      calls[keeper.machine] = in_background(std::bind_front(answers, through(common, keeper)));
    return calls[keeper.machine];
  };
  for (const Candidate& one : candidates)
    if (one.seat == Seat::member) call(one.keeper);
  const auto witness = std::ranges::find_if(
      candidates, [&](const Candidate& one) { return one.seat == Seat::member && call(one.keeper).get(); });
  if (witness == candidates.end()) throw EtcdError(EtcdError::Kind::unavailable, "no member of etcd answers");
  access = through(common, witness->keeper);
  all = EtcdClient(access, 0).members();

  for (const Candidate& one : candidates) {
    const Member* member = find(one.keeper);
    if (!member) continue;
    const bool should_answer = one.seat != Seat::none && one.is_live && !one.is_leaving;
    if (member->is_learner)
      learner = *member;
    else if (call(one.keeper).get() || (should_answer && answers_after_all(through(common, one.keeper), access)))
      (one.is_leaving ? leaving : sound).push_back(*member);
    else
      (should_answer ? silent : gone).push_back(*member);
  }
}

const RollCall::Member* RollCall::find(const Keeper& keeper) const {
  const auto found = std::ranges::find(all, etcd_url(keeper, keeper.peer_port), &Member::peer_url);
  return found == all.end() ? nullptr : &*found;
}

void RollCall::remove_dead_weight() {
  for (std::size_t voters; (voters = sound.size() + silent.size() + gone.size()) > 3;) {
    const bool outlives_a_crash = sound.size() > voters / 2 + 1;
    std::vector<Member>& from = gone.empty() ? silent : gone;
    if (gone.empty() && (silent.empty() || outlives_a_crash)) return;
    EtcdClient(access, 0).remove_member(from.back().id);
    from.pop_back();
  }
}

}  // namespace ferry
