#include "core/canvass/canvass.h"

#include <algorithm>
#include <utility>

#include "base/debug/plant.h"
#include "core/view/moves_nothing.h"

namespace ferry {
namespace {

using Kind = Canvass::Note::Kind;

constexpr std::uint32_t kWithdrawals = 10;    // Some may be lost.
constexpr std::size_t kAnswersInALease = 64;  // On a link that is nearly full.
constexpr int kLeasesToCatchUp = 4;           // For a deputy. The asker has turned to others by then.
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

void Canvass::on_break(Duration absence) {
  if (planted(Bug::trust_after_absence)) return;
  if (absence >= terms_.lease / 2) absence_ = std::max(absence_, absence);
  doubt(length() > 0);  // The proof says nothing of the time before this launcher came.
}

void Canvass::on_proof() {
  absence_ = {};
  if (!own_ || !may_be_proved_) return;
  is_proved_ = true;
  if (circle_.kind() != Circle::Kind::few) turn_to(Circle::Kind::few);
}

void Canvass::on_no_proof() {
  if (own_ && circle_.kind() == Circle::Kind::few && !is_proved_) turn_to(Circle::Kind::deputies);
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
  is_found_in_store_ = true;
  for_all_claims([this](Claims& ahead) {
    for (const auto& [machine, claim] : std::exchange(ahead, {})) hear(machine, claim, ahead);
  });
}

void Canvass::for_all_claims(const std::function<void(Claims&)>& change) {
  change(ahead_);
  for (auto& [machine, inquiry] : for_others_) change(inquiry.ahead);
}

void Canvass::on_comparison(bool has_lost) {
  if (!std::exchange(has_lost_, has_lost) && has_lost) doubt();
  is_found_in_store_ = !has_lost;
  is_removed_ = false;
}

void Canvass::on_removal(bool was_emptied) {
  was_emptied_ = was_emptied;
  has_lost_ = true;
  if (!std::exchange(is_removed_, true)) doubt();
}

// The silent do not get a whole new lease, nor does the circle begin anew, or a store that keeps hanging up would never
// be used. Whoever has seen a loss asks all itself, which also tells them.
void Canvass::doubt(bool may_be_proved) {
  using enum Circle::Kind;
  const Duration lease = terms_.lease;
  const bool asks_all = has_lost_ || members().size() <= kSmallJob || (length() == 0 && !terms_.rejoins);
  may_be_proved_ = !asks_all && (!own_ || may_be_proved_) && (may_be_proved || planted(Bug::proof_lifts_any_doubt));
  const Circle::Kind narrowest = asks_all ? all : may_be_proved_ ? few : deputies;
  const bool goes_on = own_ && circle_.kind() >= narrowest;
  if (!goes_on || is_proved_) circle_ = {narrowest, lease};
  own_ = begin(goes_on ? std::clamp(own_->left, lease / 4, lease) : lease, {});
  is_proved_ = false;
  doubted_round_ = own_->round;
  next_round_ = {};
}

void Canvass::turn_to(Circle::Kind kind) {
  circle_ = {kind, terms_.lease};
  own_ = begin(terms_.lease, {});
  next_round_ = {};
}

// A deputy asks for itself.
void Canvass::widen_circle(const std::vector<std::uint32_t>& members) {
  using enum Circle::Kind;
  if (circle_.kind() == few && !is_proved_ && circle_.is_used_up(members.size())) turn_to(deputies);
  if (circle_.kind() == deputies && (circle_.is_used_up(members.size()) ||
                                     std::ranges::count(circle_.deputies(members, peers_.size()), terms_.machine) > 0))
    turn_to(all);
}

std::vector<std::uint32_t> Canvass::asked_in_person(const std::vector<std::uint32_t>& members) const {
  if (!own_ || circle_.kind() == Circle::Kind::deputies) return {};
  return circle_.kind() == Circle::Kind::few ? Circle::few(members, peers_.size(), terms_.machine) : members;
}

// Nobody knows where to tell a launcher that has read nothing yet.
Canvass::Inquiry Canvass::begin(Duration time, const Note& request) const {
  const bool listens = length() > 0 && !planted(Bug::trust_without_listening);
  const Duration listening = listens ? std::min(terms_.lease / 4, kLongestListening) : Duration{};
  return {round_ + 1,
          time,
          time - listening,
          std::min(time, terms_.lease) - terms_.lease / 4,
          std::min(time, terms_.lease / 2),
          request};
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
    for_all_claims([&](Claims& ahead) {
      if (!has_successor && ahead.erase(note.machine) > 0) hear(note.machine, note.claim, ahead);
    });
  }
  if (note.kind == Kind::request && for_others_.insert_or_assign(note.machine, begin(terms_.lease, note)).second)
    allow_for_queue(peers_[note.machine]);
  if (note.kind == Kind::nod) return introductions_.on_nod(note.from, note.claim.length);
  if (note.kind == Kind::introduction)
    return length() < note.round ? hear(note.machine, note.claim, ahead_) : send(Kind::nod, note.from, 0, length());

