// A machine whose ranks have gone stays until the log shows the end of the job. That may never come: the log may be
// out of reach, or wait for machines without power. So it looks for ranks that could still need it.
#pragma once

#include <future>
#include <optional>
#include <vector>

#include "core/view/view.h"
#include "launcher/launcher.h"

namespace ferry {

class RankSearch {
 public:
  explicit RankSearch(const Plan& plan) : plan_(plan) {}

  // Asked again and again while this machine has no ranks. Once none has been seen anywhere for FERRY_GIVE_UP, each
  // further look gives the nodes that are silent, and so may have some. Those get at least FERRY_EXPEL.
  std::optional<std::vector<NodeId>> look(const View& view, bool may_refusals_be_forged);
  void start_over() { vain_looks_ = 0, look_at_.reset(); }

 private:
  using Finding = std::optional<std::vector<NodeId>>;  // Nothing if it has found a rank.

  const Plan& plan_;
  std::future<Finding> look_;
  std::optional<Instant> look_at_;
  int vain_looks_ = 0;  // They are counted, and not time, so that a launcher that was paused gives nothing up.
};

}  // namespace ferry
