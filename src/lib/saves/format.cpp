#include "lib/saves/format.h"

#include <algorithm>

#include "base/data/checksum.h"
#include "base/debug/check.h"
#include "ferry.h"

namespace ferry {
namespace {

constexpr std::size_t kWord = sizeof(std::uint64_t);

std::uint64_t blocks_in(std::uint64_t bytes) { return (bytes + kSavedBlockBytes - 1) / kSavedBlockBytes; }

constexpr std::uint64_t kFormat1 = 0x31'7661'7379'7266;  // "frysav1"
constexpr std::size_t kChunkBytesOfFormat1 = 2 * MiB;    // Its checksum is chained over pieces of this size.

// The sizes follow it.
struct HeaderOfFormat1 {
  std::uint64_t format, identity;
  std::uint32_t ranks, unmirrored, sums;
  std::int32_t quantum_exponent;
};

// Before anything else is looked at, since nothing else is known of a later format.
void refuse_later_format(const File& file, Bytes bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (!text.starts_with(kManifestMark)) return;
  const std::string_view rest = text.substr(kManifestMark.size(), kWord - kManifestMark.size());
  const std::string format(rest.substr(0, rest.find_first_not_of("0123456789")));
  if (!format.empty() && std::stoi(format) > 2)
    file.reject("is a save of format " + format + ", which needs a later version of ferry; this one reads 1 and 2");
}

File open_part(const Saved& saved, Rank rank) {
  const std::optional<SaveFolder> folder = SaveFolder::find(saved.path);
  if (!folder) throw std::runtime_error(saved.path.string() + " is no longer there");
  try {
    return folder->open_part(saved.attempt, rank);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory || folder->newest_save() <= saved.attempt) throw;
    throw std::runtime_error("a later save has replaced this one in " + saved.path.string() + "; open it again");
  }
}

}  // namespace

Manifest::Options Manifest::Options::of(const SegmentKind& kind) {
  return {kind.unmirrored, kind.sums, kind.quantum_exponent + (kind.has_precision ? kPrecisionBias : 0)};
}

SegmentKind Manifest::Options::kind() const {
  SegmentKind kind{unmirrored != 0, ferry_sums(sums), int(quantum_exponent)};
  kind.has_precision = sums != FERRY_SUMS_EXACT && quantum_exponent > kPrecisionBias / 2;
  if (kind.has_precision) kind.quantum_exponent -= kPrecisionBias;
  return kind;
}

bool Manifest::is_of_format_1() const { return header.format == kFormat1; }

std::vector<std::byte> Manifest::encode() const {
  std::vector<std::byte> bytes;
  const auto append = [&](Bytes more) { std::ranges::copy(more, std::back_inserter(bytes)); };
  append(bytes_of(header));
  append(std::as_bytes(std::span(options)));
  append(std::as_bytes(std::span(sizes)));
  append(state);
  append(bytes_of(checksum_of(bytes)));
  return bytes;
}

std::uint64_t Manifest::identity_in(const File& file) {
  Header header{};
  file.read(0, std::as_writable_bytes(std::span(&header, 1)));
  return header.identity;
}

Manifest Manifest::read(const File& file) {
  std::vector<std::byte> bytes(file.size());
  file.read(0, bytes);
  refuse_later_format(file, bytes);
  if (bytes.size() < sizeof(Header) + kWord) file.reject("is cut short or altered");
  Bytes rest = Bytes(bytes).first(bytes.size() - kWord);
  if (checksum_of(rest) != load<std::uint64_t>(&bytes[rest.size()])) file.reject("is cut short or altered");

  const auto expect = [&](bool condition) { condition ? void() : file.reject("is of another version of ferry"); };
  const auto take = [&]<class T>(std::vector<T>& items, std::uint64_t count) {
    expect(count <= rest.size() / sizeof(T));
    items.resize(count);
    std::copy_n(rest.begin(), count * sizeof(T), reinterpret_cast<std::byte*>(items.data()));
    rest = rest.subspan(count * sizeof(T));
  };
  Manifest manifest{load<Header>(rest.data())};
  Header& header = manifest.header;
  if (manifest.is_of_format_1()) {
    static_assert(sizeof(HeaderOfFormat1) == sizeof(Header));
    const auto old = load<HeaderOfFormat1>(rest.data());
    header.segments = 1, header.state_bytes = 0;
    manifest.options = {{old.unmirrored, old.sums, old.quantum_exponent}};
  }
  expect((header.format == Header{}.format || manifest.is_of_format_1()) && header.ranks <= kMaxRanks);
  rest = rest.subspan(sizeof header);
  if (!manifest.is_of_format_1()) take(manifest.options, header.segments);
  take(manifest.sizes, std::uint64_t{header.segments} * header.ranks);
  take(manifest.state, header.state_bytes);
  for (const Options& options : manifest.options) expect(options.sums <= FERRY_SUMS_RELAXED);
  expect(rest.empty());
  return manifest;
}

