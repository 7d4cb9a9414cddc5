#include "core/conductor/seats.h"

#include "base/debug/plant.h"
#include "memory/node/surplus.h"

namespace ferry {

void Seats::on_start() {
  if (!view_.node(self_).original) return;
  for (Seat& seat : seats_) seat.state = Seat::waiting;
}

// Whoever started a second process may have read more of the log than this node had then.
SeatAnswer Seats::ask(std::uint32_t local_rank, Instant view_is_as_of) {
  Seat& seat = seats_[local_rank];
  const LocalRank& place = memory_.local_rank(local_rank);
  seat.called_at = std::min(seat.called_at, outbox_.now());
  if (!place.exited) return seat.state == Seat::taken ? SeatAnswer::come_in : SeatAnswer::wait;
  const bool is_unwanted = !view_.wants_ranks() && view_is_as_of > seat.called_at;
  return place.finalised || is_unwanted ? SeatAnswer::refused : SeatAnswer::wait;
}

void Seats::on_exit(std::uint32_t local_rank) {
  seats_[local_rank].called_at = kNever;
  if (!memory_.local_rank(local_rank).exited.exchange(true)) ++memory_.header().exits;
}

bool Seats::poll(bool lanes_are_current) {
  bool is_up_to_date = true, has_ranks = false;
  for (std::uint32_t index = 0; index < seats_.size(); ++index) {
    Seat& seat = seats_[index];
    if (seat.state == Seat::empty) {
      is_up_to_date &= see_in(index);
    } else if (memory_.local_rank(index).exited) {
      is_up_to_date &= see_out(index);
    } else if (seat.state == Seat::taken) {
      pass_on_note(index);
    } else if (seat.state == Seat::waiting && is_admitted(index) && lanes_are_current) {
      const RankAdmission& admission = view_.rank(rank_of(index)).admission;
      memory_.local_rank(index).admission = admission;
      if (collectives_.has_finished(admission.rounds)) seat.state = Seat::taken;
    } else if (seat.state == Seat::waiting && is_heir(index) && lanes_are_current) {
      memory_.local_rank(index).admission = {seat.incarnation, view_.failures(), 0, view_.first_door()};
      seat.state = Seat::taken;
    }
    has_ranks |= is_admitted(index);
  }
  const NodeInfo& self = view_.node(self_);
  if (has_ranks || !publish_expectation()) return is_up_to_date;
  if (self.is_busy() && std::exchange(done_after_, self.newcomers) != self.newcomers)
    outbox_.propose({.kind = EventKind::node_done, .epoch = self.newcomers});
  return is_up_to_date;
}

void Seats::pass_on_note(std::uint32_t local_rank) {
  Seat& seat = seats_[local_rank];
  LocalRank& place = memory_.local_rank(local_rank);
  const std::uint64_t note = place.note;
  if (note == place.logged_note) return;
  const Rank rank = rank_of(local_rank);
  place.logged_note = view_.rank(rank).note;
  if (std::exchange(seat.proposed_note, note) != note)
    outbox_.propose({.kind = EventKind::rank_notes, .rank = rank, .epoch = seat.incarnation, .too_large = note});
}

// Returns whether the log has it. It must before the node is done, or the job might end in between.
bool Seats::publish_expectation() {
  bool expects = false;
  for (std::uint32_t index = 0; index < seats_.size(); ++index)
    expects |= seats_[index].is_expected && !memory_.local_rank(index).finalised && view_.may_come_back(rank_of(index));
  const NodeInfo& self = view_.node(self_);
  if (expects == self.expects_newcomer()) return true;
  if (std::exchange(expected_after_, self.expectations) != self.expectations)
    outbox_.propose({.kind = EventKind::expect, .epoch = self.expectations});
  return false;
}

bool Seats::is_heir(std::uint32_t local_rank) const {
  const RankInfo& info = view_.rank(rank_of(local_rank));
  return view_.has_no_rank_left() && !view_.over() && view_.node(self_).expects_newcomer() && info.waits &&
         info.incarnation == seats_[local_rank].incarnation && view_.may_come_back(rank_of(local_rank));
}

bool Seats::is_admitted(std::uint32_t local_rank) const {
  return seats_[local_rank].state != Seat::empty && view_.failed_at(rank_of(local_rank)) == 0;
}

bool Seats::see_in(std::uint32_t local_rank) {
  Seat& seat = seats_[local_rank];
  const Rank rank = rank_of(local_rank);
  if (seat.called_at == kNever || !view_.is_vacant(rank) || !view_.wants_ranks()) return true;
  if (view_.placement(shard_of(rank)).awaits_second_copy()) return true;  // It may yet turn out to be lost.
  if (const LocalRank& place = memory_.local_rank(local_rank); place.exited) {
    if (place.lanes_done < view_.rules().lanes && !planted(Bug::reuse_seat_under_gets)) return false;
    clear(local_rank);
  }
  outbox_.propose({.kind = EventKind::rank_waits, .rank = rank, .epoch = view_.rank(rank).incarnation});
  seat.state = Seat::waiting;
  seat.incarnation = view_.rank(rank).incarnation + 1;
  return true;
}

bool Seats::see_out(std::uint32_t local_rank) {
  Seat& seat = seats_[local_rank];
  const Rank rank = rank_of(local_rank);
  if (const LocalRank& place = memory_.local_rank(local_rank); !place.finalised) {
    if (place.lanes_cleared < view_.rules().lanes) return false;
    if (view_.rank(rank).incarnation != seat.incarnation) return true;
    outbox_.propose({.kind = EventKind::rank_failed, .rank = rank, .epoch = seat.incarnation, .too_large = place.note});
  }
  seat.state = Seat::empty;
  return true;
}

// The lanes have evicted the last process from their copies. It may also have died in a gate that had no copy.
void Seats::clear(std::uint32_t local_rank) {
  LocalRank& place = memory_.local_rank(local_rank);
  collectives_.forget(local_rank);
  heap_.unlock_gates(holder_in(local_rank));
  for (auto& hold : place.holds) hold = 0;
  place.logged_write.ticket += place.logged_write.ticket % 2;
  place.stray_calls.forget_on_entering(0, true);
  if (place.extra_buffers.state.exchange(ExtraBuffers::being_discarded) != ExtraBuffers::being_discarded)
    discard_extra_buffers(memory_, local_rank);
  place.lanes_cleared = place.lanes_done = 0;
  place.note = place.logged_note = seats_[local_rank].proposed_note = 0;
  place.has_left = place.owes_last_word = false;
  place.exited = false;
  ++place.reuses;
  ++memory_.header().reuses;
}

}  // namespace ferry
