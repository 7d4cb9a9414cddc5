#include "lib/tasks/replay.h"

#include "base/data/checksum.h"

namespace ferry {
namespace {

// Makes a call that may be made again, until it has an outcome.
Status outlast(auto call) {
  Status status;
  do status = call();
  while (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE);
  return status;
}

// Its functions may throw std::bad_alloc.
class Replay {
 public:
  // With `kept`, it puts the copies there, and writes nothing.
  Replay(const Attachment& attachment, Rma& rma, Ledger& ledger, const ParkingPlan& plan, ParkedTerms* kept)
      : attachment_(attachment), rma_(rma), ledger_(ledger), plan_(plan), kept_(kept) {}
  Replay(const Replay&) = delete;
  ~Replay() {
    rma_.requests.abandon(gathering_.request);
    rma_.requests.abandon(sending_);
  }

  // After an error, some of the tasks stay in their cells.
  Status deliver(Rank rank, std::span<const HeldTask> tasks) {
    copies_.clear();
    for (const HeldTask& held : tasks) copies_[ledger_.name_of(held.cell, held.value.task()).task];
    for (const ParkingArea& area : plan_.areas_of(attachment_, rank))
      if (const Status status = read(area)) return status;
    for (const HeldTask& held : tasks)
      if (const Status status = kept_ != nullptr ? keep(held) : deliver(held)) return status;
    return FERRY_OK;
  }

 private:
  struct Copy {
    ParkedPiece piece;
    std::vector<std::byte> payload;
  };

  Status get(const ParkingArea& area, std::uint64_t offset, MutableBytes into) {
    const Target part{plan_.segment, area.shard, area.start + area.bytes};
    for (std::size_t done = 0; done < into.size(); done += kMaxPayload) {
      const MutableBytes some = into.subspan(done, std::min(kMaxPayload, into.size() - done));
      if (const Status status = rma_.reader.get_between_rounds(part, offset + done, some)) return status;
    }
    return FERRY_OK;
  }

  Status read(const ParkingArea& area) {
    ParcelDirectory directory;
    if (const Status status = get(area, area.directory, std::as_writable_bytes(std::span(directory)))) return status;
    for (const ParcelEntry& entry : directory) {
      std::vector<std::byte> parcel(entry.bytes);
      if (const Status status = get(area, area.start + entry.offset, parcel)) return status;
      if (checksum_of(parcel) == entry.checksum) unpack(parcel);
    }
    return FERRY_OK;
  }

  // A piece may be in several parcels.
  void unpack(Bytes parcel) {
    while (!parcel.empty()) {
      const auto piece = load<ParkedPiece>(parcel.data());
      const Bytes payload = parcel.subspan(sizeof piece, piece.action.payload_bytes());
      if (const auto task = copies_.find(piece.action.receipt.task); task != copies_.end())
        task->second.try_emplace(piece.action.receipt.first, Copy{piece, {payload.begin(), payload.end()}});
      parcel = parcel.subspan(piece.bytes());
    }
  }

  Status keep(const HeldTask& held) {
    const Receipt name = ledger_.name_of(held.cell, held.value.task());
    const auto& copies = copies_[name.task];
    if (copies.empty()) return FERRY_OK;
    receipts_ = {};
    for (const auto& [part, copy] : copies) receipts_.only.insert(copy.piece.shard);
    if (const Status status = outlast([&] { return ledger_.gather(name, receipts_, gathering_); })) return status;
    for (const auto& [part, copy] : copies)
      if (!receipts_.counted.has(part, copy.piece.shard)) kept_->keep(copy.piece, copy.payload);
    return FERRY_OK;
  }

