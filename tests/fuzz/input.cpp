#include "fuzz/victim.h"

namespace ferry::fuzz {

std::uint64_t Input::number() {
  const std::uint8_t choice = ConsumeIntegral<std::uint8_t>();
  if (choice < 192) return choice % 8;
  if (choice < 224) return 8 * ConsumeIntegral<std::uint8_t>();
  if (choice < 248) return (std::uint64_t{1} << below(64)) - below(3);
  return ConsumeIntegral<std::uint64_t>();
}

Receipt Input::receipt() {
  return {.task = number(),
          .cell = std::uint32_t(below(64)),
          .parts = std::uint32_t(mostly(1)),
          .first = std::uint32_t(number()),
          .window = std::uint32_t(mostly(0)),
          .check = std::uint32_t(number())};
}

Action Input::action() {
  return {.segment = SegmentId{mostly(raw(Victim::kSegment))},
          .offset = mostly(8 * below(8)),
          .bytes = std::uint32_t(mostly(8 << below(3))),
          .runs = std::uint32_t(mostly(below(4) / 3)),
          .verb = Verb(below(raw(Verb::drop) + 2)),
          .type = below(7),
          .flags = std::uint8_t(below(16) | (below(4) == 3 ? below(16) << 4 : 0)),
          .reduction = std::uint8_t(below(4) == 3 ? below(4) : 0),
          .listed = below(4) == 3,
          .quantum_exponent = std::int32_t(number()),
          .receipt = below(4) == 3 ? receipt() : Receipt{},
          .packed_bytes = mostly(below(8) == 7 ? 8 : 0)};  // Eight bytes are a group of equal numbers.
}

std::vector<std::byte> Input::bytes(std::size_t count) {
  std::vector<std::byte> bytes(count, std::byte{1});
  if (count > 0) ConsumeData(bytes.data(), std::min<std::size_t>(count, number()));
  return bytes;
}

std::vector<std::byte> Input::payload_for(const Action& action) {
  std::vector<std::byte> payload = bytes(std::min<std::size_t>(action.payload_bytes(), Victim::kStagingPerOp));
  const std::size_t described = action.listed ? sizeof(Run::offset) : sizeof(Run);
  for (std::size_t i = 0; i < action.runs && (i + 1) * described <= payload.size(); ++i) {
    const Run run{mostly(8 * below(8)), mostly(8 * below(8)), std::uint32_t(mostly(8)),
                  std::uint32_t(mostly(action.bytes / 8))};
    std::memcpy(&payload[i * described], &run, described);
  }
  return payload;
}

namespace {

// Gives the fields that most often decide a message's fate values that usually pass.
template <class Body>
void steer(Body& body, Input& input) {
  if constexpr (wire::IsLogEntry<Body>) steer(body.at, input);
  if constexpr (requires { body.round; }) steer(body.round, input);
  if constexpr (requires { body.shard; }) body.shard = ShardId(input.mostly(input.below(Victim::kShards)));
  if constexpr (requires { body.epoch; }) body.epoch = input.mostly(1);
  if constexpr (requires { body.failures; }) body.failures = input.mostly(0);
  if constexpr (requires { body.sequence; }) body.sequence = input.mostly(1);
  if constexpr (requires { body.after; }) body.after = input.mostly(1);
  if constexpr (requires { body.index; }) body.index = input.mostly(1);
  if constexpr (requires { body.tag; }) body.tag = input.mostly(1);
  if constexpr (requires { body.era; }) body.era = input.mostly(input.below(3));
  if constexpr (requires { body.team; }) body.team = input.mostly(1);
  if constexpr (requires { body.number; }) body.number = input.mostly(1);
  if constexpr (requires { body.status; }) body.status = input.mostly(FERRY_OK);
  if constexpr (requires { body.result; }) body.result.status = input.mostly(FERRY_OK);
  if constexpr (requires { body.rank_connection; }) body.rank_connection = 0;  // A transport's to set.
  if constexpr (requires { body.action; }) body.action = input.action();
}

// Every field gets a value, without being named here. Half of a large number must be 0 for the number to be small.
template <class Body>
Body draw(Input& input) {
  std::uint32_t words[sizeof(Message::body) / 4] = {};
  std::size_t bytes = sizeof(Body);
  if constexpr (requires(Body body) { body.action; }) bytes -= sizeof(Action);
  for (std::size_t i = 0; i < bytes / 4; ++i) words[i] = i % 2 == 0 ? input.number() : input.mostly(0);
  Body body = load<Body>(words);
  steer(body, input);
  return body;
}

}  // namespace

Message Input::message(Kind kind, std::vector<std::byte>& payload) {
  Message blank, message;
  blank.kind = kind;
  blank.visit([&]<class Body>(const Body&) {
    const Body body = draw<Body>(*this);
    if constexpr (requires { body.action; }) {
      payload = payload_for(body.action);
    } else {
      payload = bytes(number() % 4096);
      // Most kinds want no payload, and the others a list or at least a Tally.
      if (!body.is_valid(payload) && below(4) < 3)
        payload = bytes(body.is_valid({}) ? 0 : sizeof(Tally) + 8 * below(4));
    }
    message = body;
  });
  message.payload_bytes = payload.size();
  return message;
}

Event Input::event() {
  return {.kind = EventKind(mostly(below(raw(EventKind::shun) + 1))),
          .shard_kind = ShardKind(mostly(below(kShardKinds.size()))),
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
