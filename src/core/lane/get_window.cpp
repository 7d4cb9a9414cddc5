#include "core/lane/get_window.h"

#include <algorithm>

#include "base/debug/check.h"

namespace ferry {

GetWindow::GetWindow(std::uint32_t local_ranks, std::size_t least_bytes)
    : least_size_(least_bytes), size_(4 * least_bytes), askers_(local_ranks) {}

bool GetWindow::admits(std::uint32_t local_rank) const {
  const Asker& asker = askers_[local_rank];
  return asker.waiting.empty() && (has_room() || asker.bytes == 0);
}

void GetWindow::wait(const Ticket& ticket) {
  Asker& asker = askers_[ticket.local_rank];
  if (asker.waiting.empty()) turns_.push_back(ticket.local_rank);
  asker.waiting.push_back(ticket);
}

std::optional<GetWindow::Ticket> GetWindow::next() {
  const auto turn = std::ranges::find_if(turns_, [this](std::uint32_t local_rank) {
    const Asker& asker = askers_[local_rank];
    return has_room() || (asker.bytes == 0 && !asker.was_late);
  });
  if (turn == turns_.end()) return std::nullopt;
  Asker& asker = askers_[*turn];
  const Ticket ticket = asker.waiting.front();
  asker.waiting.pop_front();
  turns_.erase(turn);
  if (!asker.waiting.empty()) turns_.push_back(ticket.local_rank);
  return ticket;
}

void GetWindow::enter(std::uint32_t local_rank, std::size_t bytes) {
  askers_[local_rank].bytes += bytes;
  bytes_ += bytes;
}

void GetWindow::leave(std::uint32_t local_rank, std::size_t bytes) {
  FERRY_CHECK(askers_[local_rank].bytes >= bytes);
  askers_[local_rank].bytes -= bytes;
  bytes_ -= bytes;
}

void GetWindow::on_answer(std::uint32_t local_rank, std::size_t bytes, bool is_late) {
  askers_[local_rank].was_late = is_late;
  if (is_late) {
    is_doubling_ = false;
    size_ -= std::min(bytes / 2, size_ - least_size_);
  } else if (!turns_.empty()) {  // A window that holds nothing back has not shown that the links can take more.
    const std::size_t step = least_size_ / 4;
    size_ += is_doubling_ ? bytes : 1 + bytes * step / size_;
  }
}

}  // namespace ferry
