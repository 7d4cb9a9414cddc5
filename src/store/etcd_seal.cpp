#include "store/etcd_seal.h"

namespace ferry {
namespace {

std::string text_of(const auto& value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }
Bytes bytes_in(const std::string& text) { return std::as_bytes(std::span(text)); }

std::string signed_text(const std::string& key, std::string_view unsigned_value) {
  return text_of(std::uint64_t{key.size()}).append(key).append(unsigned_value);
}

}  // namespace

std::string EtcdSeals::seal(const std::string& key, const std::string& events) const {
  const std::string value = events + text_of(std::uint64_t{digests_.size() - 1}) + text_of(digests_.back());
  return value + text_of(secret_.sign(bytes_in(signed_text(key, value))));
}

bool EtcdSeals::is_genuine(const std::string& key, std::string_view value) const {
  return value.size() >= sizeof(Seal) &&
         secret_.verify(bytes_in(signed_text(key, value.substr(0, value.size() - sizeof(Signature)))),
                        seal_of(value).signature);
}

std::string_view EtcdSeals::events_of(std::string_view genuine) {
  return genuine.substr(0, genuine.size() - sizeof(Seal));
}

bool EtcdSeals::take(std::string_view genuine) {
  const Seal seal = seal_of(genuine);
  if (seal.batches_read >= digests_.size() || digests_[seal.batches_read] != seal.digest) return false;
  digests_.push_back(secret_.sign(bytes_in(text_of(digests_.back()) + text_of(seal.signature))));
  return true;
}

}  // namespace ferry
