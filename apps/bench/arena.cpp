#include "bench/arena.h"

namespace bench {

Arena::Arena(Run& run, const Layout& layout)
    : run_(run),
      layout_(layout),
      scratch_(patient::buffer(length())),
      firsts_(layout.targets * layout.blocks_per_target),
      steps_(firsts_.size()),
      key_(apps::hash(0, ferry_rank())) {
  const int me = ferry_rank(), blocks = me < layout.targets ? layout.blocks_per_target : 0;
  known_ = patient::alloc(blocks * layout.block_bytes);
  const double quantum = layout.sums == FERRY_SUMS_EXACT ? 1 : 0;
  sums_ = patient::alloc(blocks * layout.block_bytes, {.sums = layout.sums, .quantum = quantum});
  for (int block = 0; block < blocks; ++block) {
    known({me, block}).fill(scratch_);
    patient::put(address(known_, {me, block}), scratch_);
  }
  barrier();
}

Arena::Place Arena::random_place() {
  return {static_cast<int>(apps::below(layout_.targets, random())),
          static_cast<int>(apps::below(layout_.blocks_per_target, random()))};
}

ferry_request Arena::start_get(Place place, std::span<double> to) const {
  return patient::start_get(to, address(known_, place));
}

void Arena::finish_get(Place place, std::span<const double> to, ferry_request& request) {
  patient::wait(request);
  run_.wrong += known(place).differs(to);
}

void Arena::get(Place place) {
  scratch_.front() = scratch_.back() = -1;  // The last get may have been of the same block.
  ferry_request request = start_get(place, scratch_);
  finish_get(place, scratch_, request);
}

// The random start gives each contribution an identity, so that a lost one and a doubled one do not cancel.
void Arena::accumulate(Place place) {
  const std::int64_t first = apps::below(1 << 20, random());
  Ramp{static_cast<double>(first)}.fill(scratch_);
  patient::accumulate(address(sums_, place), scratch_);
  firsts_[index(place)] += first;
  steps_[index(place)] += 1;
}

void Arena::audit() {
  allreduce(firsts_, FERRY_SUM);
  allreduce(steps_, FERRY_SUM);
  for (Place place{ferry_rank(), 0}; place.target < layout_.targets && place.block < layout_.blocks_per_target;
       ++place.block) {
    ferry_request request = patient::start_get(scratch_, address(sums_, place));
    patient::wait(request);
    run_.wrong += Ramp{1.0 * firsts_[index(place)], 1.0 * steps_[index(place)]}.differs(scratch_);
  }
}

}  // namespace bench
