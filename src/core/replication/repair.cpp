#include "core/replication/repair.h"

#include "base/plant.h"

namespace ferry {

Repair::Repair(Replica& replica, ReplicationLog& log, const LaneLimits& limits, RepairProgress& progress)
    : replica_(replica), log_(log), limits_(limits), progress_(progress) {
  log_.append(wire::LogBegin{.copy_bytes = replica.bytes()});
  std::uint64_t total = 0;
  for (const auto& [segment, size] : replica.segments()) {
    append({.segment = segment, .offset = size, .verb = Verb::define});
    for (const auto& [start, end] : replica.backed(segment)) {
      ranges_.push_back({segment, start, end});
      total += end - start;
    }
  }
  progress_.total_kib = total / KiB;
}

// Until the claim is acknowledged, the mirror may decline, or not know of this epoch and drop all that comes. So
// only a little follows it, which is enough for a small shard to be copied in one go.
void Repair::advance() {
  const std::size_t window = log_.durable() == 0 ? std::min(64 * KiB, limits_.repair_window) : limits_.repair_window;
  while (!ended_ && log_.weight() < window) ranges_.empty() ? append_end() : append_image();
}

void Repair::append(const Action& action, Payload data) {
  log_.append(wire::LogImage{.action = action}, std::move(data));
}

void Repair::append_image() {
  const auto [segment, start, end] = ranges_.front();
  const std::uint64_t offset = start + done_;
  if (done_ % kMaxReserve == 0) {
    const std::uint32_t bytes = std::min(end - offset, kMaxReserve);
    append({.segment = segment, .offset = offset, .bytes = bytes, .verb = Verb::reserve});
  }
  const std::uint32_t bytes = std::min(end - offset, limits_.image_bytes);
  Payload image = replica_.read({.segment = segment, .offset = offset, .bytes = bytes}, {});
  append({.segment = segment, .offset = offset, .bytes = bytes, .verb = Verb::put},
         image.is_lasting() ? std::move(image) : Payload::lasting(image.bytes()));
  progress_.sent_kib = (sent_ += bytes) / KiB;
  done_ += bytes;
  if (start + done_ < end) return;
  ranges_.pop_front();
  done_ = 0;
}

void Repair::append_end() {
  replica_.receipts().for_each_image([this](const Action& action, Bytes some) { append(action, Payload(some)); });
  if (!planted(Bug::repair_without_filter))
    for (const auto& [origin, progress] : replica_.filter())
      log_.append(wire::LogFilter{.origin = origin, .applied = progress.applied},
                  Payload(std::as_bytes(std::span(progress.results))));
  log_.append(wire::LogEnd{});
  ended_ = true;
}

}  // namespace ferry
