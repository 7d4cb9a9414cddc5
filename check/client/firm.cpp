#include "firm.h"

namespace check {
namespace {

constexpr std::size_t kWords = 4096, kBytes = kWords * sizeof(Word);
constexpr int kSides = 2;

// Each rank writes one cell in its own part, and one in its opposite's.
struct Cell {
  const FirmSegment& firm;
  int writer, side;

  int target() const { return side == 0 ? writer : opposite(writer); }
  ferry_address address() const { return {firm.handle, target(), side * kBytes}; }
  std::uint64_t key() const { return mix(mix(firm.handle.id) + writer * kSides + side); }
  bool exists() const {
    std::size_t bytes = 0;
    ferry_segment_size(firm.handle, target(), &bytes);
    return bytes > 0;
  }
  Json describe() const {
    return {{"segment", "firm"}, {"firm", firm.handle.id}, {"round", firm.round},
            {"writer", writer},  {"side", side},           {"target", target()}};
  }
};

void read(Worker& worker, const FirmSegment& firm) {
  const Cell cell{firm, worker.any_rank(), static_cast<int>(worker.below(kSides))};
  if (firm.handle.id == 0 || !cell.exists()) return;
  std::vector<Word> words(worker.one_in(2) ? kWords : 1, -1);
  const Call call("firm_read", cell.describe());
  const ferry_status status = ferry_get(words.data(), cell.address(), words.size() * sizeof(Word), nullptr);
  Seen seen;
  for (std::size_t i = 0; i < words.size(); ++i) seen.add(cell.key(), i, words[i]);
  const Json results{{"oldest", seen.oldest},
                     {"newest", seen.newest},
                     {"invalid", seen.invalid},
                     {"words", words.size()},
                     {"total", seen.total}};
  call.returned(status, done(status) ? results : Json::object());
}

}  // namespace

void read_firmly_sealed(Worker& worker, const FirmSegment& firm) {
  const std::lock_guard lock(firm.changing);
  read(worker, firm);
}

ferry_status FirmSeals::change(const char* name, ferry_status (*call)(ferry_segment)) {
  return collective_(name, [&](Json& results) {
    results = {{"firm", firm_.handle.id}, {"round", firm_.round}};
    return call(firm_.handle);
  });
}

void FirmSeals::write(int side, bool is_sealed) {
  const Cell cell{firm_, ferry_rank(), side};
  if (!cell.exists()) return;
  std::vector<Word> words(kWords);
  for (std::size_t i = 0; i < kWords; ++i) words[i] = word_at(cell.key(), firm_.round + is_sealed, i);
  Json arguments = cell.describe();
  if (is_sealed) arguments["expect"] = "STATE";
  recorded("firm_write", arguments, [&] { return ferry_put(cell.address(), words.data(), kBytes, nullptr); });
}

// Sealing again must not make the seal forget a failure. One that cannot end must still be whole.
void FirmSeals::end_seal() {
  if (const std::uint64_t choice = mix(firm_.round) % 4; choice < 2)
    change("firm_again", choice == 0 ? ferry_seal : ferry_seal_firmly);
  if (change("firm_unseal", ferry_unseal) != FERRY_ERR_STATE) return;
  write(0, true);
  for (int i = 0; i < 4; ++i) read(worker_, firm_);
  collective_("free", [&](Json&) { return ferry_free(firm_.handle); });
  firm_.handle = {};
}

void FirmSeals::run_one() {
  const std::lock_guard lock(firm_.changing);
  if (firm_.handle.id != 0) end_seal();
  ++firm_.round;
  if (firm_.handle.id == 0)
    collective_("alloc", [&](Json&) { return ferry_alloc(kSides * kBytes, nullptr, &firm_.handle); });
  if (firm_.handle.id == 0) return;
  for (int side = 0; side < kSides; ++side) write(side, false);
  if (firm_.round % 4 == 0) change("firm_prelude", ferry_seal);
  change("firm_seal", ferry_seal_firmly);
  for (int i = 0; i < 2; ++i) read(worker_, firm_);
}

}  // namespace check
