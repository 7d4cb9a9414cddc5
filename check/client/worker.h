// One thread's way to write and read cells. Each transfer takes a random form (contiguous, strided or vector; blocking
// or not), and buffers are overwritten as soon as ferry.h says that they are free.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "blocks.h"

namespace check {

class Worker {
 public:
  explicit Worker(std::uint64_t seed) : random_(seed) {}
  Worker(const Worker&) = delete;
  ~Worker();

  // Moves this rank's cell to its next version. Only one Worker ever writes a given cell.
  ferry_status write(const Block& block, int target, bool sealed = false);
  ferry_status read(const Range& range);
  // Loads this rank's cell directly, and perhaps stores its next version, lingering before it ends the access.
  void access(
      const Block& block, int target, ferry_access mode, const std::function<void()>& linger = [] {});
  // The same in a copy that owns its bytes, on a sum. It adds the next version, unless there is a conflict.
  void own(const Block& block, int target, ferry_access mode);

  std::size_t below(std::size_t limit) { return random_() % limit; }
  bool one_in(std::size_t n) { return below(n) == 0; }
  int any_rank() { return static_cast<int>(below(ferry_size())); }
  void nap(std::size_t mean_us);

 private:
  ferry_status transfer(const Range& range, bool writing, std::span<Word> words, ferry_request* request);
  void retire_given_up();
  ferry_status read_into(const Range& range, std::span<Word> words);
  ferry_status read_into_reachable(const Range& range);

  std::mt19937_64 random_;
  std::map<std::pair<const Block*, int>, Version> versions_;
  std::span<Word> reachable_;               // From ferry_buffer_alloc. Between gets it holds only poison.
  std::deque<std::vector<Word>> given_up_;  // Buffers of gets that timed out. Nothing may land in them any more.
};

}  // namespace check
