// Saves. Each rank writes the next version to one part of each segment, and they are then saved. A later round restores
// them. The record says what every part held after each save, and after each restoring.
#pragma once

#include "phases.h"

namespace check {

class Saves {
 public:
  // With `several`, a save has two segments, and its number as its state.
  Saves(std::filesystem::path folder, bool several, Collective collective)
      : folder_(std::move(folder)), collective_(std::move(collective)), segments_(several ? 2 : 1) {}
  void save();
  void restore();

 private:
  void put_next_version(int index) const;
  void restore_one(int index, const std::function<ferry_status(ferry_segment*)>& function);
  void look_at(ferry_segment segment, int index, const char* op) const;
  void read_from_disk(int index, int target) const;
  Json describe(int index, int target) const;

  const std::filesystem::path folder_;
  Collective collective_;
  std::vector<ferry_segment> segments_;
  const ferry_saved* open_ = nullptr;  // It is kept until the next save has replaced it.
  Version version_ = 0;
  bool saved_ = false, refuses_ = false;
};

}  // namespace check
