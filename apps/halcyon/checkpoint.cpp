#include "halcyon/checkpoint.h"

#include <stdexcept>

#include "common/patient.h"

namespace halcyon {
namespace {

namespace patient = apps::patient;

constexpr std::int64_t kInputNotSaved = -1;

struct Progress {
  std::uint64_t seed, blocks;
  std::int64_t iterations_done;
};

// Ranks that had failed before the allocation have no part.
ferry_address first_part_of(ferry_segment segment) {
  for (int rank = 0; rank < ferry_size(); ++rank) {
    std::size_t bytes = 0;
    patient::require(ferry_segment_size(segment, rank, &bytes));
    if (bytes == sizeof(Progress)) return {segment, rank, 0};
  }
  throw std::runtime_error("that save is not Halcyon's");
}

}  // namespace

void Checkpoint::save_input() {
  save_progress(kInputNotSaved);
  arrays_.save_input(folder_ + "/input");
  save_progress(0);
}

// Every rank writes the same record, so it does not matter which of them survive.
void Checkpoint::save_progress(std::int64_t iterations_done) {
  const Progress progress{seed_, arrays_.blocks(), iterations_done};
  const ferry_segment segment = patient::alloc(sizeof progress);
  patient::issue([&] { return ferry_put(first_part_of(segment), &progress, sizeof progress, nullptr); });
  patient::collective([&] { return ferry_save(segment, (folder_ + "/progress").c_str()); });
  patient::collective([&] { return ferry_free(segment); });
}

int Checkpoint::resume() {
  ferry_segment segment;
  Progress progress;
  patient::collective([&] { return ferry_restore((folder_ + "/progress").c_str(), &segment); });
  patient::require(
      patient::repeat([&] { return ferry_get(&progress, first_part_of(segment), sizeof progress, nullptr); }));
  patient::collective([&] { return ferry_free(segment); });
  if (progress.iterations_done == kInputNotSaved)
    throw std::runtime_error("the saved job ended before its input was saved");
  if (progress.seed != seed_ || progress.blocks != arrays_.blocks())
    throw std::runtime_error("the saved job had another --seed or --mib-per-rank");
  arrays_.restore_input(folder_ + "/input");
  return progress.iterations_done;
}

}  // namespace halcyon
