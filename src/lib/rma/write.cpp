#include "lib/rma/write.h"

#include "memory/ops/packing.h"

namespace ferry {
namespace {

bool is_one(ferry_type type, const void* scale) {
  const auto equals = [&](auto one) { return std::memcmp(scale, &one, size_of(type)) == 0; };
  if (type == FERRY_INT32) return equals(std::int32_t{1});
  if (type == FERRY_INT64) return equals(std::int64_t{1});
  return alignment_of(type) == sizeof(float) ? equals(std::array{1.f, 0.f}) : equals(std::array{1., 0.});
}

}  // namespace

Write describe_put(const Target& target) {
  const Segment& segment = *target.segment;
  const Action put{.segment = segment.id, .verb = Verb::put};
  return {target.shard, segment.sums == FERRY_SUMS_EXACT ? as_packable(put, segment.quantum_exponent) : put};
}

Write describe_accumulate(const Target& target, ferry_type type, const void* scale, const Settings& settings) {
  const Segment& segment = *target.segment;
  Write sum{target.shard, {.segment = segment.id, .verb = Verb::accumulate, .type = std::uint8_t(type)}};
  if (segment.sums == FERRY_SUMS_EXACT) {
    sum.model.flags |= Action::exact;
    sum.model.quantum_exponent = segment.quantum_exponent;
  }
  if (settings.merge && segment.sums_in_any_order(type)) sum.model.flags |= Action::mergeable;
  if (scale != nullptr && !is_one(type, scale)) std::memcpy(sum.scale.emplace().data(), scale, size_of(type));
  return sum;
}

// ---- Writer ----

Status Writer::admit(ShardId shard) {
  if (!is_unmirrored(shard) && !has_written_mirrored_memory()) has_written_mirrored_memory_ = true;
  return deferred_.admit(shard);
}

Status Writer::write(const Write& write, const Patch& patch) {
  if (const auto rows = patch.as_one_run()) {
    if (const Status status = admit(write.shard)) return status;
    return pieces_.write(write, Piece(*rows));
  }
  PiecewiseWrite whole(*this, write.shard, patch);
  patch.cut([&](const Piece& piece) { return whole.add(write, piece); });
  return whole.status();
}

Status Writer::fill(const Target& target, std::uint64_t offset, std::uint64_t bytes, Bytes element) {
  Write write{target.shard, {.segment = target.segment->id, .verb = Verb::put, .flags = Action::fill}};
  for (std::size_t i = 0; i < write.pattern.size(); ++i) write.pattern[i] = element[i % element.size()];

  PiecewiseWrite whole(*this, write.shard, DeferredWrites::room_for_fill(bytes));
  for (std::uint64_t done = 0; done < bytes; done += kMaxFill) {
    const Rows row{{offset + done, 0, std::uint32_t(std::min(bytes - done, kMaxFill)), 1}, nullptr, 0};
    if (!whole.add(write, Piece(row))) break;
  }
  return whole.status();
}

Status Writer::atomic(const Target& target, const Action& action, AtomicOperands operands, std::int64_t* old,
                      RequestId& request) {
  if (const Status status = admit(target.shard)) return status;
  return pieces_.atomic(target.shard, action, operands, old, request);
}

// ---- PiecewiseWrite ----

PiecewiseWrite::PiecewiseWrite(Writer& writer, ShardId destination, std::uint64_t room_to_defer)
    : writer_(writer), destination_(destination), status_(writer.admit(destination)) {
  if (status_ == FERRY_OK) reservation_.emplace(writer.deferred_, room_to_defer);
}

bool PiecewiseWrite::add(const Write& write, const Piece& piece) {
  try {
    if (status_ == FERRY_OK) status_ = writer_.pieces_.write(write, piece);
  } catch (const std::bad_alloc&) {
    status_ = FERRY_ERR_NO_MEMORY;
  }
  if (status_ == FERRY_OK) {
    any_accepted_ = true;
    return true;
  }
  const bool may_succeed_later = status_ == FERRY_ERR_UNREACHABLE || status_ == FERRY_ERR_NO_MEMORY;
  if (!any_accepted_ || !may_succeed_later) return false;
  reservation_->defer(write, piece);
  any_deferred_ = true;
  return true;
}

Status PiecewiseWrite::status() const {
  if (!any_deferred_) return status_;
  return explain_if_possible(FERRY_ERR_TIMEOUT,
                             [&] { return "no answer from " + writer_.attachment_.describe(destination_); });
}

}  // namespace ferry
