// The C interface: saving segments, and reading saves.
#include "lib/api/saves.h"

#include <cmath>

#include "base/data/checksum.h"
#include "lib/api/collective.h"
#include "lib/api/common_state.h"
#include "lib/api/for_python.h"
#include "lib/api/segments.h"
#include "lib/api/typed_collectives.h"
#include "lib/api/watched.h"
#include "lib/saves/compared_state.h"
#include "lib/saves/missed_saves.h"
#include "lib/saves/restore.h"
#include "lib/saves/save.h"

namespace ferry {
namespace {

struct OpenSave : ferry_saved, Saved {
  explicit OpenSave(const char* path) : ferry_saved{}, Saved{anchored(path)} {}
  std::optional<std::vector<SegmentId>> live;  // If it stands for the running job: the segments themselves.
};
const OpenSave& opened(const ferry_saved* saved) { return *static_cast<const OpenSave*>(saved); }

Status check_path(const char* path) { return require(path != nullptr && *path != 0, "the path is empty"); }
std::uint64_t hash_of(const char* path) { return std::hash<std::string_view>{}(path ? path : ""); }
Status missing(const char* path) {
  return explain_if_possible(FERRY_ERR_DISK, [&] { return std::string("there is no finished save in ") + path; });
}

Status check_part(const ferry_saved* saved, int segment, int rank) {
  if (const Status status = require(saved, "the save is null")) return status;
  if (const Status status = require(segment >= 0 && segment < saved->segments, "the save has no such segment"))
    return status;
  return require(rank >= 0 && rank < saved->ranks, "the job that saved had no such rank");
}

Status alone(const std::function<void()>& step) {
  const StepFailure failure = outcome_of(step);
  return failure.status == FERRY_OK ? FERRY_OK : explain(failure.status, failure.reason);
}

Status check_savable(Client& client, ferry_segment handle, const Team& team, Segment*& segment) {
  if (const Status status = client.find(handle, segment)) return status;
  if (segment->accumulating) return explain(FERRY_ERR_STATE, "the segment takes only accumulates");
  if (segment->lost) return explain(FERRY_ERR_LOST, "partial sums of the segment");
  return require(segment->team.id == team.id, "the segments belong to different groups");
}

Status save(Client& client, const char* path, const ferry_segment* handles, int count, const void* state,
            std::size_t state_bytes) {
  const bool is_sound = count >= 0 && (handles || count == 0) && (state || state_bytes == 0);
  const std::span listed(handles, is_sound ? count : 0);
  const Bytes own(static_cast<const std::byte*>(state), is_sound ? state_bytes : 0);
  Segment* first = nullptr;
  if (const Status status = listed.empty() ? FERRY_OK : find_together(client, listed[0], first)) return status;
  const Team& team = first ? first->team : client.world;
  const std::uint64_t signature = signature_of("save", hash_of(path), checksum_of(std::as_bytes(listed)));
  return collective(client, team, signature, [&](Rounds& rounds) {
    rounds.refuse(std::max(check_path(path), require(is_sound, "a pointer is null, or the count is negative")));
    std::vector<const Segment*> segments;
    for (const ferry_segment handle : listed) {
      Segment* segment;
      rounds.refuse(check_savable(client, handle, team, segment));
      if (segment) refuse_while_writing(client, rounds, *segment);
      segments.push_back(segment);
    }
    rounds.flags = client.history.news.vote_on_save(team);
    rounds.compare(checksum_of(identities_in(own)));
    std::vector<std::byte> taken;
    if (const Status status = settle_state(client, rounds, own, taken)) return status;
    const Bytes kept = kept_part(taken.empty() ? own : taken, rounds);
    // The loss is reported as the call's warning. That tells of no failed ranks, so a refusal stays due.
    if (rounds.warning() == FERRY_ERR_LOST) return FERRY_OK;
    if (rounds.warning() != FERRY_ERR_RANKS_FAILED && !FailureNews::is_refusal_due(rounds.flags))
      return save_segments(client.attachment, client.rma, rounds, team, segments, kept, anchored(path));
    client.history.news.note_refused(team);
    return FERRY_ERR_NOT_SAVED;
  });
}

// Every rank has the same save.
Status restore(Client& client, Rounds& rounds, const Saved& saved, std::size_t index, ferry_segment& handle) {
  if (const std::uint32_t ranks = saved.manifest.header.ranks; ranks != client.attachment.ranks())
    return explain_if_possible(FERRY_ERR_ARGUMENT, [&] {
      return "the save is of " + std::to_string(ranks) + " ranks, and this job has " + std::to_string(ferry_size()) +
             "; ferry_saved_read can read it";
    });
  const SegmentKind kind = saved.manifest.options[index].kind();
  const std::uint64_t bytes = saved.manifest.size(index, client.attachment.rank());
  Segment* segment;
  if (const Status status = create(client, client.world, rounds, kind, bytes, segment)) return status;
  const Status status =
      rounds.guard([&] { return restore_segment(client.attachment, client.rma, rounds, saved, index, *segment); });
  if (status == FERRY_OK) handle = expose(client, *segment);
  if (status == FERRY_OK || status == FERRY_ERR_EXPELLED) return status;
  return destroy(client, rounds, *segment) == FERRY_ERR_EXPELLED ? FERRY_ERR_EXPELLED : status;
}

// The collective that opens a save, and goes on with use(rounds, save).
template <class Use>
Status with_save(Client& client, const char* call, const char* path, int flags, Status refusal, Use use,
                 std::uint64_t kind = 0) {
  return collective(client, client.world, signature_of(call, hash_of(path), flags), [&](Rounds& rounds) {
    rounds.refuse(std::max(check_path(path), refusal));
    if (kind != 0) rounds.compare(kind);
    if (const Status status = rounds.run()) return status;
    if (const Status status = rounds.compare_in_full()) return status;
    if (rounds.numbers_differ()) return types_differ();
    auto saved = std::make_unique<OpenSave>(path);
    Steps steps(client.attachment, rounds, client.world);
    const Status status = open_together(steps, rounds, *saved);
    return status != FERRY_OK ? status : use(rounds, std::move(saved));
  });
}

Status hand_out(std::unique_ptr<OpenSave> saved, int flags, const ferry_saved** handle) {
  if (!saved->live) note_found(*saved);
  if (saved->attempt == 0 && !saved->live)
    return flags & FERRY_SAVED_OPTIONAL ? FERRY_OK : missing(saved->path.c_str());
  const Manifest& manifest = saved->manifest;
  static_cast<ferry_saved&>(*saved) = {int(manifest.header.ranks), int(manifest.header.segments), manifest.state.data(),
                                       manifest.state.size()};
  *handle = saved.release();
  return FERRY_OK;
}

Status take_live(const ferry_saved* saved, int index, ferry_segment* segment) {
  const Status status = std::max(check_part(saved, index, 0), require(segment, "the pointer to the segment is null"));
  if (status == FERRY_OK) *segment = {raw(opened(saved).live->at(index))};
  return status;
}

Status check_opening(int flags, const ferry_saved** handle) {
  return std::max(require(handle, "the pointer to the save is null"),
                  require((flags & ~(FERRY_SAVED_ALONE | FERRY_SAVED_OPTIONAL)) == 0, "a flag is unknown"));
}

}  // namespace

Status open_save(Client& client, const char* path, int flags, const ferry_saved** handle) {
  const auto use = [&](Rounds&, std::unique_ptr<OpenSave> saved) { return hand_out(std::move(saved), flags, handle); };
  return with_save(client, "open", path, flags, check_opening(flags, handle), use);
}

const ferry_saved* open_luggage(Client& client) {
  const std::vector<SegmentId>& named = client.entrance.luggage().named;
  auto saved = std::make_unique<OpenSave>("/");
  saved->live = named;
  Manifest& manifest = saved->manifest;
  manifest.header = {.ranks = client.attachment.ranks(), .segments = std::uint32_t(named.size())};
  manifest.state = client.entrance.luggage().state;
  const Segment none;
  for (const SegmentId id : named) {
    const Segment& segment = id == SegmentId{} ? none : *client.segments.find(id);
    manifest.options.push_back(Manifest::Options::of(segment));
    for (std::uint32_t rank = 0; rank < manifest.header.ranks; ++rank)
      manifest.sizes.push_back(segment.sizes.of(Rank{rank}));
  }
  const ferry_saved* handle = nullptr;
  hand_out(std::move(saved), 0, &handle);
  return handle;
}

}  // namespace ferry

