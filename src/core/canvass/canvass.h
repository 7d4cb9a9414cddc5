// The store orders events, and the machines remember them. A store may be restored to an older state, and a launcher
// cannot see that it lacks what the launcher has never read. So it asks the others (model/canvass.pml).
//
// 1. After an absence, ask. Nothing is appended, confirmed or shown to the agents until every other machine has said
//    how much of the log it knows, or has been silent for a lease, and the store has delivered the most that was named.
//    Once most have answered, one that was silent the last time too has only a quarter of a lease.
//    But the silent may have gone on without this machine. So after a lease of absence, in which its shards can be
//    taken over, half of the machines must answer. After a long one, in which it can be expelled, more than half must.
//    If all of those were absent too, the silent must be one machine or one zone, which cannot have had both
//    copies of a write. An absence counts only since all last said that they knew no more, so in a small job the
//    launchers keep asking each other during an outage. Nor does it count if the store proves that it has lost nothing.
// 2. After a loss, wait. More than half of the machines must answer, however long that takes. The longest log is put
//    back.
// 3. Logs that differ never both go on. A launcher that has not acted on its own version withdraws: it takes back its
//    claim to the rest, and leaves. If both have acted, whoever finds that ends the job, for those who sleep too.
// 4. Who would not be asked, tells. A launcher that has come since the start is unknown to one that has slept. So while
//    the store confirms nothing to it, it introduces itself in each round to all who may lack its arrival, until they
//    nod. Whoever asks also listens for a quarter of a lease, however soon the answers come.
// 5. An empty store proves no end. It is a loss like any other, but after a long absence all machines must answer,
//    since any one could have finished the job. The run has ended if its log says so, or if it could have, and half of
//    the launchers have exited while none is merely silent. That does not go for a store that has lost more than the
//    end of a run removes. Nor can an operator know what the silent did: with the store gone, those who are given up
//    still count for the majority, and as silent.
// 6. Lateness causes no more notes. In a large job a launcher asks only a few while the store seeks a proof that it has
//    lost nothing. Without one it has deputies ask for it (circle.h), so that an absence of all costs a few notes for
//    each. Questions are repeated the more rarely the more are unanswered (question_pace.h), and nobody passes for
//    silent while answers keep coming.
// 7. A goal does not move. That another has just read more in the store holds up only a launcher that is in doubt
//    itself, and the verdict for which that other was asked.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "core/canvass/circle.h"
#include "core/canvass/introductions.h"
#include "core/canvass/question_pace.h"
#include "core/canvass/run_fate.h"
#include "core/view/log_digest.h"
#include "core/view/view.h"

namespace ferry {

class Canvass {
 public:
  struct Claim {  // To know the log up to some place.
    std::uint64_t length = 0;
    LogDigest digest{};
    std::uint64_t acted_length = 0;  // The part that it cannot take back.
    LogDigest acted_digest{};
    Claim acted() const { return {acted_length, acted_digest, acted_length, acted_digest}; }
  };
  // It may be lost, late or repeated. A request asks its receiver to ask everybody, and to give its verdict once it
  // knows as much as any of them. It declines if too few answer.
  struct Note {
    enum class Kind : std::uint32_t { question, answer, request, verdict, introduction, nod, withdrawal, decline };
    Kind kind{};
    std::uint32_t machine = 0;  // The sender's.
    Endpoint from, to;
    std::uint64_t round = 0;  // The asker's. In an introduction, Introductions::arrival.
    Claim claim;
    std::uint32_t was_present = 0;  // Unless 0, the sender has had the store within a lease.
    std::uint32_t is_in_store = 0;  // Unless 0, it has found all of its log there within a lease, if after an absence.
  };
  struct Terms {
    std::vector<std::uint32_t> node_of;
    std::uint32_t nodes_per_machine = 1, machine = 0;
    Endpoint endpoint;
    Duration lease{};
    std::uint64_t first_round = 0;  // Far from that of any earlier launcher.
    bool rejoins = false;
    bool survives = true;  // Whether the job goes on after an expulsion.
  };
  struct Effects {
    std::vector<Note> notes;
    std::vector<Event> events;  // For the agents.
    Instant next_poll = kNever;
  };

  explicit Canvass(const Terms& terms);

  // The store has just answered, for the first time in so long. This comes before the events that it gave.
  // Duration::max() stands for a break of no known length.
  void on_contact(Duration absence);
  // In place of that: its connection has broken, and it will try to prove that it has lost nothing.
  void on_break(Duration absence);
  void on_proof();     // It has lost nothing in any absence since this last could act.
  void on_no_proof();  // One may yet come, but is not worth waiting for.
  void on_events(std::span<const Event> events);
  // Whether the store lacks events that it has delivered, or has others in their place.
  void on_comparison(bool has_lost);
  // In place of that: the store has nothing of the run. If it `was_emptied`, the end of the run is not why.
  void on_removal(bool was_emptied = false);
  void on_confirmation(Instant now) { confirmed_at_ = now; }  // The store has all of this log, and no more.
  void on_note(const Note& note);
  void on_refusal(const Note& sent);  // Nobody listens there, so nobody need wait.
  void give_up(NodeId node);          // On the operator's word.
  Effects poll(Instant now);          // After each of those.

  // Whether to append and confirm, or after a loss to put the log back.
  bool may_act() const;
  RunFate fate() const;                        // After a removal.
  bool wants_confirmation(Instant now) const;  // Without one it would soon begin to introduce itself.
  // The store has vanished, and the silent may have gone on without this machine. Giving them up does not help.
  bool is_beyond_knowing() const;
  bool withholds_events() const { return !withheld_.empty(); }
  bool has_forked() const { return has_forked_; }  // Another machine of the job knows another history.
  bool has_withdrawn() const;                      // It has told the others, and should leave.
  std::vector<std::uint32_t> awaited() const;      // The machines that know more, or else that have not answered.

