#include "net/tls/cipher.h"

#include <cstring>

#include "net/tls/libssl.h"

namespace ferry {
namespace {

using libssl::octets;

class OpensslCipher final : public Cipher {
 public:
  OpensslCipher(const Key& key, Use use) {
    if (context_ && libssl::EVP_CipherInit_ex(context_.get(), libssl::EVP_aes_128_gcm(), nullptr, octets(key.data()),
                                              nullptr, use == Use::encrypt ? 1 : 0) == 1)
      return;
    throw std::runtime_error("OpenSSL gives no AES-128-GCM: " + libssl::take_error());
  }

  void begin(const Nonce& nonce, Bytes header) override {
    is_sound_ = libssl::EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, octets(nonce.data()), -1) == 1;
    update(nullptr, header);
  }

  void update(std::byte* to, Bytes from) override {
    int count = 0;
    is_sound_ = is_sound_ && libssl::EVP_CipherUpdate(context_.get(), octets(to), &count, octets(from.data()),
                                                      int(from.size())) == 1;
  }

  bool seal(std::byte* tag) override { return finish() && control(EVP_CTRL_GCM_GET_TAG, tag); }
  bool verify(const std::byte* tag) override {
    return control(EVP_CTRL_GCM_SET_TAG, const_cast<std::byte*>(tag)) && finish();
  }

 private:
  bool control(int what, std::byte* tag) {
    return libssl::EVP_CIPHER_CTX_ctrl(context_.get(), what, kTagBytes, tag) == 1;
  }
  bool finish() {
    unsigned char nothing = 0;
    int count = 0;
    if (is_sound_ && libssl::EVP_CipherFinal_ex(context_.get(), &nothing, &count) == 1) return true;
    libssl::ERR_clear_error();
    return false;
  }

  const std::unique_ptr<EVP_CIPHER_CTX, decltype(libssl::EVP_CIPHER_CTX_free)> context_{libssl::EVP_CIPHER_CTX_new(),
                                                                                        libssl::EVP_CIPHER_CTX_free};
  bool is_sound_ = false;
};

// Whether the system leaves AES to OpenSSL's ordinary code. In FIPS mode it does not, and nothing may take its place.
bool has_ordinary_aes() {
#if OPENSSL_VERSION_MAJOR >= 3
  EVP_CIPHER* const aes = libssl::EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  if (aes == nullptr) return libssl::ERR_clear_error(), false;
  const bool is_ordinary =
      libssl::OSSL_PROVIDER_get0_name(libssl::EVP_CIPHER_get0_provider(aes)) == std::string("default");
  libssl::EVP_CIPHER_free(aes);
  return is_ordinary;
#else
  return libssl::FIPS_mode() == 0;
#endif
}

bool is_slow_openssl() { return libssl::OpenSSL_version_num() < 0x30100000 && has_ordinary_aes(); }

// It is asked for each key, since a rank's program may turn FIPS mode on at any time.
bool uses_ipsec_mb() { return is_slow_openssl() && !ipsec_mb_version().empty(); }

}  // namespace

std::unique_ptr<Cipher> make_openssl_cipher(const Cipher::Key& key, Cipher::Use use) {
  return std::make_unique<OpensslCipher>(key, use);
}

std::unique_ptr<Cipher> Cipher::make(const Key& key, Use use) {
  return (uses_ipsec_mb() ? make_ipsec_mb_cipher : make_openssl_cipher)(key, use);
}

std::string Cipher::source() {
  if (uses_ipsec_mb()) return "ipsec-mb " + ipsec_mb_version();
  std::string openssl = libssl::OpenSSL_version(OPENSSL_VERSION);
#ifdef __x86_64__
  if (is_slow_openssl())
    openssl += ", which is slow: build and run ferry with one release of ipsec-mb, or with OpenSSL 3.1 or later";
#endif
  return openssl;
}

void expand_secret(const TrafficSecret& secret, std::string_view label, MutableBytes into) {
  const std::string name = "tls13 " + std::string(label);
  const std::string request = std::string{0, char(into.size()), char(name.size())} + name + std::string{0, 1};
  TrafficSecret block;
  if (libssl::HMAC(libssl::EVP_sha256(), secret.data(), int(secret.size()),
                   reinterpret_cast<const unsigned char*>(request.data()), request.size(), octets(block.data()),
                   nullptr) == nullptr)
    throw std::runtime_error("OpenSSL gives no HMAC with SHA-256: " + libssl::take_error());
  std::memcpy(into.data(), block.data(), into.size());
  explicit_bzero(&block, sizeof block);
}

}  // namespace ferry
