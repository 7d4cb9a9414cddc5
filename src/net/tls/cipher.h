// AES-128-GCM under one key, for one direction of a connection. It comes from OpenSSL, or from Intel's ipsec-mb where
// OpenSSL is too old to use the processor's vector AES. Both give the same bytes, so machines may differ.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/data/bytes.h"

namespace ferry {

class Cipher {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr std::size_t kTagBytes = 16;
  enum class Use { encrypt, decrypt };

  // Both need libssl::load. The first throws std::runtime_error or std::bad_alloc.
  static std::unique_ptr<Cipher> make(const Key& key, Use use);
  static std::string source();  // The library that `make` uses, and its version.

  virtual ~Cipher() = default;

  // A record is `begin`, any number of `update`, and then `seal` or `verify`, which are false if any step has failed.
  // `to` and `from` do not overlap.
  virtual void begin(const Nonce& nonce, Bytes header) = 0;
  virtual void update(std::byte* to, Bytes from) = 0;
  [[nodiscard]] virtual bool seal(std::byte* tag) = 0;
  [[nodiscard]] virtual bool verify(const std::byte* tag) = 0;
};

// The two that `make` chooses between. The second is null, and has no version, without that library.
std::unique_ptr<Cipher> make_openssl_cipher(const Cipher::Key& key, Cipher::Use use);
std::unique_ptr<Cipher> make_ipsec_mb_cipher(const Cipher::Key& key, Cipher::Use use);
std::string ipsec_mb_version();

using TrafficSecret = std::array<std::byte, 32>;

// TLS's HKDF-Expand-Label with SHA-256 and no context, for 32 bytes at most. Throws as Cipher::make.
void expand_secret(const TrafficSecret& secret, std::string_view label, MutableBytes into);

}  // namespace ferry
