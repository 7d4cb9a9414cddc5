// Packing: the numbers of an exact-sum segment are whole quanta, so they can travel at the width that they need.
//
// The data of a write is cut into groups of 512 numbers, and each group is stored as small offsets from its least
// number. A group that holds anything else, such as a NaN or a huge number, is stored as it is. The packed data is the
// groups one after another, and then an 8-byte descriptor for each. journal/packing.md has the reasoning.
//
// Packing never changes what a write does. The terms of an accumulate are rounded to the quantum, as the sum would do
// anyway. A put keeps every bit.
#pragma once

#include <vector>

#include "memory/ops/action.h"
#include "memory/ops/packing_kernels.h"

namespace ferry {

// Whether this is a put or an accumulate that has a quantum, and holds whole floating-point numbers.
constexpr bool can_pack(const Action& write) {
  const bool has_data = write.verb == Verb::accumulate || (write.verb == Verb::put && !write.has(Action::fill));
  return has_data && write.has(Action::exact) && write.type >= FERRY_FLOAT &&
         write.bytes % alignment_of(ferry_type(write.type)) == 0;
}

// A put into a segment of exact sums. It has no type of its own, so `pack` tries both doubles and floats.
constexpr Action as_packable(Action put, std::int32_t quantum_exponent) {
  put.flags |= Action::exact;
  put.type = FERRY_FLOAT;
  put.quantum_exponent = quantum_exponent;
  return put;
}

// Packs `data`, the bytes that follow the runs, into `to`, which has as much room, and sets packed_bytes.
// Fails unless the write can_pack and that saves an eighth. It reads each number once, so `data` may be changing.
[[nodiscard]] bool pack(Action& write, const std::byte* data, std::byte* to);

// The same for a whole payload, where it lies. If it fails, nothing has changed. `scratch` has room for the data.
bool pack_in_place(Action& write, std::byte* payload, std::byte* scratch);
// The reverse. The payload has room for its plain form.
void unpack_in_place(Action& write, std::byte* payload, std::byte* scratch);

// Whether the packed data of a write that can_pack has the groups that it should, and nothing else.
bool is_well_packed(const Action& write, Bytes packed);

// Gives the numbers of packed data back, in order. It checks each descriptor as it reads it, and so stays within
// `packed` even if a rank changes those bytes meanwhile; the rest are then zeros.
class Unpacker {
 public:
  Unpacker(const Action& write, Bytes packed);

  void copy_to(std::byte* to, std::size_t bytes) { deliver(to, bytes, false); }
  // As apply_row.
  bool apply_to(std::byte* to, std::size_t bytes);

 private:
  friend bool is_well_packed(const Action&, Bytes);
  struct Group {
    packing::Frame frame;
    const std::byte* stored;
    std::size_t bytes;  // Once unpacked.
  };
  Group next_group();
  std::size_t next_group_bytes() const;
  bool has_whole_rows_for(std::size_t room) const;
  void unpack(const Group& group, std::byte* to) const;
  Bytes take(std::size_t most);
  bool deliver(std::byte* to, std::size_t bytes, bool adds);

  const Action& write_;
  const packing::Kernels& kernels_;
  const std::uint64_t coarse_;
  Bytes groups_, descriptors_;  // Those that are still to come.
  std::size_t unread_bytes_;    // What they unpack to.
  bool is_damaged_ = false;
  Bytes buffered_;  // The rest of a group that was begun.
  alignas(64) std::byte buffer_[packing::kGroupLength * sizeof(double)];
};

// A well-formed write in its plain form, for code that takes the data apart itself. It copies only a packed one.
class Unpacked {
 public:
  Unpacked(const Action& write, Bytes payload);
  Unpacked(const Unpacked&) = delete;

  const Action& action() const { return action_; }
  Bytes payload() const { return payload_; }

 private:
  Action action_;
  Bytes payload_;
  std::vector<std::byte> storage_;
};

namespace packing {

// All give the same bytes, and the last is the quickest. That one is used, unless a test chooses another.
std::vector<const InstructionSet*> supported_instruction_sets();
void use(const InstructionSet& instructions);

}  // namespace packing
}  // namespace ferry