std::uint64_t Manifest::start(std::size_t segment, Rank rank) const {
  std::uint64_t position = 0;
  for (std::size_t i = 0; i < segment; ++i) position += size(i, rank) + blocks_in(size(i, rank)) * kWord;
  return position;
}

void Manifest::add_checksums(Bytes blocks, Rank rank, std::uint64_t position,
                             std::vector<std::uint64_t>& checksums) const {
  for (std::size_t at = 0; at < blocks.size(); at += kSavedBlockBytes)
    checksums.push_back(checksum_of(blocks.subspan(at, std::min(kSavedBlockBytes, blocks.size() - at))) +
                        scramble(scramble(header.identity + raw(rank)) + position + at));
}

void Manifest::expect_parts(const SaveFolder& folder, std::uint64_t attempt) const {
  for (std::uint32_t rank = 0; rank < header.ranks; ++rank) {
    const std::uint64_t bytes = file_bytes(Rank{rank});
    if (bytes == 0) continue;
    if (const File file = folder.open_part(attempt, Rank{rank}); file.size() != bytes) file.reject("is cut short");
  }
}

void Saved::read_manifest(const SaveFolder& folder) {
  const File file = folder.open_manifest(attempt);
  manifest = Manifest::read(file);
  if (folder.identity_of(attempt).value_or(manifest.header.identity) != manifest.header.identity)
    file.reject("belongs to another save than its folder does");
  sight = {manifest.header.identity, attempt, folder.directory().identity()};
}

SavedPart::SavedPart(const Saved& saved, std::size_t segment, Rank rank)
    : manifest_(saved.manifest),
      rank_(rank),
      start_(manifest_.start(segment, rank)),
      size_(manifest_.size(segment, rank)),
      file_(open_part(saved, rank)) {
  const bool is_old = manifest_.is_of_format_1();
  if (file_.size() != (is_old ? size_ + kWord : manifest_.file_bytes(rank))) file_.reject("is cut short or altered");
  if (is_old) block_checksums_ = &check_whole(saved);
}

const std::vector<std::uint64_t>& SavedPart::check_whole(const Saved& saved) const {
  const std::lock_guard lock(saved.mutex);
  if (const auto known = saved.block_checksums.find(rank_); known != saved.block_checksums.end()) return known->second;
  std::vector<std::uint64_t> checksums;
  std::vector<std::byte> buffer(std::min<std::uint64_t>(kChunkBytesOfFormat1, size_));
  std::uint64_t found = scramble(manifest_.header.identity + raw(rank_)), expected = 0;
  for (std::uint64_t at = 0; at < size_; at += buffer.size()) {
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(buffer.size(), size_ - at));
    file_.read(at, chunk);
    found = scramble(found + checksum_of(chunk));
    manifest_.add_checksums(chunk, rank_, at, checksums);
  }
  file_.read(size_, std::as_writable_bytes(std::span(&expected, 1)));
  if (found != expected) file_.reject("is altered");
  return saved.block_checksums[rank_] = std::move(checksums);
}

void SavedPart::read(std::uint64_t offset, MutableBytes into) const {
  FERRY_CHECK(offset <= size_ && into.size() <= size_ - offset);
  while (!into.empty()) {
    const std::uint64_t skipped = offset % kSavedBlockBytes;
    std::size_t count = std::min(into.size() / kSavedBlockBytes * kSavedBlockBytes, kChunkBytes);
    if (skipped == 0 && count > 0) {
      read_blocks(offset, into.first(count));
    } else {
      std::vector<std::byte> block(std::min<std::uint64_t>(kSavedBlockBytes, size_ - (offset - skipped)));
      read_blocks(offset - skipped, block);
      count = std::min<std::size_t>(into.size(), block.size() - skipped);
      std::copy_n(block.begin() + skipped, count, into.begin());
    }
    offset += count;
    into = into.subspan(count);
  }
}

void SavedPart::read_blocks(std::uint64_t offset, MutableBytes into) const {
  std::vector<std::uint64_t> expected(blocks_in(into.size())), found;
  file_.read(start_ + offset, into);
  if (block_checksums_ != nullptr)
    std::copy_n(block_checksums_->begin() + offset / kSavedBlockBytes, expected.size(), expected.begin());
  else
    file_.read(start_ + size_ + offset / kSavedBlockBytes * kWord, std::as_writable_bytes(std::span(expected)));
  manifest_.add_checksums(into, rank_, start_ + offset, found);
  if (found != expected) file_.reject("is altered");
}

}  // namespace ferry
