// The load: threads that each do one kind of thing, so that one that waits for a node does not idle the others.
#pragma once

#include <thread>

#include "worker.h"

namespace check {

struct Options {
  std::filesystem::path records;
  std::filesystem::path saves;
  std::uint64_t seed = 1;
  double seconds = 60;
  std::size_t pace_us = 10'000;
  std::size_t keep_ms = 15'000;
  std::size_t expose_bytes = 0;
  std::size_t bulk_mib = 0;
  bool unmirrored = true;
  bool unmirrored_input = false;
  bool long_accesses = false;
  bool nested_accesses = false;
  bool blocks = false;
  bool guesses = false;
  bool watched_pools = false;
  bool monotonic = false;
};

// The threads stop when they are destroyed.
std::vector<std::jthread> start_load(const Memory& memory, const Options& options);

// Sees an atomic through its timeouts. `issue` takes a request, or null to block.
using IssueAtomic = std::function<ferry_status(Word* old, ferry_request* request)>;
ferry_status complete(Worker& worker, const char* op, Json arguments, const IssueAtomic& issue);

// Steps of the load.
void use_counter(Worker& worker, const Segment& segment);
void read_counter(const Segment& segment, int target);
void use_swap(Worker& worker, const Segment& segment, Word& serial);
void use_mutex(Worker& worker, const Segment& segment);
void try_mutex(Worker& worker, const Segment& segment);
void prove_mutexes_free(Worker& worker, const Segment& segment);
void keep_mutex(Worker& worker, const Segment& segment, std::chrono::milliseconds keep, std::stop_token stop);

}  // namespace check
