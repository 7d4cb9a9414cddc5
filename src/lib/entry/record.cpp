#include "lib/entry/record.h"

#include "base/data/checksum.h"
#include "lib/collectives/allocation.h"
#include "lib/saves/compared_state.h"

namespace ferry {
namespace {

// Record::freed follows it, and then the body. The last rank may have died while it wrote that.
struct Head {
  std::uint64_t freed, length, checksum;
};

std::vector<std::byte> encode(const Record& record) {
  FieldWriter out;
  out.add(Head{});
  out.append(std::as_bytes(std::span(record.freed)));
  const std::size_t body_at = out.bytes.size();
  out.add(record.entered);
  out.add(record.told_before);
  out.add(record.named);
  out.add(std::uint64_t{record.owes_refusal});
  out.add(record.failures_shown);
  out.add(std::uint64_t{record.lacks_state});
  out.add(std::uint64_t{record.is_inexact});
  out.add_list(record.state);
  out.add_list(record.pool);
  out.add_list(record.inputs);
  out.add(std::uint64_t{record.sights.size()});
  for (const auto& [path, sight] : record.sights) out.add_list(path.native()), out.add(sight);
  for (const SegmentRecord& segment : record.segments) segment.write(out);
  const Bytes body = Bytes(out.bytes).subspan(body_at);
  std::ranges::copy(bytes_of(Head{record.freed.size(), body.size(), checksum_of(body)}), out.bytes.begin());
  return std::move(out.bytes);
}

Record decode(Bytes bytes) {
  FieldReader in(bytes);
  Record record{.entered = in.take<std::uint64_t>(),
                .told_before = in.take<std::uint64_t>(),
                .named = in.take<std::uint64_t>(),
                .owes_refusal = in.take<std::uint64_t>() != 0,
                .failures_shown = in.take<std::uint64_t>(),
                .lacks_state = in.take<std::uint64_t>() != 0,
                .is_inexact = in.take<std::uint64_t>() != 0,
                .state = in.take_list<std::byte>(),
                .pool = in.take_list<std::byte>(),
                .inputs = in.take_list<std::byte>()};
  for (auto count = in.take<std::uint64_t>(); count > 0; --count) {
    const std::vector<char> path = in.take_list<char>();
    record.sights.emplace(std::string(path.begin(), path.end()), in.take<Sight>());
  }
  while (!in.is_at_end()) record.segments.emplace_back(in);
  return record;
}

}  // namespace

void RecordMemory::hand_to(Rank writer) {
  if (std::exchange(writer_, writer) == writer) return;
  attachment_.memory().give_back(segment());
  room_ = 0;
}

void RecordMemory::move_to(Rank host) {
  if (writer_ == attachment_.rank()) drop_part();
  host_ = host;
}

void RecordMemory::drop_part() {
  drop(home());
  drop_spare();
  room_ = 0;
}

void RecordMemory::drop(ShardId shard) {
  attachment_.memory().give_back(segment());
  rma_.routes.via_agent.send_control(shard, {.segment = segment(), .verb = Verb::drop}, {});
}

// A job of one rank has one node, so its unmirrored memory is as safe as any.
std::optional<ShardId> RecordMemory::shard_of_spare() const {
  const Rank next{(raw(host_) + 1) % attachment_.ranks()};
  const ShardId spare = shard_of(next, next == host_ ? ShardKind::unmirrored : ShardKind::general);
  return attachment_.is_lost(spare) ? std::nullopt : std::optional(spare);
}

void RecordMemory::drop_spare() {
  if (const auto spare = shard_of_spare()) drop(*spare);
}

// The old part goes first, since its room may be all that there is. Gives the room, or 0.
std::uint64_t RecordMemory::make_room(Rounds& rounds, ShardId shard, std::uint64_t bytes) {
  drop(shard);
  const std::uint64_t room = round_up(bytes, kPageBytes);
  Allocation allocation(attachment_, rma_, rounds);
  return allocation.reserve(segment(), segment_, shard, room, room) == FERRY_OK ? room : 0;
}

// The last rank may die at any point. So unless one piece replaces the old record, heirs have a spare meanwhile.
bool RecordMemory::write(Rounds& rounds, Record record) {
  record.inputs = inputs_;
  record.is_inexact = rounds.is_inexact();
  const std::vector<std::byte> bytes = encode(record);
  if (attachment_.is_lost(home())) return false;
  if (bytes.size() <= std::min<std::uint64_t>(room_, kMaxPayload)) return replace(rounds, bytes);
  record.lacks_state = true, record.state = outline_of(record.state), record.inputs.clear();
  const std::vector<std::byte> stateless = encode(record);
  const auto write_home = [&] { return replace(rounds, bytes) || (replace(rounds, stateless), false); };
  const auto spare = shard_of_spare();
  if (!spare) return write_home();
  // A spare may have the very room that the record needs, so the second try has a smaller one.
  bool is_whole = false, has_stateless = false;
  for (const Bytes stand_in : {Bytes(bytes), Bytes(stateless)}) {
    if (make_room(rounds, *spare, stand_in.size()) != 0 && put(rounds, *spare, stand_in)) {
      is_whole = replace(rounds, bytes);
      has_stateless = !is_whole && replace(rounds, stateless);
    }
    drop(*spare);
    if (rounds.fence() != FERRY_OK) return false;
    if (is_whole) return true;
  }
  return !has_stateless && write_home();  // An old record must not stay, even if there is no room for any spare.
}

bool RecordMemory::replace(Rounds& rounds, Bytes bytes) {
  if (bytes.size() > room_) room_ = make_room(rounds, home(), bytes.size() + bytes.size() / 4);
  if (bytes.size() > room_) room_ = make_room(rounds, home(), bytes.size());
  return bytes.size() <= room_ && put(rounds, home(), bytes);
}

bool RecordMemory::put(Rounds& rounds, ShardId shard, Bytes bytes) {
  const Target to{&segment_, shard, bytes.size()};
  Status status = FERRY_ERR_UNREACHABLE;
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  while (status == FERRY_ERR_UNREACHABLE) status = rma_.writer.put(to, Patch(bytes.data(), 0, bytes.size()));
  const bool is_accepted = is_done(status) || status == FERRY_ERR_TIMEOUT;
  return is_accepted && rounds.fence() == FERRY_OK && !attachment_.is_lost(to.shard);
}

void RecordMemory::note_freed(std::size_t index, SegmentId id) try {
  const std::uint64_t offset = sizeof(Head) + index * sizeof id;
  const Target to{&segment_, home(), offset + sizeof id};
  if (attachment_.is_lost(to.shard) || !is_done(rma_.writer.put(to, Patch(&id, offset, sizeof id)))) return;
  rma_.flusher.settle();
  attachment_.memory().give_back(segment());
} catch (const std::bad_alloc&) {
  return;  // At worst a newcomer takes it for lost.
}

std::vector<SegmentId> RecordMemory::read_freed(ShardId shard) {
  Head head{};
  if (get(shard, 0, std::as_writable_bytes(std::span(&head, 1))) != FERRY_OK) return {};
  std::vector<SegmentId> freed(head.freed);
  if (!freed.empty() && get(shard, sizeof head, std::as_writable_bytes(std::span(freed))) != FERRY_OK) freed.clear();
  attachment_.memory().give_back(segment());
  return freed;
}

Status RecordMemory::read(Rank host, Record& record) {
  host_ = host;
  const Status status = read_from(home(), record);
  return status == FERRY_OK && record.lacks_state ? FERRY_ERR_LOST : status;
}

Status RecordMemory::read_from(ShardId shard, Record& record) {
  Head head{};
  if (const Status status = get(shard, 0, std::as_writable_bytes(std::span(&head, 1)))) return status;
  std::vector<std::byte> bytes(head.length);
  if (bytes.empty()) return FERRY_ERR_LOST;
  if (const Status status = get(shard, sizeof head + head.freed * sizeof(SegmentId), bytes)) return status;
  if (checksum_of(bytes) != head.checksum) return FERRY_ERR_LOST;
  attachment_.memory().give_back(segment());
  record = decode(bytes);
  inputs_ = std::move(record.inputs);
  record.freed = read_freed(shard);
  return FERRY_OK;
}

Status RecordMemory::search(Record& record) {
  const std::uint32_t ranks = attachment_.ranks();
  for (std::uint32_t place = 0; place < std::max(ranks, 2U); ++place) {
    const Status status =
        read_from(shard_of(Rank{place % ranks}, place == ranks ? ShardKind::unmirrored : ShardKind::general), record);
    const bool goes_on =
        status == FERRY_OK ? record.lacks_state : status == FERRY_ERR_BOUNDS || status == FERRY_ERR_LOST;
    if (!goes_on) return status;
  }
  return record.lacks_state ? FERRY_OK : FERRY_ERR_LOST;
}

Status RecordMemory::get(ShardId shard, std::uint64_t offset, MutableBytes into) {
  Status status = FERRY_ERR_UNREACHABLE;
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  while (status == FERRY_ERR_UNREACHABLE)
    status =
        rma_.reader.get({&segment_, shard, offset + into.size()}, Patch(into.data(), offset, into.size()), nullptr);
  return status;
}

}  // namespace ferry