 private:
  using Claims = std::map<std::uint32_t, Claim>;  // By machine. Invariant: each is longer than this log.
  struct Peer {
    Endpoint endpoint;
    std::uint64_t asked = 0, requested = 0, answered = 0, refused = 0;  // The latest rounds.
    bool is_silent = false;    // It has left unanswered what most have answered, and has said nothing since.
    bool was_present = false;  // By its last answer.
  };
  struct Inquiry {
    std::uint64_t round;  // Only answers to this round or a later one count.
    Duration left;
    Duration left_after_listening;
    Duration left_for_the_silent = {};  // When only so much is left, those who were silent before have had their time.
    Duration left_after_word = {};      // At least, in a large job.
    Note request{};                     // If it is for another.
    Claims ahead{};                     // Then also what the answers have named.
  };

  void doubt(bool may_be_proved = false);
  void turn_to(Circle::Kind kind);
  void widen_circle(const std::vector<std::uint32_t>& members);
  std::vector<std::uint32_t> asked_in_person(const std::vector<std::uint32_t>& members) const;
  void begin_round(Instant now, const std::vector<std::uint32_t>& members);
  bool serve(const Inquiry& inquiry, const std::vector<std::uint32_t>& members, Instant now);  // Whether it is over.
  void allow_for_queue(const Peer& heard);
  void on_answer(const Note& note);
  std::uint64_t wanted_for_others() const;  // The round.
  Inquiry begin(Duration time, const Note& request) const;
  void mark_the_silent(const Inquiry& inquiry, const std::vector<std::uint32_t>& members);
  bool knows_enough_for(const Inquiry& inquiry) const;
  void compare(const Claim& claim);
  void hear(std::uint32_t machine, const Claim& claim, Claims& ahead);
  void for_all_claims(const std::function<void(Claims&)>& change);
  Instant introduce(Instant now);   // Returns when to do so next.
  Instant keep_vigil(Instant now);  // Likewise.
  Instant withdraw(Instant now);    // Likewise.
  bool can_miss_no_write(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const;
  bool was_present(Instant now) const {
    return std::max<Duration>(absence_, now - confirmed_at_) < view_.rules().lease;
  }
  bool may_be_overtaken() const;  // It has copies, and has been away for long enough for others to take them over.
  std::uint64_t acted_length() const { return may_hold_copies_ ? length() - withheld_.size() : 0; }
  void ask(const std::vector<std::uint32_t>& members);
  bool is_complete(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const;
  bool has_majority(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const;
  std::size_t answers_to(const Inquiry& inquiry, const std::vector<std::uint32_t>& members) const;
  bool has_enough_answers(const Inquiry& own, const std::vector<std::uint32_t>& members) const;
  bool shows_end(const Inquiry& own, const std::vector<std::uint32_t>& members) const;
  void conclude(const Inquiry& own, const std::vector<std::uint32_t>& members);
  bool was_long_absent() const { return absence_ >= view_.rules().expel / 2; }  // Its silence may have begun earlier.
  bool has_log_ended() const { return is_aborted_ || view_.over(); }
  void send(Note::Kind kind, Endpoint to, std::uint64_t round, std::uint64_t length);
  enum class GivenUp { count, are_left_out };
  std::vector<std::uint32_t> members(GivenUp given_up = GivenUp::are_left_out) const;
  bool is_member(std::uint32_t machine, GivenUp given_up = GivenUp::are_left_out) const;
  bool is_self(std::uint32_t machine) const { return peers_[machine].endpoint == terms_.endpoint; }
  bool is_asked() const { return is_self(terms_.machine) && is_member(terms_.machine); }  // By all who have this log.
  Duration spacing() const;                                                               // Of rounds.
  bool differs(const Claim& claim) const { return claim.length <= length() && digests_[claim.length] != claim.digest; }
  std::uint64_t length() const { return digests_.size() - 1; }

  const Terms terms_;
  View view_;
  std::vector<LogDigest> digests_{LogDigest{}};  // Of the first so many events.
  std::vector<Event> withheld_;
  std::vector<Peer> peers_;     // By machine.
  std::vector<bool> given_up_;  // By node.
  Claims ahead_;                // That hold this launcher up.
  std::optional<Inquiry> own_;
  Circle circle_{Circle::Kind::all, terms_.lease};  // These four are of that inquiry.
  std::uint64_t doubted_round_ = 0;                 // Requests of this round or a later one count.
  bool may_be_proved_ = false, is_proved_ = false;
  std::map<std::uint32_t, Inquiry> for_others_;
  std::uint64_t round_;
  Instant round_began_, next_round_;
  QuestionPace pace_{spacing(), terms_.lease, peers_.size()};
  Introductions introductions_;
  Instant confirmed_at_, introduced_at_, in_store_at_;
  bool is_found_in_store_ = false;  // Since the last poll.
  Duration absence_{};              // The longest since it last could act.
  struct Vigil {
    std::uint64_t round = 0;
    Instant began;
  } vigil_;
  std::optional<Instant> all_heard_at_;       // No other machine knew more then.
  std::optional<std::uint32_t> withdrawals_;  // How often it has told the others that it withdraws.
  Instant next_withdrawal_;
  std::vector<Endpoint> withdrawn_;  // Other launchers.
  bool may_hold_copies_ = !terms_.rejoins, was_emptied_ = false;
  bool has_lost_ = false, has_forked_ = false;
  bool is_removed_ = false, is_aborted_ = false, have_others_ended_ = false;
  std::vector<Note> notes_;
};

}  // namespace ferry
