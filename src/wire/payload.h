#pragma once

#include <memory>

#include "base/data/copy.h"
#include "memory/node/receive_pool.h"

namespace ferry {

inline constexpr std::size_t kLendFrom = 16 * KiB;  // From here on, a second system call is cheaper than a copy.

// The bytes that came with a message. Unless it owns them or they are `lasting`, they are valid only during the call
// that delivers them; `keep` makes them last.
class Payload {
 public:
  Payload() = default;
  explicit Payload(Bytes fleeting) : bytes_(fleeting) {}
  static Payload lasting(Bytes bytes, LendablePage* page = nullptr) {
    Payload payload(bytes);
    payload.lasts_ = true;
    payload.page_ = page;
    return payload;
  }
  static Payload allocate(std::size_t bytes) {
    const std::size_t slack = bytes >= kPageBytes ? 63 : 0;  // Room to align what vector loops will read.
    Storage storage(new std::byte[bytes + slack], {});
    const std::byte* start = storage.get() + (-reinterpret_cast<std::uintptr_t>(storage.get()) & slack);
    return Payload(std::move(storage), {start, bytes});
  }
  static Payload allocate(ReceivePool& pool, std::size_t bytes) {
    const auto buffer = pool.take(bytes);
    if (!buffer) return allocate(bytes);
    const auto [start, page] = *buffer;
    Payload payload(Storage(start, {&pool, page}), {start, bytes});
    payload.page_ = page;
    return payload;
  }

  Bytes bytes() const { return bytes_; }
  LendablePage* page() const { return page_; }                            // Null if the bytes cannot be lent.
  std::byte* storage() { return const_cast<std::byte*>(bytes_.data()); }  // Only after allocate.
  void shorten(std::size_t bytes) { bytes_ = bytes_.first(bytes); }
  // A write is summed once, by the rank that issued it if possible, and keeps that checksum on its way to the mirror.
  std::uint64_t checksum() const { return checksum_; }  // 0 if it is not known.
  void set_checksum(std::uint64_t checksum) { checksum_ = checksum; }
  Payload keep() && {
    if (lasts_ || bytes_.empty()) return std::move(*this);
    Payload copy = allocate(bytes_.size());
    copy_bytes(copy.storage(), bytes_.data(), bytes_.size());
    copy.checksum_ = checksum_;
    return copy;
  }

 private:
  struct Release {
    ReceivePool* pool;
    ReceivePool::Page* page;
    void operator()(std::byte* storage) const {
      if (pool != nullptr)
        pool->give_back({storage, page});
      else
        delete[] storage;
    }
  };
  using Storage = std::unique_ptr<std::byte, Release>;
  Payload(Storage storage, Bytes bytes) : storage_(std::move(storage)), bytes_(bytes), lasts_(true) {}

  Storage storage_{nullptr, {}};
  Bytes bytes_;
  LendablePage* page_ = nullptr;
  std::uint64_t checksum_ = 0;
  bool lasts_ = false;
};

}  // namespace ferry
