// The launchers of a job, each with the shipped Canvass, around a store that forgets: it can be restored to any older
// state. Their agents are left out. What a launcher shows them, or confirms to them, is checked instead.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "core/canvass/canvass.h"
#include "sim/config.h"
#include "sim/world.h"

namespace ferry::sim {

class Launchers {
 public:
  class Launcher : public Actor {
   public:
    Launcher(Launchers& job, std::uint32_t machine, std::uint32_t port);
    void append(Event event);
    void crash(bool refuses_calls);

    Canvass canvass;
    std::vector<Event> log;  // What it has read.
    std::size_t shown = 0;
    Time confirmed_at{}, lacks_store_until{}, lacks_peers_until{};
    Duration write_time{};  // From its look at the store until its event lands there.

   private:
    friend class Launchers;
    void step() override;
    void look();
    void note_absence();
    void read();
    void poll();

    Launchers& job_;
    const Endpoint endpoint_;
    std::deque<Event> unwritten_;
    std::vector<std::function<void()>> inbox_;
    std::optional<Time> contact_at_;
    Time look_at_{}, link_free_at_{};
    Time absent_from_ = kForever, proof_at_ = kForever;  // The first spans all absences since it last could act.
    bool is_writing_ = false, refuses_calls_ = false;
  };

  Launchers(std::uint64_t seed, std::uint32_t machines);  // Returns once the job has started.

  Launcher& operator[](std::uint32_t machine) { return *launchers_[machine]; }
  Launcher& rejoin(std::uint32_t machine);  // It stands beside the launcher that the machine has.
  void restore(std::size_t length, Duration outage);
  void run_for(Duration time) { world.run_for(time); }
  void pause(std::uint32_t machine, Duration time) { launchers_[machine]->pause_until(world.now() + time); }
  bool is_confirmed(std::uint32_t machine) const { return world.now() - launchers_[machine]->confirmed_at < kLease; }
  static Event death_of(std::uint32_t machine);

  World world;
  std::vector<Event> store;
  std::vector<Event> history;  // The most that any agent has been shown.
  std::function<void(const Canvass::Note&)> on_note;
  std::size_t notes = 0, put_backs = 0;
  std::size_t forks = 0;           // Whoever finds one removes the job from the store.
  Duration latency = kLease / 64;  // The most that a note takes.
  Duration note_time{};            // Each also fills the links of its sender and its receiver for so long.
  // If set, the store tells within this time after an absence whether it has been restored, as etcd's members do.
  std::optional<Duration> proof_time;

 private:
  Canvass::Terms terms_of(std::uint32_t machine, std::uint32_t port);
  void carry(Launcher& from, const Canvass::Note& note);
  void deliver(Launcher& from, const Canvass::Note& note);
  void pass_link(Launcher& launcher, const std::function<void()>& then);

  const std::uint32_t machines_;
  std::vector<std::unique_ptr<Launcher>> launchers_;  // Each listens at the port of its index.
  Time down_until_{};
  std::optional<Time> restored_at_;
  std::uint32_t appended_ = 0;
};

}  // namespace ferry::sim