using namespace ferry;

ferry_status ferry_save(ferry_segment segment, const char* path) {
  return in_job(__func__, [&](Client& client) { return save(client, path, &segment, 1, nullptr, 0); });
}

ferry_status ferry_save_all(const ferry_segment* segments, int count, const void* state, size_t state_bytes,
                            const char* path) {
  return in_job(__func__, [&](Client& client) { return save(client, path, segments, count, state, state_bytes); });
}

ferry_status ferry_refuse_next_save(void) {
  return in_job(__func__, [](Client& client) {
    client.history.news.ask_for_refusal();
    return FERRY_OK;
  });
}

ferry_status ferry_restore(const char* path, ferry_segment* segment) { return ferry_restore_typed(0, path, segment); }

ferry_status ferry_restore_typed(uint64_t kind, const char* path, ferry_segment* segment) {
  if (segment) *segment = {};
  return in_job("ferry_restore", [&](Client& client) {
    const Status refusal = require(segment, "the pointer to the segment is null");
    const auto use = [&](Rounds& rounds, std::unique_ptr<OpenSave> saved) {
      if (saved->attempt != 0 && saved->manifest.header.segments != 1)
        return explain(FERRY_ERR_ARGUMENT, "the save is not of one segment; use ferry_saved_open");
      const Status status = saved->attempt == 0 ? missing(path) : restore(client, rounds, *saved, 0, *segment);
      if (saved->attempt == 0 || segment->id != 0) note_found(*saved);
      return status;
    };
    return with_save(client, "restore", path, 0, refusal, use, kind);
  });
}

