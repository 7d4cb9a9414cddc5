// Two ends of an encrypted channel, with the test between them.
#include <gtest/gtest.h>
#include <malloc.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#if OPENSSL_VERSION_MAJOR >= 3
#include <openssl/provider.h>
#endif

#include <algorithm>
#include <list>

#include "encryption/ends.h"

namespace ferry {
namespace {

struct Pair {
  explicit Pair(const ConnectionKey& diallers_key = kKey) : dialler(Tls::Side::dialler, diallers_key) {
    acceptor.bring(dialler.sent());
    acceptor.channel.secure();
    dialler.bring(acceptor.sent());
    const Step step = dialler.channel.secure();
    acceptor.bring(dialler.sent());
    steps = {step, acceptor.channel.secure()};
  }

  End dialler, acceptor{Tls::Side::acceptor, kKey};
  std::pair<Step, Step> steps;
};

TEST(Tls, OpensInOneRoundTripAndHidesWhatItCarries) {
  Pair pair;
  ASSERT_EQ(pair.steps, std::pair(Step::done, Step::done));
  const std::string text(50'000, 'A');
  for (const auto& [from, to] : {std::pair(&pair.dialler, &pair.acceptor), std::pair(&pair.acceptor, &pair.dialler)}) {
    const std::string records = from->encrypt(text);
    EXPECT_EQ(records.find("AAAAAAAA"), std::string::npos);
    EXPECT_EQ(to->decrypt(records), text);
  }
}

TEST(Tls, RefusesAnotherKey) {
  const Pair pair(ConnectionKey{std::byte{2}});
  EXPECT_NE(pair.steps.first, Step::done);
  EXPECT_EQ(pair.steps.second, Step::failed);
}

TEST(Tls, RefusesACertificateInPlaceOfTheKey) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, std::array<unsigned char, 32>{}.data(), 32),
      EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  ASSERT_GT(X509_sign(certificate.get(), key.get(), nullptr), 0);
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  ASSERT_EQ(SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1), 1);
  const std::unique_ptr<SSL, decltype(&SSL_free)> stranger(SSL_new(context.get()), SSL_free);
  const Socket socket;
  SSL_set_fd(stranger.get(), socket.own.get());

  End dialler(Tls::Side::dialler, kKey);
  socket.bring(dialler.sent().substr(4));
  ASSERT_EQ(SSL_get_error(stranger.get(), SSL_accept(stranger.get())), SSL_ERROR_WANT_READ);
  dialler.bring(behind_length(socket.sent()));
  EXPECT_EQ(dialler.channel.secure(), Step::failed);
  EXPECT_EQ(dialler.channel.failure_to_secure(), "certificate verify failed");
  socket.bring(dialler.sent().substr(4));
  SSL_accept(stranger.get());
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_TLSV1_ALERT_UNKNOWN_CA);
}

// Neither end has a timer, so none may be left waiting.
TEST(Tls, EndsAHandshakeInWhichAByteHasChanged) {
  for (std::size_t at = 0, passed = 1; at < passed; ++at) {
    End dialler(Tls::Side::dialler, kKey), acceptor(Tls::Side::acceptor, kKey);
    passed = 0;
    const auto step = [&](const End& from, End& to) {
      std::string bytes = from.sent();
      if (at - passed < bytes.size()) bytes[at - passed] ^= 4;
      passed += bytes.size();
      to.bring(bytes);
      return to.channel.secure();
    };
    const std::array steps{step(dialler, acceptor), step(acceptor, dialler), step(dialler, acceptor)};
    EXPECT_TRUE(std::ranges::count(steps, Step::failed) > 0 || std::ranges::count(steps, Step::done) == 2) << at;
    passed += at < passed ? 1 : 0;
  }
}

TEST(Tls, TakesBytesOneByOne) {
  End dialler(Tls::Side::dialler, kKey), acceptor(Tls::Side::acceptor, kKey);
  for (End* to : {&acceptor, &dialler, &acceptor})
    for (const char byte : (to == &dialler ? acceptor : dialler).sent()) {
      to->bring({byte});
      ASSERT_NE(to->channel.secure(), Step::failed);
    }
  std::string given;
  for (const char byte : dialler.encrypt("text")) given += acceptor.decrypt({byte});
  EXPECT_EQ(given, "text");
}

TEST(Tls, GivesNothingFromAChangedByteOn) {
  const std::size_t bytes = Pair().dialler.encrypt("second").size();
  for (std::size_t at = 0; at < bytes; ++at) {
    SCOPED_TRACE(at);
    Pair pair;
    const std::string first = pair.dialler.encrypt("first");
    std::string second = pair.dialler.encrypt("second");
    second[at] ^= 4;
    EXPECT_EQ(pair.acceptor.decrypt(first + second), "first");
    EXPECT_TRUE(pair.acceptor.channel.found_damaged_record());
    EXPECT_EQ(pair.acceptor.decrypt(pair.dialler.encrypt("third")), "");
  }
}

