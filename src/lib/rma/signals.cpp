#include "lib/rma/signals.h"

#include <thread>

#include "base/time/lease.h"
#include "base/time/spinner.h"
#include "lib/node/meters.h"

namespace ferry {
namespace {

bool is_met(const AwaitedValue& awaited, std::int64_t seen) {
  const std::array by_comparison{seen == awaited.value, seen != awaited.value, seen > awaited.value,
                                 seen >= awaited.value, seen < awaited.value,  seen <= awaited.value};
  return by_comparison.at(awaited.comparison);
}

// What a thread's wait has been through. If the caller's limit ends it, the next call for the same thing goes on from
// there. Otherwise a loop of short waits would never hear that the sender is dead.
struct WaitSoFar {
  std::tuple<SegmentId, ShardId, std::uint64_t, std::int64_t, std::optional<Rank>, std::uint32_t> what;
  Instant found_dead_at;  // Or 0.
};
[[gnu::tls_model("initial-exec")]] constinit thread_local WaitSoFar interrupted_wait{};

// Every look is a get. Polling and sleeping only decide when to look again, so no wake-up that is missed costs more
// than one nap.
class ValueWait {
 public:
  ValueWait(const Attachment& attachment, Rma& rma, FailureNews& news, const AwaitedValue& awaited)
      : attachment_(attachment), rma_(rma), awaited_(awaited), news_(news), failure_before_(senders_failure()) {}

  Status run(std::int64_t& seen) {
    so_far_.what = {segment().id, shard(), awaited_.offset, awaited_.value, awaited_.sender, failure_before_};
    if (interrupted_wait.what == so_far_.what) so_far_ = interrupted_wait;
    const Status status = look_until_met(seen);
    interrupted_wait = status == FERRY_ERR_TIMEOUT ? so_far_ : WaitSoFar{};
    return status;
  }

 private:
  Status look_until_met(std::int64_t& seen) {
    const Instant began = Clock::now();
    for (Timeout agent_watch = Timeout::never();;) {
      // In this order: a look that begins after the news of a death shows all that the dead rank will ever have
      // written.
      const Instant asked = so_far_.found_dead_at != Instant{} ? so_far_.found_dead_at : began;
      const bool is_in_doubt = may_be_back_unheard(asked);
      const std::optional<Rank> dead = dead_sender();
      LocalPath path = rma_.routes.shared_memory.path_to(shard(), segment().id, awaited_.offset + bytes());
      const std::uint64_t version = path ? stripe_of(path).version.load() : 0;
      if (const Status status = look(seen, awaited_.limit - (Clock::now() - began))) return status;
      if (is_met(awaited_, seen)) return FERRY_OK;
      if (dead && !is_in_doubt) {
        if (!awaited_.sender) news_.report_again(*dead);
        return explain_if_possible(FERRY_ERR_DEAD_RANK, [&] {
          return "rank " + std::to_string(raw(*dead)) + " is dead, and " + describe(seen);
        });
      }
      if (const Status status = agent_watch.check(attachment_)) return status;
      if (Progress::is_due(began)) Progress::make();
      const Duration waited = Clock::now() - began;
      if (dead) {
        so_far_.found_dead_at = asked;
        if (waited >= std::max(awaited_.limit, time_to_answer(attachment_.settings())))
          return explain(FERRY_ERR_TIMEOUT, "the sender has died, and the event log has yet to say whether it is back");
        std::this_thread::sleep_for(2ms);
        continue;
      }
      if (waited >= awaited_.limit) return explain_if_possible(FERRY_ERR_TIMEOUT, [&] { return describe(seen); });
      rest(path, version, waited);
    }
  }

  [[nodiscard]] const Segment& segment() const { return *awaited_.target.segment; }
  [[nodiscard]] ShardId shard() const { return awaited_.target.shard; }
  [[nodiscard]] std::uint32_t bytes() const { return size_of(awaited_.type); }
  [[nodiscard]] StripeSet stripes() const { return stripes_of(segment().id, awaited_.offset, bytes()); }
  [[nodiscard]] Stripe& stripe_of(const LocalPath& path) const {
    return path.gate().stripes[std::countr_zero(stripes())];
  }
  [[nodiscard]] std::int64_t value() const {
    return awaited_.type == FERRY_INT32 ? load<std::int32_t>(word_.data()) : load<std::int64_t>(word_.data());
  }
  [[nodiscard]] std::string describe(std::int64_t seen) const {
    return "the word on " + attachment_.describe(shard()) + " is still " + std::to_string(seen);
  }

  // The limit never cuts the first look short, since FERRY_ERR_TIMEOUT says that the value had not come by then.
  Status look(std::int64_t& seen, Duration left) {
    const Duration until_unreachable = attachment_.settings().timeout;
    const Duration allowed = has_looked_
                                 ? std::min(std::max(left, time_to_answer(attachment_.settings())), until_unreachable)
                                 : until_unreachable;
    Deadline::begin_call();
    Deadline::cut_short(allowed);
    const Patch patch(word_.data(), awaited_.offset, bytes());
    const Status status = rma_.reader.get(awaited_.target, patch, nullptr);
    if (status == FERRY_ERR_UNREACHABLE && allowed < until_unreachable)
      return explain_if_possible(FERRY_ERR_TIMEOUT, [&] { return describe(seen); });
    if (status != FERRY_OK) return status;
    has_looked_ = true;
    seen = value();
    return FERRY_OK;
  }

