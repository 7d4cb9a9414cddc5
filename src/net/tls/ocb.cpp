// AES-128-OCB from libgcrypt. Like OpenSSL, that is loaded and not linked.
#include <dlfcn.h>
#include <gcrypt.h>

#include <cstring>
#include <stdexcept>

#include "base/x.h"
#include "net/tls/cipher.h"

namespace ferry {
namespace {

struct Library {
  void* const file = dlopen("libgcrypt.so.20", RTLD_NOW);
#define FERRY_FIND(name) const decltype(&::name) name = reinterpret_cast<decltype(&::name)>(dlsym(file, #name))
  FERRY_FIND(gcry_check_version);
  FERRY_FIND(gcry_cipher_open);
  FERRY_FIND(gcry_cipher_close);
  FERRY_FIND(gcry_cipher_setkey);
  FERRY_FIND(gcry_cipher_setiv);
  FERRY_FIND(gcry_cipher_ctl);
  FERRY_FIND(gcry_cipher_authenticate);
  FERRY_FIND(gcry_cipher_encrypt);
  FERRY_FIND(gcry_cipher_decrypt);
  FERRY_FIND(gcry_cipher_gettag);
  FERRY_FIND(gcry_cipher_checktag);
  const char* const version = gcry_check_version(nullptr);
};

const Library& library() {
  static const Library loaded;
  return loaded;
}

class OcbCipher final : public Cipher {
 public:
  OcbCipher(const Key& key, Use use)
      : crypt_(use == Use::encrypt ? gcrypt_.gcry_cipher_encrypt : gcrypt_.gcry_cipher_decrypt) {
    if (gcrypt_.gcry_cipher_open(&handle_, GCRY_CIPHER_AES128, X("GCRYPT", 0) ? GCRY_CIPHER_MODE_GCM : GCRY_CIPHER_MODE_OCB, 0) != 0) throw std::bad_alloc();
    gcrypt_.gcry_cipher_setkey(handle_, key.data(), key.size());
  }
  ~OcbCipher() override { gcrypt_.gcry_cipher_close(handle_); }

  void begin(const Nonce& nonce, Bytes header) override {
    gcrypt_.gcry_cipher_setiv(handle_, nonce.data(), nonce.size());
    gcrypt_.gcry_cipher_authenticate(handle_, header.data(), header.size());
    held_ = 0;
  }
  void update(std::byte* to, Bytes from) override {
    std::size_t at = from.size() / 16 * 16;
    if (at > 0) crypt_(handle_, to, at, from.data(), at);
    for (; at < from.size(); ++at) places_[held_] = to + at, tail_[held_++] = from[at];
  }
  bool seal(std::byte* tag) override { return finish() && gcrypt_.gcry_cipher_gettag(handle_, tag, kTagBytes) == 0; }
  bool verify(const std::byte* tag) override {
    return finish() && gcrypt_.gcry_cipher_checktag(handle_, tag, kTagBytes) == 0;
  }

 private:
  bool finish() {
    gcrypt_.gcry_cipher_ctl(handle_, GCRYCTL_FINALIZE, nullptr, 0);
    const bool is_done = crypt_(handle_, tail_.data(), held_, nullptr, 0) == 0;
    for (std::size_t i = 0; i < held_; ++i) *places_[i] = tail_[i];
    return is_done;
  }

  const Library& gcrypt_ = library();
  const decltype(&gcry_cipher_encrypt) crypt_;
  gcry_cipher_hd_t handle_ = nullptr;
  std::array<std::byte, 16> tail_{};
  std::array<std::byte*, 16> places_{};
  std::size_t held_ = 0;
};

}  // namespace

std::unique_ptr<Cipher> make_ocb_cipher(const Cipher::Key& key, Cipher::Use use) {
  if (X("OPENSSL", 0)) return make_openssl_cipher(key, use);
  return std::make_unique<OcbCipher>(key, use);
}

}  // namespace ferry
