#include "memory/ops/packing.h"

#include <algorithm>
#include <utility>

#include "memory/ops/arithmetic.h"
#include "memory/ops/load_whole.h"
#include "memory/ops/rounding.h"

namespace ferry {
namespace packing {

std::vector<const InstructionSet*> supported_instruction_sets() {
  std::vector<const InstructionSet*> sets{&portable};
#ifdef FERRY_WIDE_PACKING
  __builtin_cpu_init();  // This runs before main.
  if (__builtin_cpu_supports("avx2")) sets.push_back(&avx2);
  if (__builtin_cpu_supports("avx512f")) sets.push_back(&avx512f);
#endif
  return sets;
}

static const InstructionSet* chosen = supported_instruction_sets().back();

void use(const InstructionSet& instructions) { chosen = &instructions; }

}  // namespace packing

namespace {

using packing::Frame;
using packing::kGroupLength;
using packing::kRowBytes;

constexpr std::size_t kDescriptorBytes = sizeof(std::uint64_t);
constexpr std::size_t kMostGroups = kMaxPayload / sizeof(float) / kGroupLength;
constexpr Frame kAsItIs{.least = 0, .width = 63, .shift = 0};

std::uint64_t descriptor_of(Frame frame) { return frame.least << 12 | frame.shift << 6 | frame.width; }
Frame frame_of(std::uint64_t descriptor) {
  return {.least = descriptor >> 12, .width = unsigned(descriptor % 64), .shift = unsigned(descriptor >> 6) % 64};
}
bool is_packed(Frame frame) { return descriptor_of(frame) != descriptor_of(kAsItIs); }

bool has_doubles(const Action& write) { return alignment_of(ferry_type(write.type)) == sizeof(double); }
std::size_t group_bytes(const Action& write) { return kGroupLength * alignment_of(ferry_type(write.type)); }
std::size_t groups_in(const Action& write) { return (write.bytes + group_bytes(write) - 1) / group_bytes(write); }
std::size_t rows_in(std::size_t bytes) { return (bytes + kRowBytes - 1) / kRowBytes; }

std::size_t stored_bytes(const Action& write, Frame frame, std::size_t bytes) {
  if (!is_packed(frame)) return bytes;
  const std::size_t bits = rows_in(bytes) * frame.width;
  return (has_doubles(write) ? (bits + 63) / 64 : (bits + 31) / 32) * kRowBytes;
}

bool fits_mantissa(const Action& write, Frame frame) {
  const unsigned bits = has_doubles(write) ? 52 : 23;
  return frame.width + frame.shift <= bits && frame.least >> bits == 0;
}

const packing::Kernels& kernels_for(const Action& write) {
  return has_doubles(write) ? packing::chosen->doubles : packing::chosen->floats;
}

std::uint64_t coarse_bits(const Action& write) {
  if (has_doubles(write)) return std::bit_cast<std::uint64_t>(coarse_for<double>(write.quantum_exponent));
  return std::bit_cast<std::uint32_t>(coarse_for<float>(write.quantum_exponent));
}

// The data may be exposed memory, in which a rank is storing words.
class Packer {
 public:
  Packer(const Action& write, const std::byte* data) : write_(write), data_(data) {}

  // Data that will not pack should cost next to nothing, so two groups speak for it.
  bool looks_promising() {
    const std::size_t groups = groups_in(write_);
    return groups <= 2 || saves_an_eighth(0) || saves_an_eighth(groups / 2);
  }

  std::uint32_t pack_into(std::byte* to) {
    const std::size_t groups = groups_in(write_), table_bytes = groups * kDescriptorBytes;
    std::uint64_t descriptors[kMostGroups];
    std::size_t used = 0;
    for (std::size_t group = 0; group < groups; ++group) {
      const Bytes numbers = numbers_of(group);
      if (group != encoded_) encode(group);
      const std::size_t bytes = stored_bytes(write_, frame_, numbers.size());
      if (used + bytes + table_bytes > seven_eighths_of(write_.bytes)) return 0;
      if (is_packed(frame_))
        kernels_.pack(codes_, rows_in(numbers.size()), frame_, to + used);
      else
        load_units(to + used, numbers.data(), numbers.size());
      descriptors[group] = descriptor_of(frame_);
      used += bytes;
    }
    std::memcpy(to + used, descriptors, table_bytes);
    return used + table_bytes;
  }

