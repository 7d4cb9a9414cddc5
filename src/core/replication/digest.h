// For taking some bytes to be equal to another node's without seeing both.
//
// This is Poly1305 under a key that is drawn for one digest, when both sets of bytes are already fixed. So however they
// were chosen, 64 KiB that differ pass for equal with a chance below 2^-90.
#pragma once

#include <sodium.h>

#include "base/debug/check.h"
#include "wire/log_messages.h"

namespace ferry {

static_assert(sizeof(wire::Digest) == crypto_onetimeauth_KEYBYTES + crypto_onetimeauth_BYTES);

inline const unsigned char* for_sodium(Bytes bytes) {
  static const bool has_started = sodium_init() >= 0;
  FERRY_CHECK(has_started);
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

inline wire::Digest digest_of(Bytes bytes) {
  const unsigned char* data = for_sodium(bytes);
  wire::Digest digest;
  crypto_onetimeauth_keygen(digest.key);
  crypto_onetimeauth(digest.tag, data, bytes.size(), digest.key);
  return digest;
}

inline bool matches(const wire::Digest& digest, Bytes bytes) {
  return crypto_onetimeauth_verify(digest.tag, for_sodium(bytes), bytes.size(), digest.key) == 0;
}

}  // namespace ferry
