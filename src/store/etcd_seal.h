// What follows the events of each batch in etcd, where somebody without the job's secret may be able to write.
//
// A seal names the batch's key, so no batch counts twice or in another run. It also names all the batches that its
// writer had read, in their order, so a reader notices if one of those has been moved or taken away.
#pragma once

#include <optional>
#include <vector>

#include "net/secret.h"

namespace ferry {

class EtcdSeals {
 public:
  explicit EtcdSeals(const Secret& secret) : secret_(secret) {}

  std::string seal(const std::string& key, const std::string& events) const;  // Returns the key's value.
  bool is_genuine(const std::string& key, std::string_view value) const;
  static std::string_view events_of(std::string_view genuine);
  // Takes a genuine value as the next batch. Returns false, and does not, if its writer had read another log.
  bool take(std::string_view genuine);
  void keep_only(std::size_t batches) { digests_.resize(1 + batches); }

 private:
  struct Seal {
    std::uint64_t batches_read;
    Signature digest;  // Of those.
    Signature signature;
  };
  static Seal seal_of(std::string_view value) { return load<Seal>(value.data() + value.size() - sizeof(Seal)); }

  const Secret secret_;
  std::vector<Signature> digests_{1};  // Of the first so many batches.
};

}  // namespace ferry