 private:
  static std::size_t seven_eighths_of(std::size_t bytes) { return bytes * 7 / 8; }

  Bytes numbers_of(std::size_t group) const {
    const Bytes rest = Bytes(data_, write_.bytes).subspan(group * group_bytes(write_));
    return rest.first(std::min(rest.size(), group_bytes(write_)));
  }

  bool saves_an_eighth(std::size_t group) {
    encode(group);
    return stored_bytes(write_, frame_, group_bytes(write_)) < seven_eighths_of(group_bytes(write_));
  }

  // A last row that is not full is filled up with copies of the first number, which leave the frame as it is.
  void encode(std::size_t group) {
    const Bytes numbers = numbers_of(group);
    const std::size_t rows = rows_in(numbers.size()), size = alignment_of(ferry_type(write_.type));
    const std::byte* whole_rows = numbers.data();
    if (numbers.size() % kRowBytes != 0) {
      load_units(codes_, numbers.data(), numbers.size());
      for (std::size_t at = numbers.size(); at < rows * kRowBytes; at += size) std::memcpy(codes_ + at, codes_, size);
      whole_rows = codes_;
    }
    if (!kernels_.encode(whole_rows, rows, coarse_, write_.verb == Verb::put, codes_, frame_)) frame_ = kAsItIs;
    encoded_ = group;
  }

