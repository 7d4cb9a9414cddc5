// Where a port's strangers come from. A crowded port pushes out the oldest caller of the address that has the most,
// so a flood displaces only itself, however long a member's handshake takes.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>

#include "net/socket.h"

namespace ferry {

// It must outlast its callers, and each of those holds one Source.
class Sources {
 public:
  using Source = std::shared_ptr<void>;

  Source of(const Fd& socket) {
    const std::uint32_t address = peer_endpoint(socket.get()).address;
    if (Source known = known_[address].lock()) return known;
    Source source(this, [this, address](void*) { known_.erase(address); });
    known_[address] = source;
    return source;
  }

  // `callers` are oldest first, and there is one.
  static auto first_to_go(auto& callers, auto source_of) {
    return std::ranges::max_element(callers, {},
                                    [&](const auto& caller) { return std::invoke(source_of, caller).use_count(); });
  }

 private:
  std::map<std::uint32_t, std::weak_ptr<void>> known_;
};

}  // namespace ferry
