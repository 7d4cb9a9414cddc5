// ferry's records are those of TLS 1.3: OpenSSL's own code reads them, and writes what ferry reads.
#include <openssl/ssl.h>

#include <numeric>

#include "encryption/ends.h"

namespace ferry {
namespace {

// The other end of `socket`, which knows nothing of the lengths that check themselves.
class OpensslPeer {
 public:
  OpensslPeer(const Socket& socket, Tls::Side side, const char* groups) : socket_(socket) {
    SSL_set_bio(ssl(), in_, out_);
    SSL_set_ciphersuites(ssl(), "TLS_AES_128_GCM_SHA256");
    SSL_set1_groups_list(ssl(), groups);
    SSL_set_num_tickets(ssl(), 0);
    SSL_clear_options(ssl(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_set_psk_server_callback(ssl(), give_key);
    SSL_set_psk_client_callback(ssl(), [](SSL* ssl, const char*, char* name, unsigned, unsigned char* key, unsigned) {
      std::memcpy(name, "peer", sizeof "peer");
      return give_key(ssl, name, key, 0);
    });
    (side == Tls::Side::dialler ? SSL_set_connect_state : SSL_set_accept_state)(ssl());
  }

  SSL* ssl() const { return ssl_.get(); }

  void take_step() {
    take(socket_.sent());
    SSL_do_handshake(ssl());
    if (const std::string step = written(); !step.empty()) socket_.bring(behind_length(step));
  }

  std::string decrypt(const std::string& records) {
    take(records);
    std::string all, part(kRecordBytes, '\0');
    for (int count = 0; (count = SSL_read(ssl(), part.data(), int(part.size()))) > 0;) all.append(part, 0, count);
    return all;
  }

  std::string encrypt(const std::string& text) {
    EXPECT_EQ(SSL_write(ssl(), text.data(), int(text.size())), std::ssize(text));
    std::string framed;
    for (std::string rest = written(); !rest.empty();) {
      const std::size_t bytes = 5 + 256 * std::uint8_t(rest[3]) + std::uint8_t(rest[4]);
      framed += behind_length(rest.substr(0, bytes));
      rest.erase(0, bytes);
    }
    return framed;
  }

 private:
  static unsigned give_key(SSL* /*ssl*/, const char* /*name*/, unsigned char* key, unsigned /*room*/) {
    std::memcpy(key, kKey.data(), sizeof kKey);
    return sizeof kKey;
  }

  void take(const std::string& framed) {
    for (std::size_t at = 0; at < framed.size();) {
      const auto length = load<CheckedLength>(&framed[at]);
      ASSERT_TRUE(length.is_intact());
      BIO_write(in_, &framed[at + sizeof length], length.bytes);
      at += sizeof length + length.bytes;
    }
  }

  std::string written() {
    std::string bytes(BIO_ctrl_pending(out_), '\0');
    BIO_read(out_, bytes.data(), int(bytes.size()));
    return bytes;
  }

  const Socket& socket_;
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{SSL_new(context_.get()), SSL_free};
  BIO* const in_ = BIO_new(BIO_s_mem());
  BIO* const out_ = BIO_new(BIO_s_mem());
};

Tls::Side other(Tls::Side side) { return side == Tls::Side::dialler ? Tls::Side::acceptor : Tls::Side::dialler; }

template <class Shake>
Step open(OpensslPeer& peer, Shake shake) {
  Step step = Step::waiting;
  for (int turn = 0; turn < 4; ++turn) {
    peer.take_step();
    if (step == Step::waiting) step = shake();
  }
  return step;
}

std::string numbers(std::size_t bytes) {
  std::string text;
  for (int number = 0; text.size() < bytes; ++number) text += std::to_string(number);
  return text.substr(0, bytes);
}

// A peer in FIPS mode has only P-256.
TEST(OpensslPeer, ReadsAndWritesRecordsOfEverySizeOnEitherSideAndWithEitherGroup) {
  std::vector<std::size_t> sizes(600);
  std::iota(sizes.begin(), sizes.end(), 1);
  sizes.insert(sizes.end(), {kRecordBytes - 1, kRecordBytes, kRecordBytes + 1, 4 * kRecordBytes, 100'000});
  for (const Tls::Side side : {Tls::Side::dialler, Tls::Side::acceptor})
    for (const char* groups : {"X25519", "P-256"}) {
      End end(side, kKey);
      OpensslPeer peer(end, other(side), groups);
      ASSERT_EQ(open(peer, [&] { return end.channel.secure(); }), Step::done) << groups;
      for (const std::size_t bytes : sizes) {
        const std::string text = numbers(bytes);
        ASSERT_EQ(peer.decrypt(end.encrypt(text)), text);
        ASSERT_EQ(end.decrypt(peer.encrypt(text)), text);
      }
    }
}

TEST(OpensslPeer, FollowsOurChangesOfKey) {
  const Socket socket;
  Tls tls(socket.own.get(), Tls::Side::acceptor, kKey);
  OpensslPeer peer(socket, Tls::Side::dialler, "X25519");
  ASSERT_EQ(open(peer, [&] { return tls.shake_hands(); }), Step::done);
  RecordWriter writer(tls.secrets().sending, 3);
  std::size_t usual = 0;
  for (int number = 0; number < 10; ++number) {
    std::array<std::byte, 100> records{};
    MutableBytes room = records;
    Bytes content = bytes_of(number);
    ASSERT_TRUE(writer.write(content, room) && content.empty());
    const std::size_t bytes = records.size() - room.size();
    if (number == 0) usual = bytes;
    EXPECT_EQ(bytes > usual, number > 0 && number % 3 == 0);
    EXPECT_EQ(peer.decrypt(text_of(Bytes(records).first(bytes))), text_of(bytes_of(number)));
  }
}

TEST(OpensslPeer, IsFollowedThroughItsChangesOfKey) {
  End end(Tls::Side::dialler, kKey);
  OpensslPeer peer(end, Tls::Side::acceptor, "X25519");
  ASSERT_EQ(open(peer, [&] { return end.channel.secure(); }), Step::done);
  for (int number = 0; number < 10; ++number) {
    ASSERT_TRUE(number % 3 != 0 || SSL_key_update(peer.ssl(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1);
    EXPECT_EQ(end.decrypt(peer.encrypt("text")), "text");
    EXPECT_EQ(peer.decrypt(end.encrypt("reply")), "reply");
  }
}

TEST(OpensslPeer, ThatSharesNoGroupIsRefusedWithAReason) {
  End end(Tls::Side::acceptor, kKey);
  OpensslPeer peer(end, Tls::Side::dialler, "P-384");
  EXPECT_EQ(open(peer, [&] { return end.channel.secure(); }), Step::failed);
  EXPECT_EQ(end.channel.failure_to_secure(), "no suitable key share");
}

TEST(Cipher, BothLibrariesGiveTheSameBytesAndRefuseAChangedTag) {
  Tls::prepare();
  if (ipsec_mb_version().empty()) GTEST_SKIP() << "this build has no ipsec-mb";
  const Cipher::Key key{std::byte{5}};
  const Cipher::Nonce nonce{std::byte{9}};
  for (const auto& [writes, reads] :
       {std::pair(&make_openssl_cipher, &make_ipsec_mb_cipher), std::pair(&make_ipsec_mb_cipher, &make_openssl_cipher)})
    for (std::size_t bytes = 1; bytes < 2000; ++bytes) {
      const auto writer = writes(key, Cipher::Use::encrypt), reader = reads(key, Cipher::Use::decrypt);
      const std::string text = numbers(bytes);
      std::vector<std::byte> sealed(bytes), opened(bytes), tag(Cipher::kTagBytes);
      writer->begin(nonce, bytes_of(bytes));
      writer->update(sealed.data(), std::as_bytes(std::span(text)));
      ASSERT_TRUE(writer->seal(tag.data()));
      for (const bool is_intact : {true, false}) {
        reader->begin(nonce, bytes_of(bytes));
        reader->update(opened.data(), sealed);
        ASSERT_EQ(reader->verify(tag.data()), is_intact);
        ASSERT_EQ(text_of(opened), text);
        tag[bytes % tag.size()] ^= std::byte{1};
      }
    }
}

}  // namespace
}  // namespace ferry
