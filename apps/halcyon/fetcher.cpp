#include "halcyon/fetcher.h"

#include <algorithm>
#include <stdexcept>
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
  // Taking memory is no part of the work. But ferry may not have timed the network yet.
  for (int rank = 0; rank < ferry_size() && depth_ > 0 && spare_.empty(); ++rank)
    if (starts_early({arrays.layout().input, rank, 0})) take_spares();
}

void Fetcher::Tray::start(int operand, double* block, ferry_address from) {
  if (blocks[operand] != nullptr) throw std::logic_error("a get would replace one that nobody has waited for");
  blocks[operand] = block;
  gets[operand] = patient::start_get({block, kBlockLength}, from);
}

bool Fetcher::starts_early(ferry_address from) const { return options_.prefetch || ferry_is_far(from) != 0; }

void Fetcher::take_spares() {
  const std::size_t blocks = std::size_t(depth_ + 1) * options_.gets_per_task;
  void* memory = nullptr;
  const ferry_status status = ferry_buffer_alloc(blocks * kBlockBytes, &memory);
  if (status == FERRY_ERR_NO_MEMORY && !options_.prefetch) {
    depth_ = 0;  // They are only for speed.
    return;
  }
  patient::require(status);
  for (std::size_t block = blocks; block-- > 0;) spare_.push_back(static_cast<double*>(memory) + block * kBlockLength);
}

void Fetcher::start(const Problem& problem, std::uint64_t task, std::uint64_t end) {
  empty(tray_of(std::exchange(current_, task)));
  Tray& tray = tray_of(task);
  for (int operand = 0; operand < options_.gets_per_task; ++operand)
    if (tray.blocks[operand] == nullptr)
      tray.start(operand, usual_block(operand), arrays_.input(problem.input_of(Task{task}, operand)));
  // The previous task of the claim has seen to all but the farthest. At a depth of 0 there is none.
  const std::uint64_t first_new = task + (task % kTasksPerClaim == 0 ? 1 : std::max(depth_, 1));
  for (std::uint64_t ahead = first_new; ahead < std::min(task + depth_ + 1, end); ++ahead) start_early(problem, ahead);
}

std::span<double* const> Fetcher::await_operands() {
  Tray& tray = tray_of(current_);
  for (ferry_request& get : tray.gets) patient::wait(get);
  return tray.blocks;
}

void Fetcher::start_early(const Problem& problem, std::uint64_t task) {
  Tray& tray = tray_of(task);
  for (int operand = 0; operand < options_.gets_per_task; ++operand) {
    const ferry_address from = arrays_.input(problem.input_of(Task{task}, operand));
    if (!starts_early(from)) continue;
    if (spare_.empty()) take_spares();
    if (spare_.empty()) return;
    tray.start(operand, spare_.back(), from);
    spare_.pop_back();
  }
}

void Fetcher::empty(Tray& tray) {
  for (int operand = 0; operand < options_.gets_per_task; ++operand) {
    double* const block = std::exchange(tray.blocks[operand], nullptr);
    if (block != nullptr && block != usual_block(operand)) spare_.push_back(block);
  }
}

}  // namespace halcyon