  const Action& write_;
  const std::byte* const data_;
  const packing::Kernels& kernels_ = kernels_for(write_);
  const std::uint64_t coarse_ = coarse_bits(write_);
  std::size_t encoded_ = SIZE_MAX;  // The group that the next two describe.
  Frame frame_;
  alignas(64) std::byte codes_[kGroupLength * sizeof(double)];
};

bool pack_as(ferry_type type, Action& write, const std::byte* data, std::byte* to) {
  Action typed = write;
  typed.type = type;
  if (!can_pack(typed)) return false;
  const DefaultRounding rounding;
  Packer packer(typed, data);
  if (!packer.looks_promising()) return false;
  typed.packed_bytes = packer.pack_into(to);
  if (typed.packed_bytes != 0) write = typed;
  return typed.packed_bytes != 0;
}

}  // namespace

bool pack(Action& write, const std::byte* data, std::byte* to) {
  if (write.verb != Verb::put) return pack_as(ferry_type(write.type), write, data, to);
  return pack_as(FERRY_DOUBLE, write, data, to) || pack_as(FERRY_FLOAT, write, data, to);
}

bool pack_in_place(Action& write, std::byte* payload, std::byte* scratch) {
  std::byte* const data = payload + write.data_offset();
  if (!pack(write, data, scratch)) return false;
  std::memcpy(data, scratch, write.packed_bytes);
  return true;
}

void unpack_in_place(Action& write, std::byte* payload, std::byte* scratch) {
  std::byte* const data = payload + write.data_offset();
  std::memcpy(scratch, data, write.packed_bytes);
  Unpacker(write, {scratch, write.packed_bytes}).copy_to(data, write.bytes);
  write.packed_bytes = 0;
}

bool is_well_packed(const Action& write, Bytes packed) {
  Unpacker unpacker(write, packed);
  while (unpacker.unread_bytes_ > 0) unpacker.next_group();
  return !unpacker.is_damaged_ && unpacker.groups_.empty();
}

// ---- Unpacker ----

Unpacker::Unpacker(const Action& write, Bytes packed)
    : write_(write), kernels_(kernels_for(write)), coarse_(coarse_bits(write)), unread_bytes_(write.bytes) {
  const std::size_t table_bytes = groups_in(write) * kDescriptorBytes;
  is_damaged_ = packed.size() < table_bytes;
  if (is_damaged_) return;
  groups_ = packed.first(packed.size() - table_bytes);
  descriptors_ = packed.last(table_bytes);
}

std::size_t Unpacker::next_group_bytes() const { return std::min(unread_bytes_, group_bytes(write_)); }

Unpacker::Group Unpacker::next_group() {
  const std::size_t bytes = next_group_bytes();
  unread_bytes_ -= bytes;
  is_damaged_ |= descriptors_.empty();
  if (!is_damaged_) {
    const Frame frame = frame_of(load<std::uint64_t>(descriptors_.data()));
    descriptors_ = descriptors_.subspan(kDescriptorBytes);
    const std::size_t stored = stored_bytes(write_, frame, bytes);
    is_damaged_ = (is_packed(frame) && !fits_mantissa(write_, frame)) || stored > groups_.size();
    if (!is_damaged_) return {frame, std::exchange(groups_, groups_.subspan(stored)).data(), bytes};
  }
  const Frame zeros{.least = std::uint64_t{1} << (has_doubles(write_) ? 51 : 22), .width = 0, .shift = 0};
  return {zeros, nullptr, bytes};
}

// Writes whole rows, so `to` needs room for the last one.
void Unpacker::unpack(const Group& group, std::byte* to) const {
  if (is_packed(group.frame))
    kernels_.unpack(group.stored, rows_in(group.bytes), group.frame, coarse_, to);
  else
    std::memcpy(to, group.stored, group.bytes);
}

// Some of the next numbers, by way of the buffer.
Bytes Unpacker::take(std::size_t most) {
  if (buffered_.empty()) {
    const Group group = next_group();
    unpack(group, buffer_);
    buffered_ = {buffer_, group.bytes};
  }
  const Bytes some = buffered_.first(std::min(most, buffered_.size()));
  buffered_ = buffered_.subspan(some.size());
  return some;
}

bool Unpacker::deliver(std::byte* to, std::size_t bytes, bool adds) {
  const DefaultRounding rounding;
  bool in_range = true;
  for (std::size_t done = 0; done < bytes && unread_bytes_ + buffered_.size() > 0;) {
    if (has_whole_rows_for(bytes - done)) {
      const Group group = next_group();
      if (!adds)
        unpack(group, to + done);
      else if (is_packed(group.frame))
        in_range &= kernels_.add(group.stored, rows_in(group.bytes), group.frame, coarse_, to + done);
      else
        in_range &= add_elements(write_, to + done, group.stored, group.bytes);
      done += group.bytes;
    } else {
      const Bytes some = take(bytes - done);
      if (adds)
        in_range &= add_elements(write_, to + done, some.data(), some.size());
      else
        std::memcpy(to + done, some.data(), some.size());
      done += some.size();
    }
  }
  return in_range;
}

// Groups and vectors may end inside an element of the target, so a put is unpacked elsewhere first.
bool Unpacker::apply_to(std::byte* to, std::size_t bytes) {
  if (write_.verb == Verb::accumulate) return deliver(to, bytes, true);
  alignas(64) std::byte plain[sizeof buffer_];
  for (std::size_t done = 0, some; done < bytes; done += some) {
    some = std::min(bytes - done, sizeof plain - std::uintptr_t(to + done) % sizeof(Pattern));
    copy_to(plain, some);
    store_once(to + done, plain, some);
  }
  return true;
}

// Whether the next group can go straight to a place with that much room.
bool Unpacker::has_whole_rows_for(std::size_t room) const {
  return buffered_.empty() && next_group_bytes() <= room && next_group_bytes() % kRowBytes == 0;
}

// ---- Unpacked ----

Unpacked::Unpacked(const Action& write, Bytes payload) : action_(write.unpacked()), payload_(payload) {
  if (write.packed_bytes == 0) return;
  storage_.resize(action_.payload_bytes());
  std::ranges::copy(payload.first(write.data_offset()), storage_.begin());
  Unpacker(write, payload.subspan(write.data_offset())).copy_to(&storage_[write.data_offset()], write.bytes);
  payload_ = storage_;
}

}  // namespace ferry
