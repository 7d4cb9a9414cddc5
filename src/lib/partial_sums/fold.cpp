#include "lib/partial_sums/fold.h"

#include "memory/ops/arithmetic.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSomeUsed = 1, kSomeLost = 2;  // Flags of the rounds.
constexpr std::size_t kReadsAhead = 32;

// Calls visit(offset, bytes) for each run of elements that differ from `blank`.
template <class Bits, class Visit>
void for_each_touched(const std::byte* data, std::size_t bytes, Bits blank, Visit visit) {
  for (std::size_t start = 0, end; start < bytes; start = end + sizeof blank) {
    for (end = start; end + sizeof blank <= bytes && load<Bits>(data + end) != blank;) end += sizeof blank;
    if (end > start) visit(start, end - start);
  }
}

}  // namespace

Fold::Fold(const Attachment& attachment, Rma& rma, Rounds& rounds, const Segment& segment)
    : attachment_(attachment), rma_(rma), rounds_(rounds), segment_(segment), sums_(*segment.partial_sums) {}

// After the first round no slot changes any more: every rank has either fenced or been cut off.
Status Fold::run() {
  rounds_.flags = sums_.is_used() ? kSomeUsed : 0;
  if (const Status status = rounds_.run()) return status;
  if (rounds_.flags == 0 && rounds_.failures() == sums_.plan().failures) return FERRY_OK;
  nodes_ = hosts_by_node(attachment_, segment_.team, sums_.plan().failures);
  total_.resize(kBlockBytes);
  if (const Status status = repeat(&Fold::stage)) return status;
  if (const Status status = rounds_.confirm()) return status;  // Nobody may stage again once a home has changed.
  return repeat(&Fold::commit);
}

Status Fold::repeat(void (Fold::*step)(const Block&)) {
  do {
    if (listed_at_ != rounds_.failures()) list_my_blocks();
    for (const Block& block : blocks_) (this->*step)(block);
    if (expelled_) return FERRY_ERR_EXPELLED;
    if (const Status status = rounds_.fence()) return status;
    if (const Status status = rounds_.run()) return status;
    if (rounds_.flags & kSomeLost) return FERRY_ERR_LOST;
  } while (listed_at_ != rounds_.failures());
  return FERRY_OK;
}

void Fold::list_my_blocks() {
  listed_at_ = rounds_.failures();
  blocks_.clear();
  std::vector<Rank> survivors;
  for (const Hosts& hosts : hosts_by_node(attachment_, segment_.team, *listed_at_))
    survivors.insert(survivors.end(), hosts.begin(), hosts.end());
  const std::uint64_t sets = sums_.plan().sets;
  for (std::uint32_t set = 0; set < sets; ++set)
    if (survivors[set * survivors.size() / sets] == attachment_.rank()) list_blocks_of(set);
}

// The order of the parts depends on the set alone, so whoever commits finds the twin that was staged. It starts at the
// node of the rank that folds the set if none has failed, which spreads the reads and keeps most twins local.
void Fold::list_blocks_of(std::uint32_t set) {
  std::vector<SetPlace> places;
  std::vector<Read> reads;
  const std::size_t first = set * nodes_.size() / sums_.plan().sets;
  for (std::size_t i = 0; i < nodes_.size(); ++i) {
    const SetPlace place = place_of(sums_.scratch(), nodes_[(first + i) % nodes_.size()], set);
    if (!place.exists()) continue;
    places.push_back(place);
    reads.push_back({place.host, place.keys(), sizeof(SetKeys)});
  }
  std::map<std::uint64_t, Block> found;
  read(reads, [&](std::size_t i, const std::byte* data) {
    const auto keys = load<SetKeys>(data);
    for (std::uint32_t way = 0; way < kWays; ++way) {
      if (keys[way].state != SlotKey::ready) continue;
      const Rank rank = Rank(keys[way].rank);
      Block& block = found[keys[way].address()];
      block.home = {&segment_, shard_of(rank, segment_.unmirrored), segment_.sizes.of(rank)};
      block.offset = std::uint64_t{keys[way].block} * kBlockBytes;
      block.bytes = std::min(kBlockBytes, block.home.size - block.offset);
      block.parts.push_back({places[i], way, ferry_type(keys[way].type)});
    }
  });
  for (auto& [address, block] : found) blocks_.push_back(std::move(block));
}

