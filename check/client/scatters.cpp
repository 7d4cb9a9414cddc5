// The part of MixedLoad that names many targets in one call, and that makes many small accumulates in a row.
#include <cmath>
#include <cstring>
#include <limits>

#include "chatter.h"
#include "mixed.h"

namespace check {
namespace {

template <class T>
void combine_as(ferry_reduction reduction, std::byte* to, const std::byte* from) {
  T kept, term;
  std::memcpy(&kept, to, sizeof kept);
  std::memcpy(&term, from, sizeof term);
  const bool is_less = term == kept ? std::signbit(term) : term < kept;
  if (reduction != FERRY_SUM) {
    if (std::isnan(term) || (!std::isnan(kept) && is_less == (reduction == FERRY_MIN))) kept = term;
  } else if constexpr (std::is_integral_v<T>) {
    __builtin_add_overflow(kept, term, &kept);
  } else {
    kept += term;
  }
  if (std::isnan(kept)) kept = std::numeric_limits<T>::quiet_NaN();
  std::memcpy(to, &kept, sizeof kept);
}

// By ferry_type.
constexpr std::array kCombine{combine_as<std::int32_t>, combine_as<std::int64_t>, combine_as<float>,
                              combine_as<double>};

}  // namespace

// Elements in this rank's strips. Many repeat.
struct MixedLoad::Elements {
  Elements(MixedLoad& load, Worker& worker, bool on_one_target) : type(ferry_type(worker.below(kCombine.size()))) {
    Patch element{worker.any_rank()};
    for (std::size_t left = 1 + worker.below(200); left > 0; --left) {
      if (!on_one_target && worker.one_in(2)) element.target = worker.any_rank();
      if (worker.one_in(2))
        element.strip = worker.below(load.strips_), element.at = size * worker.below(kStripBytes / size);
      ranks.push_back(element.target), offsets.push_back(load.address_of(element).offset);
      own.push_back(load.own_row(element, 0));
      for (std::size_t byte = 0; byte < size; ++byte) values.push_back(std::byte(worker.below(256)));
    }
    addresses = {load.segment_.handle, ranks.data(), offsets.data(), ranks.size()};
  }

  const ferry_type type;
  const std::size_t size = type == FERRY_INT32 || type == FERRY_FLOAT ? 4 : 8;
  std::vector<int> ranks;
  std::vector<std::size_t> offsets;
  std::vector<std::byte*> own;
  std::vector<std::byte> values;
  ferry_addresses addresses{};
};

void MixedLoad::scatter(Worker& worker) {
  sit_out_quiet();
  const bool one_by_one = worker.one_in(3), puts = !one_by_one && worker.one_in(4);
  const auto reduction = ferry_reduction(worker.one_in(2) ? 0 : worker.below(3));
  Elements some(*this, worker, one_by_one);
  const std::size_t count = some.ranks.size(), size = some.size;
  Json arguments{{"segment", segment_.name}, {"elements", count}, {"type", some.type}, {"reduction", reduction}};
  arguments["verb"] = one_by_one ? "combine each" : puts ? "scatter" : "scatter_combine";
  std::size_t accepted = 0;
  const ferry_status status = recorded("mixed", arguments, [&] {
    ferry_status last = FERRY_OK;
    // The series ends with a call that has had to wait, so that it has the deadline of one.
    for (const std::int64_t end = now_ns() + 10'000'000; one_by_one && last == FERRY_OK && accepted < count;) {
      const ferry_address to{segment_.handle, some.ranks[accepted], some.offsets[accepted]};
      last = ferry_combine(to, &some.values[accepted * size], size, some.type, reduction, nullptr);
      accepted += refused(last) ? 0 : 1;
      if (now_ns() > end) break;
    }
    if (one_by_one) return last;
    last = puts ? ferry_scatter(some.addresses, some.values.data(), size)
                : ferry_scatter_combine(some.addresses, some.values.data(), some.type, reduction);
    accepted = refused(last) || last == FERRY_ERR_LOST ? 0 : count;
    return last;
  });
  for (std::size_t i = 0; i < accepted; ++i) {
    const std::byte* const value = &some.values[i * size];
    puts ? void(std::memcpy(some.own[i], value, size)) : kCombine[some.type](reduction, some.own[i], value);
  }
  if (!done(status) || worker.one_in(2)) return;

  arguments["verb"] = "gather";
  for (std::size_t at = 0; at < count * size; ++at) some.values[at] = ~some.own[at / size][at % size];
  const std::vector<std::byte> poison = some.values;
  const Call call("mixed", arguments);
  const ferry_status got = ferry_gather(some.values.data(), some.addresses, size);
  if (!done(got) && some.values != poison) note("late_reply");
  std::vector<std::pair<int, std::size_t>> wrong;
  for (std::size_t i = 0; i < count && done(got); ++i)
    if (std::memcmp(some.own[i], &some.values[i * size], size) != 0) wrong.emplace_back(some.ranks[i], some.offsets[i]);
  call.returned(got, {{"wrong", wrong}});
}

}  // namespace check
