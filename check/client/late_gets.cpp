#include "late_gets.h"

namespace check {

void LateGets::issue(const Range& range) {
  Json arguments = range.describe();
  arguments["steps"] = true;
  Get& get = gets_.emplace_back(Get{range, Call("read", arguments), std::vector<Word>(range.block->words(), -1)});
  const ferry_status status = recorded("issue", Json::object(), [&] {
    return ferry_get(get.words.data(), range.address(), get.words.size() * sizeof(Word), &get.request);
  });
  if (get.request.id != 0) return;
  get.call.returned(status, done(status) ? range.judge(get.words) : Json::object());
  gets_.pop_back();
}

void LateGets::abandon_latest() {
  if (gets_.empty()) return;
  Get& get = gets_.back();
  get.call.returned(recorded("abandon", Json::object(), [&] { return ferry_abandon(&get.request); }));
  std::ranges::fill(get.words, -1);
  abandoned_.push_back(std::move(get.words));
  gets_.pop_back();
}

void LateGets::collect(bool unsealed) {
  for (Get& get : gets_) {
    int finished = 0;
    ferry_status status = FERRY_OK;
    if (unsealed) status = recorded("test", Json::object(), [&] { return ferry_test(&get.request, &finished); });
    const bool unfinished = get.request.id != 0;
    if (unfinished) status = finish(get.request);
    Json results = done(status) ? get.range.judge(get.words) : Json::object();
    if (unsealed) results["outlived_unseal"] = unfinished;
    get.call.returned(status, results);
  }
  gets_.clear();
  for (const std::vector<Word>& words : abandoned_)
    if (std::ranges::any_of(words, [](Word word) { return word != -1; })) note("late_reply");
  abandoned_.clear();
}

}  // namespace check