  Peer& peer = peers_[note.machine];
  if (note.from != peer.endpoint) return;
  peer.is_silent = false;
  std::fill_n(given_up_.begin() + std::ptrdiff_t(note.machine) * terms_.nodes_per_machine, terms_.nodes_per_machine,
              false);
  if (!is_member(note.machine)) return;  // What an expelled machine believes must not stop the others.
  // That others have the store while this launcher lacks it is no sign of a loss.
  if (note.kind == Kind::answer && note.round == vigil_.round && note.claim.length > length()) return;
  if (own_ || note.is_in_store == 0)
    hear(note.machine, note.claim, ahead_);
  else
    compare(note.claim);
  if (note.kind == Kind::withdrawal) peer = {.endpoint = note.from, .answered = UINT64_MAX};  // It learns no more.
  if (note.round > round_ || differs(note.claim)) return;
  if (note.kind == Kind::answer && note.round >= peer.answered) on_answer(note);
  if (!own_ || note.round < doubted_round_) return;
  if (note.kind == Kind::verdict && !has_lost_) own_.reset();
  if (note.kind == Kind::decline) circle_.on_decline();
}

// In a large job the answers may be queued behind each other, and behind the requests.
void Canvass::allow_for_queue(const Peer& heard) {
  const auto extend = [&](Inquiry& inquiry) {
    if (heard.answered < inquiry.round) inquiry.left = std::max(inquiry.left, inquiry.left_after_word);
  };
  if (peers_.size() <= kSmallJob) return;
  if (heard.answered < heard.asked) pace_.on_progress();
  if (own_) extend(*own_);
  for (auto& [machine, inquiry] : for_others_) extend(inquiry);
}

void Canvass::on_answer(const Note& note) {
  Peer& peer = peers_[note.machine];
  if (note.round > peer.answered) allow_for_queue(peer);
  for (auto& [machine, inquiry] : for_others_)
    if (peer.answered < inquiry.round && inquiry.round <= note.round && !planted(Bug::verdict_before_catching_up))
      hear(note.machine, note.claim, inquiry.ahead);
  peer.answered = note.round;
  peer.was_present = note.was_present != 0;
}

void Canvass::compare(const Claim& claim) {
  if (!differs(claim) || planted(Bug::go_on_with_other_history)) return;
  if (claim.length > acted_length()) withdrawals_ = withdrawals_.value_or(0);
  has_forked_ |= claim.acted_length <= acted_length() && differs(claim.acted());
}

void Canvass::hear(std::uint32_t machine, const Claim& claim, Claims& ahead) {
  compare(claim);
  if (claim.length > length() && claim.length > ahead[machine].length) ahead[machine] = claim;
}

void Canvass::on_refusal(const Note& sent) {
  for (Peer& peer : peers_)
    if (peer.endpoint == sent.to && sent.kind == Kind::question) peer.refused = std::max(peer.refused, sent.round);
}

void Canvass::give_up(NodeId node) {
  if (raw(node) >= given_up_.size()) return;
  given_up_[raw(node)] = true;
  if (const std::uint32_t machine = raw(node) / terms_.nodes_per_machine; !is_member(machine))
    for_all_claims([machine](Claims& ahead) { ahead.erase(machine); });
}

Canvass::Effects Canvass::poll(Instant now) {
  if (all_heard_at_) absence_ = std::min<Duration>(absence_, now - *all_heard_at_);
  if (std::exchange(is_found_in_store_, false)) in_store_at_ = now;
  if (own_ || !for_others_.empty()) {
    const std::vector<std::uint32_t> all = members();
    if (own_) widen_circle(all);
    if (now >= next_round_) begin_round(now, all);
    if (own_ && circle_.kind() != Circle::Kind::deputies) {
      const std::vector<std::uint32_t> asked = asked_in_person(all);
      mark_the_silent(*own_, asked);
      if ((is_proved_ || circle_.kind() == Circle::Kind::all) && is_complete(*own_, asked)) conclude(*own_, all);
    }
    std::erase_if(for_others_, [&](const auto& entry) { return serve(entry.second, all, now); });
    ask(all);
  }
  if (may_act()) absence_ = {};
  const Instant next_note = std::min({introduce(now), keep_vigil(now), withdraw(now)});
  for (Note& note : notes_) {
    note.was_present = was_present(now);
    note.is_in_store = !has_lost_ && now < std::max(in_store_at_, confirmed_at_) + terms_.lease;
  }
  return {std::exchange(notes_, {}), may_act() ? std::exchange(withheld_, {}) : std::vector<Event>(),
          std::min(next_note, own_ || !for_others_.empty() ? next_round_ : kNever)};
}

// Time counts against the silent only once they have been asked.
void Canvass::begin_round(Instant now, const std::vector<std::uint32_t>& members) {
  // A far longer round means that this launcher was paused, which is nobody's fault.
  const Duration elapsed = std::min<Duration>(now - std::exchange(round_began_, now), 2 * spacing());
  // A rejoiner that has read nothing has asked nobody. The log of a running job is empty only until it is put back.
  if (own_ && (length() > 0 || !terms_.rejoins)) {
    if (own_->round <= round_) circle_.pass(elapsed);
    if (own_->round <= pace_.last_round() && circle_.kind() != Circle::Kind::deputies) own_->left -= elapsed;
    widen_circle(members);
  }
  for (auto& [machine, inquiry] : for_others_)
    if (inquiry.round <= pace_.last_round()) inquiry.left -= elapsed;
  ++round_;
  next_round_ = now + spacing();
  const std::size_t unanswered = std::ranges::count_if(peers_, [this](const Peer& peer) {
    return peer.asked >= pace_.last_round() && peer.asked > std::max(peer.answered, peer.refused);
  });
  const bool asks_in_person = own_ && circle_.kind() != Circle::Kind::deputies;
  pace_.on_round(round_, now, std::max(wanted_for_others(), asks_in_person ? own_->round : 0), unanswered);
}

// A deputy that hears few may be the one that is cut off.
bool Canvass::serve(const Inquiry& inquiry, const std::vector<std::uint32_t>& members, Instant now) {
  const Note& request = inquiry.request;
  mark_the_silent(inquiry, members);
  if (!is_complete(inquiry, members)) return false;
  if (has_forked_ || withdrawals_) return true;
  if (!has_majority(inquiry, members) ||
      (request.was_present == 0 && !was_present(now) && !can_miss_no_write(inquiry, members))) {
    if (inquiry.left > -terms_.lease * std::int64_t(1 + members.size() / kAnswersInALease)) return false;
    send(Kind::decline, request.from, request.round, length());
    return true;
  }
  if (!knows_enough_for(inquiry)) return inquiry.left <= -kLeasesToCatchUp * terms_.lease;
  send(Kind::verdict, request.from, request.round, length());
  return true;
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
bool Canvass::knows_enough_for(const Inquiry& inquiry) const {
  const Note& request = inquiry.request;
  const auto names_only_the_asker = [&](const Claims& ahead) {
    return ahead.size() == (peers_[request.machine].endpoint == request.from ? ahead.count(request.machine) : 0);
  };
  return names_only_the_asker(ahead_) && names_only_the_asker(inquiry.ahead);
}

// A machine that hears few may be the one that is cut off.
void Canvass::mark_the_silent(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) {
  if (inquiry.left > Duration{} || !has_majority(inquiry, members)) return;
  for (const std::uint32_t machine : members) peers_[machine].is_silent = peers_[machine].answered < inquiry.round;
}

std::uint64_t Canvass::wanted_for_others() const {
  std::uint64_t wanted = 0;
  for (const auto& [machine, inquiry] : for_others_) wanted = std::max(wanted, std::min(inquiry.round, round_));
  return wanted;
}

// A launcher that the log has only just named is asked at once.
void Canvass::ask(const std::vector<std::uint32_t>& members) {
  const auto can_be_asked = [this](std::uint32_t machine) {
    return !is_self(machine) && peers_[machine].endpoint != Endpoint{};
  };
  const auto put_question = [&](const std::vector<std::uint32_t>& machines, std::uint64_t wanted) {
    for (const std::uint32_t machine : machines) {
      Peer& peer = peers_[machine];
      const bool is_due = pace_.last_round() == round_ || (peer.asked < wanted && wanted <= pace_.last_round());
      if (can_be_asked(machine) && peer.answered < wanted && is_due && std::exchange(peer.asked, round_) != round_)
        send(Kind::question, peer.endpoint, round_, length());
    }
  };
  put_question(members, wanted_for_others());
  if (!own_) return;
  put_question(asked_in_person(members), own_->round);
  if (circle_.kind() != Circle::Kind::deputies) return;
  for (const std::uint32_t machine : circle_.deputies(members, peers_.size()))
    if (can_be_asked(machine) && std::exchange(peers_[machine].requested, own_->round) != own_->round)
      send(Kind::request, peers_[machine].endpoint, own_->round, length());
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
  if (own_ && circle_.kind() == Circle::Kind::few && ahead_.empty()) return machines;  // It waits for the store.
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
