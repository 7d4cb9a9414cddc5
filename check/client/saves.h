// Saves. Each rank writes the next version to one part of a segment, which is then saved. A later round restores it.
// The record says what every part held after each save, and after each restoring.
#pragma once

#include "phases.h"

namespace check {

class Saves {
 public:
  Saves(std::filesystem::path folder, Collective collective)
      : folder_(std::move(folder)), collective_(std::move(collective)) {}
  void save();
  void restore();

 private:
  void look_at(ferry_segment segment, const char* op) const;

  const std::filesystem::path folder_;
  Collective collective_;
  ferry_segment segment_{};
  Version version_ = 0;
  bool saved_ = false;
};

}  // namespace check
