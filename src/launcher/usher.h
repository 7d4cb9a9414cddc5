// The shell around a launcher's Approach and Muster, in a job that may grow. All throw std::runtime_error with a
// message for the user, until the launcher has its place.
#pragma once

#include <future>

#include "core/arrival/approach.h"
#include "core/arrival/muster.h"
#include "core/view/view.h"
#include "launcher/launcher.h"
#include "launcher/lookout.h"

namespace ferry {

class Usher final : public Gathering {
 public:
  Usher(const Plan& plan, const MeetingTerms& terms);
  ~Usher() override;
  Usher(const Usher&) = delete;
  Usher& operator=(const Usher&) = delete;

  struct Way {
    std::uint32_t machine;
    std::string name;
    std::string run;  // To join. Empty if the launcher gathers with others.
  };
  Way find_way();  // Waits for a number. Called again whenever the launcher starts over.

  Attendance attendance(const std::string& run) override;
  void before_decision(const MeetingPlace::Call& call) override;
  void on_decision(const MeetingPlace::Call& call) override;

  // Called again and again once the launcher has its place. It never waits. Returns the machines without which the job
  // should start. A launcher that `is_idle` lets another have its number.
  std::set<std::uint32_t> tend(const View& view, bool is_idle);
  void on_end_of_job();
  // The job has ended without this launcher. The last events, if they are on their way, have had the time to come.
  [[nodiscard]] bool is_left_behind() const { return badge_.left_behind_at() < Clock::now() - kTimeToShowUp; }
  void give_up_place() { badge_.take_off(); }

 private:
  [[nodiscard]] std::unique_ptr<MeetingPlace> open_place(Duration patience) const;
  Endpoint beacon_endpoint();
  void look(const std::string& attended);
  std::optional<Way> take_number();
  std::string awaited();
  [[nodiscard]] bool is_time_to_look(Duration least) const;
  Look sweep(const Muster& muster, const std::set<std::uint32_t>& released);

  const Plan& plan_;
  const MeetingTerms terms_;
  const bool only_joins_;
  StartWait wait_{terms_};
  Lookout lookout_;  // The sweep's, while there is one.
  Badge badge_;
  Approach approach_;
  Approach::Step step_;
  std::string failure_;  // Of the last look, if any.
  Instant looked_at_;
  std::size_t holders_ = 0;

  std::optional<Muster> muster_;
  std::set<std::uint32_t> swept_;  // The numbers that the last sweep took for released.
  bool is_first_alive_ = false, has_job_ended_ = false;
  std::future<Look> sweep_;  // The place may hang.
};

}  // namespace ferry
