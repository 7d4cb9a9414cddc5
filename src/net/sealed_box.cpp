#include "net/sealed_box.h"

#include <sodium.h>

#include <span>
#include <stdexcept>
#include <vector>

#include "base/debug/check.h"

namespace ferry {
namespace {

using Octets = std::vector<unsigned char>;

void require_sound(bool is_sound) {
  if (!is_sound) throw std::runtime_error("the job's secret, or a key for it, was changed on its way between machines");
}

std::string to_hex(std::span<const unsigned char> octets) {
  std::vector<char> hex((2 * octets.size()) + 1);
  return sodium_bin2hex(hex.data(), hex.size(), octets.data(), octets.size());
}

Octets from_hex(std::string_view hex) {
  Octets octets(hex.size() / 2);
  require_sound(!octets.empty() &&
                sodium_hex2bin(octets.data(), octets.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr) == 0);
  return octets;
}

}  // namespace

BoxOpener::BoxOpener() {
  FERRY_CHECK(sodium_init() >= 0);
  crypto_box_keypair(public_key_.data(), private_key_.data());
}

std::string BoxOpener::public_key() const { return to_hex(public_key_); }

std::string BoxOpener::open(std::string_view box) const {
  const Octets sealed = from_hex(box);
  require_sound(sealed.size() > crypto_box_SEALBYTES);
  Octets text(sealed.size() - crypto_box_SEALBYTES);
  require_sound(
      crypto_box_seal_open(text.data(), sealed.data(), sealed.size(), public_key_.data(), private_key_.data()) == 0);
  return {text.begin(), text.end()};
}

std::string seal_box(std::string_view text, std::string_view public_key) {
  FERRY_CHECK(sodium_init() >= 0);
  const Octets plain(text.begin(), text.end());
  const Octets key = from_hex(public_key);
  Octets box(plain.size() + crypto_box_SEALBYTES);
  require_sound(key.size() == crypto_box_PUBLICKEYBYTES &&
                crypto_box_seal(box.data(), plain.data(), plain.size(), key.data()) == 0);
  return to_hex(box);
}

}  // namespace ferry
