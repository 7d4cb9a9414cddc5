#include "core/repair.h"

#include "base/plant.h"

namespace ferry {

Repair::Repair(Replica& replica, ShardLog& log, const LaneLimits& limits, RepairProgress& progress)
    : replica_(replica), log_(log), limits_(limits), progress_(progress), segment_(replica.segments().begin()) {
  std::uint64_t total = 0;
  for (const auto& [segment, size] : replica.segments()) total += size;
  progress_.total_kib = total / KiB;
}

void Repair::advance() {
  while (!ended_ && log_.weight() < limits_.repair_window)
    segment_ != replica_.segments().end() ? append_image() : append_end();
}

void Repair::append_image() {
  const auto [segment, size] = *segment_;
  const auto append = [&, segment = segment](Verb verb, std::uint64_t offset, std::uint32_t bytes, Payload data = {}) {
    const Action action{.segment = segment, .offset = offset, .bytes = bytes, .verb = verb};
    log_.append({{.kind = Kind::log_write, .action = action}, std::move(data)});
  };
  if (offset_ == 0) append(Verb::define, size, 0);
  if (offset_ % kMaxReserve == 0) append(Verb::reserve, offset_, std::min(size - offset_, kMaxReserve));
  const std::uint32_t bytes = std::min(size - offset_, limits_.image_bytes);
  Payload image = replica_.read({.segment = segment, .offset = offset_, .bytes = bytes}, {});
  append(Verb::put, offset_, bytes, image.is_lasting() ? std::move(image) : Payload::lasting(image.bytes()));
  offset_ += bytes;
  progress_.sent_kib = (sent_ += bytes) / KiB;
  if (offset_ == size) ++segment_, offset_ = 0;
}

void Repair::append_end() {
  if (!planted(Bug::repair_without_filter))
    for (const auto& [origin, progress] : replica_.filter())
      log_.append({{.kind = Kind::log_filter, .origin = origin, .sequence = progress.applied},
                   Payload(std::as_bytes(std::span(progress.results)))});
  log_.append({{.kind = Kind::log_end}});
  ended_ = true;
}

}  // namespace ferry
