#include "core/replication/archiver.h"

#include "base/debug/plant.h"

namespace ferry {

std::int64_t Archiver::free_places() const {
  const TallyPlan& plan = receipts_.plan();
  return std::int64_t{plan.shared_places()} - std::ssize(receipts_.tallies().rows_from(plan.resident));
}

void Archiver::follow_pool() {
  if (std::exchange(pool_, receipts_.pool()) == receipts_.pool()) return;
  archived_.clear();
  parcels_.clear();
}

// While one visitor waits for a place, all must, or their tallies might never stay unchanged for long enough.
bool Archiver::must_refuse(const Action& write) {
  if (!is_of_visitor(write)) return false;
  is_place_wanted_ = is_full() && (is_place_wanted_ || receipts_.tallies().find(write.receipt.cell).end == 0);
  return is_place_wanted_;
}

std::uint32_t Archiver::on_write(const Action& write, bool may_drop) {
  follow_pool();
  if (!is_of_visitor(write)) return 0;
  if (!planted(Bug::changed_tally_is_dropped)) {
    const std::uint32_t cell = write.receipt.cell;
    const std::uint32_t within = cell % receipts_.plan().group_cells();
    archived_.erase(cell);
    if (const auto at = parcels_.find(cell - within); at != parcels_.end()) at->second.unchanged.reset(within);
  }
  if (!may_drop || archived_.empty() || free_places() >= 0) return 0;
  const std::uint32_t dropped = archived_.extract(archived_.begin()).value();
  receipts_.drop(dropped);
  return dropped;
}

void Archiver::on_archived(const wire::Archived& answer) {
  const auto at = std::ranges::find(parcels_, answer.tag, [](const auto& entry) { return entry.second.tag; });
  if (answer.epoch != epoch_ || at == parcels_.end()) return;
  for (std::uint32_t within = 0; within < TallyPlan::kMostGroupCells; ++within)
    if (at->second.unchanged[within]) archived_.insert(at->first + within);
  parcels_.erase(at);
}

// A primary without the pool's segment has been deposed, or else the pool is over.
std::optional<wire::LogImage> Archiver::take(const wire::Archive& request, Bytes tallies) {
  const bool is_crowded = !owed_.empty() && log_.weight() >= context_.limits.shard_quota;
  if (!has_visitors() || request.pool != receipts_.pool() || is_crowded) return std::nullopt;
  const wire::LogImage image{.action = receipts_.describe_image(Receipts::archived, tallies)};
  receipts_.on_image(image.action, tallies);
  return image;
}

Instant Archiver::advance() {
  for (; !owed_.empty() && owed_.front().index <= log_.durable(); owed_.pop_front())
    context_.send(owed_.front().to, owed_.front().answer);
  follow_pool();
  if (!has_visitors()) return kNever;
  pack();
  Instant next = kNever;
  for (auto& [first, parcel] : parcels_) {
    if (parcel.index > log_.durable() && !planted(Bug::archive_before_mirror)) continue;
    if (context_.outbox.now() >= parcel.due) send(first, parcel);
    next = std::min(next, parcel.due);
  }
  return next;
}

// A parcel that has had to be sent again is not counted on, so one silent archive holds nothing up.
void Archiver::pack() {
  const TallyPlan& plan = receipts_.plan();
  std::int64_t lacking = plan.shared_places() - plan.shared_places() / 2 - spare_places();
  for (const auto& [first, parcel] : parcels_)
    if (parcel.sendings < 2) lacking -= std::int64_t(parcel.unchanged.count());
  for (int laps = 0; lacking > 0 && laps < 2;) {
    auto rows = receipts_.tallies().rows_from(std::max(next_cell_, plan.resident));
    if (rows.empty()) {
      next_cell_ = 0, ++laps;
      continue;
    }
    const std::uint32_t first = rows[0].cell - rows[0].cell % plan.group_cells();
    next_cell_ = first + plan.group_cells();
    if (parcels_.contains(first)) continue;
    Parcel parcel{.tag = ++last_tag_, .index = log_.end()};
    for (; !rows.empty() && rows[0].cell < next_cell_; rows = rows.subspan(1))
      parcel.unchanged[rows[0].cell - first] = !archived_.contains(rows[0].cell);
    lacking -= std::int64_t(parcel.unchanged.count());
    if (parcel.unchanged.any()) parcels_.emplace(first, parcel);
  }
}

// No task is run again without its archives, so the tallies for one that is lost are of no use.
void Archiver::send(std::uint32_t first, Parcel& parcel) {
  const View& view = *context_.view;
  const ShardId archive =
      receipts_.plan().archive_of(first, context_.lane, {view.layout().ranks(), view.rules().lanes}, kind_of(shard_));
  const Placement placement = view.placement(archive);
  const wire::Archived answer{shard_, epoch_, parcel.tag};
  ++parcel.sendings;
  parcel.due = context_.outbox.now() + view.rules().lease / 8;
  const NodeId to = placement.serves() ? placement.primary : kNoNode;
  if (std::exchange(parcel.to, to) != to) parcel.round = context_.round;
  if (placement.state == PlacementState::lost) context_.send(context_.self, answer);
  if (to == kNoNode) return;
  std::vector<TaskTally> tallies;
  for (std::uint32_t within = 0; within < TallyPlan::kMostGroupCells; ++within)
    if (parcel.unchanged[within]) tallies.push_back(receipts_.tallies().find(first + within));
  context_.send(to, wire::Archive{.shard = archive, .pool = pool_, .answer = answer},
                Payload(std::as_bytes(std::span(tallies))));
}

}  // namespace ferry
