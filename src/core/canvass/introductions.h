// Whom a launcher must tell what it knows, since they would not ask it (rule 4 in canvass.h).
//
// The others ask a launcher only if their log has its arrival: the event since which it has been its machine's
// launcher, with a live node. Those that began the job are in every log. For one without a node, all of its log takes
// that place.
#pragma once

#include <algorithm>
#include <vector>

#include "base/job/endpoint.h"

namespace ferry {

class Introductions {
 public:
  void on_launcher(Endpoint endpoint) {
    if (find(endpoint) == nullptr) launchers_.push_back({.endpoint = endpoint});
  }
  // One whose agents were all seen to exit has no copy left to read. One that was expelled may only be asleep.
  void on_replacement(Endpoint endpoint) {
    std::erase_if(launchers_, [&](const Launcher& old) { return old.endpoint == endpoint && !old.was_expelled; });
  }
  void on_expulsion(Endpoint endpoint) {
    if (Launcher* launcher = find(endpoint)) launcher->was_expelled = true;
  }
  void on_nod(Endpoint from, std::uint64_t length) {
    if (Launcher* launcher = find(from)) launcher->length = std::max(launcher->length, length);
  }
  void arrive_at(std::uint64_t length) { arrival_ = length; }

  std::uint64_t arrival() const { return arrival_; }  // The length of the shortest log that has it.
  std::vector<Endpoint> owed() const {
    std::vector<Endpoint> endpoints;
    for (const Launcher& launcher : launchers_)
      if (launcher.length < arrival_) endpoints.push_back(launcher.endpoint);
    return endpoints;
  }

 private:
  struct Launcher {
    Endpoint endpoint;
    std::uint64_t length = 0;  // It has said that its log is so long.
    bool was_expelled = false;
  };

  Launcher* find(Endpoint endpoint) {
    const auto found = std::ranges::find(launchers_, endpoint, &Launcher::endpoint);
    return found == launchers_.end() ? nullptr : &*found;
  }

  std::vector<Launcher> launchers_;  // The others.
  std::uint64_t arrival_ = 0;
};

}  // namespace ferry
