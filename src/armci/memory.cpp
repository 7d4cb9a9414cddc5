#include "armci/memory.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <unordered_set>
#include <utility>
#include <vector>

#include "armci/completion.h"
#include "armci/meeting.h"
#include "armci/slabs.h"
#include "armci/waiting.h"
#include "base/data/bytes.h"

namespace ferry::armci {
namespace {

// A far pointer is kFar, an index into `arrays`, and an offset.
constexpr std::uintptr_t kFar = 1ull << 62;
constexpr int kOffsetBits = 44;

// What one ARMCI_Malloc gave: a block of a slab, or else a segment of its own, whose bounds ferry checks.
struct Array {
  Block block;                       // A segment id of 0 marks a free place.
  std::vector<std::uint32_t> sizes;  // By world rank. Empty unless it is in a slab.
  int held_parts = 0;                // Those that are not empty, and that their ranks have not freed.
  bool is_own_part_freed = false;
  std::uint64_t makers = 0;  // The fingerprint of its group.

  bool is_in_slab() const { return !sizes.empty(); }
};

// One rank's part of an array, mapped in this process.
struct NearPart {
  std::uintptr_t base;
  std::size_t bytes;
  ferry_address start;
  std::size_t index;  // Into `arrays`.
};

// Only collectives change these, and no other thread's call may overlap one that does.
std::vector<Array> arrays;
std::vector<NearPart> near_parts;  // Sorted by base. None is empty.

std::uint64_t fingerprint_of(const ARMCI_Group& group) {
  std::uint64_t sum = 0;
  for (int i = 0; i < group.size; ++i) sum += scramble(group.members[i] + 1);
  return sum;
}

std::size_t index_of(std::uint64_t segment, std::size_t offset) {
  const auto found = std::ranges::find_if(
      arrays, [&](const Array& array) { return array.block.segment.id == segment && array.block.offset == offset; });
  return found - arrays.begin();
}

[[noreturn, gnu::cold, gnu::noinline]] void refuse_pointer(const void* pointer, std::size_t bytes, int rank) {
  char message[128];
  std::snprintf(message, sizeof message, "%p + %zu is not in memory that ARMCI_Malloc gave for rank %d", pointer, bytes,
                rank);
  fail(message);
}

// An address is passed on by copying 16 bytes at a time. Unless they were stored at once too, that waits for all
// earlier stores, such as those of the last put.
ferry_address address_of(ferry_segment segment, int rank, std::size_t offset) {
  static_assert(offsetof(ferry_address, rank) == 8 && offsetof(ferry_address, offset) == 16);
  const std::uint64_t head [[gnu::vector_size(16)]] = {segment.id, std::bit_cast<std::uint64_t>(std::array{rank, 0})};
  ferry_address address;
  std::memcpy(&address, &head, sizeof head);
  address.offset = offset;
  return address;
}

const NearPart& near_part_at(const void* pointer, std::size_t bytes, int rank) {
  if (near_parts.empty()) refuse_pointer(pointer, bytes, rank);
  const auto address = reinterpret_cast<std::uintptr_t>(pointer);
  // Without branches, since successive calls name different parts and would defeat the predictor.
  const NearPart* part = near_parts.data();
  for (std::size_t count = near_parts.size(); count > 1; count -= count / 2)
    part += part[count / 2].base <= address ? count / 2 : 0;
  const std::size_t offset = address - part->base;
  if (part->start.rank != rank || offset >= part->bytes || bytes > part->bytes - offset)
    refuse_pointer(pointer, bytes, rank);
  return *part;
}

void* name_part(std::size_t index, int rank) {
  const Array& array = arrays[index];
  std::size_t bytes = array.is_in_slab() ? array.sizes[rank] : 0;
  if (!array.is_in_slab()) patiently([&] { return ferry_segment_size(array.block.segment, rank, &bytes); });
  if (bytes == 0) return nullptr;
  if (ferry_node_of(rank) != ferry_node_of(job.world.rank)) return reinterpret_cast<void*>(kFar | index << kOffsetBits);
  const ferry_address start{array.block.segment, rank, array.block.offset};
  void* pointer;
  patiently([&] { return ferry_pointer(start, &pointer); });
  const NearPart part{reinterpret_cast<std::uintptr_t>(pointer), bytes, start, index};
  near_parts.insert(std::ranges::upper_bound(near_parts, part.base, {}, &NearPart::base), part);
  return pointer;
}

// The ranks have met, so nobody uses the array any more.
void free_array(std::size_t index, const ARMCI_Group& group) {
  const Array array = std::exchange(arrays[index], {});
  for (const NearPart& part : near_parts)
    if (array.is_in_slab() && part.index == index && part.start.rank == job.world.rank)
      std::memset(reinterpret_cast<void*>(part.base), 0, part.bytes);
  std::erase_if(near_parts, [&](const NearPart& part) { return part.index == index; });
  give_back_block(group, array.block);
}

Array make_array(std::size_t bytes, const ARMCI_Group& group) {
  std::vector<std::uint32_t> sizes(group.size);
  sizes[group.rank] = std::min<std::size_t>(bytes, UINT32_MAX);  // Far too large for a slab.
  begin_collective(Collective::allocation);
  combine(group, sizes.data(), sizes.size(), MPI_UINT32_T, MPI_BOR);
  Array array{take_block(group, bytes, std::ranges::max(sizes))};
  if (array.block.bytes == 0) return array;
  array.sizes.resize(job.world.size);
  for (int i = 0; i < group.size; ++i) array.sizes[group.members[i]] = sizes[i];
  return array;
}

int allocate(void** bases, armci_size_t bytes, const ARMCI_Group& group) {
  if (group.rank < 0) fail("ARMCI_Malloc_group on a rank that is not in the group");
  if (bytes < 0 || bytes >> kOffsetBits) fail("ARMCI_Malloc of " + std::to_string(bytes) + " bytes");
  const std::size_t index = index_of(0, 0);
  arrays.resize(std::max(arrays.size(), index + 1));
  arrays[index] = make_array(bytes, group);
  arrays[index].makers = fingerprint_of(group);
  for (int i = 0; i < group.size; ++i) bases[i] = name_part(index, group.members[i]);
  arrays[index].held_parts = group.size - std::count(bases, bases + group.size, nullptr);
  if (arrays[index].held_parts == 0) free_array(index, group);  // It has no name.
  return 0;
}

// The same on every member. A rank whose part is empty gives zeros.
struct Name {
  std::uint64_t segment, offset;
};

void note_freed(Name name, int parts, const ARMCI_Group& group) {
  if (name.segment == 0) return;
  const std::size_t index = index_of(name.segment, name.offset);
  if (index == arrays.size()) fail("an allocation is being freed by another group than the one that made it");
  arrays[index].held_parts -= parts;
  if (arrays[index].held_parts == 0) free_array(index, group);
}

// Each rank frees its own part, and not always of the same array as the others.
int release(void* own_base, const ARMCI_Group& group) {
  if (group.rank < 0) fail("ARMCI_Free_group on a rank that is not in the group");
  const NearPart part = own_base ? near_part_at(own_base, 0, job.world.rank) : NearPart{};
  if (own_base && std::exchange(arrays[part.index].is_own_part_freed, true)) fail("an allocation is freed twice");
  const Name own{part.start.segment.id, part.start.offset};
  begin_collective(Collective::freeing);

  // Usually all give one name. Then no bit of it is both set on one rank and clear on another.
  std::uint64_t bits[] = {own.segment, own.offset, ~own.segment, ~own.offset};
  combine(group, bits, std::size(bits), MPI_UINT64_T, MPI_BOR);
  if (bits[0] == ~bits[2] && bits[1] == ~bits[3]) return note_freed(own, group.size, group), 0;

  std::vector<Name> names(group.size);
  names[group.rank] = own;
  combine(group, names.data(), 2 * group.size, MPI_UINT64_T, MPI_BOR);
  for (const Name name : names) note_freed(name, 1, group);
  return 0;
}

// GA_Freemem names no group, whichever its memory has.
const ARMCI_Group& group_that_frees(void* own_base) {
  if (!own_base || job.default_group.size == job.world.size) return job.world;
  const Array& array = arrays[near_part_at(own_base, 0, job.world.rank).index];
  return array.makers == fingerprint_of(job.default_group) ? job.default_group : job.world;
}

// Unmirrored, because no mirror would hear of stores through pointers.
ferry_alloc_options segment_options() {
  return {.size = sizeof(ferry_alloc_options),
          .unmirrored = 1,
          .sums = job.settings.sums == "relaxed" ? FERRY_SUMS_RELAXED : FERRY_SUMS_SERIAL};
}

// Local buffers come from ferry where that can save a copy. Large ones do not, because ferry backs a buffer with memory
// at once: Global Arrays takes tens of megabytes for every product of matrices, and may touch only a few pages.
constexpr armci_size_t kSmallestAgentBuffer = 16 * 1024, kLargestAgentBuffer = 1024 * 1024;
std::mutex buffers_mutex;
std::unordered_set<void*> agent_buffers;

}  // namespace

std::optional<ferry_segment> try_segment(std::size_t bytes, const ARMCI_Group& group) {
  const ferry_alloc_options options = segment_options();
  ferry_segment segment;
  ferry_status status;
  barrier(group, Collective::allocation);
  patiently([&] {
    status = ferry_alloc_group(group.members, group.size, bytes, &options, &segment);
    return status == FERRY_ERR_NO_MEMORY ? FERRY_OK : status;
  });
  if (status != FERRY_OK) return std::nullopt;
  return segment;
}

ferry_segment allocate_segment(std::size_t bytes, const ARMCI_Group& group) {
  std::optional<ferry_segment> segment = try_segment(bytes, group);
  if (!segment && group.size == job.world.size && free_empty_slabs()) segment = try_segment(bytes, group);
  if (!segment) fail(ferry_last_error());
  return *segment;
}

void free_segment(ferry_segment segment, const ARMCI_Group& group) {
  barrier(group, Collective::freeing);
  patiently([&] { return ferry_free(segment); });
}

ferry_address locate(const void* pointer, std::size_t bytes, int rank) {
  const auto address = reinterpret_cast<std::uintptr_t>(pointer);
  if (address < kFar) {
    const NearPart& part = near_part_at(pointer, bytes, rank);
    return address_of(part.start.segment, rank, part.start.offset + (address - part.base));
  }
  const std::size_t index = (address - kFar) >> kOffsetBits, offset = address % (1ull << kOffsetBits);
  if (index >= arrays.size() || arrays[index].block.segment.id == 0) refuse_pointer(pointer, bytes, rank);
  const Array& array = arrays[index];
  if (array.is_in_slab()) {
    const std::size_t size = std::size_t(rank) < array.sizes.size() ? array.sizes[rank] : 0;
    if (offset > size || bytes > size - offset) refuse_pointer(pointer, bytes, rank);
  }
  return address_of(array.block.segment, rank, array.block.offset + offset);
}

bool has_arrays(const ARMCI_Group& group) {
  return std::ranges::find(arrays, fingerprint_of(group), &Array::makers) != arrays.end();
}

void forget_memory() {
  close_slabs();
  arrays.clear();
  near_parts.clear();
}

}  // namespace ferry::armci

