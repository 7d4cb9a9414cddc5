#pragma once

#include <memory>

#include "memory/spool.h"

namespace ferry {

// The bytes that came with a message. Unless it owns them or they are `lasting`, they are valid only during the call
// that delivers them; `keep` makes them last.
class Payload {
 public:
  Payload() = default;
  explicit Payload(Bytes fleeting) : bytes_(fleeting) {}
  static Payload lasting(Bytes bytes) {
    Payload payload(bytes);
    payload.lasts_ = true;
    return payload;
  }
  static Payload allocate(std::size_t bytes) {
    const std::size_t slack = bytes >= kPageBytes ? 63 : 0;  // Room to align what vector loops will read.
    Storage storage(new std::byte[bytes + slack], {});
    const std::byte* start = storage.get() + (-reinterpret_cast<std::uintptr_t>(storage.get()) & slack);
    return Payload(std::move(storage), {start, bytes});
  }
  static Payload allocate(Spool& spool, std::size_t bytes) {
    std::byte* start = spool.take(bytes);
    return Payload(Storage(start, {&spool, bytes}), {start, bytes});
  }

  Bytes bytes() const { return bytes_; }
  bool is_lasting() const { return lasts_; }
  std::byte* storage() { return const_cast<std::byte*>(bytes_.data()); }  // Only after allocate.
  Payload keep() && {
    if (lasts_ || bytes_.empty()) return std::move(*this);
    Payload copy = allocate(bytes_.size());
    std::memcpy(copy.storage(), bytes_.data(), bytes_.size());
    return copy;
  }

 private:
  struct Release {
    Spool* spool;
    std::size_t bytes;
    void operator()(std::byte* storage) const { spool ? spool->give_back(storage, bytes) : delete[] storage; }
  };
  using Storage = std::unique_ptr<std::byte, Release>;
  Payload(Storage storage, Bytes bytes) : storage_(std::move(storage)), bytes_(bytes), lasts_(true) {}

  Storage storage_{nullptr, {}};
  Bytes bytes_;
  bool lasts_ = false;
};

}  // namespace ferry
