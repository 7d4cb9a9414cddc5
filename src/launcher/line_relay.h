// Passes on what comes from many pipes, in whole lines with a label. A slow reader holds the writers up, and nothing
// else.
#pragma once

#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "base/sys/fd.h"
#include "base/time/clock.h"

namespace ferry {

class LineRelay {
 public:
  LineRelay();  // Throws std::system_error, as does add.

  void run();  // Until finish. Other threads make the other calls.

  Fd add(const std::string& label, int destination);  // Gives the end to write to.
  void finish();                                      // What has been written by then is still passed on.
  [[nodiscard]] bool has_finished_within(Duration limit) const;
  [[nodiscard]] int error() const { return error_; }  // The errno of a write that lost lines, or 0.
  [[nodiscard]] std::uint64_t writes() const { return writes_; }

 private:
  struct Source {
    Fd pipe;
    std::string label;
    int destination;
    std::string unended;
  };

  // These say whether there may be more to pass on.
  bool pass_on(Source& source);
  bool write_out(int destination, std::string_view text);

  void end_line(Source& source);
  void drop(Source& source);

  const Fd events_, finishing_;
  std::mutex mutex_;
  std::map<int, Source> sources_;  // By pipe. The mutex guards the map, and only run() uses what is in it.
  std::atomic<int> error_ = 0;
  std::atomic<std::uint64_t> writes_ = 0;
  std::promise<void> finished_;
  const std::future<void> end_ = finished_.get_future();
};

}  // namespace ferry
