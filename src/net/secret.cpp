#include "net/secret.h"

#include <sodium.h>

#include "base/debug/check.h"

namespace ferry {
namespace {

void start_sodium() { FERRY_CHECK(sodium_init() >= 0); }
const unsigned char* octets(const void* data) { return static_cast<const unsigned char*>(data); }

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

Secret::Secret(std::string_view text, std::string_view job) {
  start_sodium();
  const std::string material = std::string(job) + '\0' + std::string(text);
  crypto_generichash(key_.data(), key_.size(), octets(material.data()), material.size(), nullptr, 0);
}

std::string Secret::random_text() { return hex_of(std::array{random_nonce(), random_nonce()}); }

Signature Secret::sign(Bytes message) const {
  Signature signature;
  crypto_auth(reinterpret_cast<unsigned char*>(signature.data()), octets(message.data()), message.size(), key_.data());
  return signature;
}

bool Secret::verify(Bytes message, const Signature& signature) const {
  return crypto_auth_verify(octets(signature.data()), octets(message.data()), message.size(), key_.data()) == 0;
}

std::string Secret::derive(std::string_view purpose) const { return hex_of(sign(std::as_bytes(std::span(purpose)))); }

}  // namespace ferry
