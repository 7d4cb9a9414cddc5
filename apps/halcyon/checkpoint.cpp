#include "halcyon/checkpoint.h"

#include <stdexcept>

#include "common/patient.h"

namespace halcyon {
namespace {

namespace patient = apps::patient;

constexpr std::int64_t kInputNotSaved = -1;

// The saved state is this, and then the ranks that hold no blocks.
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
  const std::span failed = arrays_.holders().failed();
  std::string state(reinterpret_cast<const char*>(&progress), sizeof progress);
  state.append(reinterpret_cast<const char*>(failed.data()), failed.size_bytes());
  patient::save(
      [&] { return ferry_save_all(nullptr, 0, state.data(), state.size(), (folder_ + "/progress").c_str()); });
}

int Checkpoint::resume() {
  const ferry_saved* saved;
  patient::collective([&] { return ferry_saved_open((folder_ + "/progress").c_str(), 0, &saved); });
  if (saved->state_bytes < sizeof(Progress)) throw std::runtime_error("that save is not Halcyon's");
  if (saved->ranks != ferry_size()) throw std::runtime_error(fmt::format("the saved job had {} ranks", saved->ranks));
  const Progress* const state = static_cast<const Progress*>(saved->state);
  const Progress progress = *state;
  const int* const failed = reinterpret_cast<const int*>(state + 1);
  arrays_.narrow_holders(Survivors({failed, failed + (saved->state_bytes - sizeof progress) / sizeof(int)}));
  ferry_saved_close(saved);
  if (progress.iterations_done == kInputNotSaved)
    throw std::runtime_error("the saved job ended before its input was saved");
  if (progress.seed != seed_ || progress.blocks != arrays_.blocks())
    throw std::runtime_error("the saved job had another --seed or --mib-per-rank");
  arrays_.restore_input(folder_ + "/input");
  return progress.iterations_done;
}

}  // namespace halcyon
