// Programs on Global Arrays make and destroy thousands of temporaries. A segment for each would cost rounds among the
// agents, fresh pages from the kernel, and page faults in every process on the node. So arrays of up to 32 MiB a rank
// are blocks of a few larger segments, the slabs, which stay mapped and are used again.
//
// Each set of ranks has slabs of its own, and a block is at the same offset on all of them. These calls are collective,
// with the same arguments on every member, which thus finds the same block without a message.
#pragma once

#include <memory>

#include "armci/job.h"

namespace ferry::armci {

class Slabs;

struct Block {
  ferry_segment segment;
  std::size_t offset, bytes;  // A block of no bytes is a whole segment.
  std::shared_ptr<Slabs> slabs;
};

// Agrees on how much the slabs may take. There are none before this.
void open_slabs();
void close_slabs();  // When ferry_finalize is about to free them.

// Zeros, for an array whose largest part is known, of which `bytes` are the caller's.
// Ends the job if there is no room.
Block take_block(const ARMCI_Group& group, std::size_t bytes, std::size_t largest);
// Every rank must have stopped using it. Each must have zeroed its own part by the time that they next meet.
void give_back_block(const ARMCI_Group& group, const Block& block);
// Collective over the world. Returns whether there were any.
bool free_empty_slabs();

}  // namespace ferry::armci