void Fold::stage(const Block& block) {
  std::vector<Read> reads{{block.home, block.offset, block.bytes}};
  for (const Part& part : block.parts) reads.push_back({part.place.host, part.place.sum(part.way), block.bytes});
  const bool whole = read(reads, [&](std::size_t i, const std::byte* data) {
    if (i == 0)
      std::memcpy(total_.data(), data, block.bytes);
    else
      add(block, block.parts[i - 1].type, data);
  });
  const Part& first = block.parts.front();
  if (whole) put(first.place.host, first.place.twin(first.way), block.bytes);
}

// If the home could not be read, the twin is not a total. But then the home is lost, and takes no put.
void Fold::commit(const Block& block) {
  const Part& first = block.parts.front();
  const Read twin{first.place.host, first.place.twin(first.way), block.bytes};
  if (read({&twin, 1}, [&](std::size_t, const std::byte* data) { std::memcpy(total_.data(), data, block.bytes); }))
    put(block.home, block.offset, block.bytes);
}

// Untouched elements keep their bits: they may be of another type, or not yet rounded.
void Fold::add(const Block& block, ferry_type type, const std::byte* part) {
  const Action action{.type = std::uint8_t(type),
                      .flags = std::uint8_t(segment_.sums == FERRY_SUMS_EXACT ? Action::exact : 0),
                      .quantum_exponent = segment_.quantum_exponent};
  const auto add_run = [&](std::size_t at, std::size_t bytes) {
    if (!add_elements(action, total_.data() + at, part + at, bytes)) rounds_.warn(FERRY_ERR_INEXACT);
  };
  if (size_of(type) == 8)
    for_each_touched(part, block.bytes, untouched<std::uint64_t>(segment_, type), add_run);
  else
    for_each_touched(part, block.bytes, untouched<std::uint32_t>(segment_, type), add_run);
}

bool Fold::read(std::span<const Read> reads, const std::function<void(std::size_t, const std::byte*)>& take) {
  if (reads.empty()) return true;
  const std::size_t window = std::min(kReadsAhead, reads.size()), bytes = reads[0].bytes;
  const auto buffers = std::make_unique_for_overwrite<std::byte[]>(window * bytes);
  std::array<RequestId, kReadsAhead> requests{};
  bool good = true;
  for (std::size_t taken = 0, started = 0; taken < (good ? reads.size() : started); ++taken) {
    for (; good && started < std::min(taken + window, reads.size()); ++started) {
      const Read& next = reads[started];
      const Patch patch(&buffers[started % window * bytes], next.offset, bytes);
      Status status;
      do status = rma_.reader.get(next.from, patch, &requests[started % window]);
      while (status == FERRY_ERR_UNREACHABLE);
      good = succeeded(next.from, status);
    }
    if (const RequestId request = std::exchange(requests[taken % window], {}); request != RequestId::none) {
      good &= succeeded(reads[taken].from, rma_.requests.wait(request, Timeout::never()));
    }
    if (good) take(taken, &buffers[taken % window * bytes]);
  }
  return good;
}

// A put that is lost later leaves a shard that says so to whoever reads it.
void Fold::put(const Target& to, std::uint64_t offset, std::uint64_t bytes) {
  Status status;
  do status = rma_.writer.put(to, Patch(total_.data(), offset, bytes));
  while (status == FERRY_ERR_UNREACHABLE);
  succeeded(to, status);
}

// A lost home spoils only itself. Nobody can tell which blocks had sums in a lost set, so that spoils them all.
bool Fold::succeeded(const Target& target, Status status) {
  if (status == FERRY_OK) return true;
  if (status == FERRY_ERR_EXPELLED) {
    expelled_ = true;  // This rank must not go on to a round as if it had done its share.
    return false;
  }
  rounds_.warn(FERRY_ERR_LOST);
  if (target.segment != &segment_ || status != FERRY_ERR_LOST) rounds_.flags |= kSomeLost;
  return false;
}

}  // namespace ferry
