#include "halcyon/entry_point.h"

#include <array>
#include <cstring>
#include <vector>

#include "common/patient.h"

namespace halcyon {
namespace {

namespace patient = apps::patient;

std::chrono::nanoseconds time_of_day() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace

std::optional<EntryPoint> EntryPoint::catch_up() {
  const ferry_saved* saved = nullptr;
  patient::require(ferry_declare_inputs(nullptr, 0));  // It computes its input.
  patient::require(ferry_catch_up(nullptr, &saved));
  if (saved == nullptr) return std::nullopt;

  EntryPoint entry;
  std::memcpy(&entry.head_, saved->state, sizeof(Head));
  std::vector<int> ranks((saved->state_bytes - sizeof(Head)) / sizeof(int));
  std::ranges::copy_n(static_cast<const std::byte*>(saved->state) + sizeof(Head), std::ssize(ranks) * int{sizeof(int)},
                      std::as_writable_bytes(std::span(ranks)).begin());
  const auto middle = ranks.begin() + static_cast<std::ptrdiff_t>(entry.head_.without_blocks);
  entry.saved_holders_ = Survivors({middle, ranks.end()});
  Arrays::Layout& layout = entry.layout_;
  layout.holders = Survivors({ranks.begin(), middle});
  layout.blocks = entry.head_.blocks;
  layout.blocks_per_rank = entry.head_.blocks_per_rank;
  for (int index = 0; ferry_segment * segment : {&layout.input, &layout.output, &layout.words})
    patient::require(ferry_saved_restore(saved, index++, segment));
  ferry_saved_close(saved);
  return entry;
}

EntryPoint::EntryPoint(const Standing& standing, Arrays::Layout layout, Survivors saved_holders)
    : layout_(std::move(layout)), saved_holders_(std::move(saved_holders)) {
  std::array<std::int64_t, 5> times{standing.working, standing.clearing, standing.folding, standing.iterating,
                                    time_of_day().count()};
  patient::allreduce(times, FERRY_MAX);
  const auto [working, clearing, folding, iterating, now] = times;
  head_ = {{standing.first_iteration, standing.iteration, standing.tasks_done, standing.redone, working, clearing,
            folding, iterating},
           now,
           layout_.blocks,
           layout_.blocks_per_rank,
           layout_.holders.failed().size()};
}

std::chrono::nanoseconds EntryPoint::age() const {
  return std::max(time_of_day() - std::chrono::nanoseconds(head_.made_at), {});
}

// No work is under way, so ranks that have failed leave none.
void EntryPoint::admit() const {
  std::vector<std::byte> state;
  for (const auto part : {std::as_bytes(std::span(&head_, 1)), std::as_bytes(std::span(layout_.holders.failed())),
                          std::as_bytes(std::span(saved_holders_.failed()))})
    state.insert(state.end(), part.begin(), part.end());
  const std::array segments{layout_.input, layout_.output, layout_.words};
  patient::collective([&] { return ferry_admit(segments.data(), segments.size(), state.data(), state.size()); });
}

}  // namespace halcyon
