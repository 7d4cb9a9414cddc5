#include "sim/launchers.h"

#include <algorithm>
#include <numeric>

namespace ferry::sim {
namespace {

constexpr std::uint32_t kAddress = 1;

}  // namespace

Launchers::Launchers(std::uint64_t seed, std::uint32_t machines)
    : world(seed, std::getenv("SIM_TRACE") != nullptr), machines_(machines) {
  for (std::uint32_t machine = 0; machine < machines; ++machine) {
    store.push_back(
        {.kind = EventKind::launcher, .subject = NodeId{machine}, .endpoint = {kAddress, machine}, .machine = machine});
    store.push_back(
        {.kind = EventKind::join, .author = NodeId{machine}, .incarnation = Incarnation{1}, .machine = machine});
    rejoin(machine).contact_at_ = world.now();
  }
  run_for(kLease);
}

Launchers::Launcher& Launchers::rejoin(std::uint32_t machine) {
  return *launchers_.emplace_back(std::make_unique<Launcher>(*this, machine, launchers_.size()));
}

Canvass::Terms Launchers::terms_of(std::uint32_t machine, std::uint32_t port) {
  std::vector<std::uint32_t> node_of(machines_);
  std::iota(node_of.begin(), node_of.end(), 0);
  return {node_of, 1, machine, {kAddress, port}, kLease, world.random.next() / 2, port >= machines_};
}

Event Launchers::death_of(std::uint32_t machine) {
  return {.kind = EventKind::agent_exited, .subject = NodeId{machine}, .subject_incarnation = Incarnation{1}};
}

void Launchers::restore(std::size_t length, Duration outage) {
  world.trace("the store goes back from {} to {}", store.size(), length);
  if (length < store.size()) restored_at_ = world.now();
  store.resize(length);
  down_until_ = std::max(down_until_, world.now() + outage);
}

void Launchers::carry(Launcher& from, const Canvass::Note& note) {
  ++notes;
  if (on_note) on_note(note);
  pass_link(from, [this, &from, note] {
    world.after(world.random.up_to(latency), [this, &from, note] {
      pass_link(*launchers_[note.to.port], [this, &from, note] { deliver(from, note); });
    });
  });
}

// A call is given up after four leases.
void Launchers::pass_link(Launcher& launcher, const std::function<void()>& then) {
  if (note_time == Duration{}) return then();
  if (launcher.link_free_at_ > world.now() + 4 * kLease) return;
  launcher.link_free_at_ = std::max(launcher.link_free_at_, world.now()) + note_time;
  world.after(launcher.link_free_at_ - world.now(), then);
}

void Launchers::deliver(Launcher& from, const Canvass::Note& note) {
  Launcher& to = *launchers_[note.to.port];
  if (world.now() < std::max(from.lacks_peers_until, to.lacks_peers_until)) return;
  if (to.refuses_calls_) from.inbox_.emplace_back([&from, note] { from.canvass.on_refusal(note); });
  if (!to.is_halted()) to.inbox_.emplace_back([&to, note] { to.canvass.on_note(note); });
  (to.refuses_calls_ ? from : to).wake_at(world.now());
}

Launchers::Launcher::Launcher(Launchers& job, std::uint32_t machine, std::uint32_t port)
    : canvass(job.terms_of(machine, port)), job_(job), endpoint_{kAddress, port} {
  job.world.add(*this);
  wake_at(job.world.now());
}

void Launchers::Launcher::append(Event event) {
  event.too_large = ++job_.appended_;  // So that no two are equal.
  unwritten_.push_back(event);
}

void Launchers::Launcher::crash(bool refuses_calls) {
  job_.world.trace("launcher {} ends", endpoint_.port);
  refuses_calls_ = refuses_calls;
  halt();
}

void Launchers::Launcher::step() {
  World& world = job_.world;
  if (world.random.one_in(2))  // After a pause, either thread may be the first.
    for (const auto& take : std::exchange(inbox_, {})) take();
  if (world.now() >= look_at_) {
    look_at_ = world.now() + world.random.up_to(kLease / 4);
    if (world.now() >= std::max(job_.down_until_, lacks_store_until) && !is_writing_) look();
  }
  for (const auto& take : std::exchange(inbox_, {})) take();
  poll();
  wake_at(look_at_);
}

// As store/folder_log.cpp does.
void Launchers::Launcher::look() {
  World& world = job_.world;
  std::vector<Event>& store = job_.store;
  if (job_.forks > 0) return crash(true);
  note_absence();
  const auto [ours, theirs] = std::ranges::mismatch(log, store);
  const bool has_lost = ours != log.end();
  if (!has_lost) read();
  canvass.on_comparison(has_lost);
  poll();
  if (canvass.has_forked() || (canvass.may_act() && has_lost && theirs != store.end())) ++job_.forks;
  if (!canvass.may_act() || job_.forks > 0) return;
  if (has_lost) {
    world.trace("launcher {} puts back {} events", endpoint_.port, log.size() - store.size());
    store = log;
    ++job_.put_backs;
    return;
  }
  world.require(shown >= job_.history.size(), "launcher {} confirms a log of {} events, but agents have acted on {}",
                endpoint_.port, shown, job_.history.size());
  confirmed_at = world.now();
  canvass.on_confirmation(Instant{confirmed_at});
  if (unwritten_.empty()) return;
  const auto land = [this, &store, place = log.size()] {
    is_writing_ = false;
    if (store.size() != place) return;
    store.push_back(unwritten_.front());
    unwritten_.pop_front();
  };
  is_writing_ = true;
  write_time == Duration{} ? land() : world.after(write_time, land);
}

// With a proof, as store/etcd_log.cpp does.
void Launchers::Launcher::note_absence() {
  const Time now = job_.world.now();
  const std::optional<Time> since = std::exchange(contact_at_, now);
  if (!since || !job_.proof_time) return canvass.on_contact(since ? now - *since : Duration::max());
  if (canvass.may_act()) absent_from_ = proof_at_ = kForever;
  if (now - *since >= kLease / 2) {
    canvass.on_break(now - *since);
    absent_from_ = std::min(absent_from_, *since);
    proof_at_ = now + job_.world.random.up_to(*job_.proof_time);
  }
  if (now < proof_at_) return;
  if (job_.restored_at_ >= absent_from_) return canvass.on_no_proof();
  canvass.on_proof();
  absent_from_ = proof_at_ = kForever;
}

void Launchers::Launcher::read() {
  const std::span news = std::span(job_.store).subspan(log.size());
  log.insert(log.end(), news.begin(), news.end());
  canvass.on_events(news);
}

void Launchers::Launcher::poll() {
  World& world = job_.world;
  const Canvass::Effects effects = canvass.poll(Instant{world.now()});
  for (const Canvass::Note& note : effects.notes) job_.carry(*this, note);
  for (const Event& event : effects.events) {
    if (shown == job_.history.size()) job_.history.push_back(event);
    world.require(job_.history[shown] == event, "launcher {} shows its agents another event {} than others have",
                  endpoint_.port, shown);
    ++shown;
  }
  if (effects.next_poll != kNever) wake_at(effects.next_poll.time_since_epoch());
}

}  // namespace ferry::sim