  // The dead rank may have taken a warning with it, which any shard may know of. So all are asked, but only once.
  Status deliver(const HeldTask& held) {
    const Receipt name = ledger_.name_of(held.cell, held.value.task());
    const auto& copies = copies_[name.task];
    const std::uint64_t inexact_sums = rma_.flusher.inexact_sums();
    receipts_ = {};
    if (!copies.empty() || (held.value.is_finished && !has_asked_all_)) {
      for (const auto& [part, copy] : copies)
        if (has_asked_all_) receipts_.only.insert(copy.piece.shard);
      if (const Status status = outlast([&] { return ledger_.gather(name, receipts_, gathering_); })) return status;
    }
    sending_ = rma_.requests.open();
    for (const auto& entry : copies) {
      if (receipts_.counted.has(entry.first, entry.second.piece.shard) && !planted(Bug::replay_ignores_tallies))
        continue;
      if (const Status status = outlast([&] { return send(entry.second); })) return status;
    }
    // No other run could add to memory that is lost either, and the pool's end reports that.
    const Status sent = outlast([&] { return rma_.requests.wait(sending_, Timeout::usual(attachment_)); });
    if (!is_done(sent) && sent != FERRY_ERR_LOST) return sent;
    if (receipts_.counted.is_inexact() || rma_.flusher.inexact_sums() != inexact_sums) {
      if (const Status status = outlast([&] { return ledger_.record_inexact(); })) return status;
    }
    has_asked_all_ |= receipts_.first > 0;
    return held.value.is_finished ? outlast([&] { return ledger_.record(held.cell, {}); }) : FERRY_OK;
  }

  // A lane may unpack it where it lies.
  Status send(const Copy& copy) {
    const std::size_t bytes = copy.piece.action.unpacked().payload_bytes();
    Lock lock = rma_.in_flight.lock();
    PendingOp* pending = nullptr;
    if (const Status status =
            rma_.in_flight.reserve(lock, copy.piece.shard, bytes, Timeout::usual(attachment_), pending))
      return status;
    pending->op->action = copy.piece.action;
    std::ranges::copy(copy.payload, pending->buffer);
    rma_.routes.via_agent.send(*pending, PendingOp::Kind::relayed_write, sending_);
    attachment_.memory().rank_stats(attachment_.local_rank()).replayed_bytes += copy.payload.size();
    return FERRY_OK;
  }

  const Attachment& attachment_;
  Rma& rma_;
  Ledger& ledger_;
  const ParkingPlan& plan_;
  ParkedTerms* const kept_;
  std::map<std::uint64_t, std::map<std::uint32_t, Copy>> copies_;  // By their task's name, and their first part.
  Ledger::Gathering receipts_;
  Resumable gathering_;
  RequestId sending_{};
  bool has_asked_all_ = false;
};

Status deliver_all(const Attachment& attachment, Rma& rma, Ledger& ledger, const ParkingPlan& plan, std::uint64_t count,
                   std::optional<Rank> only, ParkedTerms* kept) try {
  std::map<Rank, std::vector<HeldTask>> by_rank;
  bool are_some_given_up = false;
  const auto note = [&](const HeldTask& held) {
    const std::optional<Rank> rank = held.runners.latest();
    const bool may_have_copies = held.value.holds_task(count) && !held.value.is_repeated;
    if (may_have_copies && rank && only.value_or(*rank) == *rank) by_rank[*rank].push_back(held);
    are_some_given_up |= held.value.is_repeated && (held.value.is_finished || held.value.is_lacking);
  };
  Ledger::Head head;
  Status status = ledger.read(head);
  if (status == FERRY_OK) status = ledger.for_each_cell(head, note);
  if (kept != nullptr && are_some_given_up) return FERRY_ERR_LOST;
  Replay replay(attachment, rma, ledger, plan, kept);
  for (auto& [rank, tasks] : by_rank) {
    if (status == FERRY_ERR_EXPELLED) break;
    std::ranges::sort(tasks, {}, [](const HeldTask& held) { return held.value.task(); });  // As they were run.
    if (const Status failure = replay.deliver(rank, tasks)) status = failure;
  }
  return status;
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

}  // namespace

Status replay_parked(const Attachment& attachment, Rma& rma, Ledger& ledger, const ParkingPlan& plan,
                     std::uint64_t tasks, std::optional<Rank> only) {
  if (plan.area_bytes == 0) return FERRY_OK;
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  const Status status = deliver_all(attachment, rma, ledger, plan, tasks, only, nullptr);
  if (status == FERRY_ERR_EXPELLED) return status;
  return outlast([&] { return rma.flusher.settle(); }) == FERRY_ERR_EXPELLED ? FERRY_ERR_EXPELLED : status;
}

Status collect_parked(const Attachment& attachment, Rma& rma, Ledger& ledger, const ParkingPlan& plan,
                      std::uint64_t tasks, ParkedTerms& terms) {
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  return deliver_all(attachment, rma, ledger, plan, tasks, std::nullopt, &terms);
}

}  // namespace ferry
