#include "fuzz/victim.h"

namespace ferry::fuzz {

std::uint64_t Input::number() {
  const std::uint8_t choice = ConsumeIntegral<std::uint8_t>();
  if (choice < 192) return choice % 8;
  if (choice < 224) return 8 * ConsumeIntegral<std::uint8_t>();
  if (choice < 248) return (std::uint64_t{1} << below(64)) - below(3);
  return ConsumeIntegral<std::uint64_t>();
}

Action Input::action() {
  return {.segment = SegmentId{mostly(raw(Victim::kSegment))},
          .offset = mostly(8 * below(8)),
          .bytes = std::uint32_t(mostly(8 << below(3))),
          .runs = std::uint32_t(mostly(below(4) / 3)),
          .verb = Verb(below(10)),
          .type = below(7),
          .flags = below(8),
          .quantum_exponent = std::int32_t(number())};
}

std::vector<std::byte> Input::bytes(std::size_t count) {
  std::vector<std::byte> bytes(count, std::byte{1});
  if (count > 0) ConsumeData(bytes.data(), std::min<std::size_t>(count, number()));
  return bytes;
}

std::vector<std::byte> Input::payload_for(const Action& action) {
  std::vector<std::byte> payload = bytes(std::min<std::size_t>(action.payload_bytes(), Victim::kStagingPerOp));
  for (std::size_t i = 0; i < action.runs && (i + 1) * sizeof(Run) <= payload.size(); ++i) {
    const Run run{mostly(8 * below(8)), mostly(8 * below(8)), std::uint32_t(mostly(8)),
                  std::uint32_t(mostly(action.bytes / 8))};
    std::memcpy(&payload[i * sizeof run], &run, sizeof run);
  }
  return payload;
}

Message Input::message(std::vector<std::byte>& payload) {
  Message message{.kind = Kind(below(raw(Kind::pong) + 1)),
                  .shard = ShardId(number()),
                  .epoch = std::uint32_t(mostly(1)),
                  .failures = std::uint32_t(mostly(0)),
                  .attempt = std::uint32_t(number()),
                  .origin = NodeId(number()),
                  .sequence = mostly(1),
                  .acked = number(),
                  .index = mostly(1),
                  .result = {std::int64_t(number()), std::int64_t(mostly(FERRY_OK))}};
  if (message.kind <= Kind::log_write) message.action = action();
  payload = message.kind <= Kind::log_write ? payload_for(message.action) : bytes(number() % 4096);
  message.payload_bytes = payload.size();
  return message;
}

Event Input::event() {
  return {.kind = EventKind(number() + below(8)),
          .author = NodeId(number()),
          .incarnation = Incarnation{number()},
          .subject = NodeId(number()),
          .rank = Rank(number()),
          .subject_incarnation = Incarnation{number()},
          .epoch = std::uint32_t(number()),
          .machine = number(),
          .kernel = std::uint32_t(number()),
          .cores = std::uint32_t(number())};
}

}  // namespace ferry::fuzz