TEST(Tls, GivesNothingFromARecordOutOfItsPlaceOn) {
  for (const std::string order : {"0012", "021", "02"}) {
    SCOPED_TRACE(order);
    Pair pair;
    const std::array records{pair.dialler.encrypt("a"), pair.dialler.encrypt("b"), pair.dialler.encrypt("c")};
    std::string given;
    for (const char number : order) given += pair.acceptor.decrypt(records.at(number - '0'));
    EXPECT_EQ(given, "a");
    EXPECT_TRUE(pair.acceptor.channel.found_damaged_record());
  }
}

TEST(Tls, GivesNothingOfARecordThatIsCutOffOrSentBack) {
  Pair pair;
  const std::string record = pair.dialler.encrypt(std::string(3000, 'x'));
  EXPECT_EQ(pair.acceptor.decrypt(record.substr(0, record.size() - 1)), "");
  EXPECT_EQ(pair.dialler.decrypt(record), "");
  EXPECT_TRUE(pair.dialler.channel.found_damaged_record());
}

TEST(Tls, KeepsWhatAFullSocketRefusesInOrder) {
  Pair pair;
  std::string text, given;
  for (int number = 0; text.size() < 2 * MiB; ++number) text += std::to_string(number);
  int times_full = 0;
  for (std::size_t taken = 0; taken < text.size() || pair.dialler.channel.unsent() > 0;) {
    const std::string queued = text.substr(taken, 1000), tail = text.substr(taken + queued.size(), 700'000);
    taken += queued.size() + tail.size();
    pair.dialler.channel.append(std::as_bytes(std::span(queued)));
    pair.dialler.offer(tail);
    times_full += pair.dialler.channel.unsent() > 0 ? 1 : 0;
    EXPECT_LT(pair.dialler.channel.unsent(), taken - given.size() + 1 * KiB);
    given += pair.acceptor.decrypt(pair.dialler.sent());
  }
  EXPECT_GT(times_full, 0);
  EXPECT_TRUE(given == text);
}

// Each record makes what is unsent longer, which tells how many have been written.
TEST(Tls, EncryptsLittleMoreThanAFullSocketTakes) {
  Pair pair;
  const std::size_t around = pair.dialler.encrypt("x").size() - 1, offered = 4 * MiB;
  pair.dialler.offer(std::string(offered, 'x'));
  for (int turn = 0; turn < 100; ++turn) pair.dialler.offer("");
  const std::size_t sent = pair.dialler.sent().size();
  const std::size_t records = (sent + pair.dialler.channel.unsent() - offered) / around;
  EXPECT_LT(sent, offered / 2);
  EXPECT_LE(records * (kRecordBytes + around), sent + End::kRoomToSend);
}

TEST(Tls, SendsNoPlaintextOfWhatWasQueuedBeforeItBegan) {
  Socket socket;
  Channel channel(std::move(socket.own));
  channel.append(std::as_bytes(std::span("a secret")));
  channel.protect(Tls::Side::dialler, kKey);
  socket.bring(behind_length("no step of TLS"));
  EXPECT_EQ(channel.secure(), Step::failed);
  EXPECT_TRUE(channel.is_securing() && channel.is_encrypted());
  EXPECT_EQ(socket.sent().find("secret"), std::string::npos);
}

// A rank's program may use OpenSSL too, and takes any error in its thread's queue for its own.
TEST(Tls, LeavesNoErrorInOpensslsQueue) {
  const Pair strangers({std::byte{2}});
  EXPECT_EQ(ERR_peek_error(), 0);
  const auto cipher = make_openssl_cipher({}, Cipher::Use::decrypt);
  cipher->begin({}, bytes_of(kKey));
  EXPECT_FALSE(cipher->verify(kKey.data()));
  EXPECT_EQ(ERR_peek_error(), 0);
}

#if OPENSSL_VERSION_MAJOR >= 3
// A rank's program may turn FIPS mode on at any time. Here no provider has that mode, so no cipher is left.
TEST(Tls, TakesNoOtherLibrarysCipherOnceFipsModeIsOn) {
  Tls::prepare();
  if (OSSL_PROVIDER_available(nullptr, "fips") == 1) GTEST_SKIP();
  ASSERT_EQ(EVP_default_properties_enable_fips(nullptr, 1), 1);
  EXPECT_THROW(Cipher::make({}, Cipher::Use::encrypt), std::runtime_error);
  ASSERT_EQ(EVP_default_properties_enable_fips(nullptr, 0), 1);
}
#endif

// A machine may have 16,000.
TEST(Tls, KeepsNoBuffersWhileItIsIdle) {
  constexpr std::size_t kPairs = 50;
  std::list<Pair> pairs(1);
  const std::size_t before = mallinfo2().uordblks;
  for (std::size_t count = 0; count < kPairs; ++count) {
    Pair& pair = pairs.emplace_back();
    pair.acceptor.decrypt(pair.dialler.encrypt(std::string(60'000, 'x')));
    pair.dialler.decrypt(pair.acceptor.encrypt(std::string(60'000, 'x')));
  }
  EXPECT_LT((mallinfo2().uordblks - before) / (2 * kPairs), 6 * KiB);
}

}  // namespace
}  // namespace ferry
