// The mixed load, under the rank's own direct accesses. In place or in a copy, it must come to the same bits.
#include <atomic>
#include <cstring>
#include <thread>

#include "chatter.h"
#include "mixed.h"

namespace check {

bool MixedLoad::open(std::vector<Access>& accesses, Access access) {
  const ferry_status status = recorded("mixed", describe("begin", access.patch), [&] {
    return ferry_access_begin(address_of(access.patch), access.patch.bytes, access.writes ? FERRY_WRITE : FERRY_READ,
                              &access.pointer);
  });
  if (!done(status)) return false;
  accesses.push_back(access);
  look(access);
  return true;
}

void MixedLoad::look(const Access& access) {
  const Call call("mixed", describe("look", access.patch));
  std::vector<std::size_t> wrong;
  for (std::size_t i = 0; i < access.patch.bytes; ++i)
    if (static_cast<const std::byte*>(access.pointer)[i] != own_row(access.patch, 0)[i])
      wrong.push_back(address_of(access.patch).offset + i);
  call.returned(FERRY_OK, {{"wrong", wrong}});
}

void MixedLoad::store(Worker& worker, const Access& access, std::size_t word) {
  const Word value = worker.below(SIZE_MAX) & ~0x0080'0000'0080'0000;
  std::memcpy(static_cast<Word*>(access.pointer) + word, &value, sizeof value);
  std::memcpy(own_row(access.patch, 0) + word * sizeof value, &value, sizeof value);
}

void MixedLoad::nest(Worker& worker) {
  sit_out_quiet();
  constexpr std::size_t kWords = kStripBytes / sizeof(Word);
  const Patch strip{worker.one_in(2) ? ferry_rank() : worker.any_rank(), worker.below(strips_), 0, kStripBytes};
  std::vector<Access> accesses;
  bool going = open(accesses, {strip, true});
  under_access = true;
  for (std::size_t left = 2 + worker.below(6); going && left > 0; --left) {
    const Patch word{strip.target, strip.strip, sizeof(Word) * worker.below(kWords), sizeof(Word)};
    const Access through = accesses[worker.below(accesses.size())];
    if (through.writes && worker.one_in(2)) store(worker, through, word.at / sizeof(Word));
    worker.nap(500);  // For faults to strike meanwhile.

    // Each of these is a call on the bytes just stored, after which every write access shows them.
    if (accesses.size() < 3 && worker.one_in(3))
      going = open(accesses, {strip, !worker.one_in(3)});
    else if (worker.one_in(3))
      going = done(compare(strip));
    else
      going = done(worker.one_in(2) ? atomic(worker, word) : any_write(worker, word)) && done(compare(strip));
    for (const Access& access : accesses)
      if (going && access.writes) look(access);
  }

  // Each stores into a word of its own, and none may cover up what another has stored.
  for (std::size_t i = 0; going && i < accesses.size(); ++i)
    if (accesses[i].writes) store(worker, accesses[i], i);
  while (!accesses.empty()) {
    const auto next = accesses.begin() + worker.below(accesses.size());
    const auto end = [&] { return ferry_access_end(next->pointer); };
    while (recorded("mixed", describe("end", strip), end) == FERRY_ERR_UNREACHABLE) continue;
    accesses.erase(next);
  }
  under_access = false;
  compare(strip);
}

void MixedLoad::race(Worker& worker) {
  sit_out_quiet();
  constexpr std::size_t kWords = kStripBytes / sizeof(Word);
  const Patch strip{worker.one_in(4) ? ferry_rank() : worker.any_rank(), worker.below(strips_), 0, kStripBytes};
  const std::size_t stored = worker.below(kWords), written = (stored + 1 + worker.below(kWords - 1)) % kWords;
  std::atomic writing = true;
  std::thread writer([&, seed = worker.below(SIZE_MAX)] {
    Worker other(seed);
    const Patch word{strip.target, strip.strip, sizeof(Word) * written, sizeof(Word)};
    for (int left = 4; left > 0 && done(add_or_atomic(other, word)); --left) other.nap(100);
    writing = false;
  });
  // Nothing looks at the strip meanwhile, since the private copy may be behind or ahead of it.
  do {
    Access access{strip, true};
    const auto begin = [&] { return ferry_access_begin(address_of(strip), strip.bytes, FERRY_WRITE, &access.pointer); };
    if (!done(recorded("mixed", describe("begin", strip), begin))) break;
    store(worker, access, stored);
    const auto end = [&] { return ferry_access_end(access.pointer); };
    while (recorded("mixed", describe("end", strip), end) == FERRY_ERR_UNREACHABLE) continue;
    worker.nap(100);
  } while (writing);
  writer.join();
  compare(strip);
}

}  // namespace check
