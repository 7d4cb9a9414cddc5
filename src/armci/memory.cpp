#include "armci/memory.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <unordered_set>
#include <vector>

#include "armci/completion.h"
#include "armci/meeting.h"
#include "armci/spares.h"
#include "armci/waiting.h"

namespace ferry::armci {
namespace {

// A far pointer is kFar, an index into `segments`, and an offset.
constexpr std::uintptr_t kFar = 1ull << 62;
constexpr int kOffsetBits = 44;

// One rank's part of a segment, mapped in this process.
struct NearPart {
  std::uintptr_t base;
  std::size_t bytes;
  ferry_segment segment;
  int rank;
};

// Only collectives change these, and no other thread's call may overlap one that does.
std::vector<ferry_segment> segments;  // An id of 0 is a free place.
std::vector<NearPart> near_parts;     // Sorted by base. None is empty.

std::size_t index_of(std::uint64_t id) {
  return std::ranges::find(segments, id, &ferry_segment::id) - segments.begin();
}

void* name_part(std::size_t index, int rank) {
  std::size_t bytes;
  patiently([&] { return ferry_segment_size(segments[index], rank, &bytes); });
  if (bytes == 0) return nullptr;
  if (ferry_node_of(rank) != ferry_node_of(job.world.rank)) return reinterpret_cast<void*>(kFar | index << kOffsetBits);
  void* pointer;
  patiently([&] { return ferry_pointer({segments[index], rank, 0}, &pointer); });
  const NearPart part{reinterpret_cast<std::uintptr_t>(pointer), bytes, segments[index], rank};
  near_parts.insert(std::ranges::upper_bound(near_parts, part.base, {}, &NearPart::base), part);
  return pointer;
}

void free_segment(ferry_segment segment, const ARMCI_Group& group) {
  group.size == job.world.size ? keep_spare(segment) : patiently([&] { return ferry_free(segment); });
  segments[index_of(segment.id)] = {};
  std::erase_if(near_parts, [&](const NearPart& part) { return part.segment.id == segment.id; });
}

int allocate(void** bases, armci_size_t bytes, const ARMCI_Group& group) {
  if (bytes < 0 || bytes >> kOffsetBits) fail("ARMCI_Malloc of " + std::to_string(bytes) + " bytes");
  const ferry_segment segment = allocate_segment(bytes, group);
  const std::size_t index = index_of(0);
  segments.resize(std::max(segments.size(), index + 1));
  segments[index] = segment;
  for (int i = 0; i < group.size; ++i) bases[i] = name_part(index, group.members[i]);
  if (std::count(bases, bases + group.size, nullptr) == group.size) free_segment(segment, group);  // It has no name.
  return 0;
}

int release(void* own_base, const ARMCI_Group& group) {
  // A rank whose part is empty learns from the others which allocation is meant.
  ferry_segment segment = own_base ? locate(own_base, job.world.rank).segment : ferry_segment{};
  fence_all();
  combine(group, &segment.id, 1, MPI_UINT64_T, MPI_BOR);
  if (segment.id && index_of(segment.id) == segments.size()) fail("the ranks are freeing different allocations");
  if (segment.id) free_segment(segment, group);
  return 0;
}

[[noreturn, gnu::cold, gnu::noinline]] void refuse_pointer(const void* pointer, int rank) {
  char message[128];
  std::snprintf(message, sizeof message, "%p is not in memory that ARMCI_Malloc gave for rank %d", pointer, rank);
  fail(message);
}

// Local buffers come from ferry where that can save a copy. Large ones do not, because ferry backs a buffer with memory
// at once: Global Arrays takes tens of megabytes for every product of matrices, and may touch only a few pages.
constexpr armci_size_t kSmallestAgentBuffer = 16 * 1024, kLargestAgentBuffer = 1024 * 1024;
std::mutex buffers_mutex;
std::unordered_set<void*> agent_buffers;

}  // namespace

ferry_segment allocate_segment(std::size_t bytes, const ARMCI_Group& group) {
  // Unmirrored, because no mirror would hear of stores through pointers.
  const ferry_alloc_options options{.size = sizeof options,
                                    .unmirrored = 1,
                                    .sums = job.settings.sums == "relaxed" ? FERRY_SUMS_RELAXED : FERRY_SUMS_SERIAL};
  // MPI makes no progress inside ferry, so nobody may enter while a member still needs it to: both ways meet first.
  fence_all();
  ferry_segment segment;
  if (group.size != job.world.size) {
    meet(group);
    patiently([&] { return ferry_alloc_group(group.members, group.size, bytes, &options, &segment); });
    return segment;
  }
  if (const auto spare = take_spare(bytes)) return *spare;
  patiently([&] {
    const ferry_status status = ferry_alloc(bytes, &options, &segment);
    return status == FERRY_ERR_NO_MEMORY && free_spares() ? ferry_alloc(bytes, &options, &segment) : status;
  });
  return segment;
}

ferry_address locate(const void* pointer, int rank) {
  const auto address = reinterpret_cast<std::uintptr_t>(pointer);
  if (address >= kFar) {
    const std::size_t index = (address - kFar) >> kOffsetBits;
    if (index < segments.size() && segments[index].id) return {segments[index], rank, address % (1ull << kOffsetBits)};
  } else if (!near_parts.empty()) {
    // Without branches, since successive calls name different parts and would defeat the predictor.
    const NearPart* found = near_parts.data();
    for (std::size_t count = near_parts.size(); count > 1; count -= count / 2)
      found += found[count / 2].base <= address ? count / 2 : 0;
    const NearPart& part = *found;
    if (part.rank == rank && address - part.base < part.bytes) return {part.segment, rank, address - part.base};
  }
  refuse_pointer(pointer, rank);
}

void forget_memory() {
  forget_spares();
  segments.clear();
  near_parts.clear();
}

}  // namespace ferry::armci

using namespace ferry::armci;

int ARMCI_Malloc(void** bases, armci_size_t bytes) { return allocate(bases, bytes, job.world); }
int ARMCI_Malloc_group(void** bases, armci_size_t bytes, ARMCI_Group* group) { return allocate(bases, bytes, *group); }
int ARMCI_Free(void* own_base) { return release(own_base, job.world); }
int ARMCI_Free_group(void* own_base, ARMCI_Group* group) { return release(own_base, *group); }

int ARMCI_Malloc_memdev(void** bases, armci_size_t bytes, const char*) { return allocate(bases, bytes, job.world); }
int ARMCI_Malloc_group_memdev(void** bases, armci_size_t bytes, ARMCI_Group* group, const char*) {
  return allocate(bases, bytes, *group);
}
int ARMCI_Free_memdev(void* own_base) { return release(own_base, job.world); }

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
  else if (job.depth > 0)
    patiently([&] { return ferry_buffer_free(buffer); });
  return 0;
}

void ARMCI_Access_begin(void*) {}  // The memory is the only copy, and never moves.
void ARMCI_Access_end(void*) {}
void ARMCI_Copy(void* from, void* to, int bytes) { std::memmove(to, from, bytes); }
int ARMCI_Uses_shm() { return job.domain_size > 1; }
int ARMCI_Uses_shm_grp(ARMCI_Group*) { return job.domain_size > 1; }
void ARMCI_Set_shm_limit(unsigned long) {}

FERRY_ARMCI_MEMORY_CALLS(FERRY_ARMCI_ALIAS)