using namespace ferry::armci;

int ARMCI_Malloc(void** bases, armci_size_t bytes) { return allocate(bases, bytes, job.world); }
int ARMCI_Malloc_group(void** bases, armci_size_t bytes, ARMCI_Group* group) { return allocate(bases, bytes, *group); }
int ARMCI_Free(void* own_base) { return release(own_base, group_that_frees(own_base)); }
int ARMCI_Free_group(void* own_base, ARMCI_Group* group) { return release(own_base, *group); }

int ARMCI_Malloc_memdev(void** bases, armci_size_t bytes, const char*) { return allocate(bases, bytes, job.world); }
int ARMCI_Malloc_group_memdev(void** bases, armci_size_t bytes, ARMCI_Group* group, const char*) {
  return allocate(bases, bytes, *group);
}
int ARMCI_Free_memdev(void* own_base) { return release(own_base, group_that_frees(own_base)); }

void* ARMCI_Malloc_local(armci_size_t bytes) {
  void* buffer;
  const bool suits = bytes >= kSmallestAgentBuffer && bytes <= kLargestAgentBuffer;
  if (!suits || ferry_buffer_alloc(bytes, &buffer) != FERRY_OK) return std::malloc(bytes);
  const std::lock_guard lock(buffers_mutex);
  agent_buffers.insert(buffer);
  return buffer;
}

int ARMCI_Free_local(void* buffer) {
  const std::lock_guard lock(buffers_mutex);
  if (!agent_buffers.erase(buffer))
    std::free(buffer);
  else
    patiently([&] { return ferry_buffer_free(buffer); });  // Which also takes one that has outlasted its job.
  return 0;
}

void ARMCI_Access_begin(void*) {}  // The memory is the only copy, and never moves.
void ARMCI_Access_end(void*) {}
void ARMCI_Copy(void* from, void* to, int bytes) { std::memmove(to, from, bytes); }
int ARMCI_Uses_shm() { return job.domain_size > 1; }
int ARMCI_Uses_shm_grp(ARMCI_Group*) { return job.domain_size > 1; }
void ARMCI_Set_shm_limit(unsigned long) {}

FERRY_ARMCI_MEMORY_CALLS(FERRY_ARMCI_ALIAS)
