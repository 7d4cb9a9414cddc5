// Tells the conductor that some thread has failed to dial or accept for want of a descriptor.
#pragma once

#include <atomic>
#include <cerrno>

namespace ferry {

inline std::atomic<bool> descriptor_refused;  // One for the process, like the limit.

// Right after a call that should have given a descriptor has failed.
inline void note_descriptor_refusal() {
  if (errno == EMFILE || errno == ENFILE) descriptor_refused = true;
}
inline bool take_descriptor_refusal() { return descriptor_refused.exchange(false); }

}  // namespace ferry
