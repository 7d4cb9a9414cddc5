// Decides whether this node holds up the others and should give up its roles, and later whether to take them back.
//
//               others wait for it, and it is far slower or lossy         three times fast enough
//    at work ─────────────────────────────────────────────────────► shed ─────────────────────────► at work
//
// Nothing happens at work unless other nodes have waited for this one for four leases (laggard.h). A test lasts
// for less than one, so no test is ever the grounds for another.
//
// The job's traffic may prove the node slow by then. It cannot if the node has set everybody's pace from the start, or
// has a hot shard. Then one inquiry measures what this link can carry, and what those of three other nodes can, its
// references. The same test serves a node that has shed its load, which cannot look healthy by being idle.
//
// Tests stop the job, and a link that carries a third of what is usual cannot be shed. So nodes pass on what inquiries
// have found usual, and one whose own traffic reaches a third of the best holds none. That may have been measured at a
// bad time, so it is checked, ever more rarely.
//
// A node whose lanes are busy tests badly on any link, and that does not count against it.
// Nor does a test count during which the agent was ailing: without descriptors, say, its probes go nowhere.
//
// Lost packets count if they go on, only here, and while the link is far from full.
#pragma once

#include <set>

#include "core/conductor/laggard.h"
#include "core/liveness/watchdog.h"

namespace ferry {

class Shedding : ConductorPart {
 public:
  Shedding(const ConductorPart& part, const Heap& heap, Watchdog& watchdog, const Dealing& dealing)
      : ConductorPart(part), heap_(heap), watchdog_(watchdog), laggard_(part, heap, dealing) {}

  wire::LinkSigns signs_for(NodeId partner, Instant now) const;
  void on_pong(NodeId from, const wire::Pong& pong, Instant now);

  void on_ask_speed(NodeId from, Instant now);
  void on_speed(NodeId from, const wire::Speed& speed);
  void poll(Instant now);  // Many times in a lease.

 private:
  struct Inquiry {
    Instant began;
    std::uint64_t job_rate;                   // What the job moved through this link just before.
    std::optional<std::uint64_t> lossy_rate;  // The same, over the time for which it kept losing packets.
    std::set<NodeId> awaited;
    std::vector<wire::Speed> references;
    bool has_asked = false;
  };

  void tell_result(Instant now);
  void take_readings(Instant now);
  bool may_shed(Instant now) const;
  bool has_grounds(Instant now) const;
  void begin_inquiry(Instant now);
  void ask_references();
  void begin_test(Instant now);
  void end_inquiry(Instant now);
  void judge_at_work(const Inquiry& inquiry, Instant now);
  void judge_while_shed(const Inquiry& inquiry, Instant now);
  void shed(bool for_losses, Instant now);
  void pass_over(Instant now);
  void rest(Instant now);
  void forget_verdicts();
  bool shares_its_link() const;
  bool others_can_take_over(const Inquiry& inquiry) const;
  bool is_shed() const { return (view_.node(self_).vacancies & raw(Vacancy::slow)) != 0; }
  bool is_lossy() const { return memory_.header().link.lossy; }
  bool keeps_losing_packets() const;
  void propose(EventKind kind) { outbox_.propose({.kind = kind, .subject = self_, .status = raw(Vacancy::slow)}); }

  const Heap& heap_;
  Watchdog& watchdog_;
  Laggard laggard_;

  // Read four times in a lease.
  Traffic traffic_;
  // The present spell of packet loss.
  struct {
    std::uint64_t sum_of_rates = 0, readings = 0;  // Of the job's own traffic, so without speed tests.
    bool judged = false;
  } losses_;
  std::uint64_t job_rate_ = 0;
  bool is_busy_ = false;

  SpeedTest test_{memory_.header()};
  std::set<NodeId> listeners_;  // Those whose reference it is.

  std::optional<Inquiry> inquiry_;
  Instant next_inquiry_, shed_again_at_;
  int rest_in_leases_ = 1;               // Doubles with each inquiry that changes nothing.
  std::uint32_t verdicts_in_a_row_ = 0;  // That speak for a return.
  int inquiries_in_vain_ = 0;            // In a row. They gave no verdict.
  std::uint32_t bad_results_ = 0;        // While shed, since the last rest.
  int times_shed_ = 0;                   // Each doubles the least time for which this node stays so.
  bool shed_for_losses_ = true;          // The last time. A restarted agent cannot know, and assumes so.
  std::uint64_t usual_rate_ = 0;         // Of the last references.
  std::uint64_t best_usual_rate_ = 0;    // Of any inquiry in the job, and until when that spares this node its own.
  Instant usual_until_;
  std::vector<std::uint64_t> reference_rates_;  // From all tests of those verdicts.
};

}  // namespace ferry
