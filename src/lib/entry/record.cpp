#include "lib/entry/record.h"

#include "base/data/checksum.h"
#include "lib/collectives/allocation.h"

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
  out.add_list(record.state);
  out.add_list(record.pool);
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
                .state = in.take_list<std::byte>(),
                .pool = in.take_list<std::byte>()};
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
  drop(host_);
  drop_spare();
  room_ = 0;
}

void RecordMemory::drop(Rank host) {
  attachment_.memory().give_back(segment());
  rma_.routes.via_agent.send_control(shard_of(host, false), {.segment = segment(), .verb = Verb::drop}, {});
}

std::optional<Rank> RecordMemory::host_of_spare() const {
  const Rank next{(raw(host_) + 1) % attachment_.ranks()};
  return next == host_ || attachment_.is_lost(shard_of(next, false)) ? std::nullopt : std::optional(next);
}

void RecordMemory::drop_spare() {
  if (const auto spare = host_of_spare()) drop(*spare);
}

// The old part goes first, since its room may be all that there is. Gives the room, or 0.
std::uint64_t RecordMemory::make_room(Rounds& rounds, Rank host, std::uint64_t bytes) {
  drop(host);
  const std::uint64_t room = round_up(bytes, kPageBytes);
  Allocation allocation(attachment_, rma_, rounds);
  return allocation.reserve(segment(), segment_, shard_of(host, false), room, room) == FERRY_OK ? room : 0;
}

// The last rank may die at any point. So unless one piece replaces the old record, heirs have a spare meanwhile.
bool RecordMemory::write(Rounds& rounds, const Record& record) {
  const std::vector<std::byte> bytes = encode(record);
  if (attachment_.is_lost(shard_of(host_, false))) return false;
  const auto spare = host_of_spare();
  if (!spare || bytes.size() <= std::min<std::uint64_t>(room_, kMaxPayload)) return replace(rounds, bytes);
  if (make_room(rounds, *spare, bytes.size()) != 0) put(rounds, *spare, bytes);
  const bool is_written = replace(rounds, bytes);
  drop(*spare);
  return rounds.fence() == FERRY_OK && (is_written || replace(rounds, bytes));  // The spare may have had its room.
}

bool RecordMemory::replace(Rounds& rounds, Bytes bytes) {
  if (bytes.size() > room_) room_ = make_room(rounds, host_, bytes.size() + bytes.size() / 4);
  if (bytes.size() > room_) room_ = make_room(rounds, host_, bytes.size());
  return bytes.size() <= room_ && put(rounds, host_, bytes);
}

bool RecordMemory::put(Rounds& rounds, Rank host, Bytes bytes) {
  const Target to{&segment_, shard_of(host, false), bytes.size()};
  Status status = FERRY_ERR_UNREACHABLE;
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  while (status == FERRY_ERR_UNREACHABLE) status = rma_.writer.put(to, Patch(bytes.data(), 0, bytes.size()));
  const bool is_accepted = is_done(status) || status == FERRY_ERR_TIMEOUT;
  return is_accepted && rounds.fence() == FERRY_OK && !attachment_.is_lost(to.shard);
}

void RecordMemory::note_freed(std::size_t index, SegmentId id) try {
  const std::uint64_t offset = sizeof(Head) + index * sizeof id;
  const Target to = part(offset + sizeof id);
  if (attachment_.is_lost(to.shard) || !is_done(rma_.writer.put(to, Patch(&id, offset, sizeof id)))) return;
  rma_.flusher.settle();
  attachment_.memory().give_back(segment());
} catch (const std::bad_alloc&) {
  return;  // At worst a newcomer takes it for lost.
}

std::vector<SegmentId> RecordMemory::read_freed() {
  Head head{};
  if (get(0, std::as_writable_bytes(std::span(&head, 1))) != FERRY_OK) return {};
  std::vector<SegmentId> freed(head.freed);
  if (!freed.empty() && get(sizeof head, std::as_writable_bytes(std::span(freed))) != FERRY_OK) freed.clear();
  attachment_.memory().give_back(segment());
  return freed;
}

Status RecordMemory::read(Rank host, Record& record) {
  host_ = host;
  Head head{};
  if (const Status status = get(0, std::as_writable_bytes(std::span(&head, 1)))) return status;
  std::vector<std::byte> bytes(head.length);
  if (const Status status = bytes.empty() ? FERRY_ERR_LOST : get(sizeof head + head.freed * sizeof(SegmentId), bytes))
    return status;
  if (checksum_of(bytes) != head.checksum) return FERRY_ERR_LOST;
  attachment_.memory().give_back(segment());
  record = decode(bytes);
  record.freed = read_freed();
  return FERRY_OK;
}

Status RecordMemory::search(Record& record) {
  for (std::uint32_t host = 0; host < attachment_.ranks(); ++host)
    if (const Status status = read(Rank{host}, record); status != FERRY_ERR_BOUNDS && status != FERRY_ERR_LOST)
      return status;
  return FERRY_ERR_LOST;
}

Status RecordMemory::get(std::uint64_t offset, MutableBytes into) {
  Status status = FERRY_ERR_UNREACHABLE;
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  while (status == FERRY_ERR_UNREACHABLE)
    status = rma_.reader.get(part(offset + into.size()), Patch(into.data(), offset, into.size()), nullptr);
  return status;
}

}  // namespace ferry
