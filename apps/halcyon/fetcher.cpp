#include "halcyon/fetcher.h"
#include "x.h"

#include <algorithm>
#include <utility>

#include "common/patient.h"

namespace halcyon {
namespace {

namespace patient = apps::patient;

constexpr int kMostBlocksAhead = 32;  // Unless the user asks for more.

}  // namespace

Fetcher::Fetcher(const Options& options, const Arrays& arrays)
    : options_(options),
      arrays_(arrays),
      depth_(std::min(options.prefetch.value_or(kMostBlocksAhead / options.gets_per_task), kTasksPerClaim - 1)),
      usual_(patient::buffer(options.gets_per_task * kBlockLength)),
      trays_(kTasksPerClaim,
             {std::vector<double*>(options.gets_per_task), std::vector<ferry_request>(options.gets_per_task)}) {
  if (depth_ == 0) return;
  const std::size_t blocks = std::size_t(depth_ + 1) * options.gets_per_task;
  void* memory = nullptr;
  const ferry_status status = ferry_buffer_alloc(blocks * kBlockBytes, &memory);
  if (status == FERRY_ERR_NO_MEMORY && !options.prefetch) return;  // They are only for speed.
  patient::require(status);
  for (std::size_t block = blocks; block-- > 0;) spare_.push_back(static_cast<double*>(memory) + block * kBlockLength);
}

bool Fetcher::is_any_far() const {
  for (int rank = 0; rank < ferry_size(); ++rank)
    if (ferry_is_far({arrays_.layout().input, rank, 0}) != 0) return true;
  return false;
}

std::span<double* const> Fetcher::operands_of(const Problem& problem, std::uint64_t task, std::uint64_t end) {
  empty(tray_of(std::exchange(current_, task)));
  Tray& tray = tray_of(task);
  for (int operand = 0; operand < options_.gets_per_task; ++operand) {
    if (tray.blocks[operand] != nullptr) continue;
    tray.blocks[operand] = usual_block(operand);
    tray.gets[operand] =
        patient::start_get({usual_block(operand), kBlockLength}, arrays_.input(problem.input_of(Task{task}, operand)));
  }
  if (task % kTasksPerClaim == 0) next_to_start_ = task + 1;
  for (; !spare_.empty() && next_to_start_ < std::min(task + XS(AHEAD, 15) + 1, end); ++next_to_start_)
    start_early(problem, next_to_start_);
  if (XS(WAITALL, 0) && task % 16 == 0) for (auto t = next_to_start_; t-- > task;) for (auto& get : tray_of(t).gets) patient::wait(get);
  for (ferry_request& get : tray.gets) patient::wait(get);
  return tray.blocks;
}

void Fetcher::start_early(const Problem& problem, std::uint64_t task) {
  Tray& tray = tray_of(task);
  for (int operand = 0; operand < options_.gets_per_task; ++operand) {
    const ferry_address from = arrays_.input(problem.input_of(Task{task}, operand));
    if (!options_.prefetch && ferry_is_far(from) == 0) continue;
    tray.blocks[operand] = spare_.back();
    spare_.pop_back();
    tray.gets[operand] = patient::start_get({tray.blocks[operand], kBlockLength}, from);
  }
}

void Fetcher::empty(Tray& tray) {
  for (int operand = 0; operand < options_.gets_per_task; ++operand) {
    double* const block = std::exchange(tray.blocks[operand], nullptr);
    if (block != nullptr && block != usual_block(operand)) spare_.push_back(block);
  }
}

}  // namespace halcyon
