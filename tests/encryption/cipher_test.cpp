// Each implementation of the cipher gives the standard's bytes, and so those of the others.
#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "net/tls/cipher.h"
#include "net/tls/tls.h"

namespace ferry {
namespace {

using Buffer = std::vector<std::byte>;
using Tag = std::array<std::byte, Cipher::kTagBytes>;

Buffer from_hex(std::string_view digits) {
  Buffer bytes;
  for (; !digits.empty(); digits.remove_prefix(2))
    bytes.push_back(std::byte(std::stoi(std::string(digits.substr(0, 2)), nullptr, 16)));
  return bytes;
}

struct Source {
  const char* name;
  decltype(&make_openssl_cipher) make;
};

class EachCipher : public testing::TestWithParam<Source> {
 protected:
  void SetUp() override {
    Tls::prepare();
    if (!make(Cipher::Use::encrypt)) GTEST_SKIP() << "this build or this processor lacks it";
  }

  std::unique_ptr<Cipher> make(Cipher::Use use) const { return GetParam().make(key, use); }
  void draw(MutableBytes bytes) {
    for (std::byte& byte : bytes) byte = std::byte(random());
  }
  Buffer drawn(std::size_t size) {
    Buffer bytes(size);
    draw(bytes);
    return bytes;
  }

  // Begins a record, and gives it the text in up to `most_parts`.
  Buffer pass(Cipher& cipher, Bytes text, int most_parts) {
    Buffer result(text.size());
    cipher.begin(nonce, header);
    for (std::size_t at = 0, part = 0; at < text.size(); at += part) {
      part = --most_parts == 0 ? text.size() - at : random() % (text.size() - at + 1);
      cipher.update(&result[at], text.subspan(at, part));
    }
    return result;
  }

  std::mt19937 random{1};  // NOLINT(bugprone-random-generator-seed): a failure must repeat.
  Cipher::Key key{};
  Cipher::Nonce nonce{};
  Buffer header;
};

// Test case 4 of McGrew and Viega, "The Galois/Counter Mode of Operation".
TEST_P(EachCipher, GivesThePublishedBytes) {
  std::ranges::copy(from_hex("feffe9928665731c6d6a8f9467308308"), key.begin());
  std::ranges::copy(from_hex("cafebabefacedbaddecaf888"), nonce.begin());
  header = from_hex("feedfacedeadbeeffeedfacedeadbeefabaddad2");
  const Buffer text = from_hex(
      "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a72"
      "1c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39");
  const auto cipher = make(Cipher::Use::encrypt);
  EXPECT_EQ(pass(*cipher, text, 1), from_hex("42831ec2217774244b7221b784d0d49ce3aa212f2c02a4e035c17e2329aca12e"
                                             "21d514b25466931c7d8f6a5aac84aa051ba30b396a0aac973d58e091"));
  Tag tag{};
  ASSERT_TRUE(cipher->seal(tag.data()));
  EXPECT_TRUE(std::ranges::equal(tag, from_hex("5bc94fbc3221a5db94fae95ae7121a47")));
}

// Every length up to several strides of the widest vectors, and then some up to beyond a record's. Each key has
// several.
TEST_P(EachCipher, AgreesWithOpensslHoweverARecordIsCut) {
  for (std::size_t bytes = 0; bytes < 70'000; bytes += bytes < 2100 ? 1 : 1 + random() % 500) {
    draw(key);
    const auto openssl = make_openssl_cipher(key, Cipher::Use::encrypt);
    const auto writer = make(Cipher::Use::encrypt), reader = make(Cipher::Use::decrypt);
    for (const int parts : {1, 2, 9}) {
      draw(nonce);
      header = drawn(random() % 40);
      const Buffer text = drawn(bytes), sealed = pass(*openssl, text, 1);
      ASSERT_EQ(pass(*writer, text, parts), sealed) << bytes;
      ASSERT_EQ(pass(*reader, sealed, parts), text) << bytes;
      Tag right{}, own{};
      ASSERT_TRUE(openssl->seal(right.data()) && writer->seal(own.data()) && reader->verify(right.data())) << bytes;
      ASSERT_EQ(own, right) << bytes;
    }
  }
}

TEST_P(EachCipher, RefusesEveryChangedBit) {
  draw(key);
  header = drawn(21);
  const auto writer = make(Cipher::Use::encrypt), reader = make(Cipher::Use::decrypt);
  Buffer sealed = pass(*writer, drawn(1100), 1);
  Tag tag{};
  ASSERT_TRUE(writer->seal(tag.data()));
  const auto is_accepted = [&] { return pass(*reader, sealed, 2), reader->verify(tag.data()); };
  for (const MutableBytes part : {MutableBytes(nonce), MutableBytes(header), MutableBytes(sealed), MutableBytes(tag)})
    for (std::size_t bit = 0; bit < 8 * part.size(); ++bit)
      for (const bool is_intact : {false, true}) {
        part[bit / 8] ^= std::byte{1} << bit % 8;
        ASSERT_EQ(is_accepted(), is_intact) << bit << " of " << part.size() << " bytes";
      }
}

INSTANTIATE_TEST_SUITE_P(Of, EachCipher,
                         testing::Values(Source{"Openssl", make_openssl_cipher},
                                         Source{"IpsecMb", make_ipsec_mb_cipher}, Source{"Vaes", make_vaes_cipher}),
                         [](const auto& source) { return source.param.name; });

}  // namespace
}  // namespace ferry
