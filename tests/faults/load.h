// A load that can be checked exactly, whatever happened to the job meanwhile. In each round, a rank
//
//  - claims a number from the counter on rank 0, and notes the claim on the board;
//  - accumulates three contributions, each with a random 64-bit identity, so that a lost one and a doubled one cannot
//    cancel (trap 11);
//  - puts the round's number, reads it back, and checks that its neighbour's is no older than the board says;
//  - fences, and counts the round on the board.
#pragma once

#include "faults/job.h"

namespace ferry::test {

class Load {
 public:
  // Starts the loop on every rank, and returns when all are under way.
  explicit Load(Job& job, ferry_alloc_options options = {});

  void start();
  void stop();
  // Every word must hold each fenced contribution once. Those of a dead rank's last round may be there or not.
  void audit();

  ferry_segment segment() const { return segment_; }

 private:
  Job& job_;
  const ferry_segment segment_;
};

}  // namespace ferry::test
