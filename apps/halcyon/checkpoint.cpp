#include "halcyon/checkpoint.h"

#include <filesystem>
#include <memory>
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

auto open_save(const std::string& path, int flags) {
  const ferry_saved* saved;
  patient::collective([&] { return ferry_saved_open(path.c_str(), flags, &saved); });
  return std::unique_ptr<const ferry_saved, void (*)(const ferry_saved*)>(saved, ferry_saved_close);
}

// A save of format 1 has no state. Its record is the first part of its one segment.
std::string record_in(const ferry_saved& saved) {
  std::string record(static_cast<const char*>(saved.state), saved.state_bytes);
  for (int rank = 0; record.empty() && saved.segments == 1 && rank < saved.ranks; ++rank) {
    std::size_t bytes = 0;
    patient::require(ferry_saved_size(&saved, 0, rank, &bytes));
    if (bytes != sizeof(Progress)) continue;
    record.resize(bytes);
    patient::require(ferry_saved_read(&saved, 0, rank, 0, record.data(), bytes));
  }
  if (record.size() < sizeof(Progress)) throw std::runtime_error("that save is not Halcyon's");
  return record;
}

}  // namespace

Checkpoint::Checkpoint(const Options& options) : options_(options) {
  if (options.save.empty()) return;
  std::error_code told_by_opening;
  if (!options.resume) std::filesystem::create_directory(options.save, told_by_opening);  // As a save would: no parent.
  const auto saved = open_save(options.save + "/progress", options.resume ? 0 : FERRY_SAVED_OPTIONAL);
  // ferry keeps a save that a disk brings when it is mounted late, but only in a folder where the job has looked.
  const auto look_for_input = [&] { return open_save(options.save + "/input", FERRY_SAVED_OPTIONAL) != nullptr; };
  if (!saved) {
    if (look_for_input()) throw std::runtime_error(options.save + "/input is a save without a progress; move it away");
    return;
  }
  const std::string record = record_in(*saved);
  const auto* const progress = reinterpret_cast<const Progress*>(record.data());
  const bool has_input = progress->iterations_done != kInputNotSaved;
  if (!options.resume && !has_input) {
    look_for_input();  // What is there belongs to no checkpoint, and is replaced.
    return;
  }
  if (!options.resume) throw std::runtime_error(options.save + " has a checkpoint; add --resume, or remove it");

  if (!has_input) throw std::runtime_error("the saved job ended before its input was saved");
  if (saved->ranks != ferry_size()) throw std::runtime_error(fmt::format("the saved job had {} ranks", saved->ranks));
  const int* const failed = reinterpret_cast<const int*>(progress + 1);
  holders_ = Survivors({failed, failed + (record.size() - sizeof(Progress)) / sizeof(int)});
  if (progress->seed != options.seed || progress->blocks != blocks_per_rank(options) * holders_.count())
    throw std::runtime_error("the saved job had another --seed or --mib-per-rank");
  blocks_ = progress->blocks;
  iterations_done_ = progress->iterations_done;
}

void Checkpoint::restore_input(Arrays& arrays) const {
  const auto saved = open_save(options_.save + "/input", 0);
  const std::uint64_t per_rank = blocks_per_rank(options_);
  arrays.fill_input([&](Block block, std::span<double> into) {
    const auto number = static_cast<std::uint64_t>(block);
    patient::require(ferry_saved_read(saved.get(), 0, holders_.rank_at(number / per_rank),
                                      number % per_rank * kBlockBytes, into.data(), into.size_bytes()));
  });
}

void Checkpoint::save_input(const Arrays& arrays) {
  blocks_ = arrays.blocks();
  holders_ = arrays.holders();
  save_progress(kInputNotSaved);
  arrays.save_input(options_.save + "/input");
  save_progress(0);
}

void Checkpoint::save_progress(std::int64_t iterations_done) const {
  const Progress progress{options_.seed, *blocks_, iterations_done};
  const std::span failed = holders_.failed();
  std::string state(reinterpret_cast<const char*>(&progress), sizeof progress);
  state.append(reinterpret_cast<const char*>(failed.data()), failed.size_bytes());
  patient::save(
      [&] { return ferry_save_all(nullptr, 0, state.data(), state.size(), (options_.save + "/progress").c_str()); });
}

}  // namespace halcyon
