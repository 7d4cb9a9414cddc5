// What ferry_mpi.h compiles into a program, for one whose MPI is known only at run time.
#pragma once

#include <array>
#include <cstdint>

namespace ferry {

// A communicator is an int or a pointer, and either travels in one register.
struct MpiOfPython {
  int (*iprobe)(int source, int tag, std::uintptr_t comm, int* found, void* status);
  int (*finalized)(int* answer);
  int (*is_main)(int* answer);  // Null if every thread may call.
  std::uintptr_t world;
  int rank;

  void probe() const {
    constexpr int kUnlikelyTag = 32749;
    int has_ended = 0;
    int may_call = 1;
    finalized(&has_ended);
    if (has_ended == 0 && is_main != nullptr) is_main(&may_call);
    if (has_ended != 0 || may_call == 0) return;
    int found = 0;
    std::array<std::uint64_t, 16> status{};  // Larger than any MPI's.
    iprobe(rank, kUnlikelyTag, world, &found, status.data());
  }
};

}  // namespace ferry
