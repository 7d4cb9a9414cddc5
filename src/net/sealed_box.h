// libsodium's sealed boxes, in hexadecimal digits. Anybody can seal a text for a public key, and only its maker can
// open the box. A box does not say who sealed it.
#pragma once

#include <array>
#include <string>
#include <string_view>

namespace ferry {

class BoxOpener {
 public:
  BoxOpener();  // With a new pair of X25519 keys.
  [[nodiscard]] std::string public_key() const;
  [[nodiscard]] std::string open(std::string_view box) const;  // Throws std::runtime_error if it was changed.

 private:
  std::array<unsigned char, 32> public_key_{}, private_key_{};
};

// Throws std::runtime_error if that is no key.
std::string seal_box(std::string_view text, std::string_view public_key);

}  // namespace ferry
