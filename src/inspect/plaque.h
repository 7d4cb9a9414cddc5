// What a launcher tells observers of its machine, in a job that is meant to outlive machines.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "base/job/zone.h"
#include "inspect/processes.h"
#include "inspect/snapshot.h"

namespace ferry::inspect {

class Plaque {
 public:
  void show(const MachineReport& machine) {
    const Text text{machine.number, machine.has_vote ? 1U : 0U, machine.votes,
                    machine.zone.empty() ? Zone{} : Zone::named(machine.zone)};
    if (text != shown_ && pwrite(file_.get(), &text, sizeof text, 0) == sizeof text) shown_ = text;
  }

  static MachineReport of(pid_t launcher) {
    Text text;
    if (pread(open_memory_file(launcher, kName).get(), &text, sizeof text, 0) != sizeof text) return {};
    return {text.number, text.zone.name(), text.has_vote != 0, text.votes};
  }

 private:
  static constexpr const char* kName = "ferry-plaque";

  struct Text {
    std::uint32_t number = kNobody, has_vote = 0, votes = 0;
    Zone zone;
    bool operator==(const Text&) const = default;
  };

  const Fd file_{or_throw(memfd_create(kName, MFD_CLOEXEC), "memfd_create")};
  Text shown_;
};

}  // namespace ferry::inspect
