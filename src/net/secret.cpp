#include "net/secret.h"

#include <sodium.h>

#include "base/debug/check.h"

namespace ferry {
namespace {

void start_sodium() { FERRY_CHECK(sodium_init() >= 0); }
const unsigned char* octets(const void* data) { return static_cast<const unsigned char*>(data); }
unsigned char* octets(std::byte* data) { return reinterpret_cast<unsigned char*>(data); }

std::string hex_of(const auto& value) {
  char hex[2 * sizeof value + 1];
  return sodium_bin2hex(hex, sizeof hex, octets(&value), sizeof value);
}

}  // namespace

Nonce random_nonce() {
  start_sodium();
  Nonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

std::string random_name() { return hex_of(random_nonce()).substr(0, kRandomNameLength); }

Secret::Secret(std::string_view text, std::string_view job, bool encrypts) : encrypts_(encrypts) {
  start_sodium();
  const std::string material = std::string(job) + '\0' + std::string(text);
  crypto_generichash(key_.data(), key_.size(), octets(material.data()), material.size(), nullptr, 0);
  crypto_kdf_derive_from_key(connections_key_.data(), connections_key_.size(), 1, "ferrykey", key_.data());
  crypto_kdf_derive_from_key(boxes_key_.data(), boxes_key_.size(), 2, "ferrykey", key_.data());
}

std::string Secret::random_text() { return hex_of(std::array{random_nonce(), random_nonce()}); }

Signature Secret::sign(Bytes message) const {
  Signature signature;
  crypto_auth(octets(signature.data()), octets(message.data()), message.size(), key_.data());
  return signature;
}

bool Secret::verify(Bytes message, const Signature& signature) const {
  return crypto_auth_verify(octets(signature.data()), octets(message.data()), message.size(), key_.data()) == 0;
}

std::string Secret::derive(std::string_view purpose) const { return hex_of(sign(std::as_bytes(std::span(purpose)))); }

ConnectionKey Secret::key_of_connection(Bytes opening) const {
  ConnectionKey key;
  crypto_auth(octets(key.data()), octets(opening.data()), opening.size(), connections_key_.data());
  return key;
}

// A box is a random nonce, the encrypted message and a tag.
constexpr std::size_t kNonceOfABox = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
static_assert(Secret::kAroundABox == kNonceOfABox + crypto_aead_xchacha20poly1305_ietf_ABYTES);

std::vector<std::byte> Secret::encrypt(Bytes message, Bytes context) const {
  std::vector<std::byte> box(message.size() + kAroundABox);
  randombytes_buf(box.data(), kNonceOfABox);
  crypto_aead_xchacha20poly1305_ietf_encrypt(octets(&box[kNonceOfABox]), nullptr, octets(message.data()),
                                             message.size(), octets(context.data()), context.size(), nullptr,
                                             octets(box.data()), boxes_key_.data());
  return box;
}

std::optional<std::vector<std::byte>> Secret::decrypt(Bytes box, Bytes context) const {
  if (box.size() <= kAroundABox) return std::nullopt;
  std::vector<std::byte> message(box.size() - kAroundABox);
  const int result = crypto_aead_xchacha20poly1305_ietf_decrypt(
      octets(message.data()), nullptr, nullptr, octets(&box[kNonceOfABox]), box.size() - kNonceOfABox,
      octets(context.data()), context.size(), octets(box.data()), boxes_key_.data());
  return result == 0 ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace ferry
