// Records without a socket, under a secret that the test knows.
#include <sys/mman.h>

#include <set>

#include "encryption/ends.h"
#include "wire/frame.h"

namespace ferry {
namespace {

constexpr TrafficSecret kSecret{std::byte{1}};

class Records : public testing::Test {
 protected:
  static void SetUpTestSuite() { Tls::prepare(); }

  static std::string encrypt(RecordWriter& writer, const std::string& text) {
    std::vector<std::byte> records(text.size() + RecordWriter::kMostAround);
    MutableBytes room = records;
    Bytes content = std::as_bytes(std::span(text));
    EXPECT_TRUE(writer.write(content, room) && content.empty());
    return text_of(Bytes(records).first(records.size() - room.size()));
  }

  bool decrypt(const std::string& records, ByteReader& to) {
    return reader.read(std::as_bytes(std::span(records)), room, to);
  }

  RecordReader reader{kSecret};
  std::vector<std::byte> room = std::vector<std::byte>(kRecordBytes);
};

struct Window final : ByteReader {
  bool feed(Bytes /*bytes*/) override { return false; }
  MutableBytes window() override { return place; }
  bool filled(std::size_t bytes) override { return given += text_of(Bytes(place).first(bytes)), true; }

  std::array<std::byte, 100> place{};
  std::string given;
};

// A repeated key and nonce would give the same text the same bytes.
TEST_F(Records, ChangeTheirKeyBeforeItIsWornAndNeverRepeat) {
  const std::string text = "the same text each time";
  RecordWriter writer(kSecret, 300);
  std::set<std::string> seen;
  std::size_t usual = 0;
  for (int number = 0; number < 1000; ++number) {
    const std::string records = encrypt(writer, text);
    if (number == 0) usual = records.size();
    ASSERT_EQ(records.size() > usual, number > 0 && number % 300 == 0);
    ASSERT_TRUE(seen.insert(records.substr(records.size() - Cipher::kTagBytes - text.size(), text.size())).second);
    Window window;
    ASSERT_TRUE(decrypt(records, window));
    ASSERT_EQ(window.given, text);
  }
}

TEST_F(Records, EndAtAChangedChangeOfKey) {
  for (std::size_t at = 0;; ++at) {
    RecordWriter writer(kSecret, 1);
    const std::string first = encrypt(writer, "a");
    std::string second = encrypt(writer, "b");
    if (at == second.size()) break;
    second[at] ^= 1;
    RecordReader fresh(kSecret);
    Text text;
    const std::string all = first + second + encrypt(writer, "c");
    EXPECT_FALSE(fresh.read(std::as_bytes(std::span(all)), room, text)) << at;
    EXPECT_TRUE(fresh.found_damage() && text.given == "a") << at;
  }
}

TEST_F(Records, LeaveNothingInAWindowIfTheirTagIsWrong) {
  RecordWriter writer(kSecret);
  std::string record = encrypt(writer, "unverified");
  record.back() ^= 1;
  Window window;
  EXPECT_FALSE(decrypt(record, window));
  EXPECT_EQ(window.given, "");
  EXPECT_EQ(window.place, Window().place);
}

// A cipher may read a word in parts, between which a rank may store into it.
TEST_F(Records, AreMadeFromACopyOfBytesThatMayChange) {
  std::array<std::uint64_t, 4> segment{1, 2, 3, 4};
  const std::string before = text_of(bytes_of(segment));
  Framer framer;
  const Frame frame = framer.frame_for_tls(wire::Data{}, bytes_of(segment), true);
  segment = {};
  EXPECT_EQ(text_of(frame.payload), before);
}

// A payload is encrypted where it lies, which may be at either end of a mapping. No sanitizer sees into the ciphers.
TEST_F(Records, HaveCiphersThatTouchNoByteOutsideTheirBuffers) {
  const auto page = std::size_t(getpagesize());
  auto* const pages = static_cast<std::byte*>(mmap(nullptr, 5 * page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const MutableBytes plain(pages + page, page), sealed(pages + 3 * page, page);
  for (const MutableBytes open : {plain, sealed}) ASSERT_EQ(mprotect(open.data(), page, PROT_READ | PROT_WRITE), 0);
  for (const auto make : {make_openssl_cipher, make_ipsec_mb_cipher}) {
    const auto writes = make({}, Cipher::Use::encrypt), reads = make({}, Cipher::Use::decrypt);
    for (std::size_t bytes = 1; writes && bytes <= 2000; ++bytes)
      for (const std::size_t at : {std::size_t{0}, page - bytes}) {
        std::array<std::byte, Cipher::kTagBytes> tag{};
        const auto pass = [&](Cipher& cipher, MutableBytes to, Bytes from) {
          cipher.begin({}, bytes_of(bytes));
          cipher.update(&to[at], from.subspan(at, bytes));
          cipher.update(&to[page - 1], from.last(at == 0 ? 1 : 0));
        };
        pass(*writes, sealed, plain);
        ASSERT_TRUE(writes->seal(tag.data()));
        pass(*reads, plain, sealed);
        ASSERT_TRUE(reads->verify(tag.data())) << bytes;
      }
  }
  munmap(pages, 5 * page);
}

}  // namespace
}  // namespace ferry
