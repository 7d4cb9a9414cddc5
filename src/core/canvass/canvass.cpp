#include "core/canvass/canvass.h"

#include <algorithm>
#include <utility>

#include "base/debug/plant.h"
#include "core/view/moves_nothing.h"

namespace ferry {
namespace {

using Kind = Canvass::Note::Kind;

constexpr std::size_t kSmallJob = 8, kDeputies = 3;  // Machines.
constexpr std::uint32_t kWithdrawals = 10;           // Some may be lost.
constexpr Duration kLongestRound = 100ms;
constexpr Duration kLongestListening = 1s;  // With a long lease too, a store that often hangs up must be used.

}  // namespace

Canvass::Canvass(const Terms& terms)
    : terms_(terms),
      view_(terms.node_of),
      peers_(view_.layout().nodes() / terms.nodes_per_machine),
      given_up_(view_.layout().nodes()),
      round_(terms.first_round) {
  peers_[terms.machine].endpoint = terms.endpoint;
}

void Canvass::on_contact(Duration absence) {
  if (absence < terms_.lease / 2 || planted(Bug::trust_after_absence)) return;
  if (absence != Duration::max()) absence_ = std::max(absence_, absence);
  doubt();
}

void Canvass::on_events(std::span<const Event> events) {
  for (const Event& event : events) {
    const bool was_asked = is_asked();
    const bool is_effective = view_.apply(event);
    is_aborted_ |= is_effective && event.kind == EventKind::abort;
    if (is_effective && event.kind == EventKind::join) given_up_[raw(event.author)] = false;
    if (is_effective && event.kind == EventKind::launcher && peers_.at(event.machine).endpoint != event.endpoint) {
      introductions_.on_replacement(std::exchange(peers_[event.machine], {event.endpoint}).endpoint);
      if (!is_self(event.machine)) introductions_.on_launcher(event.endpoint);
    }
    if (is_effective && event.kind == EventKind::expel)
      introductions_.on_expulsion(peers_[raw(event.subject) / terms_.nodes_per_machine].endpoint);
    may_hold_copies_ |= was_asked && !moves_nothing(event.kind);
    digests_.push_back(extended(digests_.back(), {&event, 1}));
    withheld_.push_back(event);
    if (!was_asked || !is_asked()) introductions_.arrive_at(length());
  }
  for (const auto& [machine, claim] : std::exchange(ahead_, {})) hear(machine, claim);
}

void Canvass::on_comparison(bool has_lost) {
  if (!std::exchange(has_lost_, has_lost) && has_lost) doubt();
  is_removed_ = false;
}

void Canvass::on_removal(bool was_emptied) {
  was_emptied_ = was_emptied;
  has_lost_ = true;
  if (!std::exchange(is_removed_, true)) doubt();
}

// Deputies get their lease and half as much again. Then this machine asks for itself.
// The silent do not get a whole new lease, or a store that keeps hanging up would never be used.
void Canvass::doubt() {
  const Duration lease = terms_.lease;
  const std::vector<std::uint32_t> all = members();
  const bool has_deputies = !has_lost_ && all.size() > kSmallJob && terms_.machine > all[kDeputies - 1];
  const Duration most = has_deputies ? 5 * lease / 2 : lease;
  own_ = begin(own_ ? std::clamp(own_->left, lease / 4, most) : most, {});
  next_round_ = {};
}

// Nobody knows where to tell a launcher that has read nothing yet.
Canvass::Inquiry Canvass::begin(Duration time, const Note& request) const {
  const bool listens = length() > 0 && !planted(Bug::trust_without_listening);
  const Duration listening = listens ? std::min(terms_.lease / 4, kLongestListening) : Duration{};
  return {round_ + 1, time, time - listening, std::min(time, terms_.lease) - terms_.lease / 4, request};
}

void Canvass::on_note(const Note& note) {
  if (note.machine >= peers_.size() || std::ranges::count(withdrawn_, note.from) > 0) return;
  if (note.kind == Kind::question) {
    const Claim shortest = differs(note.claim.acted()) ? note.claim.acted() : note.claim;
    send(Kind::answer, note.from, note.round, differs(shortest) ? shortest.length : length());
  }
  if (note.kind == Kind::withdrawal) {
    withdrawn_.push_back(note.from);
    const bool has_successor = is_member(note.machine) && peers_[note.machine].endpoint != note.from;
    if (!has_successor && ahead_.erase(note.machine) > 0) hear(note.machine, note.claim);
  }
  if (note.kind == Kind::request) for_others_.insert_or_assign(note.machine, begin(terms_.lease, note));
  if (note.kind == Kind::nod) return introductions_.on_nod(note.from, note.claim.length);
  if (note.kind == Kind::introduction)
    return length() < note.round ? hear(note.machine, note.claim) : send(Kind::nod, note.from, 0, length());

  Peer& peer = peers_[note.machine];
  if (note.from != peer.endpoint) return;
  peer.is_silent = false;
  std::fill_n(given_up_.begin() + std::ptrdiff_t(note.machine) * terms_.nodes_per_machine, terms_.nodes_per_machine,
              false);
  if (!is_member(note.machine)) return;  // What an expelled machine believes must not stop the others.
  // That others have the store while this launcher lacks it is no sign of a loss.
  if (note.kind == Kind::answer && note.round == vigil_.round && note.claim.length > length()) return;
  hear(note.machine, note.claim);
  if (note.kind == Kind::withdrawal) peer = {.endpoint = note.from, .answered = UINT64_MAX};  // It learns no more.
  if (note.round > round_ || differs(note.claim)) return;
  if (note.kind == Kind::answer && note.round >= peer.answered)
    peer.answered = note.round, peer.was_present = note.was_present != 0;
  if (note.kind == Kind::verdict && own_ && note.round == own_->round && !has_lost_) own_.reset();
}

void Canvass::hear(std::uint32_t machine, const Claim& claim) {
  if (differs(claim) && !planted(Bug::go_on_with_other_history)) {
    if (claim.length > acted_length()) withdrawals_ = withdrawals_.value_or(0);
    has_forked_ |= claim.acted_length <= acted_length() && differs(claim.acted());
  }
  if (claim.length > length() && claim.length > ahead_[machine].length) ahead_[machine] = claim;
}

void Canvass::on_refusal(const Note& sent) {
  for (Peer& peer : peers_)
    if (peer.endpoint == sent.to && sent.kind == Kind::question) peer.refused = std::max(peer.refused, sent.round);
}

void Canvass::give_up(NodeId node) {
  if (raw(node) >= given_up_.size()) return;
  given_up_[raw(node)] = true;
  if (const std::uint32_t machine = raw(node) / terms_.nodes_per_machine; !is_member(machine)) ahead_.erase(machine);
}

Canvass::Effects Canvass::poll(Instant now) {
  if (all_heard_at_) absence_ = std::min<Duration>(absence_, now - *all_heard_at_);
  if (own_ || !for_others_.empty()) {
    if (now >= next_round_) {
      // A far longer round means that this launcher was paused, which is nobody's fault.
      const Duration elapsed = std::min<Duration>(now - std::exchange(round_began_, now), 2 * spacing());
      // A rejoiner that has read nothing has asked nobody. The log of a running job is empty only until it is put back.
      if (own_ && own_->round <= round_ && (length() > 0 || !terms_.rejoins)) own_->left -= elapsed;
      for (auto& [machine, inquiry] : for_others_)
        if (inquiry.round <= round_) inquiry.left -= elapsed;
      ++round_;
      next_round_ = now + spacing();
    }
    const std::vector<std::uint32_t> all = members();
    if (own_) mark_the_silent(*own_, all);
    if (own_ && is_complete(*own_, all)) conclude(*own_, all);
    std::erase_if(for_others_, [&](const auto& entry) {
      const Inquiry& inquiry = entry.second;
      mark_the_silent(inquiry, all);
      if (!is_complete(inquiry, all)) return false;
      const bool knows_enough = knows_enough_for(inquiry.request);
      // A deputy that hears few may be the one that is cut off.
      if (knows_enough && !has_forked_ && !withdrawals_ && has_majority(inquiry, all) &&
          (inquiry.request.was_present != 0 || was_present(now) || can_miss_no_write(inquiry, all)))
        send(Kind::verdict, inquiry.request.from, inquiry.request.round, length());
      return knows_enough || inquiry.left <= Duration{};
    });
    ask(all);
  }
  if (may_act()) absence_ = {};
  const Instant next_note = std::min({introduce(now), keep_vigil(now), withdraw(now)});
  for (Note& note : notes_) note.was_present = was_present(now);
  return {std::exchange(notes_, {}), may_act() ? std::exchange(withheld_, {}) : std::vector<Event>(),
          std::min(next_note, own_ || !for_others_.empty() ? next_round_ : kNever)};
}

// The store may be back for others while it is away for this launcher. It cannot slow down, since a cut may heal at any
// moment, and the machine behind it listens only for so long.
Instant Canvass::introduce(Instant now) {
  const std::vector<Endpoint> owed = introductions_.owed();
  if (owed.empty() || planted(Bug::newcomer_keeps_quiet)) return kNever;
  const Instant due = std::max(introduced_at_ + spacing(), has_lost_ ? now : confirmed_at_ + terms_.lease / 2);
  if (now < due) return due;
  for (const Endpoint to : owed) send(Kind::introduction, to, introductions_.arrival(), length());
  introduced_at_ = now;
  return now + spacing();
}

Instant Canvass::keep_vigil(Instant now) {
  if (!may_act() || !for_others_.empty() || !is_asked() || !view_.started() || has_log_ended()) return kNever;
  if (now < confirmed_at_ + terms_.lease) return confirmed_at_ + terms_.lease;
  const std::vector<std::uint32_t> all = members();
  if (all.size() > kSmallJob) return kNever;
  if (vigil_.round != 0 && answers_to({.round = vigil_.round}, all) == all.size()) all_heard_at_ = vigil_.began;
  if (now >= vigil_.began + terms_.lease / 4) {
    vigil_ = {++round_, now};
    for (const std::uint32_t machine : all)
      if (!is_self(machine) && peers_[machine].endpoint != Endpoint{})
        send(Kind::question, peers_[machine].endpoint, round_, length());
  }
  return vigil_.began + terms_.lease / 4;
}

Instant Canvass::withdraw(Instant now) {
  if (!withdrawals_ || has_withdrawn()) return kNever;
  if (now < next_withdrawal_) return next_withdrawal_;
  for (const Peer& peer : peers_)
    if (peer.endpoint != terms_.endpoint && peer.endpoint != Endpoint{})
      send(Kind::withdrawal, peer.endpoint, 0, acted_length());
  ++*withdrawals_;
  return next_withdrawal_ = now + spacing();
}

bool Canvass::has_withdrawn() const { return withdrawals_ == kWithdrawals; }

// Live agents ask for enough of them.
bool Canvass::wants_confirmation(Instant now) const { return !is_asked() && now >= confirmed_at_ + terms_.lease / 8; }

Duration Canvass::spacing() const { return std::min(terms_.lease / 8, kLongestRound); }

// The asker may know more than all the others, and be the keeper, which shows them nothing until it has a verdict.
bool Canvass::knows_enough_for(const Note& request) const {
  const bool is_asker_ahead = peers_[request.machine].endpoint == request.from && ahead_.contains(request.machine);
  return ahead_.size() == (is_asker_ahead ? 1 : 0);
}

// A machine that hears few may be the one that is cut off.
void Canvass::mark_the_silent(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) {
  if (inquiry.left > Duration{} || !has_majority(inquiry, members)) return;
  for (const std::uint32_t machine : members) peers_[machine].is_silent = peers_[machine].answered < inquiry.round;
}

void Canvass::ask(const std::vector<std::uint32_t>& members) {
  const bool has_deputies = own_ && own_->left > terms_.lease;
  std::uint64_t wanted = own_ && !has_deputies ? own_->round : 0;
  for (const auto& [machine, inquiry] : for_others_) wanted = std::max(wanted, std::min(inquiry.round, round_));
  for (std::size_t i = 0; i < members.size(); ++i) {
    Peer& peer = peers_[members[i]];
    if (is_self(members[i]) || peer.endpoint == Endpoint{}) continue;
    if (has_deputies && i < kDeputies && std::exchange(peer.requested, own_->round) != own_->round)
      send(Kind::request, peer.endpoint, own_->round, length());
    if (peer.answered < wanted && std::exchange(peer.asked, round_) != round_)
      send(Kind::question, peer.endpoint, round_, length());
  }
}

// A machine that has not said where it answers is waited for only by a rejoiner, which may have yet to read that.
// Otherwise the launchers of a job that is starting could wait for each other.
bool Canvass::is_complete(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const {
  if (inquiry.left > inquiry.left_after_listening) return false;
  const bool passes_over_the_silent = inquiry.left <= inquiry.left_for_the_silent && has_majority(inquiry, members);
  return inquiry.left <= Duration{} || std::ranges::all_of(members, [&](std::uint32_t machine) {
           const Peer& peer = peers_[machine];
           return is_self(machine) || std::max(peer.answered, peer.refused) >= inquiry.round ||
                  (peer.endpoint == Endpoint{} && !terms_.rejoins) || (peer.is_silent && passes_over_the_silent);
         });
}

std::size_t Canvass::answers_to(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const {
  return std::ranges::count_if(
      members, [&](std::uint32_t machine) { return is_self(machine) || peers_[machine].answered >= inquiry.round; });
}

bool Canvass::has_majority(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const {
  return members.empty() || 2 * answers_to(inquiry, members) > members.size() ||
         planted(Bug::put_back_without_majority);
}

// Both holders of a confirmed write know the events that made them so, and so does whoever has had the store since.
bool Canvass::can_miss_no_write(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const {
  std::vector<Zone> silent;
  for (const std::uint32_t machine : members) {
    if (is_self(machine)) continue;
    if (peers_[machine].answered < inquiry.round)
      silent.push_back(view_.node(NodeId{machine * terms_.nodes_per_machine}).zone);
    else if (peers_[machine].was_present)
      return true;
  }
  return silent.size() <= 1 || !terms_.survives ||
         (silent.front() != Zone{} && std::ranges::count(silent, silent.front()) == std::ssize(silent));
}

bool Canvass::may_be_overtaken() const {
  return is_asked() && view_.started() && !has_log_ended() && absence_ >= view_.rules().lease;
}

bool Canvass::is_beyond_knowing() const {
  if (!own_ || !is_removed_ || !terms_.survives || !may_be_overtaken()) return false;
  const std::vector<std::uint32_t> all = members(GivenUp::count);
  return !has_majority(*own_, all) || !can_miss_no_write(*own_, all);
}

bool Canvass::has_enough_answers(const Inquiry& own, const std::vector<std::uint32_t>& members) const {
  if (is_beyond_knowing() || (may_be_overtaken() && !can_miss_no_write(own, members))) return false;
  if (is_removed_ && was_long_absent()) return answers_to(own, members) == members.size();
  if (has_lost_ || (may_be_overtaken() && terms_.survives && was_long_absent())) return has_majority(own, members);
  return !may_be_overtaken() || 2 * answers_to(own, members) >= members.size();
}

bool Canvass::shows_end(const Inquiry& own, const std::vector<std::uint32_t>& members) const {
  const auto is_accounted_for = [&](std::uint32_t machine) {
    return is_self(machine) || std::max(peers_[machine].answered, peers_[machine].refused) >= own.round;
  };
  return is_removed_ && !was_emptied_ && (was_long_absent() || !ahead_.empty() || !is_asked()) &&
         !has_majority(own, members) && std::ranges::all_of(members, is_accounted_for);
}

// One who knows more of a removed log either puts it back, or has removed it and is about to exit.
void Canvass::conclude(const Inquiry& own, const std::vector<std::uint32_t>& members) {
  have_others_ended_ = shows_end(own, members);
  if (is_removed_ && !ahead_.empty() && !have_others_ended_)
    doubt();
  else if (has_enough_answers(own, members))
    own_.reset();
}

RunFate Canvass::fate() const {
  if (has_log_ended() || have_others_ended_ || length() == 0) return RunFate::ended;
  return may_act() ? RunFate::goes_on : RunFate::unknown;
}

bool Canvass::may_act() const {
  return !own_ && (ahead_.empty() || planted(Bug::trust_shorter_log)) && !has_forked_ && !withdrawals_;
}

std::vector<std::uint32_t> Canvass::awaited() const {
  std::vector<std::uint32_t> machines;
  for (std::uint32_t machine = 0; machine < peers_.size(); ++machine)
    if (ahead_.contains(machine) ||
        (own_ && ahead_.empty() && is_member(machine) && !is_self(machine) && peers_[machine].answered < own_->round))
      machines.push_back(machine);
  return machines;
}

void Canvass::send(Kind kind, Endpoint to, std::uint64_t round, std::uint64_t length) {
  const std::uint64_t acted = std::min(length, acted_length());
  const Claim claim{length, digests_[length], acted, digests_[acted]};
  notes_.push_back({kind, terms_.machine, terms_.endpoint, to, round, claim});
}

std::vector<std::uint32_t> Canvass::members(GivenUp given_up) const {
  std::vector<std::uint32_t> machines;
  for (std::uint32_t machine = 0; machine < peers_.size(); ++machine)
    if (is_member(machine, given_up)) machines.push_back(machine);
  return machines;
}

bool Canvass::is_member(std::uint32_t machine, GivenUp given_up) const {
  for (std::uint32_t i = 0; i < terms_.nodes_per_machine; ++i) {
    const std::uint32_t node = machine * terms_.nodes_per_machine + i;
    if (view_.node(NodeId{node}).state != NodeState::failed && (given_up == GivenUp::count || !given_up_[node]))
      return true;
  }
  return false;
}

}  // namespace ferry
