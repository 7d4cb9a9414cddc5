// The shell around a launcher's Canvass. It stands between the store and the agents, and takes each note to the other
// launcher's port for observers, in a call of its own. It never waits, for the store or for output.
#pragma once

#include <list>
#include <mutex>
#include <stop_token>

#include "base/sys/wakeup.h"
#include "core/canvass/canvass.h"
#include "inspect/inquiry.h"
#include "launcher/launcher.h"
#include "net/probe.h"
#include "store/trust.h"

namespace ferry {

// Any thread may call it.
class CanvassLink {
 public:
  struct Listener {
    std::function<void(std::span<const Event>)> on_events;  // Once they can be believed.
    std::function<void(bool ends_job)> on_fork;             // This machine cannot go on.
  };
  // The secret is that of this run alone.
  CanvassLink(const Plan& plan, const inspect::Contact& own, const Secret& secret);

  void run(const std::stop_token& stop);  // In a thread that ends before the listener does.
  void listen(Listener listener);         // Before that, and before any store runs.
  Trust trust(const std::function<bool()>& was_store_emptied = [] { return false; });
  void on_events(std::span<const Event> events);
  bool on_confirmation();  // Returns whether to pass it on, which must not overtake events.
  bool wants_confirmation();
  void on_note(Bytes bytes);
  void give_up(NodeId node);
  std::vector<std::uint32_t> long_awaited();  // The machines, if the user should hear of that.
  bool is_beyond_knowing();

 private:
  struct SignedNote {
    Canvass::Note note;
    Signature signature;
  };
  struct Call {
    Canvass::Note note;
    Probe probe{note.to};
    Instant began = Clock::now();
  };

  template <class... Arguments>
  void tell(void (Canvass::*handle)(Arguments...), Arguments... arguments) {
    const std::lock_guard lock(mutex_);
    (canvass_.*handle)(arguments...);
    poll();
  }
  void poll();  // These three need the lock.
  void call(const Canvass::Note& note);
  bool advance(Call& call);

  const Duration lease_;
  const Duration longest_call_;  // In a large job it may be queued behind one for each machine.
  const inspect::Contact own_;
  const Secret secret_;
  const Wakeup wakeup_;
  Listener listener_;

  std::mutex mutex_;
  Canvass canvass_;
  std::list<Call> calls_;  // Oldest first.
  std::vector<Canvass::Note> unsent_;
  Instant next_poll_ = kNever, waiting_since_ = kNever;
  bool has_forked_ = false;
};

}  // namespace ferry