  [[nodiscard]] std::uint32_t senders_failure() const {
    return awaited_.sender ? attachment_.memory().entry(*awaited_.sender).last_failure.load() : 0;
  }

  // A sender is the process that had the rank when the wait began.
  [[nodiscard]] std::optional<Rank> dead_sender() const {
    if (attachment_.admission().is_of_heir()) return awaited_.sender.value_or(attachment_.rank());  // All have failed.
    if (!awaited_.sender) return news_.unshown_death(segment().team);
    return attachment_.is_dead(*awaited_.sender) || senders_failure() != failure_before_ ? awaited_.sender
                                                                                         : std::nullopt;
  }

  // Only in a pool can a newcomer be at work before this node has heard of it. The log's next answer settles that.
  [[nodiscard]] bool may_be_back_unheard(Instant began) const {
    if (!awaited_.sender || !awaited_.is_in_pool || !attachment_.expects_newcomers()) return false;
    const NodeHeader& header = attachment_.memory().header();
    return header.in_job_until.load() < began + trusted_part(header.agent.lease) &&
           Clock::now() - began < attachment_.settings().timeout;
  }

  // Only a write through an open gate of this node wakes anybody.
  void rest(LocalPath& path, std::uint64_t version, Duration waited) {
    const bool is_woken = path && path.is_open();
    const Duration nap = Progress::nap(std::min(nap_after(waited, is_woken ? 2ms : 10us), awaited_.limit - waited));
    if (!is_woken) {
      Meters::sleeping_on_value(shard());
      return std::this_thread::sleep_for(nap);
    }
    Stripe& stripe = stripe_of(path);
    path.leave_doubt_to_ticket();  // No value is read through it.
    // To wait here for the mirror spares a get through the agent.
    const auto has_changed = [&] {
      return stripe.version.load(std::memory_order_relaxed) != version && path.begin_read(stripes(), false);
    };
    const auto sleep = [&] {
      Meters::sleeping_on_value(shard());
      stripe.sleep_while_at(version, nap);
    };
    thread_local Spinner spinner;
    spinner.wait(attachment_.settings().spin, attachment_.memory().header().pace, nap, has_changed, sleep);
  }

  const Attachment& attachment_;
  Rma& rma_;
  const AwaitedValue& awaited_;
  FailureNews& news_;
  const std::uint32_t failure_before_;
  bool has_looked_ = false;
  WaitSoFar so_far_{};
  alignas(std::int64_t) std::array<std::byte, sizeof(std::int64_t)> word_{};
};

}  // namespace

Status put_with_signal(const Attachment& attachment, Writer& writer, const Target& target, const Patch& data,
                       const Signal& signal) {
  for (const Target& part : {target, signal.target})
    if (attachment.is_lost(*part.segment, owner_of(part.shard)))
      return explain_if_possible(FERRY_ERR_LOST, [&] { return attachment.describe(part.shard); });
  const Write put{target.shard, describe_put(*target.segment)};
  Write raise{signal.target.shard, describe_put(*signal.target.segment)};
  if (signal.op == FERRY_SIGNAL_ADD)  // Not mergeable, since such a sum is held back for others to join it.
    raise.model = {.segment = signal.target.segment->id, .verb = Verb::accumulate, .type = FERRY_INT64};
  std::int64_t value = signal.value;
  const Rows word{{signal.offset, 0, sizeof value, 1}, reinterpret_cast<std::byte*>(&value), 0};

  // A flush must know if mirrored memory was written.
  PiecewiseWrite whole(writer, is_unmirrored(target.shard) ? signal.target.shard : target.shard,
                       DeferredWrites::room_for(data) + DeferredWrites::room_for(signal.patch()));
  // A short put takes the signal along as its last row, in one message. Nothing orders the stores of two rows for a
  // rank that loads them through a pointer, as it may in unmirrored memory.
  const bool may_join = !is_unmirrored(target.shard) && raise.model == put.model && data.bytes() <= kMaxPayload / 2;
  bool is_signal_due = true;
  data.untyped().cut([&](const Piece& piece) {
    if (!may_join || piece.rows.size() > 1 || piece.bytes < data.bytes()) return is_signal_due = whole.add(put, piece);
    is_signal_due = false;
    return whole.add(put, Piece(std::array{piece.rows[0], word}, piece.bytes + sizeof value));
  });
  if (is_signal_due) whole.add(raise, Piece(word));
  return whole.status();
}

Status await_value(const Attachment& attachment, Rma& rma, FailureNews& news, const AwaitedValue& awaited,
                   std::int64_t& seen) {
  return ValueWait(attachment, rma, news, awaited).run(seen);
}

}  // namespace ferry
