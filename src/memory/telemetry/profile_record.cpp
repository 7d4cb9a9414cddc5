#include "memory/telemetry/profile_record.h"

namespace ferry::profile {
namespace {

template <class Value>
void put(std::string& file, const Value& value) {
  file.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <class List>
void put_list(std::string& file, const List& list) {
  put(file, std::uint64_t{list.size()});
  for (const auto& value : list) put(file, value);
}

template <class Value>
bool take(std::string_view& file, Value& value) {
  if (file.size() < sizeof value) return false;
  file.copy(reinterpret_cast<char*>(&value), sizeof value);
  file.remove_prefix(sizeof value);
  return true;
}

template <class List>
bool take_list(std::string_view& file, List& list) {
  std::uint64_t count = 0;
  if (!take(file, count) || count > file.size() / sizeof list[0]) return false;
  list.resize(count);
  for (auto& value : list) take(file, value);
  return true;
}

bool makes_sense(const Record& record) {
  const Record::Head& head = record.head;
  const auto are_texts = [&](Text one, Text other) { return std::max(one, other) < record.texts.size(); };
  const auto is_account = [&](const Account& one) {
    return are_texts(one.call, one.array) && one.cause <= Cause::ranks;
  };
  const auto is_span = [&](const Span& one) {
    return are_texts(one.name, one.array) && one.cause <= Cause::ranks && one.kind <= Span::task;
  };
  const auto is_moment = [](const Moment& one) { return one.what <= Milestone::shards_at_risk; };
  return head.format == Record::Head::kFormat && head.rank < head.ranks && head.ranks <= kMaxRanks &&
         are_texts(head.job, head.host) && std::ranges::all_of(record.accounts, is_account) &&
         std::ranges::all_of(record.spans, is_span) && std::ranges::all_of(record.history, is_moment);
}

}  // namespace

Text Record::text_of(std::string_view text) {
  const Text index = std::ranges::find(texts, text) - texts.begin();
  if (index == texts.size()) texts.emplace_back(text);
  return index;
}

std::string Record::encode() const {
  std::string file;
  put(file, head);
  put_list(file, accounts);
  put_list(file, spans);
  put_list(file, history);
  for (const std::string& text : texts) put_list(file, text);
  return file;
}

std::optional<Record> Record::decode(std::string_view file) {
  Record record;
  record.texts.clear();
  bool is_whole = take(file, record.head) && take_list(file, record.accounts) && take_list(file, record.spans) &&
                  take_list(file, record.history);
  while (is_whole && !file.empty()) is_whole = take_list(file, record.texts.emplace_back());
  if (!is_whole || !makes_sense(record)) return {};
  return record;
}

std::filesystem::path folder_of_run(const std::string& setting, const std::string& job, std::uint64_t run) {
  constexpr std::uint64_t kMillion = 1'000'000;
  const std::string digits = std::to_string(kMillion + (scramble(run) % kMillion)).substr(1);
  return std::filesystem::absolute(setting) / (label_of_job(job) + '-' + digits);
}

}  // namespace ferry::profile
