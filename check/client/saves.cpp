#include "saves.h"

namespace check {
namespace {

std::size_t words_of(int rank) { return rank == 1 ? 150'001 : 9000 + 101 * rank; }

std::size_t bytes_of(ferry_segment segment, int rank) {
  std::size_t bytes = 0;
  ferry_segment_size(segment, rank, &bytes);
  return bytes;
}

}  // namespace

void Saves::look_at(ferry_segment segment, const char* op) const {
  for (int target = 0; target < ferry_size(); ++target) {
    std::vector<Word> words(bytes_of(segment, target) / sizeof(Word));
    for (ferry_status status = FERRY_ERR_TIMEOUT; timed_out(status);) {
      const Call call(op, {{"segment", "saved"}, {"save", version_}, {"target", target}});
      status = FERRY_OK;
      if (!words.empty()) status = ferry_get(words.data(), {segment, target, 0}, words.size() * sizeof(Word), nullptr);
      Seen seen;
      for (std::size_t i = 0; i < words.size(); ++i) seen.add(mix(target), i, words[i]);
      call.returned(status, {{"holds", {words.size(), seen.oldest, seen.newest, seen.invalid, seen.total}}});
    }
  }
}

void Saves::save() {
  if (segment_.id == 0)
    collective_("alloc", [&](Json&) { return ferry_alloc(words_of(ferry_rank()) * sizeof(Word), nullptr, &segment_); });
  if (segment_.id == 0) return;
  ++version_;
  const int target = opposite(ferry_rank());
  std::vector<Word> words(bytes_of(segment_, target) / sizeof(Word));
  for (std::size_t i = 0; i < words.size(); ++i) words[i] = word_at(mix(target), version_, i);
  if (!words.empty())
    recorded("save_put", {{"segment", "saved"}, {"save", version_}, {"target", target}}, [&] {
      return ferry_put({segment_, target, 0}, words.data(), words.size() * sizeof(Word), nullptr);
    });
  const ferry_status status = collective_("save", [&](Json& results) {
    results["save"] = version_;
    return ferry_save(segment_, folder_.c_str());
  });
  saved_ = saved_ || done(status);
  look_at(segment_, "saved_part");
}

void Saves::restore() {
  if (!saved_) return;
  ferry_segment restored{};
  collective_("restore", [&](Json& results) {
    const ferry_status status = ferry_restore(folder_.c_str(), &restored);
    results["id"] = restored.id;
    return status;
  });
  if (restored.id == 0) return;
  look_at(restored, "restored_part");
  collective_("free", [&](Json&) { return ferry_free(restored); });
}

}  // namespace check
