#include "lib/rma/write.h"

namespace ferry {

// ---- Writer ----

Status Writer::admit(ShardId shard) {
  note_write_to(shard);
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

  PiecewiseWrite whole(*this, write.shard, DeferredWrites::room_for_fill(bytes));
  for (std::uint64_t done = 0, next; done < bytes; done = next) {
    next = std::min(bytes, aligned_cut(offset + done, kMaxFill) - offset);
    for (std::size_t i = 0; i < write.pattern.size(); ++i) write.pattern[i] = element[(done + i) % element.size()];
    const Rows row{{offset + done, 0, std::uint32_t(next - done), 1}, nullptr, 0};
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
  if (status_ == FERRY_OK) {
    try {
      status_ = writer_.pieces_.write(write, piece);
    } catch (const std::bad_alloc&) {
      status_ = FERRY_ERR_NO_MEMORY;
    }
    if (status_ == FERRY_OK || status_ == FERRY_ERR_TIMEOUT) return any_accepted_ = true;
  }
  const bool may_succeed_later =
      status_ == FERRY_ERR_TIMEOUT || status_ == FERRY_ERR_UNREACHABLE || status_ == FERRY_ERR_NO_MEMORY;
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
