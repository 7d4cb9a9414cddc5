#include "lib/collectives/rounds.h"

#include "base/debug/check.h"
#include "lib/collectives/late_writes.h"
#include "lib/collectives/round_watch.h"
#include "lib/collectives/untold_sums.h"

namespace ferry {
namespace {

// Flags of every round.
constexpr std::uint64_t kSomeInexact = std::uint64_t{1} << 63, kSomeMayHideSums = std::uint64_t{1} << 62;
// Below them lie the number of compare() and its complement. Or-ed with another's, they have a bit in common.
constexpr int kFreeBits = 12, kNumberBits = 25;
constexpr std::uint64_t kSomeWish = 1 << (kFreeBits - 1), kSomeVeto = kSomeWish / 2;  // The highest bits below those.
constexpr std::uint64_t kNumberMask = (1 << kNumberBits) - 1;

// Where the outcome of a round goes. The team lies between the two, and comes back unchanged.
struct Outcome final : GetHandler {
  Outcome(CollectiveCall& call, std::size_t room, MutableBytes result, std::size_t in_place)
      : call(call), room(room), result(result), in_place(in_place) {}
  void on_data(const Op&, Bytes data, const Piece&) override {
    const std::uint64_t signature = std::exchange(call, load<CollectiveCall>(data.data())).tally.signature;
    if (call.tally.signature != signature || call.tally.refusal != FERRY_OK) return;
    if (call.tally.combine != Combine::join) return void(std::ranges::copy(data.last(room), result.begin()));
    for (Bytes rest = data.last(room).first(call.length); !rest.empty();) {
      const auto parcel = load<Parcel>(rest.data());
      FERRY_CHECK(std::size_t{parcel.offset} + parcel.bytes <= result.size());
      if (parcel.offset != in_place)
        std::ranges::copy(rest.subspan(sizeof parcel, parcel.bytes), &result[parcel.offset]);
      rest = rest.subspan(sizeof parcel + parcel.bytes);
    }
  }
  CollectiveCall& call;
  std::size_t room;
  MutableBytes result;
  std::size_t in_place;
};

}  // namespace

Status Rounds::begin() {
  if (is_world()) history_.era = history_.entered + 1;
  const bool is_writing = rma_.plain_writes.is_any_under_way();  // Any other write has the new era, or is fenced.
  const Status status = rma_.flusher.flush(std::nullopt, Flusher::Caller::collective, found_);
  if (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_EXPELLED) return status;
  if (is_world()) history_.entered = history_.era;
  may_hide_sums_ = is_writing || status > FERRY_ERR_INEXACT;
  warn(status);
  warn(std::exchange(history_.unreported_warning, FERRY_OK));
  return FERRY_OK;
}

void Rounds::warn(Status status) {
  warning_ = std::max(warning_, status);
  inexact_ |= status == FERRY_ERR_INEXACT;
  has_news_ |= status == FERRY_ERR_RANKS_FAILED;
}

Status Rounds::conclude(Status status) {
  if (status == FERRY_OK || status == warning_) rma_.flusher.forget(std::nullopt, found_);
  status = choose_status(status);
  if (status == FERRY_ERR_INEXACT) note_told();
  history_.news.note_status(team_, failures(), status);
  return status;
}

// For when the program has no warning of an inexact sum to come from this call.
void Rounds::note_told() {
  if (is_world() && !may_hide_sums_) history_.told_before = history_.entered;
}

// Failed ranks that this leaves out need no keeping, since the team's next round warns of them again.
Status Rounds::choose_status(Status status) {
  if (status == FERRY_OK && inexact_first_ && inexact_ && warning_ == FERRY_ERR_RANKS_FAILED) return FERRY_ERR_INEXACT;
  if (inexact_ && warning_ != FERRY_ERR_INEXACT)
    rma_.flusher.report_later(shard_of(attachment_.rank()), FERRY_ERR_INEXACT);
  if (status == FERRY_OK) return warning_;
  if (warning_ != FERRY_ERR_RANKS_FAILED) history_.unreported_warning = warning_;
  return status;
}

// If there is none, this rank has been expelled, so nothing that it does counts.
Rank Rounds::first_survivor_of(const Team& team) const {
  return team.find([&](Rank rank) { return !went_without(rank); }).value_or(attachment_.rank());
}

Status Rounds::fence() {
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  Status status;
  do status = rma_.flusher.flush(std::nullopt, Flusher::Caller::collective, found_);
  while (status == FERRY_ERR_TIMEOUT);  // A deferred write lacks heap.
  if (status == FERRY_ERR_EXPELLED) return status;
  warn(status);
  return FERRY_OK;
}

Status Rounds::run(Combine combine, MutableBytes values, ferry_type type) {
  return reduce(combine, type, values, values);
}

Status Rounds::reduce(Combine combine, ferry_type type, Bytes values, MutableBytes result) {
  return run({.tally = {.combine = combine, .type = type}}, {{}, values, values.size(), result});
}

Status Rounds::join(std::size_t offset, Bytes part, std::size_t givers, MutableBytes whole) {
  const Parcel parcel{std::uint32_t(offset), std::uint32_t(part.size())};
  const Bytes head = part.empty() ? Bytes() : bytes_of(parcel);
  const bool is_in_place = !part.empty() && part.data() == &whole[offset];
  return run({.tally = {.combine = Combine::join}, .length = std::uint32_t(head.size() + part.size())},
             {head, part, whole.size() + givers * sizeof(Parcel), whole, is_in_place ? offset : SIZE_MAX});
}

void Rounds::compare(std::uint64_t number) {
  uncompared_ = scramble(number);
  compare_next_bits();
}

void Rounds::compare_next_bits() {
  if (!uncompared_) return;
  const std::uint64_t bits = std::exchange(*uncompared_, *uncompared_ >> kNumberBits) & kNumberMask;
  compared_ = (bits << kNumberBits | (bits ^ kNumberMask)) << kFreeBits;
}

Status Rounds::compare_in_full() {
  const bool has_any = (last_.tally.flags & ~(kSomeInexact | kSomeMayHideSums)) >> kFreeBits != 0;
  for (int bits = kNumberBits; has_any && bits < 64 && !numbers_differ(); bits += kNumberBits) {
    compare_next_bits();
    if (const Status status = run()) return status;
  }
  return FERRY_OK;
}

bool Rounds::numbers_differ() const {
  const std::uint64_t both = last_.tally.flags >> kFreeBits;
  return (both & both >> kNumberBits & kNumberMask) != 0;
}

Status Rounds::release_sizes(SegmentId segment) { return run({.segment = segment}, {}); }

Status Rounds::gather_sizes(SegmentId segment, std::uint64_t mine, Sizes& sizes) {
  const std::uint32_t rank = raw(attachment_.rank());
  SizeStep steps[kInlineSteps] = {{mine, rank}, {0, rank + 1}};
  const CollectiveCall call{.tally = {.combine = Combine::sizes}, .segment = segment};
  const MutableBytes room = std::as_writable_bytes(std::span(steps));
  if (const Status status = run(call, {{}, room, room.size(), room})) return status;
  const bool shared = last_.table != Place{};
  sizes.own.assign(steps, steps + (shared ? 0 : last_.length));
  sizes.steps = sizes.own;
  sizes.dense = {};
  if (shared) read_table(segment, sizes);
  return FERRY_OK;
}

// The other ranks have gone ahead, so one that has no addresses left for the table makes do with a copy.
void Rounds::read_table(SegmentId segment, Sizes& sizes) const {
  const std::size_t bytes = last_.length * (last_.dense ? sizeof(DenseSize) : sizeof(SizeStep));
  const void* table = attachment_.memory().at(last_.table);
  if (!attachment_.memory().borrow(last_.table, bytes, segment)) {
    sizes.own.resize(bytes / sizeof(SizeStep) + 1);
    FERRY_CHECK(pread(attachment_.memory_file(), sizes.own.data(), bytes, raw(last_.table)) == ssize_t(bytes));
    table = sizes.own.data();
  }
  if (last_.dense)
    sizes.dense = {static_cast<const DenseSize*>(table), last_.length};
  else
    sizes.steps = {static_cast<const SizeStep*>(table), last_.length};
}

// What newly failed ranks may have left behind. An outsider's failure makes a group wait for no other outsider.
void Rounds::look_into_failures(std::uint32_t at_last_round) {
  const auto bit_of = [&](Rank rank) {
    return attachment_.has_failed_since(rank, history_.warned_of) ? writer_bit(rank) : 0;
  };
  std::uint32_t members = 0, outsiders = 0;
  bool has_lost_node = false;
  history_.absentees.note_round(team_, failures(), [&](Rank rank, std::uint32_t earlier) {
    members |= bit_of(rank);
    has_lost_node |= attachment_.node_failed_at(rank) > earlier;
  });
  if (std::exchange(history_.has_joined_pool, false)) team_.for_each([&](Rank rank) { members |= bit_of(rank); });
  for (Rank rank{0}; failures() != at_last_round && raw(rank) < attachment_.ranks(); rank = Rank{raw(rank) + 1})
    if (!team_.has(rank) && attachment_.has_failed_since(rank, at_last_round)) outsiders |= bit_of(rank);
  // A round has waited only for the nodes that take part in it. A rank that fails alone has its writes delivered first.
  if (has_lost_node && !is_world()) shut_out_late_writes(attachment_, rma_);
  const auto have_left_range = [&](std::uint32_t writers, const Team* owners) {
    return have_failed_ranks_left_range(writers, owners, history_.told_before, attachment_, rma_);
  };
  if (inexact_ || !(have_left_range(members, nullptr) || have_left_range(outsiders, &team_))) return;
  history_.warned_of = failures();
  // Only this rank may have found that, and a group need not have a failed member whose report outranks it.
  if (is_world())
    warn(FERRY_ERR_INEXACT);
  else
    rma_.flusher.report_later(shard_of(attachment_.rank()), FERRY_ERR_INEXACT);
}

Status Rounds::run(CollectiveCall call, const Values& values) {
  if (attachment_.has_left()) return FERRY_ERR_EXPELLED;  // It must not vouch for a step that it has given up.
  const std::uint64_t signature = scramble(signature_ + scramble(++rounds_run_)) | 1;  // 0 says that some differed.
  const Status own_refusal = std::exchange(refusal_, FERRY_OK);
  call.tally.signature = signature;
  call.tally.refusal = own_refusal;
  call.tally.warning = warning_;
  call.tally.has_news = has_news_;
  call.tally.flags = flags | compared_ | (inexact_ ? kSomeInexact : 0) | (may_hide_sums_ ? kSomeMayHideSums : 0);
  if (history_.wish != 0) call.tally.flags |= history_.wish > 0 ? kSomeWish : kSomeVeto;
  history_.news.vote(team_, call.tally);
  call.team = team_.id;
  call.runs = team_.runs.size();
  call.timeout = attachment_.settings().timeout;

  const std::span runs = team_.runs;
  Outcome outcome(call, values.room, values.result, values.in_place);
  RequestId request;
  if (const Status status =
          rma_.routes.via_agent.send_collective({bytes_of(call), std::as_bytes(runs), values.head, values.given},
                                                header_bytes() + values.room, outcome, request))
    return status;
  RoundWatch watch(attachment_, team_);
  if (const Status status = rma_.requests.wait_for_ranks(request, [&] { return watch.check(); })) return status;

  last_ = call;
  flags = call.tally.flags % kSomeVeto;
  inexact_ = (call.tally.flags & kSomeInexact) != 0;
  may_hide_sums_ = (call.tally.flags & kSomeMayHideSums) != 0;
  warning_ = std::max(warning_, Status(call.tally.warning));
  has_news_ |= call.tally.has_news != 0;
  look_into_failures(history_.failures.exchange(failures()));
  if (attachment_.has_left()) return FERRY_ERR_EXPELLED;
  if (is_world()) history_.world_round = call.round;
  if (!inexact_) note_told();
  const auto refusal = Status(call.tally.refusal);
  if (call.tally.signature != signature)
    return explain(FERRY_ERR_ARGUMENT,
                   "the ranks made different collective calls, or passed different arguments (sizes, types, reductions "
                   "or roots), or began a phase or a pool with different values of FERRY_PHASE_NODES");
  if (is_world()) history_.some_wished = (call.tally.flags & (kSomeWish | kSomeVeto)) == kSomeWish;
  if (refusal != FERRY_OK && refusal != own_refusal) explain(refusal, "another rank could not go ahead");
  return refusal;
}

}  // namespace ferry
