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
#include "halcyon/timeline.h"

namespace halcyon {

std::uint64_t blocks_per_rank(const Options& options);  // Of a job that does not resume.

// The job's distributed memory. A rank's blocks outlive it, so every step here covers the blocks of failed ranks too,
// and is simply done again if a rank fails in the middle of it.
class Arrays {
 public:
  struct Layout {
    std::uint64_t blocks_per_rank = 0, blocks = 0;
    ferry_segment input{}, output{}, words{};
    Survivors holders;  // Taken after the allocations: a rank that failed before they ended holds no blocks.
  };

  Arrays(Layout layout, Timeline& timeline);  // A newcomer's.
  // These are collective.
  // A job that resumes has as many blocks as before.
  Arrays(const Options& options, std::optional<std::uint64_t> blocks, Timeline& timeline);
  void fill_input(const std::function<void(Block, std::span<double>)>& fill);
  void save_input(const std::string& path) const;
  void seal_input();
  ferry_tasks begin_pool(std::int64_t claims);  // Of tasks that add to the output.
  void clear_output();

  const Layout& layout() const { return layout_; }
  const Survivors& holders() const { return layout_.holders; }
  std::uint64_t blocks() const { return layout_.blocks; }
  std::uint64_t blocks_of(int rank) const;
  Block block_of(int rank, std::uint64_t index) const;
  // Deals out that rank's blocks from `first` on, and visits the indexes of those that fall to the caller.
  void for_my_share(int rank, std::uint64_t first, const Survivors& among,
                    const std::function<void(std::uint64_t)>& visit) const;
  ferry_address input(Block block) const { return address(layout_.input, block); }
  ferry_address output(Block block) const { return address(layout_.output, block); }
  ferry_address reported() const { return {layout_.words, layout_.holders.rank_at(0), 0}; }

 private:
  ferry_address address(ferry_segment segment, Block block) const;
  bool finish_and_meet();

  Timeline& timeline_;
  Layout layout_;
  std::span<double> scratch_;
};

}  // namespace halcyon
