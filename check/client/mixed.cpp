#include "mixed.h"

#include <cmath>
#include <cstring>
#include <limits>

#include "chatter.h"
#include "load.h"

namespace check {
namespace {

template <class T>
void add_as(std::byte* to, const std::byte* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(T)) {
    T sum, term;
    std::memcpy(&sum, to + at, sizeof sum);
    std::memcpy(&term, from + at, sizeof term);
    sum += term;
    if (std::isnan(sum)) sum = std::numeric_limits<T>::quiet_NaN();  // Every sum that is no number has these bits.
    std::memcpy(to + at, &sum, sizeof sum);
  }
}

using Type = MixedLoad::Type;
constexpr Type kTypes[] = {{FERRY_INT32, 4, 4, add_as<std::uint32_t>}, {FERRY_INT64, 8, 8, add_as<std::uint64_t>},
                           {FERRY_FLOAT, 4, 4, add_as<float>},         {FERRY_DOUBLE, 8, 8, add_as<double>},
                           {FERRY_COMPLEX_FLOAT, 8, 4, add_as<float>}, {FERRY_COMPLEX_DOUBLE, 16, 8, add_as<double>}};

// Carries and borrows cross from one half of a word to the other.
Word any_integer(Worker& worker) { return worker.one_in(3) ? Word(worker.below(3)) - 1 : worker.below(SIZE_MAX); }

// Neither as a double nor as two floats is it a NaN, which would hide all that was added before it.
Word any_finite(Worker& worker) { return worker.below(SIZE_MAX) & ~0x0080'0000'0080'0000; }

}  // namespace

MixedLoad::MixedLoad(const Segment& segment)
    : segment_(segment),
      strips_(segment.bytes / kStripBytes / ferry_size()),
      copies_(ferry_size(), std::vector<std::byte>(strips_ * kStripBytes)) {}

ferry_address MixedLoad::address_of(const Patch& patch) const {
  return {segment_.handle, patch.target, (patch.strip * ferry_size() + ferry_rank()) * kStripBytes + patch.at};
}

ferry_shape MixedLoad::shape_of(const Patch& patch) const {
  return {2, {patch.bytes, patch.rows}, {0, patch.bytes}, {0, patch.step * ferry_size() * kStripBytes}};
}

std::byte* MixedLoad::own_row(const Patch& patch, std::size_t row) {
  return &copies_[patch.target][(patch.strip + row * patch.step) * kStripBytes + patch.at];
}

Json MixedLoad::describe(const char* verb, const Patch& patch) const {
  return {{"segment", segment_.name},           {"target", patch.target}, {"verb", verb},
          {"offset", address_of(patch).offset}, {"bytes", patch.bytes},   {"rows", patch.rows}};
}

MixedLoad::Patch MixedLoad::any_patch(Worker& worker, Patch patch, std::size_t size, std::size_t alignment) const {
  patch.at = std::min(patch.at + worker.below(8), kStripBytes - size) / alignment * alignment;
  const std::size_t room = (kStripBytes - patch.at) / size;
  patch.bytes = size * (1 + worker.below(worker.one_in(4) ? room : std::min<std::size_t>(room, 2)));
  if (!worker.one_in(4)) return patch;
  patch.step = 1 + worker.below(worker.one_in(2) ? 2 : 20);
  patch.rows = 1 + (worker.below((strips_ - 1 - patch.strip) / patch.step + 1) >> worker.below(6));
  return patch;
}

ferry_status MixedLoad::any_write(Worker& worker, const Patch& near) {
  if (worker.one_in(6)) return write(worker, any_patch(worker, near, 1, 1), nullptr);
  const Type& type = kTypes[worker.below(worker.one_in(2) ? 2 : std::size(kTypes))];
  const Patch patch = any_patch(worker, near, type.size, type.alignment);
  return patch.rows == 1 && worker.one_in(8) ? fill(worker, patch, type) : write(worker, patch, &type);
}

ferry_status MixedLoad::fill(Worker& worker, const Patch& patch, const Type& type) {
  const Word element[] = {any_integer(worker), any_integer(worker)};
  const ferry_status status = recorded("mixed", describe("fill", patch), [&] {
    return ferry_fill(address_of(patch), patch.bytes, type.type, element, nullptr);
  });
  for (std::size_t at = 0; at < patch.bytes && !refused(status); at += type.size)
    std::memcpy(own_row(patch, 0) + at, element, type.size);
  return status;
}

ferry_status MixedLoad::write(Worker& worker, const Patch& patch, const Type* adds) {
  std::vector<Word> data(patch.rows * patch.bytes / sizeof(Word) + 1);
  for (Word& word : data) word = !adds || adds->type <= FERRY_INT64 ? any_integer(worker) : any_finite(worker);

  const ferry_address to = address_of(patch);
  const ferry_shape shape = shape_of(patch);
  std::vector<ferry_piece> pieces;
  if (worker.one_in(4))
    for (std::size_t row = 0; row < patch.rows; ++row)
      pieces.push_back(
          {reinterpret_cast<char*>(data.data()) + row * patch.bytes, row * shape.remote_stride[1], patch.bytes});
  const ferry_status status = recorded("mixed", describe(adds ? "accumulate" : "put", patch), [&] {
    if (!pieces.empty() && adds)
      return ferry_accumulate_vector(to, pieces.data(), patch.rows, adds->type, nullptr, nullptr);
    if (!pieces.empty()) return ferry_put_vector(to, pieces.data(), patch.rows, nullptr);
    if (patch.rows > 1 && adds) return ferry_accumulate_strided(to, data.data(), &shape, adds->type, nullptr, nullptr);
    if (patch.rows > 1) return ferry_put_strided(to, data.data(), &shape, nullptr);
    if (adds) return ferry_accumulate(to, data.data(), patch.bytes, adds->type, nullptr, nullptr);
    return ferry_put(to, data.data(), patch.bytes, nullptr);
  });
  for (std::size_t row = 0; row < patch.rows && !refused(status); ++row) {
    const std::byte* const from = &std::as_bytes(std::span(data))[row * patch.bytes];
    adds ? adds->add(own_row(patch, row), from, patch.bytes)
         : void(std::memcpy(own_row(patch, row), from, patch.bytes));
  }
  return status;
}

ferry_status MixedLoad::atomic(Worker& worker, const Patch& near) {
  const Type& type = kTypes[worker.below(2)];
  const Patch patch{near.target, near.strip, near.at + worker.below(8) / type.size * type.size, type.size};
  const ferry_address at = address_of(patch);
  std::byte* const own = own_row(patch, 0);
  const auto narrowed = [&](Word word) { return type.size == 4 ? std::int32_t(word) : word; };
  Word was = 0;
  std::memcpy(&was, own, type.size);
  was = narrowed(was);

  enum { fetch_add, swap, compare_swap };
  const std::size_t verb = worker.below(3);
  const Word value = narrowed(any_integer(worker)), expected = worker.one_in(2) ? was : was ^ 1;
  Json arguments = describe(std::array{"fetch_add", "swap", "compare_swap"}[verb], patch);
  arguments["should_be"] = was;
  const ferry_status status = complete(worker, "mixed", arguments, [&](Word* old, ferry_request* request) {
    if (verb == fetch_add) return ferry_fetch_add(at, type.type, value, old, request);
    if (verb == swap) return ferry_swap(at, type.type, value, old, request);
    return ferry_compare_swap(at, type.type, expected, value, old, request);
  });
  if (refused(status) || (verb == compare_swap && expected != was)) return status;
  if (verb == fetch_add)
    type.add(own, reinterpret_cast<const std::byte*>(&value), type.size);
  else
    std::memcpy(own, &value, type.size);
  return status;
}

ferry_status MixedLoad::add_or_atomic(Worker& worker, const Patch& word) {
  return worker.one_in(3) ? atomic(worker, word) : write(worker, word, &kTypes[1]);
}

ferry_status MixedLoad::compare(const Patch& patch) {
  std::vector<std::byte> found(patch.rows * patch.bytes);
  const ferry_shape shape = shape_of(patch);
  const Call call("mixed", describe("get", patch));
  const ferry_status status = ferry_get_strided(found.data(), address_of(patch), &shape, nullptr);
  std::vector<std::size_t> wrong;  // The offsets of the first few.
  for (std::size_t i = 0; i < found.size() && done(status) && wrong.size() < 16; ++i)
    if (const std::size_t row = i / patch.bytes, column = i % patch.bytes; found[i] != own_row(patch, row)[column])
      wrong.push_back(address_of(patch).offset + row * shape.remote_stride[1] + column);
  return call.returned(status, {{"wrong", wrong}});
}

void MixedLoad::burst(Worker& worker) {
  sit_out_quiet();
  const Patch word{worker.any_rank(), worker.below(strips_), 8 * worker.below(kStripBytes / 8), 8};
  for (std::size_t left = 2 + worker.below(7); left > 0; --left) {
    const ferry_status status = worker.one_in(8)   ? compare(any_patch(worker, word, 1, 1))
                                : worker.one_in(2) ? atomic(worker, word)
                                                   : any_write(worker, word);
    if (!done(status)) return;
  }
  if (worker.one_in(4)) compare(all_of(word.target));
  // An old or empty copy is then wrong in nearly every word, and yet nothing that is wrong already is covered up.
  if (worker.one_in(4)) write(worker, all_of(worker.any_rank()), &kTypes[1]);
}

void MixedLoad::compare_all() {
  for (int target = 0; target < ferry_size(); ++target)
    while (timed_out(compare(all_of(target)))) continue;
}

}  // namespace check
