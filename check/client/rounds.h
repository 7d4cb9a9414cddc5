// The main thread's work: everything collective.
#pragma once

#include <functional>

#include "firm.h"
#include "late_gets.h"
#include "load.h"
#include "phases.h"
#include "pools.h"
#include "saves.h"

namespace check {

class Rounds {
 public:
  Rounds(Memory& memory, const Options& options);

  void allocate();
  // Reduces, reseals, runs a phase and a pool, saves or restores, and allocates and frees. False once any rank has
  // wanted to stop.
  bool run_one(bool want_to_stop);
  // After the load has stopped: reads everything, and leaves the job.
  void finish();

 private:
  ferry_status collective(const char* name, const std::function<ferry_status(Json&)>& function);
  void disagree();
  void reseal();
  void rewrite_sealed(const Block& block, const Block& other);
  const Block& tile(std::uint64_t round, int i) const;
  void issue_late_gets(std::uint64_t rewritten_in);
  void use_scratch_segment();
  std::vector<int> own_group() const;
  void pass_vector();
  void use_group_segment();
  void check_arithmetic(ferry_address at);
  void read_all(const std::function<bool(int writer)>& wanted);

  Memory& memory_;
  const Options& options_;
  Worker worker_;
  Phases phases_;
  Pools pools_;
  Saves saves_;
  FirmSeals firm_seals_;
  LateGets late_gets_;
  std::int64_t index_ = 0;
  std::vector<int> failed_;
  bool sealed_ = false;
  std::uint64_t round_ = 0;
};

}  // namespace check
