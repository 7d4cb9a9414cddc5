// A job that ends removes its log from the folder, which a launcher that has slept cannot tell from a loss. So whoever
// takes away the badge of a launcher that may wake leaves its name, in a note that outlives the job. If that launcher
// finds its name and no run, the job has ended. An etcd gets no such notes, since its history tells the same.
#pragma once

#include "store/meeting.h"

namespace ferry {

class Dismissals {  // The last few of one number.
 public:
  Dismissals(MeetingPlace& place, std::uint32_t machine);

  // These two throw std::runtime_error.
  [[nodiscard]] bool has(const std::string& launcher) const;
  void add(const std::string& launcher) const;
  void remove(const std::string& launcher) const;  // It does what it can.

 private:
  [[nodiscard]] std::string read() const;
  void write(const std::string& names) const;

  MeetingPlace& place_;
  const std::string note_;
  const bool is_folder_;
};

}  // namespace ferry
