// What an agent reads from a rank: ops in an inbox or in a gate's log, and collective calls.
#include "fuzz/victim.h"
#include "memory/ops/batch.h"

namespace ferry::fuzz {
namespace {

void stage(Victim& victim, Op& op, Input& input, Bytes payload) {
  std::ranges::copy(payload.first(std::min<std::size_t>(payload.size(), Victim::kStagingPerOp)),
                    victim.memory.at(op.payload));
  if (input.below(16) == 15) op.payload = Place{input.number()};
  if (input.below(16) == 15) op.landing = Place{input.number()};
}

void transfer(Victim& victim, Op& op, Input& input) {
  op.shard = ShardId(input.number());
  op.action = input.action();
  op.sealing = input.number();
  if (batch::is_one(op.action)) {
    op.open_rows = input.mostly(input.below(4));
    for (std::uint32_t row = 0; row < 3; ++row)
      batch::place_row(victim.memory.at(op.payload), row, {.offset = input.mostly(8 * input.below(5))});
  }
  stage(victim, op, input, input.payload_for(op.action));
  const Place gate = victim.memory.gate_of(ShardId{input.below(20)});
  if (gate == Place{}) return victim.submit(op, 0);
  op.state = victim.memory.at<Gate>(gate)->log.push(op, victim.memory.place_of(&op)) ? Op::pending : Op::done;
}

void collective(Victim& victim, Op& op, Input& input) {
  const CollectiveCall call{.tally = {.signature = input.number(),
                                      .combine = Combine(input.number()),
                                      .type = std::uint32_t(input.number()),
                                      .refusal = std::uint32_t(input.number())},
                            .team = input.number(),
                            .runs = std::uint32_t(input.number()),
                            .segment = SegmentId{input.number()}};
  std::vector<std::byte> payload;
  const auto append = [&](Bytes bytes) { payload.insert(payload.end(), bytes.begin(), bytes.end()); };
  append(bytes_of(call));
  for (std::uint32_t run = 0; run < std::min(call.runs, 8u); ++run)
    append(bytes_of(RankRun{std::uint32_t(input.number()), std::uint32_t(input.number())}));
  append(input.bytes(input.number() % 1024));
  op.action = {.bytes = std::uint32_t(input.below(16) == 15 ? input.number() : payload.size())};
  stage(victim, op, input, payload);
  victim.submit(op, NodeHeader::kConductor);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return run(data, size, [](Victim& victim, Input& input) {
    if (Op* op = victim.take_op()) input.ConsumeBool() ? transfer(victim, *op, input) : collective(victim, *op, input);
  });
}

}  // namespace ferry::fuzz
