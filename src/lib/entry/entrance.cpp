#include "lib/entry/entrance.h"

#include <cstdio>
#include <cstdlib>

#include "base/data/checksum.h"
#include "lib/collectives/host.h"
#include "lib/collectives/late_writes.h"
#include "lib/entry/group_records.h"
#include "lib/saves/compared_state.h"

namespace ferry {
namespace {

constexpr std::uint64_t kWelcomeSignature = scramble(0x646f6f72);
constexpr std::uint64_t kSomeHaveGroups = 1, kWritten = 2, kSomeHaveMovedOn = 4;  // Flags of the rounds.
constexpr std::size_t kRoomForPlan = 256;

// A Door's word.
struct Signpost {
  std::uint64_t host : 21, stage : 8;
  std::uint64_t eras : 35;  // Since the record was written.
};

Signpost signpost_of(const Attachment& attachment) { return std::bit_cast<Signpost>(attachment.admission().door.word); }

// Seals and phases may have ended since. Only partial sums keep a plain get from the fenced bytes.
// A rounded segment stays in its phase and has none, so nothing reads it.
void open_for_heir(SegmentRecord::Facts& facts) {
  facts.accumulating = facts.scratch != SegmentId{} || facts.is_rounded;
  facts.in_pool = false;
  facts.sealing = 0;
  facts.seal = {};
  facts.is_firm = false;  // It only reads, so it takes nothing from a frozen rank that relies on one.
}

// With an error instead, a program that looks at no status would go on, and give half-done work as its result.
[[noreturn]] void end_heir(Rank rank) {
  std::fprintf(stderr, "ferry: rank %u cannot go on: all ranks have failed, and nobody knows how far they came\n",
               raw(rank));
  if (Entrance::before_exit != nullptr) Entrance::before_exit();
  std::exit(0);
}

}  // namespace

Entrance::Entrance(Attachment& attachment, Rma& rma, SegmentTable& segments, CollectiveHistory& history)
    : attachment_(attachment),
      rma_(rma),
      segments_(segments),
      history_(history),
      memory_(attachment, rma),
      stage_(attachment.incarnation() == 0 ? Stage::at_work : Stage::before_entry),
      door_round_(attachment.admission().rounds) {
  pool_.reserve(kRoomForPlan);
  history.world_round = attachment.admission().rounds;
  history.failures = attachment.admission().failures;
}

// ---- Every rank ----

// A program that a newcomer could not follow is refused on the first day, and not when a machine has gone.
Status Entrance::catch_up() {
  if (is_before_entry() && !has_caught_up_) {
    if (const Status status = take_over_record()) return status;
  } else if (has_memory() ? !is_before_entry() : has_met_ && !has_caught_up_) {
    return explain(FERRY_ERR_STATE, "it must come before every other collective, which a newcomer could not make");
  }
  has_caught_up_ = true;
  return FERRY_OK;
}

Status Entrance::before_collective(const Team& team) {
  if (is_before_entry())
    return turn_away(explain(FERRY_ERR_STATE,
                             "the others made this call before this rank came. Name the segments that it needs in "
                             "ferry_admit, and skip the call while ferry_is_newcomer()"));
  if (is_behind()) return turn_away(explain(FERRY_ERR_STATE, "the others went from ferry_admit to ferry_tasks_begin"));
  if (pool_has_door_ && history_.world_round == door_round_)
    return explain(FERRY_ERR_STATE, "newcomers may join the open pool, so no other collective can come before its end");
  if (began_short() && !has_caught_up_)
    return explain(FERRY_ERR_STATE,
                   "the job has begun without some of its ranks, and this program has not called ferry_catch_up. "
                   "Give --machines one number");
  has_met_ = true;
  if (!team.is_all_of(attachment_.ranks())) stage_ = Stage::at_work;
  return FERRY_OK;
}

Status Entrance::before_write() {
  if (is_behind())
    return turn_away(explain(FERRY_ERR_STATE,
                             "a newcomer may not write before it has reached the others, whose work it could undo. "
                             "Skip the call while ferry_is_newcomer()"));
  stage_ = Stage::at_work;
  return FERRY_OK;
}

Status Entrance::before_pointer(std::byte* part, std::size_t bytes) {
  if (!is_behind()) return FERRY_OK;
  return pool_has_door_ ? before_write() : frozen_.freeze(part, bytes);
}

// ---- Those that are in the job ----

void Entrance::keep_record_in(SegmentId segment) {
  memory_.keep_in(segment);
  rma_.pieces.expect_heirs();
}

void Entrance::vote(Rounds& rounds, Bytes state) const {
  const auto is_of_group = [&](const Segment& segment) { return !segment.team.is_all_of(attachment_.ranks()); };
  rounds.flags = !groups_.empty() || segments_.any_of(is_of_group) ? kSomeHaveGroups : 0;
  rounds.compare(checksum_of(identities_in(state)));
}

Status Entrance::agree(Rounds& rounds, Luggage luggage) {
  std::vector<SegmentRecord> groups;
  bool keeps_door_shut = false;
  if (rounds.flags == kSomeHaveGroups) {
    if (const Status status = gather_group_records(attachment_, segments_, rounds, luggage.named, groups))
      return status;
    std::vector<SegmentId> mine = luggage.named;
    const auto is_of_job = [&](SegmentId id) {
      return id != SegmentId{} && segments_.find(id)->team.is_all_of(attachment_.ranks());
    };
    std::vector<bool> is_for_groups;
    for (const SegmentId id : mine) is_for_groups.push_back(!is_of_job(id));
    keeps_door_shut = keep_orphans(rounds, groups_, is_for_groups, groups);
    if (has_new_orphan_left_range(attachment_, rma_, rounds, groups_, groups_told_before_)) {
      rounds.warn(FERRY_ERR_INEXACT);
      history_.told_before = std::min(history_.told_before, groups_told_before_);
    }
    std::ranges::replace_if(mine, is_of_job, SegmentId{});
    if (mine != named_for(attachment_.rank(), groups, mine.size()))
      rounds.refuse(explain(FERRY_ERR_ARGUMENT, "the members of a group must name its segment in the same position"));
    if (const Status status = rounds.run()) return status;
  }
  groups_ = std::move(groups);
  const auto is_exact = [](const SegmentRecord& group) { return group.facts.kind.sums == FERRY_SUMS_EXACT; };
  groups_told_before_ = std::ranges::any_of(groups_, is_exact) ? history_.told_before : UINT64_MAX;
  keeps_door_shut_ = keeps_door_shut;
  luggage.state.resize(kept_part(luggage.state, rounds).size());
  luggage_ = std::move(luggage);
  return FERRY_OK;
}

// The first door also tells the launchers that the program wants ranks back. After that, a job that lacks none needs
// none. A program that has yet to hear of a failure must still find that rank failed, to finish its work.
// A lack of room is an error only on the first day. Later the job goes on without the rank.
Status Entrance::let_in(Rounds& rounds) {
  bool is_published = false;
  const bool has_bad_news = rounds.has_news();
  if (entry_era_ == 0 && began_short()) rounds.warn(FERRY_ERR_RANKS_FAILED);  // Or it might give those ranks work.
  if (!rounds.is_inexact()) rounded_.reset();                                 // The program has been told.
  const bool wants_door = !has_bad_news && (door_round_ == 0 || rounds.survivors() < attachment_.ranks());
  if (const Status status = publish(rounds, false, is_published)) return status;
  if (wants_door && !is_published && door_round_ == 0)
    return explain(FERRY_ERR_NO_MEMORY, "there is no room for the state in mirrored memory");
  if (wants_door && is_published && !keeps_door_shut_) {
    if (const Status status = open_door(rounds, 0)) return status;
    rounds.begin_anew(kWelcomeSignature);
    if (const Status status = rounds.run()) return status;
  }
  entry_era_ = history_.entered;
  stage_ = Stage::after_entry;
  return FERRY_OK;
}

// An heir has every segment of the record, named or not.
Status Entrance::record_partial_sums(Rounds& rounds, const Segment& segment, bool is_rounded) {
  if (!has_memory()) return FERRY_OK;
  rounded_[slot_of(segment.id)] = is_rounded;
  bool is_published = false;
  const Status status = publish(rounds, false, is_published);
  rounds.flags = 0;
  return status;
}

void Entrance::note_freed(SegmentId id) {
  for (std::size_t i = 0; i < groups_.size() && has_record_; ++i)
    if (groups_[i].facts.id == id && groups_[i].facts.kind.unmirrored) memory_.note_freed(i, id);
}

Status Entrance::open_pool(Rounds& rounds, Bytes plan, bool is_for_heirs) {
  pool_has_door_ = false;
  pool_.assign(plan.begin(), plan.end());
  const bool follows_entry = history_.entered == entry_era_ + 1 && !keeps_door_shut_;
  if (!follows_entry && !(is_for_heirs && has_memory())) return FERRY_OK;
  const auto has_pointer = [](const Segment& segment) { return segment.has_pointer.load(); };
  const bool has_moved_on = !follows_entry || stage_ != Stage::after_entry || segments_.any_of(has_pointer);
  if (const Status status = publish(rounds, has_moved_on, pool_has_door_)) return status;
  stage_ = Stage::at_work;
  return pool_has_door_ ? open_door(rounds, 0) : FERRY_OK;
}

Status Entrance::confirm_and_reopen(Rounds& rounds, std::uint8_t stage) {
  return pool_has_door_ ? open_door(rounds, stage) : rounds.confirm();
}

// One rank writes. If it fails, the next does, by when nothing more of the first can land. The record moves to
// another part only if its present place is lost or too small.
Status Entrance::publish(Rounds& rounds, bool has_moved_on, bool& is_published) {
  record_era_ = history_.entered;
  for (;;) {
    memory_.hand_to(rounds.first_survivor());
    bool has_written = false;
    try {
      has_written = memory_.writer() == attachment_.rank() && memory_.write(rounds, make_record());
    } catch (const std::bad_alloc&) {
      memory_.drop_part();
    }
    rounds.flags = (has_written ? kWritten : 0) | (has_moved_on ? kSomeHaveMovedOn : 0);
    if (const Status status = rounds.run()) return status;
    if ((rounds.flags & kWritten) != 0) break;
    if (memory_.writer() != rounds.first_survivor()) continue;
    Rank host{};
    if (const Status status = choose_host(attachment_, rounds, host)) return status;
    if (host == memory_.host()) break;
    memory_.move_to(host);
  }
  is_published = rounds.flags == kWritten;
  has_record_ = (rounds.flags & kWritten) != 0;
  return FERRY_OK;
}

Record Entrance::make_record() {
  Record record{.entered = history_.entered,
                .told_before = std::min(history_.told_before, groups_told_before_),
                .named = luggage_.named.size(),
                .owes_refusal = history_.news.owes_refusal(),
                .failures_shown = history_.news.shown(),
                .state = luggage_.state,
                .pool = pool_,
                .sights = all_found(),
                .segments = groups_};
  const auto is_unmirrored = [](const SegmentRecord& group) { return group.facts.kind.unmirrored; };
  std::vector<SegmentId> freed;
  if (has_record_ && std::ranges::any_of(groups_, is_unmirrored)) freed = memory_.read_freed();
  for (const SegmentRecord& group : groups_)
    record.freed.push_back(std::ranges::count(freed, group.facts.id) > 0 ? group.facts.id : SegmentId{});
  segments_.for_each([&](const Segment& segment) {
    if (!segment.team.is_all_of(attachment_.ranks())) return;
    record.segments.emplace_back(segment, luggage_.named).facts.is_rounded = rounded_[slot_of(segment.id)];
  });
  return record;
}

Status Entrance::open_door(Rounds& rounds, std::uint8_t stage) {
  const Signpost signpost{raw(memory_.host()), stage, history_.entered - record_era_};
  Door door{memory_.segment(), std::bit_cast<std::uint64_t>(signpost)};
  attachment_.expect_newcomers();
  const Status status = rounds.run(Combine::door, std::as_writable_bytes(std::span(&door, 1)));
  if (status == FERRY_OK) door_round_ = history_.world_round;
  return status;
}

// ---- Newcomers ----

Status Entrance::take_over_record() try {
  const Signpost signpost = signpost_of(attachment_);
  keep_record_in(attachment_.admission().door.segment);
  Record record;
  if (const Status status = is_heir() ? memory_.search(record) : memory_.read(Rank(signpost.host), record))
    return turn_away(explain(status, "the record of the job's segments and state"));
  if (is_heir())
    for (SegmentRecord& segment : record.segments) open_for_heir(segment.facts);
  for (const SegmentRecord& segment : record.segments) {
    if (!Team(segment.members).is_all_of(attachment_.ranks())) groups_.push_back(segment);
    if (segment.facts.is_rounded) rounded_.set(slot_of(segment.facts.id));
  }
  std::erase_if(record.segments, [&](const SegmentRecord& segment) {
    return segment.is_for(attachment_.rank()) &&
           (std::ranges::count(record.freed, segment.facts.id) > 0 || was_freed(rma_, segment));
  });
  has_record_ = true;
  adopt(record.segments, attachment_, rma_, segments_);
  luggage_ = {named_for(attachment_.rank(), record.segments, record.named), std::move(record.state), record.lacks_state,
              record.is_inexact};
  note_found(std::move(record.sights));
  if (record.owes_refusal) history_.news.ask_for_refusal();
  pool_.assign(record.pool.begin(), record.pool.end());
  pool_has_door_ = !pool_.empty() && !is_heir();
  if (pool_has_door_) history_.news.inherit_shown(record.failures_shown);

  // At an entry point the others have made their opening fence already.
  record_era_ = record.entered;
  history_.era = history_.entered = pool_has_door_ ? record.entered + signpost.eras : record.entered - 1;
  groups_told_before_ = history_.told_before = std::min(record.told_before, history_.entered);
  attachment_.expect_newcomers();
  // A rank that fails alone has its writes delivered first.
  if (attachment_.node_failed_at(attachment_.rank()) != 0) shut_out_late_writes_beside_sums(attachment_, rma_);
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return turn_away(explain(FERRY_ERR_NO_MEMORY, "no heap is left"));
}

Status Entrance::enter(const Luggage& luggage, const Team& world) {
  if (is_heir()) end_heir(attachment_.rank());
  if (!has_caught_up_ || luggage.named != luggage_.named ||
      !std::ranges::equal(compared_part(luggage.state), compared_part(luggage_.state)))
    return turn_away(
        explain(FERRY_ERR_ARGUMENT, "a newcomer must pass the very segments and state that ferry_catch_up gave it"));
  if (pool_has_door_) {
    stage_ = Stage::before_pool;
    return FERRY_OK;
  }
  if (const Status status = frozen_.thaw()) return turn_away(status);
  Rounds rounds(attachment_, rma_, history_, world, kWelcomeSignature);
  if (const Status status = rounds.begin()) return status;
  const Status status = rounds.run();
  entry_era_ = history_.entered;
  stage_ = Stage::after_entry;
  return rounds.conclude(status);
}

std::optional<Entrance::OpenPool> Entrance::pool_to_join() const {
  if (stage_ != Stage::before_pool) return std::nullopt;
  return OpenPool{pool_, std::uint8_t(signpost_of(attachment_).stage)};
}

Status Entrance::turn_away(Status status) {
  if (is_heir()) end_heir(attachment_.rank());
  attachment_.hang_up();
  return elaborate(status, "the job goes on without this rank");
}

}  // namespace ferry
