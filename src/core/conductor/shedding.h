// Decides whether this node holds up the others and should give up its roles, and later whether to take them back.
//
//           it alone lags or loses packets     lossy, or far too slow    three times fast enough
//    at work ────────────────────────► inquiry ──────────────► shed ───────────────────────────► at work
//
// Those signs are only grounds for suspicion. In a job that goes as fast as it can, all queues gather at the slowest
// link, however little slower that is. Nor does traffic tell anything, since that link sets everybody's pace. So an
// inquiry measures what this link can carry, and what those of three other nodes can, its references. The same test
// serves a node that has shed its load, which cannot look healthy by being idle.
//
// Tests stop the job, and a link that carries a third of what is usual cannot be shed. So nodes pass on what inquiries
// have found usual, and one whose own traffic reaches a third of the best holds none. That may have been measured at a
// bad time, so it is checked, ever more rarely.
//
// One test is a noisy sample. So four must be far below the median of all that the references measured meanwhile. A
// better one among them clears the link only if it lifts their mean above that limit, since what TCP held back during
// one test can all arrive during the next.
//
// A node whose lanes are busy, as when they take gigabytes from the kernel, lags and tests badly on any link. Neither
// counts against it, and its partners do not suspect their links meanwhile.
// Nor does a test count during which the agent was ailing: without descriptors, say, its probes go nowhere.
//
// A node that has no writes of its own to mirror goes by what its primaries say of its lag. And references are told the
// result of the node that asked them, so one that did far worse begins an inquiry of its own.
//
// Lost packets count if they go on, only here, and while the link is far from full.
//
// The signs travel in the pongs that partners exchange anyway, and an inquiry involves a fixed number of nodes.
#pragma once

#include <map>
#include <set>

#include "core/conductor/speed_test.h"
#include "core/liveness/watchdog.h"

namespace ferry {

class Shedding : ConductorPart {
 public:
  Shedding(const ConductorPart& part, const Heap& heap, Watchdog& watchdog)
      : ConductorPart(part), heap_(heap), watchdog_(watchdog) {}

  wire::LinkSigns signs_for(NodeId partner, Instant now) const;
  void on_partner_signs(NodeId from, wire::LinkSigns signs, Instant now);

  void on_ask_speed(NodeId from, Instant now);
  void on_speed(NodeId from, const wire::Speed& speed);
  void on_far_behind(Instant now);  // As Laggard finds, which needs no inquiry.
  void poll(Instant now);  // Many times in a lease.

 private:
  struct Partner {
    wire::LinkSigns signs;
    Instant heard_at;
  };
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
  Duration lag(Instant now) const;
  std::optional<Duration> lag_toward(NodeId mirror, Instant now) const;
  Duration lag_but_for(NodeId partner, Instant now) const;
  bool is_suspect(Instant now) const;
  bool was_outdone(Instant now) const;
  bool can_be_compared(NodeId node, const Partner& partner, Instant now) const;
  bool is_any_busy(Instant now) const;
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
  bool is_far_slower(std::uint64_t rate) const;
  bool shares_its_link() const;
  std::uint64_t count_takers() const;
  bool others_can_take_over(const Inquiry& inquiry) const;
  bool is_shed() const { return (view_.node(self_).vacancies & raw(Vacancy::slow)) != 0; }
  bool is_in_series() const { return !own_rates_.empty(); }  // Of tests that may end in shedding.
  bool is_lossy() const { return memory_.header().link.lossy; }
  bool keeps_losing_packets() const;
  void propose(EventKind kind) { outbox_.propose({.kind = kind, .subject = self_, .status = raw(Vacancy::slow)}); }

  const Heap& heap_;
  Watchdog& watchdog_;

  // Read four times in a lease.
  Traffic traffic_;
  // The present spell of packet loss.
  struct {
    std::uint64_t sum_of_rates = 0, readings = 0;  // Of the job's own traffic, so without speed tests.
    bool judged = false;
  } losses_;
  std::uint64_t job_rate_ = 0;
  std::uint64_t lag_samples_ = 0, lag_total_ns_ = 0;
  Duration lag_{};
  Instant logged_at_;  // When its logs last had traffic.
  bool is_busy_ = false;
  std::map<NodeId, Partner> partners_;
  int suspicion_ = 0;

  SpeedTest test_{memory_.header()};
  std::set<NodeId> listeners_;  // Those who will be told its result: it is their reference, or they are its.
  struct {
    std::uint64_t rate = 0;
    Instant heard_at;
  } asker_;  // The last that told its own.

  std::optional<Inquiry> inquiry_;
  Instant next_inquiry_, shed_again_at_;
  int rest_in_leases_ = 1;               // Doubles with each inquiry that changes nothing.
  std::uint32_t verdicts_in_a_row_ = 0;  // That speak for a change.
  int inquiries_in_vain_ = 0;            // In a row. They gave no verdict.
  std::uint32_t bad_results_ = 0;        // While shed, since the last rest.
  int times_shed_ = 0;                   // Each doubles the least time for which this node stays so.
  bool shed_for_losses_ = true;          // The last time. A restarted agent cannot know, and assumes so.
  std::uint64_t usual_rate_ = 0;         // Of the last references.
  std::uint64_t best_usual_rate_ = 0;    // Of any inquiry in the job, and until when that spares this node its own.
  Instant usual_until_;
  std::vector<std::uint64_t> own_rates_, reference_rates_;  // From all tests since the first bad one.
};

}  // namespace ferry
