// Every verb, type, width and shape, on the same words.
//
// Each rank's part of one more segment is cut into strips, which belong to the ranks in turn. One thread works on its
// own rank's strips, and does the same to a private copy. So it knows every bit that a get or an atomic must give.
#pragma once

#include "worker.h"

namespace check {

class MixedLoad {
 public:
  static constexpr std::size_t kStripBytes = 104;  // Many lie across the border of two pages.
  struct Type {
    ferry_type type;
    std::size_t size, alignment;
    void (*add)(std::byte* to, const std::byte* from, std::size_t bytes);
  };

  explicit MixedLoad(const Segment& segment);
  // A few operations on one target, in and around one word, and now and then a look at all that it has there.
  void burst(Worker& worker);
  // Opens one strip two or three times, and meanwhile stores into it and makes the same operations on it.
  void nest(Worker& worker);
  // Keeps opening one strip and storing into one of its words, while another thread writes to a second.
  void race(Worker& worker);
  // A scatter over many targets, or many small accumulates to one, and perhaps a gather of the same elements.
  void scatter(Worker& worker);
  void compare_all();

 private:
  struct Elements;
  // `rows` times the same bytes of a strip, in every `step`th strip from `strip` on.
  struct Patch {
    int target;
    std::size_t strip, at, bytes, rows = 1, step = 1;
  };

  struct Access {
    Patch patch;
    bool writes;
    void* pointer = nullptr;
  };

  Patch all_of(int target) const { return {target, 0, 0, kStripBytes, strips_}; }
  Patch any_patch(Worker& worker, Patch near, std::size_t size, std::size_t alignment) const;
  ferry_address address_of(const Patch& patch) const;
  ferry_shape shape_of(const Patch& patch) const;
  std::byte* own_row(const Patch& patch, std::size_t row);
  Json describe(const char* verb, const Patch& patch) const;
  ferry_status any_write(Worker& worker, const Patch& near);
  ferry_status write(Worker& worker, const Patch& patch, const Type* adds);  // A put, if it adds nothing.
  ferry_status fill(Worker& worker, const Patch& patch, const Type& type);
  ferry_status atomic(Worker& worker, const Patch& near);
  ferry_status add_or_atomic(Worker& worker, const Patch& word);  // It touches only that word.
  ferry_status compare(const Patch& patch);
  bool open(std::vector<Access>& accesses, Access access);
  void look(const Access& access);
  void store(Worker& worker, const Access& access, std::size_t word);

  const Segment& segment_;
  const std::size_t strips_;                    // Of each rank, in each part.
  std::vector<std::vector<std::byte>> copies_;  // By target: this rank's strips, end to end.
};

}  // namespace check
