#include "launcher/job_store.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "launcher/zoning.h"
#include "net/socket.h"

namespace ferry {
namespace {

constexpr Duration kRemovalLimit = 5s, kWidestConfirmSpacing = 250ms, kAskEvery = 500ms;
constexpr int kQuestionsBeforeALook = 3;    // Into the folder, for the log or a new keeper.
constexpr Duration kLookPerMachine = 2ms;   // So that the folder's server is asked only so often.
constexpr Duration kFolderAgainAfter = 5s;  // It may have shown this machine an old state.
constexpr Duration kEtcdRestart = 15s;
constexpr std::string_view kBeyondKnowing =
    "the job's log has been deleted while this machine was away, so its memory may be out of date; bring back the "
    "silent machines or the log, or else end this launcher and start from the last save";

}  // namespace

JobStore::JobStore(const Plan& plan, const std::string& scratch, const MeetingTerms& terms)
    : plan_(plan),
      terms_(terms),
      agents_address_(plan.meets_others() ? interface_address(plan.settings.interface) : kLoopback),
      secret_(plan.etcd ? plan.secret : Secret::random_text()),
      etcd_(plan.etcd) {
  terms_.is_interrupted = [this, is_interrupted = terms.is_interrupted] {
    if (own_ && own_->member()) own_->member()->check();
    return is_interrupted();
  };
  if (plan.meet_in) {
    own_.emplace(plan, agents_address_, scratch, terms_);
    secret_ = own_->secret();
    etcd_ = own_->etcd();
    may_use_folder_ = !own_->log_folder().empty();
    if (!etcd_ && !own_->was_keeper()) keeper_ = own_->embedded();
  }
  const Secret secret(secret_, plan.job, plan.encrypts());
  terms_.proof = secret.derive("a proof for the meeting");
  terms_.signing_key = secret.derive("a key for what goes into etcd");
  // A running job needs its machines back even if its etcd has lost its disk, and its passwords with that.
  if (plan.etcd && !plan.rejoin && !plan.settings.open_etcd) require_protection(*plan.etcd, terms_);
  if (etcd_) {
    const Admission admission = own_ ? open_own_etcd() : (plan.rejoin ? find_running_job : meet)(*etcd_, terms_);
    run_ = admission.run;
    if (!own_ && plan.settings.interface.empty()) agents_address_ = address_for_agents(admission.local_address);
  }
  if (plan.meets_others())
    respondent_.emplace(port_after_agents(own_ ? 2 : 0), raw(plan.first_node()), plan.machines, secret);
  if (plan.survive && plan.machines > 1) plaque_.emplace();
  if (plan.etcd)
    run_.notes[contact_key(run_, plan.machine)] = nlohmann::json(respondent_->contact().for_looking()).dump();
  run_.speaks_for_machine = [this] { return is_in_roster_.load(); };
  if (plan.etcd || may_use_folder_) {
    // The user's secret serves many runs. A job's own serves one, wherever its log is.
    canvass_.emplace(plan, respondent_->contact(), Secret(secret_, "notes of " + plan.job + (own_ ? "" : run_.prefix)));
    respondent_->pass_on_to({.on_note = std::bind_front(&CanvassLink::on_note, &*canvass_),
                             .on_order = [this](const inspect::DrainOrder& order) {
                               if (order.what != order.give_up) return;
                               canvass_->give_up(NodeId{order.node});
                               if (canvass_->is_beyond_knowing())
                                 spdlog::error("node {} cannot be given up: {}", order.node, kBeyondKnowing);
                             }});
  }
  // Any machine of a job that keeps its own log may come to serve it to the others.
  Fd listener = own_ ? own_->take_port() : Fd();
  if (!listener) listener = listen_tcp(own_ ? port_after_agents(3) : Endpoint{kLoopback, 0});
  server_ = std::make_unique<LogServer>(std::move(listener), secret, [this](EventLog::Listener server) {
    auto backing = make_backing(std::move(server));
    log_ = backing.get();
    auto gate = std::make_unique<RepairGate>(std::move(backing), own_ && own_->etcd());
    gate_ = gate.get();
    return gate;
  });
  asked_ = answered_ = present_ = {Clock::now()};
  if (canvass_) canvass_thread_ = std::jthread(std::bind_front(&CanvassLink::run, &*canvass_));
  if (!plan.rejoin) take_place(0);
}

// Whoever waits for that etcd also looks whether the log has left it.
Admission JobStore::open_own_etcd() {
  MeetingTerms terms = terms_;
  terms.is_interrupted = [this] {
    if (terms_.is_interrupted()) return true;
    if (const OwnStore::Clue clue = own_->look_for_log(); clue.keeper || clue.is_in_folder) throw Meeting::StartOver();
    return false;
  };
  return open_only_run(*etcd_, terms);
}

void JobStore::take_place(std::uint32_t term) {
  term_ = term;
  if (own_ && plan_.rejoin) own_->take_place();
  if (plan_.etcd) publish_contact(*etcd_, terms_, run_);
  has_place_ = true;
  if (plan_.meets_others()) announce(Intent::stays);
}

Endpoint JobStore::port_after_agents(std::uint32_t index) const {
  return {agents_address_, plan_.settings.port ? plan_.settings.port + plan_.nodes + index : 0};
}

std::unique_ptr<MovableLog> JobStore::make_backing(EventLog::Listener server) {
  const auto on_events = [this, pass_on = server.on_events](std::span<const Event> events) {
    std::unique_lock lock(mutex_);
    news_.events.insert(news_.events.end(), events.begin(), events.end());
    received_ += events.size();
    digest_ = extended(digest_, events);
    if (may_use_folder_) history_.insert(history_.end(), events.begin(), events.end());
    wakeup_.signal();
    lock.unlock();
    canvass_ ? canvass_->on_events(events) : pass_on(events);
  };
  const auto on_confirmed = [this, pass_on = server.on_confirmed](Instant asked) {
    unanswered_ = 0;
    if (!canvass_ || canvass_->on_confirmation()) pass_on(asked);
  };
  const auto on_removed = [this] {
    const std::lock_guard lock(mutex_);
    news_.removed = true;
    wakeup_.signal();
  };
  const auto on_fork = [=, this](bool ends_job) {
    (ends_job ? has_forked_ : has_withdrawn_) = true;
    on_removed();
  };
  if (canvass_) canvass_->listen({server.on_events, on_fork});
  const auto first_store = [&](EventLog::Listener listener) {
    if (own_ && (own_->was_keeper() || own_->has_missed_move())) return open_folder(false, listener);
    if (!etcd_) return own_ && !own_->is_kept_here() ? connect_to_keeper(listener) : keep(listener);
    return make_etcd_log({.access = *etcd_,
                          .run = run_,
                          .preferred_member = plan_.machine,
                          .confirm_spacing = std::min(plan_.settings.lease / 8, kWidestConfirmSpacing),
                          .on_removed = on_removed,
                          .may_go_back = !own_,
                          .comes_late = plan_.rejoin,
                          .quickest_restore = plan_.settings.lease / 2,
                          .trust = own_ ? Trust{} : canvass_->trust(),
                          .patience = own_ ? std::optional(plan_.settings.lease / 4) : std::nullopt},
                         listener);
  };
  return std::make_unique<MovableLog>(EventLog::Listener{on_events, on_confirmed}, first_store, moves());
}

void JobStore::append(const Event& event) {
  unlanded_.push_back(event);
  log_->append(event);
}

JobStore::News JobStore::take_news() {
  std::unique_lock lock(mutex_);
  wakeup_.clear();
  const News news{std::exchange(news_.events, {}), news_.removed, std::exchange(news_.has_left_folder, false)};
  lock.unlock();
  for (const Event& event : news.events) {
    if (!unlanded_.empty() && unlanded_.front() == event) unlanded_.pop_front();
    if (may_use_folder_ && own_->etcd()) past_.push_back(event);
    if (own_ && !is_given_up_ && MovableLog::is_move(event, moves())) follow(event);
    gate_->on_event(event);
    if (event.kind == EventKind::launcher && respondent_ && roster_.on_announcement(event))
      respondent_->introduce(event.machine * plan_.nodes, event.endpoint);
  }
  is_in_roster_ = respondent_ && roster_.endpoint(plan_.machine) == respondent_->contact().endpoint;
  if (own_ && !is_given_up_) seek_log(news.has_left_folder);
  if (own_ && !is_given_up_ && own_->noted_moves() > announced_moves_) announce(intent_);
  if (news.removed) unlanded_.clear();
  if (news.removed && !is_removed_ && has_forked_)
    spdlog::error("the store of the job's log has gone back, and other machines have gone on with another history");
  is_removed_ = news.removed;
  if (canvass_) tell_of_canvass();
  if (canvass_ && canvass_->wants_confirmation()) log_->confirm(Instant{});
  return news;
}

void JobStore::tell_of_canvass() {
  const std::vector<std::uint32_t> awaited = canvass_->long_awaited();
  if (std::exchange(has_told_of_wait_, !awaited.empty()) || awaited.empty()) return;
  spdlog::warn(
      "the store may lack part of the job's log, so this machine waits for what others know (machines {}); {}",
      fmt::join(awaited, ", "),
      canvass_->is_beyond_knowing()
          ? kBeyondKnowing
          : "if they are switched off for good, name their nodes to ferry drain --gone, at the risk of old data");
}

// The folder has all that this machine has missed, with the moves. So does a later keeper.
void JobStore::seek_log(bool has_left_folder) {
  is_keeper_there_ = !own_->etcd() && keeper_ != Endpoint{} && tethers_.holds(own_->keepers(roster_).front().machine);
  const auto call_keeper = [this] { go_on_in(std::bind_front(&JobStore::connect_to_keeper, this)); };
  if (has_left_folder && is_in_folder_ && (own_->etcd() || !own_->is_kept_here())) {
    use_folder_at_ = Clock::now() + kFolderAgainAfter;
    if (keeper_ == Endpoint{} && !own_->etcd()) throw std::runtime_error(OwnStore::kHasGoneWithIt);
    return call_keeper();
  }
  if (is_in_folder_ || std::max<int>(unanswered_, stalls_) <= kQuestionsBeforeALook) return;
  const OwnStore::Clue clue = own_->look_for_log();
  // The job's own etcd cannot go back, so the wait for it is no absence while the folder stays in sight.
  if (own_->etcd() && clue.lacked_log_at > trusted_folder_at_.load() && absence() < plan_.settings.lease)
    trusted_folder_at_ = clue.lacked_log_at;
  if (clue.keeper) keeper_ = *clue.keeper;
  if (has_folder_failed_ && !is_keeper_there_) use_folder_at_ = {};
  const bool can_fill_folder = !own_->etcd() && (received_ > 0 || !plan_.rejoin);
  if (may_use_folder_ && Clock::now() >= use_folder_at_ && (clue.is_in_folder || can_fill_folder))
    go_on_in(std::bind_front(&JobStore::open_folder, this, false));
  else if (clue.keeper)
    call_keeper();
}

void JobStore::announce(Intent intent) {
  if (!has_place_) return;
  intent_ = intent;
  announced_seat_ = own_ ? own_->seat() : Seat::none;
  announced_moves_ = own_ ? own_->noted_moves() : 0;
  append({.kind = EventKind::launcher,
          .incarnation = first_incarnation_of(term_),
          .subject = plan_.first_node(),
          .epoch = announced_moves_,
          .status = raw(intent),
          .too_large = raw(announced_seat_),
          .endpoint = respondent_->contact().endpoint,
          .machine = plan_.machine});
}

void JobStore::tell_of_machine(const View& view) {
  const std::uint32_t votes = own_ ? own_->votes() : 0;
  if (plaque_) plaque_->show({plan_.machine, plan_.zone, votes > 0 && own_->can_vote(), votes});
  if (plan_.machine != 0 || plan_.rejoin || !view.started() || std::exchange(has_judged_zones_, true)) return;
  if (const std::string doubt = doubt_about_zones(view); !doubt.empty()) spdlog::warn("{}", doubt);
  if (!plan_.zone.empty() && !plan_.survive) spdlog::warn("without --survive, this job outlives no zone");
}

void JobStore::tend_etcd(const View& view) {
  tell_of_machine(view);
  gate_->tend(view, own_ && own_->etcd());
  if (!own_ || !own_->etcd() || is_given_up_ || !has_place_) return;
  if (is_own_etcd_silent()) own_->restart_member();
  own_->let_trial_make_folder(absence_since(present_.at) == 0s);
  if (!view.over() && absence_since(present_.at) == 0s) own_->tend_folder(present_.at);
  own_->tend_etcd(roster_, view, tethers_, std::exchange(may_retire_, false));
  if (const std::optional<Event> word = own_->vouch(*gate_, roster_, view)) append(*word);
  if (intent_ == Intent::leaves && own_->is_vote_needed()) announce(Intent::leaves_with_a_vote);
  if (own_->seat() != announced_seat_) announce(intent_);
}

// To the keepers, and to the next machine that has a node.
void JobStore::tend_tethers(const View& view) {
  if (!respondent_ || !view.started()) return;
  std::map<std::uint32_t, Endpoint> wanted;
  for (const Keeper& keeper : own_ ? own_->keepers(roster_) : std::vector<Keeper>())
    if (keeper.machine != plan_.machine) wanted[keeper.machine] = roster_.endpoint(keeper.machine);
  for (std::uint32_t step = 1; step < plan_.machines; ++step) {
    const std::uint32_t machine = (plan_.machine + step) % plan_.machines;
    if (!roster_.is_live(machine, view)) continue;
    wanted[machine] = roster_.endpoint(machine);
    break;
  }
  tethers_.tend(wanted, respondent_->contact());
}

bool JobStore::is_tethered_to_others(const View& view) const {
  for (std::uint32_t machine = 0; machine < plan_.machines; ++machine)
    if (tethers_.holds(machine) && roster_.is_live(machine, view)) return true;
  return false;
}

// The machine offers itself, so the log never goes to one that had died before.
void JobStore::offer_to_keep(const View& view) {
  if (!own_ || !has_place_ || intent_ != Intent::stays || is_given_up_ || offer_.epoch > moves() || !view.started())
    return;
  if (view.over() || !roster_.stays(plan_.machine, view) || !own_->should_move(roster_, view)) return;
  offer_ = {.kind = EventKind::log_moves, .epoch = moves() + 1, .endpoint = endpoint(), .machine = plan_.machine};
  offer_.status = may_use_folder_ ? 0 : kLogIsExposed;
  offer_.incarnation = load<Incarnation>(random_nonce().data());  // Unlike that of an earlier launcher here.
  append(offer_);
}

// Every launcher's server has the whole log, so the new keeper only has to go on from there.
void JobStore::follow(const Event& move) {
  const bool was_keeper = move.machine == plan_.machine && move != offer_;  // Before it rejoined.
  if (was_keeper && !may_use_folder_) throw std::runtime_error(OwnStore::kHasGoneWithIt);
  keeper_ = was_keeper ? Endpoint{} : move.endpoint;
  go_on_in([&](EventLog::Listener listener) {
    if (was_keeper) return open_folder(false, listener);
    return move == offer_ ? keep(listener) : connect_to_keeper(listener);
  });
  own_->on_move(move, move == offer_);
}

// The old store's thread makes room for that of the next, unless another process is quicker.
void JobStore::go_on_in(const LogFactory& next) {
  constexpr Duration kRetryDelay = 10ms;
  for (std::int64_t tries = 1;; ++tries) {
    try {
      return log_->follow(next);
    } catch (const std::system_error& error) {
      if (tries == 1s / kRetryDelay) spdlog::warn("the job's log waits for a thread or a descriptor: {}", error.what());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

std::unique_ptr<EventLog> JobStore::connect_to_keeper(EventLog::Listener listener) {
  is_in_folder_ = false;
  if (canvass_) canvass_->trust().may_act(false);  // The keeper answers for the folder.
  return connect_to_log(keeper_, Secret(secret_, plan_.job, plan_.encrypts()), std::move(listener), received_);
}

// The usual wait for a silent keeper is none, or the crash of that keeper would always need the answers of others.
Duration JobStore::absence_since(Instant presence) const {
  if (received_ == 0) return {};
  const auto questions = std::min<std::int64_t>(asked_.number - present_.number + 1, 2 * (kQuestionsBeforeALook + 1));
  return std::max<Duration>(Clock::now() - presence - questions * (kAskEvery + kAskEvery / 4), 0s);
}

std::unique_ptr<EventLog> JobStore::open_folder(bool is_keeper, EventLog::Listener listener) {
  is_in_folder_ = true;
  has_folder_failed_ = false;
  FolderLogOptions options{.folder = own_->log_folder(), .known = received_, .digest = digest_, .is_keeper = is_keeper};
  if (!past_.empty() && MovableLog::is_move(past_.back(), 0)) options.past = past_;
  options.sure_at = Clock::now() - absence();
  if (!is_keeper) options.look_every = std::max<Duration>(options.look_every, kLookPerMachine * plan_.machines);
  options.slow_look = plan_.settings.lease / 4;
  options.look_every = std::min(options.look_every, options.slow_look);
  options.history = history_;
  options.trust = canvass_->trust([this] { return own_->was_folder_emptied(); });
  options.is_founder = !plan_.rejoin;
  options.trust.may_act = [this, may_act = options.trust.may_act](bool has_lost) {
    const bool may = may_act(has_lost);
    if (may && !has_lost) trusted_folder_at_ = Clock::now();
    return may;
  };
  options.is_keeper_there = [this] { return is_keeper_there_.load(); };
  options.find_folder = [this] { own_->find_folder(); };
  options.make_folder = [this] { own_->make_folder(); };
  options.put_call_back = [this] { own_->put_call_back(); };
  options.on_end = [this](FolderLogOptions::End end) {
    const std::lock_guard lock(mutex_);
    has_folder_failed_ = end == FolderLogOptions::End::failing;
    if (end == FolderLogOptions::End::forked) has_forked_ = true;
    (end == FolderLogOptions::End::removed || has_forked_ ? news_.removed : news_.has_left_folder) = true;
    wakeup_.signal();
  };
  return make_folder_log(std::move(options), std::move(listener));
}

std::unique_ptr<EventLog> JobStore::keep(EventLog::Listener listener) {
  return own_ && !own_->log_folder().empty() ? open_folder(true, listener) : make_memory_log(listener);
}

bool JobStore::let_go(const View& view, bool may_retire) {
  may_retire_ = may_retire;
  return !(own_ && own_->is_kept_here()) && roster_.have_all_followed(moves(), view);
}

bool JobStore::is_needed_by_others(const View& view) const {
  return offer_.epoch > moves() || (own_ && own_->is_kept_here()) || !roster_.have_all_followed(moves(), view);
}

// Questions are counted, and not time, so that a launcher that has been paused does not blame the store.
// Keepers that answer nothing may only be cut off, so a machine that `holds_data` waits for them without limit. So it
// does for a folder that hangs or fails. Without --survive, a crash must end the job, so there is a limit.
bool JobStore::is_lost(bool holds_data, bool is_over) {
  if (!(own_ || (etcd_ && is_over)) || is_given_up_ || Clock::now() - asked_.at < kAskEvery) return false;
  // One answer may have waited in a socket while this launcher was paused, so only the next makes it count.
  if (unanswered_ == 0) present_ = std::exchange(answered_, asked_);
  asked_ = {Clock::now(), asked_.number + 1};
  stalls_ = own_ && !own_->etcd() && log_->is_stalled() ? stalls_ + 1 : 0;
  // Only the last questions come with calls, which wait in a queue at a keeper that is paused.
  // Their answers count only in the next round, which may be the first after a long wait for the folder or for etcd.
  const bool has_called = std::exchange(is_calling_keepers_, false);
  using enum OwnStore::Fate;
  const auto most_for = [this](OwnStore::Fate fate) { return 1 + own_->silence_limit(fate) / kAskEvery; };
  if (!own_) {
    is_given_up_ = ++unanswered_ > (kExpelsInDoubt * plan_.settings.expel + kEtcdRestart) / kAskEvery;
  } else if (++unanswered_ >= most_for(dead) && !(is_in_folder_ && holds_data)) {
    const OwnStore::Fate fate = own_->fate_of_keepers(roster_, tethers_);
    is_calling_keepers_ = true;
    if (fate == paused) unanswered_ = 0;
    const bool waits_on = holds_data && plan_.survive && (fate == unreachable || has_folder_failed_);
    if (waits_on && unanswered_ == most_for(fate))
      spdlog::warn("the job's log has long been out of reach; this machine waits for it, until you end its launcher");
    is_given_up_ = has_called && !waits_on && unanswered_ > most_for(fate);
  }
  log_->confirm(Instant{});  // The server's own rounds count from 1, so this answer tells it nothing.
  return is_given_up_;
}

bool JobStore::is_own_etcd_silent() const { return own_ && own_->etcd() && unanswered_ > kQuestionsBeforeALook; }

void JobStore::on_end() {
  if (own_ && !std::exchange(is_given_up_, true)) own_->leave();
}

void JobStore::close(const View& view, bool has_job_ended) {
  if (!has_place_) return;
  // They may have a keeper, or a folder that is back.
  const bool may_others_go_on = is_removed_ && is_in_folder_ && !has_forked_;
  if (own_) return own_->close(view, roster_, tethers_, has_job_ended && !may_others_go_on, is_in_folder_);
  if (etcd_ && has_job_ended && !remove_run(*etcd_, run_, kRemovalLimit))
    spdlog::warn("etcd does not answer, so the keys under {} stay until you delete them", run_.prefix);
}

}  // namespace ferry