ferry_status ferry_saved_open(const char* path, int flags, const ferry_saved** handle) {
  if (handle) *handle = nullptr;
  if ((flags & FERRY_SAVED_ALONE) == 0)
    return in_job(__func__, [&](Client& client) { return open_save(client, path, flags, handle); });
  return guarded(__func__, [&] {
    if (const Status status = std::max(check_path(path), check_opening(flags, handle))) return status;
    auto saved = std::make_unique<OpenSave>(path);
    const Status status = alone([&] { open_alone(*saved); });
    return status != FERRY_OK ? status : hand_out(std::move(saved), flags, handle);
  });
}

void ferry_saved_missed(const ferry_saved* saved) { note_failed_read(opened(saved), {saved->segments}); }

void ferry_saved_close(const ferry_saved* saved) { delete static_cast<const OpenSave*>(saved); }

ferry_status ferry_saved_restore(const ferry_saved* saved, int index, ferry_segment* segment) {
  if (segment) *segment = {};
  return in_job(__func__, [&](Client& client) {
    if (saved && opened(saved).live) return take_live(saved, index, segment);
    const std::uint64_t identity = saved ? opened(saved).manifest.header.identity : 0;
    return collective(client, client.world, signature_of("restore one", identity, index), [&](Rounds& rounds) {
      rounds.refuse(std::max(check_part(saved, index, 0), require(segment, "the pointer to the segment is null")));
      if (const Status status = rounds.run()) return status;
      const Status status = restore(client, rounds, opened(saved), index, *segment);
      if (segment->id == 0 && status != FERRY_ERR_ARGUMENT) note_failed_read(opened(saved), {index});
      if (segment->id != 0) note_read(opened(saved), {index});
      return status;
    });
  });
}

ferry_status ferry_saved_size(const ferry_saved* saved, int index, int rank, size_t* bytes) {
  return guarded(__func__, [&] {
    const Status status = std::max(check_part(saved, index, rank), require(bytes, "the pointer to the size is null"));
    if (status == FERRY_OK) *bytes = opened(saved).manifest.size(index, Rank(rank));
    return status;
  });
}

ferry_status ferry_saved_options(const ferry_saved* saved, int index, ferry_alloc_options* options) {
  return guarded(__func__, [&] {
    const bool has_room = options && options->size >= sizeof *options;
    if (const Status status = std::max(check_part(saved, index, 0), require(has_room, "options->size is not set")))
      return status;
    const SegmentKind kind = opened(saved).manifest.options[index].kind();
    const double quantum = kind.has_quantum() ? std::ldexp(1.0, kind.quantum_exponent) : 0;
    *options = {options->size, int(kind.unmirrored), kind.sums, quantum};
    return FERRY_OK;
  });
}

ferry_status ferry_saved_read(const ferry_saved* saved, int index, int rank, size_t offset, void* into, size_t bytes) {
  const Status outcome = guarded(__func__, [&] {
    if (const Status status = std::max(check_part(saved, index, rank), require(into || !bytes, "the buffer is null")))
      return status;
    if (opened(saved).live)
      return explain(FERRY_ERR_STATE, "that is the running job: use ferry_saved_restore and ferry_get");
    const std::uint64_t size = opened(saved).manifest.size(index, Rank(rank));
    if (offset > size || bytes > size - offset)
      return explain(FERRY_ERR_BOUNDS, "the saved part has " + std::to_string(size) + " bytes");
    if (bytes == 0) return FERRY_OK;
    const Status status = alone([&] {
      SavedPart(opened(saved), index, Rank(rank)).read(offset, {static_cast<std::byte*>(into), bytes});
    });
    (status == FERRY_OK ? note_read : note_failed_read)(opened(saved), {index, rank, offset, bytes});
    return status;
  });
  return watched(__func__, outcome);
}
