#include "saves.h"

namespace check {
namespace {

std::size_t words_of(int index, int rank) { return rank == 1 + index ? 150'001 : 9000 + 101 * rank; }

std::uint64_t key_of(int index, int target) { return mix(target + (index << 24)); }

std::size_t bytes_of(ferry_segment segment, int rank) {
  std::size_t bytes = 0;
  ferry_segment_size(segment, rank, &bytes);
  return bytes;
}

Json holds(int index, int target, std::span<const Word> words) {
  Seen seen;
  for (std::size_t i = 0; i < words.size(); ++i) seen.add(key_of(index, target), i, words[i]);
  return {{"holds", {words.size(), seen.oldest, seen.newest, seen.invalid, seen.total}}};
}

}  // namespace

Json Saves::describe(int index, int target) const {
  return {{"segment", "saved"}, {"save", version_}, {"part_of", index}, {"target", target}};
}

void Saves::look_at(ferry_segment segment, int index, const char* op) const {
  for (int target = 0; target < ferry_size(); ++target) {
    std::vector<Word> words(bytes_of(segment, target) / sizeof(Word));
    for (ferry_status status = FERRY_ERR_TIMEOUT; timed_out(status);) {
      const Call call(op, describe(index, target));
      status = FERRY_OK;
      if (!words.empty()) status = ferry_get(words.data(), {segment, target, 0}, words.size() * sizeof(Word), nullptr);
      call.returned(status, holds(index, target, words));
    }
  }
}

// In two ranges, which meet in the middle of a block.
void Saves::read_from_disk(int index, int target) const {
  const Call call("read_part", describe(index, target));
  std::size_t bytes = 0;
  ferry_status status = ferry_saved_size(open_, index, target, &bytes);
  std::vector<Word> words(bytes / sizeof(Word));
  char* const into = reinterpret_cast<char*>(words.data());
  const std::size_t cut = bytes == 0 ? 0 : mix(version_ + ferry_rank()) % bytes;
  if (done(status) && bytes > 0) status = ferry_saved_read(open_, index, target, cut, into + cut, bytes - cut);
  if (done(status) && cut > 0) status = ferry_saved_read(open_, index, target, 0, into, cut);
  call.returned(status, holds(index, target, words));
}

void Saves::put_next_version(int index) const {
  const int target = opposite(ferry_rank());
  std::vector<Word> words(bytes_of(segments_[index], target) / sizeof(Word));
  for (std::size_t i = 0; i < words.size(); ++i) words[i] = word_at(key_of(index, target), version_, i);
  if (words.empty()) return;
  recorded("save_put", describe(index, target), [&] {
    return ferry_put({segments_[index], target, 0}, words.data(), words.size() * sizeof(Word), nullptr);
  });
}

void Saves::save() {
  const int count = static_cast<int>(segments_.size());
  for (int index = 0; index < count; ++index) {
    const std::size_t bytes = words_of(index, ferry_rank()) * sizeof(Word);
    if (segments_[index].id == 0)
      collective_("alloc", [&](Json&) { return ferry_alloc(bytes, nullptr, &segments_[index]); });
    if (segments_[index].id == 0) return;
  }
  ++version_;
  for (int index = 0; index < count; ++index) put_next_version(index);
  refuses_ = refuses_ || mix(version_) % (8 * ferry_size()) == static_cast<std::uint64_t>(ferry_rank());
  if (refuses_) recorded("refuse_save", {{"save", version_}}, ferry_refuse_next_save);
  const ferry_status status = collective_("save", [&](Json& results) {
    results["save"] = version_;
    if (count == 1) return ferry_save(segments_[0], folder_.c_str());
    return ferry_save_all(segments_.data(), count, &version_, sizeof version_, folder_.c_str());
  });
  saved_ = saved_ || done(status);
  refuses_ = refuses_ && status == FERRY_ERR_LOST;  // A loss is reported first.
  for (int index = 0; index < count; ++index) look_at(segments_[index], index, "saved_part");
  if (Word word; open_ != nullptr && done(status) && bytes_of(segments_[0], ferry_rank()) > 0)
    recorded("read_replaced", {{"expect", "DISK"}},
             [&] { return ferry_saved_read(open_, 0, ferry_rank(), 0, &word, sizeof word); });
  ferry_saved_close(std::exchange(open_, nullptr));
}

void Saves::restore_one(int index, const std::function<ferry_status(ferry_segment*)>& function) {
  ferry_segment restored{};
  collective_("restore", [&](Json& results) {
    const ferry_status status = function(&restored);
    results["id"] = restored.id;
    return status;
  });
  if (restored.id == 0) return;
  look_at(restored, index, "restored_part");
  collective_("free", [&](Json&) { return ferry_free(restored); });
}

void Saves::restore() {
  if (!saved_) return;
  if (segments_.size() == 1)
    return restore_one(0, [&](ferry_segment* restored) { return ferry_restore(folder_.c_str(), restored); });

  collective_("saved_open", [&](Json& results) {
    const ferry_status status = ferry_saved_open(folder_.c_str(), 0, &open_);
    results["save"] = version_;
    if (open_ != nullptr) results["values"] = {*static_cast<const Version*>(open_->state), open_->segments};
    return status;
  });
  for (int index = 0; open_ != nullptr && index < open_->segments; ++index) {
    restore_one(index, [&](ferry_segment* restored) { return ferry_saved_restore(open_, index, restored); });
    read_from_disk(index, opposite(ferry_rank()));
  }
}

}  // namespace check
