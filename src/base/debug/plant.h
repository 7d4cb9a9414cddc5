// Bugs that can be built in on purpose (-DFERRY_PLANT=ON), to show that the simulator and the checks catch them.
#pragma once

#include <cstdlib>

namespace ferry {

enum class Bug {
  none,
  no_duplicate_filter,
  flush_without_mirror,
  no_direct_lease_check,
  sealed_get_from_old_view,
  sealed_get_before_cut_off,
  sealed_get_without_membership,
  repair_without_filter,
  repair_without_receipts,
  merge_without_receipts,
  window_without_fence,
  task_blamed_for_lost_node,
  newcomer_claims_over_task,
  newcomer_inherits_dealt_task,
  changed_tally_is_dropped,
  archive_before_mirror,
  visitor_leaves_window,
  open_task_loses_cell,
  piece_passes_held,
  claim_without_mirror,
  join_without_tail,
  serve_past_a_failure,
  stale_bytes_kept,
  move_without_draining,
  alone_without_lease,
  repair_ignores_zones,
  way_home_ignores_zones,
  trust_after_absence,
  trust_shorter_log,
  put_back_without_majority,
  go_on_with_other_history,
  newcomer_keeps_quiet,
  trust_without_listening,
  proof_lifts_any_doubt,
  verdict_before_catching_up,
  arrive_while_admitting,
  admit_in_any_roster,
  count_newcomer_at_once,
  reuse_seat_under_gets,
  number_writes_afresh,
  reuse_lent_buffer,
  firm_seal_ends_after_failure,
  firm_seal_is_renewed,
  freed_pages_are_read,
  get_without_witness,
  old_word_of_witness,
  witness_after_takeover,
  witness_during_move,
  witnessed_before_durable,
  ticket_needs_no_proof,
  ticket_outlives_gate,
  answer_proves_later_tickets,
  parcel_counts_at_once,
  parcel_loses_place,
  merged_sum_is_parked,
  replay_ignores_tallies,
  newcomer_skips_replay,
  evict_under_lease,
  guess_is_not_compared,
  guess_without_witness,
  fence_skips_newest_write
};

#ifdef FERRY_PLANT
// One build has them all. PLANTED_BUG, a number in the list above, says which of them is in force.
inline const int kPlantedBug = std::getenv("PLANTED_BUG") ? std::atoi(std::getenv("PLANTED_BUG")) : 0;
inline bool planted(Bug bug) { return static_cast<int>(bug) == kPlantedBug; }
#else
constexpr bool planted(Bug) { return false; }
#endif

}  // namespace ferry
