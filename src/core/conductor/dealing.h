// Decides how many of its mirrors this node hands to others, so that its link does not set the job's pace.
//
// Replies and tasks go to fast links by themselves. Mirrors do not, and are a third of what a node takes in.
//
// Nothing is sent to measure a link. One at which the job's queues gather is full, so what it carries is its speed. And
// any other is at least as fast as what it has lately carried. So a node that lags far more than its partners, and yet
// carries less, is slower. On even links the fullest carries the most, and nothing moves. Some jobs make all carry the
// same. So links with a third of the lag are taken to have a little to spare, and what they carry next shows how much.
//
// Mirrors come back only when the link has carried far more than it could then, and without that lag.
// Either verdict must last for three leases, and until a usual link has carried twice the bytes of all its mirrors.
// A shorter spell would not pay for the copies, and no fill is that long. Each return doubles both.
// journal/dealing.md has the figures.
#pragma once

#include <map>

#include "core/conductor/speed_test.h"
#include "core/conductor_part.h"

namespace ferry {

class Dealing : ConductorPart {
 public:
  using ConductorPart::ConductorPart;

  wire::LinkLoad load_for(NodeId partner, Instant now) const;
  void on_partner_load(NodeId from, const wire::LinkLoad& load, Instant now) { partners_[from] = {load, now}; }
  void poll(Instant now);  // Many times in a lease.

  std::uint32_t lag_us() const { return own_.lag_us; }  // Of its logs.
  bool lags_far() const;                                // That is three times its partners'.

 private:
  struct Partner {
    wire::LinkLoad load;
    Instant heard_at;
  };
  // Rates are in bytes a second.
  struct Reading {
    std::uint64_t own_rate = 0, usual_rate = 0;
    bool is_full = false, others_have_room = false;
  };
  // Readings of which most speak for one change.
  struct Spell {
    int score = 0;
    std::uint64_t readings = 0, own_rates = 0, usual_rates = 0;

    void add(const Reading& reading, bool agrees);
  };

  void measure_link(Instant now);
  void measure_room();
  std::optional<Reading> compare() const;
  void judge(const Reading& reading);
  bool has_lasted(const Spell& spell) const;
  void propose(std::int32_t dealt, const Spell& spell);
  std::int32_t dealt() const { return view_.node(self_).dealt; }

  Traffic traffic_;
  wire::LinkLoad own_;
  std::uint32_t received_kib_s_ = 0, record_kib_s_ = 0;
  std::map<NodeId, Partner> partners_;
  std::uint64_t largest_copy_ = 0;
  Spell slower_, faster_;
  Reading verdict_;  // The mean of the spell that led to the last change.
  int returns_ = 0;
  bool has_ended_ = false;
};

}  // namespace ferry
