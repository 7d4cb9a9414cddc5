// Lets a slow node run fewer ranks. Sixteen tasks that share one slow link each take sixteen times as long, and the
// whole job waits for the last of them. They also crowd out what others need from that node.
//
// The pool's counter says what is usual: between two claims of a thread it advances by about the number of threads in
// the job, unless that thread is slower than the others. A claim is *slow* if the counter has run far further, and the
// thread has spent most of the time in long waits for transfers. So a task that computes is never slow, however long.
// After a few slow claims in a row, the node keeps only so many ranks at work as would be nearly as quick as the rest.
// Each claim that is about as quick as theirs lets one more work, and one that has long computed lets all.
//
// No task can be left undone by this. A rank that rests holds no task, and claims again afterwards, before it attends
// a meeting. It rests only while others of its node are at work, and only for as long as those go on claiming.
// journal/resting.md has the figures.
#pragma once

#include "lib/node/attachment.h"

namespace ferry {

class Resting {
 public:
  // What a thread keeps from one claim to the next.
  struct Lap {
    Instant began = kNever;
    std::uint64_t task = 0;
    std::uint32_t at_work = 0;  // Ranks of the node.
    bool was_slow = false;      // The claim before.
  };

  explicit Resting(const Attachment& attachment);  // For each pool. The node begins with all its ranks.
  Resting(const Resting&) = delete;
  ~Resting() { shift_.is_open = false; }

  // The thread has claimed that task. This rank has so many `threads` at work, and every other is taken to have as
  // many.
  void on_claim(Lap& lap, std::uint64_t task, std::size_t threads);
  void on_last_claim() { shift_.has_run_out = true; }  // It brought no task.
  void set_at_work(bool is_at_work);                   // Whether any thread of this rank is.

  bool is_due();  // Whether this rank should do without a claim for now.

 private:
  void judge(Lap& lap, Duration took, Duration waited, double times_usual);
  std::uint32_t local_ranks() const { return attachment_.memory().shape().local_ranks; }

  const Attachment& attachment_;
  Shift& shift_;
};

}  // namespace ferry
