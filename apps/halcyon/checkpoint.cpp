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

}  // namespace

void Checkpoint::save_input() {
  save_progress(kInputNotSaved);
  arrays_.save_input(folder_ + "/input");
  save_progress(0);
}

void Checkpoint::save_progress(std::int64_t iterations_done) {
  const Progress progress{seed_, arrays_.blocks(), iterations_done};
  patient::save(
      [&] { return ferry_save_all(nullptr, 0, &progress, sizeof progress, (folder_ + "/progress").c_str()); });
}

int Checkpoint::resume() {
  const ferry_saved* saved;
  patient::collective([&] { return ferry_saved_open((folder_ + "/progress").c_str(), 0, &saved); });
  if (saved->state_bytes != sizeof(Progress)) throw std::runtime_error("that save is not Halcyon's");
  const Progress progress = *static_cast<const Progress*>(saved->state);
  ferry_saved_close(saved);
  if (progress.iterations_done == kInputNotSaved)
    throw std::runtime_error("the saved job ended before its input was saved");
  if (progress.seed != seed_ || progress.blocks != arrays_.blocks())
    throw std::runtime_error("the saved job had another --seed or --mib-per-rank");
  arrays_.restore_input(folder_ + "/input");
  return progress.iterations_done;
}

}  // namespace halcyon
