// The C interface: the sizes and names of segments, local buffers, and in-place access.
#include "lib/api/for_python.h"
#include "lib/api/quantum.h"
#include "lib/api/watched.h"
#include "memory/ops/arithmetic.h"
#include "memory/pages/remap.h"

using namespace ferry;

namespace {

Status begin_access(Client& client, ferry_address at, size_t bytes, const ferry_access& access, void** pointer,
                    int* conflict) {
  Target target;
  if (const Status status = require(is_known(access, FERRY_WRITE), "the kind of access is unknown")) return status;
  if (const Status status = require(pointer, "the pointer is null")) return status;
  if (const Status status = client.find(at, access, target)) return status;
  if (const Status status = check(target, Patch(pointer, at.offset, bytes), 1, 1)) return status;
  Profile::about(target.segment->id, bytes);
  return client.accesses.begin(target, at.offset, bytes, access, pointer, conflict);
}

}  // namespace

ferry_status ferry_segment_size(ferry_segment segment, int rank, size_t* bytes) {
  return in_job(__func__, [&](Client& client) {
    Target target;
    if (const Status status = require(bytes, "bytes is null")) return status;
    if (const Status status = client.locate({segment, rank, 0}, target)) return status;
    *bytes = target.size;
    return FERRY_OK;
  });
}

ferry_status ferry_segment_name(ferry_segment handle, const char* name) {
  return in_job(__func__, [&](Client& client) {
    Segment* segment = nullptr;
    if (const Status status = client.find(handle, segment)) return status;
    if (name == nullptr) name = "";
    if (std::strlen(name) > SegmentName::kMostBytes) return explain(FERRY_ERR_ARGUMENT, "a name has at most 64 bytes");
    Meters::name(segment->id, segment->sizes.of(client.attachment.rank()), name);
    Profile::name(segment->id, name);
    return FERRY_OK;
  });
}

int ferry_lacks_part(ferry_segment handle, int rank) {
  bool has_part = false;
  const Status status = in_job(__func__, [&](Client& client) {
    const Segment* segment = client.segments.find(SegmentId{handle.id});
    has_part = segment && segment->team.has(Rank(rank)) && std::ranges::count(segment->absent, Rank(rank)) == 0;
    return FERRY_OK;
  });
  return status != FERRY_OK || !has_part;
}

ferry_status ferry_buffer_alloc(size_t bytes, void** buffer) {
  return await_watched(__func__, [&](Client& client) {
    return buffer ? client.buffers.allocate(bytes, buffer) : require(false, "the pointer to the buffer is null");
  });
}

ferry_status ferry_buffer_free(void* buffer) {
  if (Buffers::free_if_left_over(buffer)) return FERRY_OK;
  return in_job(__func__, [&](Client& client) { return buffer ? client.buffers.free(buffer) : FERRY_OK; });
}

ferry_status ferry_round(void* values, size_t count, ferry_type type, double quantum) {
  return guarded(__func__, [&] {
    const bool is_real = is_known(type, FERRY_COMPLEX_DOUBLE) && type >= FERRY_FLOAT;
    if (const Status status = require(is_real, "the type is not a floating-point one")) return status;
    if (const Status status = require(count <= PTRDIFF_MAX / size_of(type), "no array has that many elements"))
      return status;
    if (const Status status = require(values || count == 0, "the pointer to the values is null")) return status;
    if (const Status status = check_quantum(quantum)) return status;
    round_elements(type, std::ilogb(quantum), static_cast<std::byte*>(values), count * size_of(type));
    return FERRY_OK;
  });
}

int ferry_map_again(void* from, void* to, size_t bytes) { return remap(from, 0, to, bytes) ? 0 : errno; }

ferry_status ferry_access_begin(ferry_address at, size_t bytes, ferry_access access, void** pointer) {
  const auto body = [&](Client& client) { return begin_access(client, at, bytes, access, pointer, nullptr); };
  return issue_watched(__func__, body);
}

ferry_status ferry_block_begin(ferry_address at, size_t bytes, ferry_access access, void* copy, int* conflict) {
  return in_job(__func__, [&](Client& client) {
    return begin_access(client, at, bytes, access, copy && conflict ? &copy : nullptr, conflict);
  });
}

ferry_status ferry_block_check(void* copy) {
  return in_job(__func__, [&](Client& client) { return client.accesses.check_block(copy); });
}

ferry_status ferry_access_end(void* pointer) {
  return issue_watched(__func__, [&](Client& client) {
    if (const Status status = client.before_write()) return status;
    return client.accesses.end(pointer);
  });
}

ferry_status ferry_pointer(ferry_address at, void** pointer) {
  return await_watched(__func__, [&](Client& client) {
    Target target;
    if (const Status status = require(pointer, "the pointer is null")) return status;
    if (const Status status = client.find(at, FERRY_READ, target)) return status;
    if (const Status status = require(is_unmirrored(target.shard), "the segment is mirrored")) return status;
    if (const Status status =
            require(ferry_node_of(at.rank) == ferry_node_of(ferry_rank()), "the rank is on another node"))
      return status;
    if (const Status status = check(target, Patch(pointer, at.offset, 1), 1, 1)) return status;
    if (target.segment->lost.meet(Rank(at.rank), 0, target.size))
      return explain(FERRY_ERR_LOST, "partial sums for that part");
    const LocalPath path(client.attachment.memory(), target.shard, target.segment->id, target.size,
                         client.attachment.local_rank());
    if (!path && client.attachment.is_expelled())
      return FERRY_ERR_EXPELLED;  // Nothing else closes an unmirrored shard.
    if (std::byte first{}; !path && client.rma.reader.get(target, Patch(&first, 0, 1), nullptr) == FERRY_ERR_LOST)
      return explain(FERRY_ERR_LOST, "that part went with this node's earlier agent");
    if (!path) return explain(FERRY_ERR_NO_MEMORY, why_mapping_failed());
    if (const Status status = client.entrance.before_pointer(path.base(), target.size)) return status;
    target.segment->has_pointer = true;
    *pointer = path.base() + at.offset;
    return FERRY_OK;
  });
}
