// The calls of one thread that found no room, or no input, during its task, and that it may have passed over.
//
// A task that looks may carry on rightly after either: it asks for less, or computes the input again. So none of this
// counts if it has asked ferry_last_error about the error before it goes on to add, as the bindings do. Otherwise:
//  - FERRY_ERR_NO_MEMORY may pass, so the run is spoilt, as by a timeout (lapses.h). Or it may not, so later runs can
//    make up for it by trying again at once. Only a task that is refused in two runs is taken on trust like that.
//  - FERRY_ERR_LOST never passes. The run goes on, and the pool no longer vouches for its sums.
#pragma once

#include <optional>
#include <utility>

#include "lib/status.h"

namespace ferry {

class Oversights {
 public:
  // The calling thread's. Those from outside a task are forgotten when the next run begins.
  static Oversights& mine() { return mine_; }

  void begin_run(bool trusts_retries) { *this = {}, trusts_retries_ = trusts_retries; }

  // Makes the whole of a call, which is known by its __func__. A try again has the same `name` and `buffer`, and may
  // ask for less. An access has no buffer, so any call that begins at its address can take its place.
  template <class Call>
  [[gnu::always_inline]] Status watch(const char* name, const ferry_address& at, const void* buffer, Call call) {
    if (refused_) [[unlikely]]
      moved_on_ |= !std::exchange(refused_, {})->is_repeated_by({name, at, buffer}) || !trusts_retries_;
    const Status status = call();
    if (status == FERRY_ERR_NO_MEMORY) [[unlikely]]
      refused_ = {name, at, buffer};
    return status;
  }
  // Passes on the status of a read.
  Status note_read(Status status) {
    if (status == FERRY_ERR_LOST) [[unlikely]]
      lost_ = true;
    return status;
  }
  // The thread has asked about its last error.
  void excuse(Status status) {
    if (status == FERRY_ERR_LOST) lost_ = false;
    if (status == FERRY_ERR_NO_MEMORY) refused_.reset(), moved_on_ = false;
  }

  // To be asked whenever the thread goes on to add, or to end its run. The first stays true once it is.
  bool lacks_room() { return lacks_room_ = lacks_room_ || moved_on_ || refused_; }
  bool lacks_input() const { return lost_; }

 private:
  struct Try {
    const char* name;
    ferry_address at;
    const void* buffer;
    bool is_repeated_by(const Try& next) const {
      const bool is_there =
          next.at.segment.id == at.segment.id && next.at.rank == at.rank && next.at.offset == at.offset;
      return is_there && (buffer == nullptr || (next.name == name && next.buffer == buffer));
    }
  };

  std::optional<Try> refused_;  // The latest call.
  bool moved_on_ = false;       // From an earlier one that was refused.
  bool lost_ = false, lacks_room_ = false, trusts_retries_ = false;

  [[gnu::tls_model("initial-exec")]] static constinit thread_local Oversights mine_;
};

}  // namespace ferry
