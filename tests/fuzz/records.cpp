// Encrypted records that are cut anywhere, and then damaged. The reader must be given a prefix of what was written,
// which ends before the first damage, and all of it if there is none. No key and nonce may serve twice.
#include "net/tls/records.h"

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <set>

#include "base/debug/check.h"
#include "net/tls/tls.h"

namespace ferry::fuzz {
namespace {

using Buffer = std::vector<std::byte>;

struct Reader final : ByteReader {
  explicit Reader(FuzzedDataProvider& input) : input(input) {}

  bool feed(Bytes bytes) override {
    given.insert(given.end(), bytes.begin(), bytes.end());
    return true;
  }
  MutableBytes window() override {
    return place = Buffer(input.ConsumeIntegralInRange<std::size_t>(0, 2 * kRecordBytes));
  }
  bool filled(std::size_t bytes) override { return feed(Bytes(place).first(bytes)); }

  FuzzedDataProvider& input;
  Buffer place, given;
};

void damage(Buffer& path, FuzzedDataProvider& input) {
  const auto anywhere = [&] { return input.ConsumeIntegralInRange<std::size_t>(0, path.size()); };
  const std::size_t at = anywhere(), end = std::max(at, anywhere());
  const Buffer stretch(path.begin() + at, path.begin() + end);
  const int choice = input.ConsumeIntegralInRange(0, 3);
  if (choice == 0 && at < path.size()) path[at] ^= std::byte(input.ConsumeIntegral<std::uint8_t>());
  if (choice == 1) path.erase(path.begin() + at, path.begin() + end);
  if (choice == 2) path.insert(path.begin() + anywhere(), stretch.begin(), stretch.end());
  if (choice == 3) {
    const CheckedLength length = CheckedLength::of(input.ConsumeIntegral<std::uint16_t>());
    path.insert(path.begin() + at, bytes_of(length).begin(), bytes_of(length).end());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  [[maybe_unused]] static const bool is_prepared = (Tls::prepare(), true);
  FuzzedDataProvider input(data, size);
  const TrafficSecret secret{std::byte{1}};
  RecordWriter writer(secret, input.ConsumeIntegralInRange(1, 8));
  Buffer written, sent;
  const auto write = [&](const Buffer& message) {
    written.insert(written.end(), message.begin(), message.end());
    for (Bytes rest = message; !rest.empty();) {
      Buffer records(kRecordBytes + RecordWriter::kMostAround + input.ConsumeIntegral<std::uint16_t>());
      MutableBytes room = records;
      FERRY_CHECK(writer.write(rest, room));
      sent.insert(sent.end(), records.data(), room.data());
    }
  };
  std::set<Buffer> tags;  // Of one text, again and again.
  for (int count = input.ConsumeIntegralInRange(1, 6); count > 0; --count) {
    const std::size_t most = input.ConsumeBool() ? 3 * kRecordBytes : 40;
    write(Buffer(input.ConsumeIntegralInRange<std::size_t>(0, most), std::byte(count)));
    write(Buffer(1));
    FERRY_CHECK(tags.emplace(sent.end() - Cipher::kTagBytes, sent.end()).second);
  }

  Buffer path = sent, room(kRecordBytes);
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) damage(path, input);
  RecordReader records(secret);
  Reader reader(input);
  bool is_intact = true;
  for (Bytes rest = path; !rest.empty();) {
    const std::size_t bytes = rest.size() - input.ConsumeIntegralInRange<std::size_t>(0, rest.size() - 1);
    const bool was_intact = std::exchange(is_intact, records.read(rest.first(bytes), room, reader));
    FERRY_CHECK((was_intact || !is_intact) && is_intact != records.found_damage());
    rest = rest.subspan(bytes);
  }
  const auto undamaged = std::size_t(std::ranges::mismatch(path, sent).in1 - path.begin());
  FERRY_CHECK(std::ranges::mismatch(reader.given, written).in1 == reader.given.end());
  FERRY_CHECK(reader.given.size() <= undamaged && (undamaged == sent.size()) == (reader.given == written));
  FERRY_CHECK(is_intact || path != sent);
  return 0;
}

}  // namespace ferry::fuzz
