#include "launcher/membership.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/sys/background.h"
#include "launcher/zoning.h"
#include "net/socket.h"
#include "net/tcp_progress.h"

namespace ferry {
namespace {

constexpr Duration kCallEvery = 1s, kPromoteEvery = 200ms, kPulseEvery = 150ms;
constexpr Duration kTurn = 5s;              // A spare waits this long for each that is before it in line.
constexpr Duration kWaitForSpare = 20s;     // A machine that is leaving has not much longer.
constexpr Duration kLongestLearning = 30s;  // After that, a learner is only in the way.
constexpr std::size_t kMostInLine = 3, kMostStarts = 3, kCallsToBeSure = 3;

std::vector<Keeper> staying_as(Seat seat, const std::vector<Candidate>& candidates) {
  std::vector<Keeper> machines;
  for (const Candidate& one : candidates)
    if (one.stays_as(seat)) machines.push_back(one.keeper);
  return machines;
}

}  // namespace

Membership::Membership(const Keeper& self, const std::vector<Keeper>& members, const EtcdAccess& access,
                       const std::string& folder, Arrival arrival)
    : self_(self),
      wanted_(members.size()),
      access_(access),
      folder_(folder),
      watch_(self.machine, access),
      voters_(wanted_),
      may_have_predecessor_(arrival == Arrival::again) {
  become_spare();
  if (arrival == Arrival::again && seat_ == Seat::none)
    spdlog::warn("this machine runs no member of etcd until its ports are free: {} and {}", self.port, self.peer_port);
  if (arrival == Arrival::first && std::ranges::count(members, self.machine, &Keeper::machine) > 0) {
    seat_ = Seat::member;
    std::vector<std::string> peers;
    for (const Keeper& member : members) peers.push_back(etcd_url(member, member.peer_port));
    member_.emplace(self_, peers, EtcdMember::Cluster::fresh, access_, folder_);
  }
}

void Membership::become_spare() try {
  seat_ = Seat::none;
  starts_ = 0;
  is_listed_ = false;
  ports_.clear();
  for (const std::uint32_t port : {self_.port, self_.peer_port})
    ports_.push_back(hold_port({interface_address(self_.address), port}));
  seat_ = Seat::spare;
} catch (const std::system_error&) {
  ports_.clear();
}

Seat Membership::seat() const { return seat_ == Seat::member && !is_running() ? Seat::none : seat_; }

void Membership::tend(std::vector<Candidate> candidates, const LauncherTethers& tethers, bool spans_zones,
                      bool may_retire) {
  if (step_.valid() && step_.wait_for(0s) == std::future_status::ready) take(step_.get());
  if (member_) member_->tend();
  if (seat() == Seat::member) watch_.tend(candidates);
  // If a member answers though its machine's launcher has no seat, it is that of a replaced one, which withdraws it.
  for (Candidate& one : candidates)
    one.is_leaving |= one.seat == Seat::none || (may_retire && one.keeper.machine == self_.machine);
  // Besides the members, only the first few spares call them. Their order depends on who has died.
  std::vector<Keeper> line =
      line_up(staying_as(Seat::member, candidates), staying_as(Seat::spare, candidates), kMostInLine);
  const bool is_in_line = std::ranges::count(line, self_.machine, &Keeper::machine) > 0;
  seat() == Seat::member || is_in_line ? strike_out_the_dead(candidates, tethers) : pulses_.clear();
  const std::vector<Keeper> members = staying_as(Seat::member, candidates);
  line = line_up(members, line, kMostInLine);
  const std::size_t spares = line.size();
  const std::size_t place =
      is_in_line ? std::ranges::find(line, self_.machine, &Keeper::machine) - line.begin() : kMostInLine;
  lacks_slack_ = seat() == Seat::member &&
                 (is_slack_gone(candidates, Lateness::is_nothing) || (spans_zones && needs_a_zone(candidates, line)));
  may_lack_slack_ = seat() == Seat::member && is_slack_gone(candidates, Lateness::is_silence);
  if (step_.valid()) return;
  if (Clock::now() - stepped_at_ < (seat() == Seat::spare && is_listed_ ? kPromoteEvery : kCallEvery)) return;
  if (seat() == Seat::none && may_have_predecessor_) become_spare();  // Until that one has given up the ports.

  const bool is_member_leaving = std::ranges::any_of(
      candidates, [](const Candidate& one) { return one.seat == Seat::member && one.is_leaving && one.is_live; });
  const bool steps_in = seat() == Seat::spare && (is_listed_ || (members.size() < wanted_ && place < kMostInLine));
  const bool withdraws = seat() == Seat::member && may_retire && !is_vote_needed_;
  // Spares and those that leave remove the votes of the dead. If there are neither, the members do.
  const bool is_unaided = seat() == Seat::member && spares == 0 && !is_member_leaving && !members.empty();
  const bool tidies =
      is_unaided && members.front().machine == self_.machine && voters_ > std::max<std::size_t>(members.size(), 3);
  voters_ = std::max(voters_.load(), members.size());
  if (!steps_in && !withdraws && !tidies) {
    streak_ = {};
    return;
  }
  stepped_at_ = Clock::now();
  step_ = in_background([=, this, is_running = is_running()] {
    try {
      RollCall call(access_, candidates);
      const std::string learner = call.learner ? call.learner->id : "";
      if (streak_.calls == 0 || streak_.sound != call.sound.size() || streak_.learner != learner)
        streak_ = {call.sound.size(), learner, 0, Clock::now()};
      ++streak_.calls;
      if (steps_in) return step_in(call, place, is_running);
      if (withdraws) return withdraw(call, spares > 0);
      return tidy(call);
    } catch (const EtcdError& error) {
      spdlog::debug("{}", error.what());
      streak_ = {};  // That etcd has no majority just now says nothing of any member.
      return Next::again;
    }
  });
}

// An accepted call is kept, and knocked on with a byte. The kernel's acknowledgement shows as much as a new call would.
// The launcher takes the bytes for the start of a question, and hangs up after a while.
Membership::Pulse Membership::Pulse::next(Endpoint launcher) && {
  Probe& call = repeat && !probe.was_accepted() ? *repeat : probe;
  if (!call.is_held_open()) return {.probe = Probe(launcher)};
  if (tcp_unacknowledged(call.socket()) > 0) {
    if (Clock::now() - called_at < 2 * kPulseEvery) return std::move(*this);  // A kernel may put it off for 200 ms.
    return {.probe = Probe(launcher), .called_at = called_at, .is_late = true};
  }
  const char knock = 0;
  send(call.socket(), &knock, sizeof knock, MSG_NOSIGNAL);
  return {.probe = std::move(call)};
}

// A call that is not accepted at once is left open for longer, since the link may be slow. It is repeated too, since a
// full link drops some.
void Membership::take_pulses(const std::vector<Candidate>& candidates, const LauncherTethers& tethers) {
  if (Clock::now() - probed_at_ < kPulseEvery) return;
  std::map<std::uint32_t, Pulse> before = std::exchange(pulses_, {});
  for (const Candidate& one : candidates) {
    const std::uint32_t machine = one.keeper.machine;
    if (one.seat != Seat::member || machine == self_.machine) continue;
    const auto last = before.find(machine);
    if (last == before.end() || last->second.was_accepted()) {
      pulses_.emplace(machine,
                      last == before.end() ? Pulse{Probe(one.launcher)} : std::move(last->second).next(one.launcher));
      continue;
    }
    Pulse& pulse = pulses_.emplace(machine, std::move(last->second)).first->second;
    const bool is_unanswered = pulse.probe.is_unanswered();
    pulse.is_late = is_unanswered && (pulse.is_late || pulse.repeat);
    pulse.was_reset |= pulse.probe.was_reset();
    const bool is_missed = Clock::now() - pulse.called_at >= kCallEvery;
    if (pulse.was_reset || is_missed) pulse.was_refused = pulse.was_reset && !tethers.holds(machine);
    if (is_missed) pulse = {Probe(one.launcher), Clock::now(), pulse.misses + 1, pulse.is_late, pulse.was_refused};
    // A call that the launcher's end has broken off shows no reset.
    if (!is_unanswered && !pulse.was_reset && pulse.misses == 0) pulse.probe = Probe(one.launcher);
    if (is_unanswered && pulse.misses == 0) pulse.repeat.emplace(one.launcher);
  }
  probed_at_ = Clock::now();
}

// The log shows a crash only after FERRY_EXPEL. But a launcher whose port is closed has gone, and its member with it.
// One that is only silent keeps its vote until it is expelled: without it, the next crash could end the job.
void Membership::strike_out_the_dead(std::vector<Candidate>& candidates, const LauncherTethers& tethers) {
  take_pulses(candidates, tethers);
  for (Candidate& one : candidates) {
    const auto found = pulses_.find(one.keeper.machine);
    if (one.seat != Seat::member || found == pulses_.end()) continue;
    const Pulse& pulse = found->second;
    const bool is_silent = pulse.misses >= kCallsToBeSure || watch_.is_late(one.keeper.machine);
    if (pulse.was_refused || (is_silent && !one.is_live)) one.seat = Seat::none;
  }
}

// The dead are not counted, since a spare or the others remove their votes. But two members always need each other, and
// a spare takes long to replace one whose calls all have to time out.
bool Membership::is_slack_gone(const std::vector<Candidate>& candidates, Lateness lateness) const {
  const auto is_silent = [&](const auto& entry) {
    const Pulse& pulse = entry.second;
    const bool is_sure = pulse.misses >= kCallsToBeSure || watch_.is_mute(entry.first);
    const bool is_late = pulse.is_late || watch_.is_late(entry.first);
    return (is_sure || (is_late && lateness == Lateness::is_silence)) && !pulse.was_refused;
  };
  std::size_t answering = 0, silent = 0, spares = 0;
  for (const Candidate& one : candidates) {
    spares += one.stays_as(Seat::spare);
    if (one.seat != Seat::member) continue;
    const auto pulse = pulses_.find(one.keeper.machine);
    ++(pulse != pulses_.end() && is_silent(*pulse) ? silent : answering);
  }
  if (silent > 0) return answering == (answering + silent) / 2 + 1;
  return answering == 2 && (spares == 0 || std::ranges::any_of(pulses_, is_silent));
}

bool Membership::has_slack_since(Instant since) const {
  const std::size_t others = std::ranges::count_if(pulses_, [&](const auto& entry) {
    return watch_.has_worked_since(entry.first, since) && !entry.second.was_refused;
  });
  return watch_.has_worked_since(self_.machine, since) && 1 + others > std::max<std::size_t>(voters_, 3) / 2 + 1;
}

bool Membership::needs_a_zone(const std::vector<Candidate>& candidates, const std::vector<Keeper>& line) const {
  std::vector<Keeper> members = staying_as(Seat::member, candidates);
  for (const Keeper& spare : line)
    if (members.size() < wanted_) members.push_back(spare);
  return !outlive_any_zone(members);
}

void Membership::take(Next next) {
  switch (next) {
    case Next::again:
      break;
    case Next::start_learner:
      start_learner();
      break;
    case Next::sit:
      spdlog::info("this machine now runs a member of the job's etcd");
      seat_ = Seat::member;
      break;
    case Next::end:  // A member that has been removed would linger for a second, with clients that hear no news.
      member_.reset();
      seat_ = Seat::none;
      break;
    case Next::stay:
      is_vote_needed_ = true;
      break;
  }
}

void Membership::start_learner() try {
  std::vector<std::string> peers;
  for (const RollCall::Member& member : peers_) peers.push_back(member.peer_url);
  member_.emplace(self_, peers, EtcdMember::Cluster::running, access_, folder_);
} catch (const std::system_error& error) {
  spdlog::warn("this machine cannot run a member of etcd: {}", error.what());
}

// A learner fails to start if the members change meanwhile. So where those that leave need not wait, they go first.
Membership::Next Membership::step_in(RollCall& call, std::size_t place_in_line, bool is_running) {
  const RollCall::Member* self = call.find(self_);
  if (self && may_have_predecessor_) return EtcdClient(call.access, 0).remove_member(self->id), Next::again;
  may_have_predecessor_ = false;
  is_listed_ = self != nullptr;
  if (self && self->is_learner) return go_on_learning(call, *self, is_running);
  if (self) return call.remove_dead_weight(), Next::sit;
  if (starts_ == kMostStarts || is_running || place_in_line >= kMostInLine)
    return starts_ > 0 ? Next::end : Next::again;

  const Duration waited = Clock::now() - streak_.since;
  if (call.sound.size() >= (call.leaving.empty() ? wanted_ : 3)) return Next::again;
  if (call.learner) {
    if (waited > kLongestLearning) EtcdClient(call.access, 0).remove_member(call.learner->id);
  } else if (waited >= kTurn * place_in_line) {
    is_listed_ = true;
    EtcdClient(call.access, 0).add_learner(etcd_url(self_, self_.peer_port));
  }
  return Next::again;
}

Membership::Next Membership::go_on_learning(RollCall& call, const RollCall::Member& learner, bool is_running) {
  if (std::exchange(started_id_, learner.id) != learner.id) {
    ++starts_;
    peers_ = call.all;
    return Next::start_learner;
  }
  EtcdClient etcd(call.access, 0);
  if (is_running)
    etcd.promote_member(learner.id);  // Refused until it has caught up.
  else
    etcd.remove_member(learner.id);
  return Next::again;
}

Membership::Next Membership::tidy(RollCall& call) {
  if (!call.gone.empty()) call.remove_dead_weight();
  voters_ = call.sound.size() + call.leaving.size() + call.silent.size() + call.gone.size();
  return Next::again;
}

void Membership::retire(const RollCall& call, const std::string& heir) const {
  EtcdAccess own = call.access;
  own.urls = {etcd_url(self_, self_.port)};
  EtcdClient(own, 0).retire_member(heir);
}

// Two that answer and one that may only be slow are better than one launcher, since the log never comes back from that.
Membership::Next Membership::withdraw(RollCall& call, bool has_spare) {
  if (!call.find(self_)) return Next::end;
  if ((call.sound.size() < 3 || !call.silent.empty()) && streak_.calls < kCallsToBeSure) return Next::again;
  if (call.sound.size() < 3) {
    if (has_spare && Clock::now() - streak_.since < kWaitForSpare) return Next::again;
    if (call.sound.size() < 2 || call.silent.empty()) return Next::stay;
  }
  call.remove_dead_weight();
  retire(call, call.sound.front().id);
  return Next::end;
}

}  // namespace ferry
