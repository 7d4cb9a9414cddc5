// The job's secret. Whoever can sign a fresh challenge with it belongs to the job.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/data/bytes.h"
#include "base/job/connection_key.h"

namespace ferry {

using Nonce = std::array<std::byte, 16>;
using Signature = std::array<std::byte, 32>;

Nonce random_nonce();
inline constexpr std::size_t kRandomNameLength = 16;
std::string random_name();  // Hexadecimal digits.

class Secret {
 public:
  // Any text will do. It is hashed with the job's name, so jobs that share a secret file are still strangers.
  Secret(std::string_view text, std::string_view job, bool encrypts = true);
  static std::string random_text();
  bool encrypts() const { return encrypts_; }  // The job's connections between machines.

  Signature sign(Bytes message) const;
  bool verify(Bytes message, const Signature& signature) const;
  // A text that only holders of the secret can make, and that does not give it away.
  std::string derive(std::string_view purpose) const;

  // No signature that travels gives these away.
  ConnectionKey key_of_connection(Bytes opening) const;
  // For a message that travels alone, where TLS has no place. Decryption gives nothing unless the box is unchanged, and
  // was made with the same `context`. It cannot tell a repeat.
  static constexpr std::size_t kAroundABox = 40;
  std::vector<std::byte> encrypt(Bytes message, Bytes context) const;
  std::optional<std::vector<std::byte>> decrypt(Bytes box, Bytes context) const;

 private:
  std::array<unsigned char, 32> key_, connections_key_, boxes_key_;
  bool encrypts_;
};

}  // namespace ferry
