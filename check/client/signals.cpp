#include "signals.h"

#include "lib/api/for_bindings.h"

namespace check {
namespace {

constexpr int kParts = 4;
constexpr double kSeconds = 0.05;

ferry_address word_of(const Segment& segment, int sender, const Mailbox& box, std::size_t word) {
  return {segment.handle, opposite(sender), (box.first_word + word) * sizeof(Word)};
}

Json describe(const Segment& segment, int sender, std::size_t box) {
  return {{"segment", segment.name}, {"target", opposite(sender)}, {"sender", sender}, {"box", box}};
}

// Gets the letter in parts, and looks at each as soon as a wait has given it. Nothing if a get has failed.
std::optional<Word> oldest_word(Worker& worker, const Segment& segment, int sender, std::size_t index) {
  const Mailbox& box = kMailboxes.at(index);
  const Json where = describe(segment, sender, index);
  std::vector<std::vector<Word>> parts(kParts, std::vector<Word>(box.words / kParts, -1));
  std::array<ferry_request, kParts> requests{};
  bool is_whole = true;
  for (std::size_t i = 0; i < kParts && is_whole; ++i) {
    const ferry_address from = word_of(segment, sender, box, i * parts[i].size());
    const auto get = [&] { return ferry_get(parts[i].data(), from, parts[i].size() * sizeof(Word), &requests.at(i)); };
    is_whole = done(recorded("issue", where, get));
  }
  std::vector<Word> oldest(kParts, -1);
  if (worker.one_in(2)) {
    is_whole &= done(insist("wait_all", where, [&] { return ferry_wait_all(requests.data(), kParts, nullptr); }));
    std::ranges::transform(parts, oldest.begin(), [](const std::vector<Word>& part) { return std::ranges::min(part); });
  } else {
    for (int left = kParts, part = -1; left > 0; --left) {
      is_whole &= done(insist("wait_any", where, [&] { return ferry_wait_any(requests.data(), kParts, &part); }));
      if (part >= 0) oldest[part] = std::ranges::min(parts[part]);
    }
  }
  return is_whole ? std::optional(std::ranges::min(oldest)) : std::nullopt;
}

}  // namespace

void send_letter(Worker& worker, const Segment& segment, LetterNumbers& sent) {
  const int me = ferry_rank();
  const std::size_t index = worker.one_in(8) ? 1 : 0;
  const Mailbox& box = kMailboxes.at(index);
  const Word number = sent.at(index) + 1;
  const std::vector<Word> letter(box.words, number);
  Json arguments = describe(segment, me, index);
  arguments["number"] = number;
  const ferry_status status = recorded("put_signal", arguments, [&] {
    return ferry_put_signal(word_of(segment, me, box, 0), letter.data(), letter.size() * sizeof(Word),
                            word_of(segment, me, box, box.words), box.op == FERRY_SIGNAL_SET ? number : 1, box.op);
  });
  if (!refused(status)) sent.at(index) = number;
}

void read_letter(Worker& worker, const Segment& segment, int sender, LetterNumbers& seen) {
  const std::size_t index = worker.one_in(4) ? 1 : 0;
  const Mailbox& box = kMailboxes.at(index);
  Word& number = seen.at(index);
  Json arguments = describe(segment, sender, index);
  arguments.update({{"above", number}, {"seconds", kSeconds}});
  const Call call("wait_until", arguments);
  // Most waits run out of time, which would fail every watched pool and leave no sums to judge. So they are made as
  // Python's are, and only a death is asked about again in earnest.
  static const auto unwatched = reinterpret_cast<decltype(&ferry_wait_until)>(ferry_unwatched("wait_until"));
  const auto wait = [&](auto until) {
    return until(word_of(segment, sender, box, box.words), FERRY_INT64, FERRY_GT, number, sender, kSeconds, &number);
  };
  ferry_status status = wait(unwatched);
  const bool is_dead = status == FERRY_ERR_DEAD_RANK;
  if (is_dead) status = wait(ferry_wait_until);
  if (call.returned(status, {{"number", number}, {"marks_nothing", !is_dead}}) != FERRY_OK) return;
  if (const std::optional<Word> oldest = oldest_word(worker, segment, sender, index))
    note("letter", {{"sender", sender}, {"box", index}, {"number", number}, {"oldest", *oldest}});
}

}  // namespace check
