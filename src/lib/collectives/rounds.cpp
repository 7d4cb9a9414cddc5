#include "lib/collectives/rounds.h"

#include "base/check.h"

namespace ferry {

Status Rounds::begin(Transfers& transfers) {
  const Status status = transfers.flush_and_vouch(std::nullopt);
  if (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_EXPELLED) return status;
  warning_ = std::max(status, std::exchange(history_.untold, FERRY_OK));
  return FERRY_OK;
}

Status Rounds::fence(Transfers& transfers) {
  Status status;
  do status = transfers.flush(std::nullopt);
  while (status == FERRY_ERR_TIMEOUT);
  return status == FERRY_ERR_EXPELLED ? status : (warn(status), FERRY_OK);
}

Status Rounds::run(Combine combine, MutableBytes values, ferry_type type) {
  return run({.tally = {.combine = combine, .type = type}}, values);
}

Status Rounds::release_sizes(SegmentId segment) { return run({.segment = segment}, {}); }

Status Rounds::gather_sizes(SegmentId segment, std::uint64_t mine, Sizes& sizes) {
  const std::uint32_t rank = raw(attachment_.rank());
  sizes.own = {{mine, rank}, {0, rank + 1}};
  sizes.own.resize(kInlineSteps);
  const Status status =
      run({.tally = {.combine = Combine::sizes}, .segment = segment}, std::as_writable_bytes(std::span(sizes.own)));
  const bool shared = last_.table != Place{};
  sizes.own.resize(shared ? 0 : last_.steps);
  sizes.steps = sizes.own;
  sizes.dense = {};
  if (shared) read_table(segment, sizes);
  return status;
}

// The other ranks have gone ahead, so one that has no addresses left for the table makes do with a copy.
void Rounds::read_table(SegmentId segment, Sizes& sizes) const {
  const std::size_t bytes = last_.steps * (last_.dense ? sizeof(DenseSize) : sizeof(SizeStep));
  const void* table = attachment_.memory().at(last_.table);
  if (!attachment_.memory().borrow(last_.table, bytes, segment)) {
    sizes.own.resize(bytes / sizeof(SizeStep) + 1);
    FERRY_CHECK(pread(attachment_.memory_file(), sizes.own.data(), bytes, raw(last_.table)) == ssize_t(bytes));
    table = sizes.own.data();
  }
  if (last_.dense)
    sizes.dense = {static_cast<const DenseSize*>(table), last_.steps};
  else
    sizes.steps = {static_cast<const SizeStep*>(table), last_.steps};
}

Status Rounds::run(CollectiveCall call, MutableBytes values) {
  call.tally.signature = signature_;
  call.tally.refusal = refusal_;
  call.tally.warning = warning_;
  call.tally.flags = flags;
  call.team = team_.id;
  call.runs = team_.runs.size();

  Lock lock = ledger_.lock();
  Flight* flight;
  const std::size_t bytes = header_bytes() + values.size();
  const ShardId own = shard_of(attachment_.rank(), true);
  if (const Status status = ledger_.begin(lock, own, bytes, Patience::endless(), flight)) return status;
  // The payload is made of three parts, and comes back into the same three.
  std::vector<RankRun> runs = team_.runs;
  std::byte* payload = ledger_.buffer(*flight);
  for (MutableBytes part :
       {std::as_writable_bytes(std::span(&call, 1)), std::as_writable_bytes(std::span(runs)), values}) {
    if (part.empty()) continue;
    payload = std::ranges::copy(part, payload).out;
    flight->rows.push_back({{0, 0, std::uint32_t(part.size()), 1}, part.data(), 0});
  }
  Op& op = ledger_.op(*flight);
  op.action = {.bytes = std::uint32_t(bytes)};
  op.landing = op.payload;
  const RequestId request = ledger_.open_request();
  attachment_.submit(op, NodeHeader::kConductor);
  ledger_.launched(*flight, Flight::Use::collective, request);
  if (const Status status = ledger_.wait(lock, request, Patience::endless())) return status;

  last_ = call;
  flags = call.tally.flags;
  warning_ = std::max(warning_, Status(call.tally.warning));
  history_.failures = call.tally.failures;
  if (runs.size() == 1 && runs[0].count == attachment_.ranks()) history_.world_round = call.round;
  const auto refusal = Status(call.tally.refusal);
  if (call.tally.signature != signature_)
    return explain(FERRY_ERR_ARGUMENT, "the ranks made different collective calls, or passed different arguments");
  if (refusal != FERRY_OK && refusal != refusal_) explain(refusal, "another rank could not go ahead");
  return refusal;
}

}  // namespace ferry
