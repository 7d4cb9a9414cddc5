// A lane's side of a Horizon (memory/ops/horizon.h): which tickets the answer to each of its questions proves.
// Its owner numbers the questions, in rising order.
#pragma once

#include <vector>

#include "core/outbox.h"
#include "memory/ops/horizon.h"

namespace ferry {

class Prover {
 public:
  Prover(Horizon& horizon, Outbox& outbox) : horizon_(horizon), outbox_(outbox) {}

  bool has_new_tickets() const { return horizon_.asked != covered_; }
  bool is_waiting() const { return !questions_.empty(); }

  // Calls ask(), which gives the number of a question that had not been sent before the call.
  void cover_new_tickets(auto ask) {
    covered_ = horizon_.asked;
    if (questions_.size() == kMostQuestions) questions_.pop_back();  // Its tickets wait for the new one.
    questions_.push_back({ask(), covered_});
  }
  // It counts for all earlier questions too.
  void on_answer(std::uint64_t number) {
    const auto open = std::ranges::upper_bound(questions_, number, {}, &Question::number);
    if (open == questions_.begin()) return;
    prove(planted(Bug::answer_proves_later_tickets) ? horizon_.asked.load() : std::prev(open)->last_ticket);
    questions_.erase(questions_.begin(), open);
  }
  // For when there is nothing to ask: all tickets so far have lapsed, or nobody can have gone on without this node.
  void pass_all() {
    questions_.clear();
    prove(covered_ = horizon_.asked);
  }

 private:
  static constexpr std::size_t kMostQuestions = 256;
  struct Question {
    std::uint64_t number, last_ticket;
  };

  void prove(std::uint64_t ticket) {
    if (horizon_.prove(ticket)) outbox_.wake_sleepers(horizon_.rings);
  }

  Horizon& horizon_;
  Outbox& outbox_;
  std::uint64_t covered_ = 0;
  std::vector<Question> questions_;
};

}  // namespace ferry
