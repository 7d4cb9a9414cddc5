#pragma once

#include <ferry.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "halcyon/options.h"
#include "halcyon/problem.h"
#include "halcyon/survivors.h"

namespace halcyon {

std::uint64_t blocks_per_rank(const Options& options);  // Of a job that does not resume.

// The job's distributed memory. A rank's blocks outlive it, so every step here covers the blocks of failed ranks too,
// and is simply done again if a rank fails in the middle of it.
class Arrays {
 public:
  // These are collective.
  Arrays(const Options& options, std::optional<std::uint64_t> blocks);  // A job that resumes has as many as before.
  void fill_input(const std::function<void(Block, std::span<double>)>& fill);
  void save_input(const std::string& path) const;
  void seal_input();
  ferry_tasks begin_pool(std::int64_t claims);  // Of tasks that add to the output.
  void clear_output();
  std::int64_t count_wrong(const Problem& problem);  // All of them, if the check itself is in doubt.

  const Survivors& holders() const { return holders_; }
  std::uint64_t blocks() const { return blocks_; }
  ferry_address input(Block block) const { return address(input_, block); }
  ferry_address output(Block block) const { return address(output_, block); }
  ferry_address reported() const { return {words_, holders_.rank_at(0), 0}; }

 private:
  ferry_address address(ferry_segment segment, Block block) const;
  void for_my_blocks(const std::function<void(Block)>& visit) const;

  std::uint64_t blocks_per_rank_, blocks_;
  ferry_segment input_, output_, words_;
  Survivors holders_;  // Taken after the allocations: a rank that failed before they ended holds no blocks.
  std::span<double> scratch_;
};

}  // namespace halcyon
