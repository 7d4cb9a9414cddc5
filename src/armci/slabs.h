// Programs on Global Arrays make and destroy thousands of temporaries. A segment for each would cost rounds among the
// agents, fresh pages from the kernel, and page faults in every process on the node. So arrays of up to 32 MiB a rank
// are blocks of a few larger segments, the slabs, which stay mapped and are used again.
//
// A block is at the same offset on every rank. All of these are collective over the world, with the same arguments on
// every rank, and so every rank has the same slabs and comes to the same decisions without a message.
#pragma once

#include <optional>

#include "armci/job.h"

namespace ferry::armci {

struct Block {
  ferry_segment segment;
  std::size_t offset, bytes;
};

// Agrees on how much the slabs may take. There are none before this.
void open_slabs();
void close_slabs();  // When ferry_finalize is about to free them.

// A block of zeros, or nothing if it is too large or there is no room. The ranks must have met, as for ferry_alloc.
std::optional<Block> take_block(std::size_t bytes);
// Every rank must have stopped using it. Each must have zeroed its own part by the time that they next meet.
void give_back_block(const Block& block);
// Returns whether there were any.
bool free_empty_slabs();

}  // namespace ferry::armci
