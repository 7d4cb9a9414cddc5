// Registered buffers: local memory that the agent can write the data of a get into. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "base/data/range_set.h"
#include "lib/node/attachment.h"
#include "lib/node/shared_buffers.h"
#include "lib/node/spare_mappings.h"

namespace ferry {

class Buffers {
 public:
  explicit Buffers(const Attachment& attachment);
  ~Buffers();  // Those that were not freed are left over, as private memory.

  Status allocate(std::size_t bytes, void** buffer);
  Status free(void* buffer);
  static bool free_if_left_over(void* buffer);  // Needs no job.

  // Where the agent sees these bytes, if they are whole pages of a registered buffer. Otherwise nowhere.
  Place place_of(const std::byte* start, std::size_t bytes) const;
  // Makes sure that so many gets can be withdrawn, however many mappings the program makes meanwhile.
  [[nodiscard]] bool prepare_to_withdraw(std::size_t gets);
  // Takes such pages back from a get that was given up. Its reply may still come, even from an agent that is stopped
  // in mid-write, so the caller gets a copy at the same address and the agent keeps the old ones.
  // Gives false if the process may have no more mappings even so, as when another thread takes each that is freed.
  [[nodiscard]] bool withdraw(std::byte* start, std::size_t bytes);

 private:
  struct Buffer {
    std::size_t bytes;
    enum { shared, withdrawn, private_memory } kind;
  };

  using Map = std::map<std::byte*, Buffer, std::greater<>>;
  struct LeftOver;

  static LeftOver& left_over();
  static void after_fork_in_child() noexcept;  // The child gets its buffers as left over.
  [[gnu::constructor(101)]] static void watch_forks();
  Status back(std::uint64_t offset, std::size_t bytes);  // Maps a part of the window, and gives it memory.

  const NodeMemory& memory_;
  const int file_;
  const Place place_;
  const std::size_t bytes_;
  AddressRange window_;  // Our own view of those bytes, which withdraw may change. Only live buffers are mapped.
  mutable std::mutex mutex_;
  RangeSet free_;
  Map buffers_;
  SharedBuffers shared_;  // Those of them that are not private memory.
  SpareMappings spares_;
};

}  // namespace ferry
