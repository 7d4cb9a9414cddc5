// The job's secret. Whoever can sign a fresh challenge with it belongs to the job.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/data/bytes.h"

namespace ferry {

using Nonce = std::array<std::byte, 16>;
using Signature = std::array<std::byte, 32>;

Nonce random_nonce();
inline constexpr std::size_t kRandomNameLength = 16;
std::string random_name();  // Hexadecimal digits.

class Secret {
 public:
  // Any text will do. It is hashed with the job's name, so jobs that share a secret file are still strangers.
  Secret(std::string_view text, std::string_view job);
  static std::string random_text();

  Signature sign(Bytes message) const;
  bool verify(Bytes message, const Signature& signature) const;
  // A text that only holders of the secret can make, and that does not give it away.
  std::string derive(std::string_view purpose) const;

 private:
  std::array<unsigned char, 32> key_;
};

}  // namespace ferry
