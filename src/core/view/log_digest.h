#pragma once

#include <array>
#include <span>

#include "base/data/checksum.h"
#include "core/view/event.h"

namespace ferry {

// Stands for all events of a log up to some place, so that two histories can be told apart.
enum class LogDigest : std::uint64_t {};

inline LogDigest extended(LogDigest digest, std::span<const Event> events) {
  for (const Event& event : events)
    digest = LogDigest{checksum_of(bytes_of(std::array{std::uint64_t(digest), checksum_of(bytes_of(event))}))};
  return digest;
}

}  // namespace ferry
