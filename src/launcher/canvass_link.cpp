#include "launcher/canvass_link.h"

#include <poll.h>

namespace ferry {
namespace {

constexpr int kLongWait = 4;  // Leases.

}  // namespace

CanvassLink::CanvassLink(const Plan& plan, const inspect::Contact& own, const Secret& secret)
    : lease_(plan.settings.lease),
      longest_call_(lease_ * std::clamp<std::int64_t>(plan.machines / 16, 1, kLongWait)),
      own_(own),
      secret_(secret),
      canvass_({plan.nodes_of_ranks(), plan.nodes, plan.machine, own.endpoint, lease_,
                load<std::uint64_t>(random_nonce().data()) / 2, plan.rejoin, plan.survive}) {}

void CanvassLink::listen(Listener listener) { listener_ = std::move(listener); }

Trust CanvassLink::trust(const std::function<bool()>& was_store_emptied) {
  return {.on_contact = [this](Duration absence) { tell(&Canvass::on_contact, absence); },
          .may_act =
              [this](bool has_lost) {
                const std::lock_guard lock(mutex_);
                canvass_.on_comparison(has_lost);
                poll();
                return canvass_.may_act();
              },
          .fate_of_run =
              [this, was_store_emptied] {
                const std::lock_guard lock(mutex_);
                canvass_.on_removal(was_store_emptied());
                poll();
                return canvass_.fate();
              },
          .on_break = [this](Duration absence) { tell(&Canvass::on_break, absence); },
          .on_proof = [this] { tell(&Canvass::on_proof); },
          .on_no_proof = [this] { tell(&Canvass::on_no_proof); }};
}

void CanvassLink::on_events(std::span<const Event> events) { tell(&Canvass::on_events, events); }

bool CanvassLink::on_confirmation() {
  const std::lock_guard lock(mutex_);
  canvass_.on_confirmation(Clock::now());
  poll();
  return !canvass_.withholds_events();
}

bool CanvassLink::wants_confirmation() {
  const std::lock_guard lock(mutex_);
  return canvass_.wants_confirmation(Clock::now());
}

// These two may come when the listener has gone, so they leave the polling to run().
void CanvassLink::on_note(Bytes bytes) {
  if (bytes.size() != sizeof(SignedNote)) return;
  const auto [note, signature] = load<SignedNote>(bytes.data());
  if (!secret_.verify(bytes_of(note), signature) || note.to != own_.endpoint) return;
  const std::lock_guard lock(mutex_);
  canvass_.on_note(note);
  wakeup_.signal();
}

void CanvassLink::give_up(NodeId node) {
  const std::lock_guard lock(mutex_);
  canvass_.give_up(node);
  wakeup_.signal();
}

void CanvassLink::poll() {
  const Canvass::Effects effects = canvass_.poll(Clock::now());
  unsent_.insert(unsent_.end(), effects.notes.begin(), effects.notes.end());
  if (std::exchange(next_poll_, effects.next_poll) > effects.next_poll || !effects.notes.empty()) wakeup_.signal();
  if (!effects.events.empty()) listener_.on_events(effects.events);
  if ((canvass_.has_forked() || canvass_.has_withdrawn()) && !std::exchange(has_forked_, true))
    listener_.on_fork(canvass_.has_forked());
  waiting_since_ = canvass_.may_act() ? kNever : std::min(waiting_since_, Clock::now());
}

std::vector<std::uint32_t> CanvassLink::long_awaited() {
  const std::lock_guard lock(mutex_);
  const bool is_long = waiting_since_ < Clock::now() - kLongWait * lease_ && !has_forked_;
  return is_long ? canvass_.awaited() : std::vector<std::uint32_t>();
}

bool CanvassLink::is_beyond_knowing() {
  const std::lock_guard lock(mutex_);
  return canvass_.is_beyond_knowing();
}

void CanvassLink::run(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { wakeup_.signal(); });
  while (!stop.stop_requested()) {
    std::vector<pollfd> sockets{{wakeup_.fd(), POLLIN}};
    std::unique_lock lock(mutex_);
    wakeup_.clear();
    poll();
    for (const Canvass::Note& note : std::exchange(unsent_, {})) call(note);
    calls_.remove_if([this](Call& call) { return advance(call); });
    for (const Call& call : calls_) sockets.push_back({call.probe.socket(), POLLIN});
    const Duration rest = std::clamp<Duration>(next_poll_ - Clock::now(), 0s, lease_);
    lock.unlock();
    ::poll(sockets.data(), sockets.size(), int(std::chrono::ceil<std::chrono::milliseconds>(rest).count()));
  }
}

// A note replaces the last of its kind. A call that has had no answer is made again beside the first, since the kernel
// tries again only after a second, and the link may also just be slow.
void CanvassLink::call(const Canvass::Note& note) {
  bool is_connected = false;
  std::size_t tries = 0;
  calls_.remove_if([&](Call& call) {
    if (call.note.to != note.to || call.note.kind != note.kind) return false;
    call.note = note;
    is_connected |= call.probe.was_accepted();
    return ++tries > 1 && !call.probe.was_accepted();
  });
  if (!is_connected) calls_.push_back({note});
}

// Returns whether the call has ended.
bool CanvassLink::advance(Call& call) {
  if (!call.probe.is_unanswered() && !call.probe.is_held_open()) {
    if (call.probe.was_reset()) canvass_.on_refusal(call.note), wakeup_.signal();
    return true;
  }
  const SignedNote sent{call.note, secret_.sign(bytes_of(call.note))};
  return inspect::tell(call.probe.socket(), {.endpoint = call.note.to, .order_key = own_.order_key}, bytes_of(sent)) ||
         Clock::now() - call.began > longest_call_;
}

}  // namespace ferry
