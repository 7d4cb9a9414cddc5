#include "signals.h"

#include <atomic>

#include "lib/api/for_bindings.h"

namespace check {
namespace {

constexpr int kParts = 4;
constexpr double kSeconds = 0.05;

std::atomic<bool> spares_pool = true;

ferry_address word_of(const Memory& memory, int sender, const Mailbox& box, std::size_t word) {
  const Segment& segment = memory.*(word == box.words ? box.signal_in : box.letter_in);
  return {segment.handle, opposite(sender), (box.first_word + word) * sizeof(Word)};
}

Json describe(const Memory& memory, int sender, std::size_t box) {
  return {{"segment", memory.mail.name}, {"target", opposite(sender)}, {"sender", sender}, {"box", box}};
}

// Each long letter has a chance of about one in `rarity`.
std::size_t draw_box(Worker& worker, int rarity) {
  for (std::size_t index = 1; index < kMailboxes.size(); ++index)
    if (worker.one_in(rarity)) return index;
  return 0;
}

// Gets the letter in parts, and looks at each as soon as a wait has given it. Gives the numbers of its oldest and its
// newest word, or nothing if a get has failed.
std::optional<Json> open_letter(Worker& worker, const Memory& memory, int sender, std::size_t index) {
  const Mailbox& box = kMailboxes.at(index);
  const Json where = describe(memory, sender, index);
  std::vector<std::vector<Word>> parts(kParts, std::vector<Word>(box.words / kParts, -1));
  std::array<ferry_request, kParts> requests{};
  bool is_whole = true;
  for (std::size_t i = 0; i < kParts && is_whole; ++i) {
    const ferry_address from = word_of(memory, sender, box, i * parts[i].size());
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
    int further = -1;
    recorded("wait_any", where, [&] { return ferry_wait_any(requests.data(), kParts, &further); });
    if (further != -1) note("request_given_twice");
  }
  if (!is_whole) return std::nullopt;
  Word newest = 0;
  for (const std::vector<Word>& part : parts) newest = std::max(newest, std::ranges::max(part));
  return Json{{"oldest", std::ranges::min(oldest)}, {"newest", newest}};
}

}  // namespace

void let_waits_spare_pool(bool spare) { spares_pool = spare; }

void send_letter(Worker& worker, const Memory& memory, LetterNumbers& sent) {
  const int me = ferry_rank();
  const std::size_t index = draw_box(worker, 8);
  const Mailbox& box = kMailboxes.at(index);
  const Word number = sent.at(index) + 1;
  const std::vector<Word> letter(box.words, number);
  Json arguments = describe(memory, me, index);
  arguments["number"] = number;
  const ferry_status status = recorded("put_signal", arguments, [&] {
    return ferry_put_signal(word_of(memory, me, box, 0), letter.data(), letter.size() * sizeof(Word),
                            word_of(memory, me, box, box.words), box.op == FERRY_SIGNAL_SET ? number : 1, box.op);
  });
  if (!refused(status)) sent.at(index) = number;
}

void read_letter(Worker& worker, const Memory& memory, int sender, LetterNumbers& seen) {
  const std::size_t index = draw_box(worker, 4);
  const Mailbox& box = kMailboxes.at(index);
  Word& number = seen.at(index);
  const auto wait = [&](auto until) {
    Json arguments = describe(memory, sender, index);
    arguments.update({{"above", number}, {"seconds", kSeconds}, {"marks_nothing", until != ferry_wait_until}});
    const Call call("wait_until", arguments);
    const ferry_status status =
        until(word_of(memory, sender, box, box.words), FERRY_INT64, FERRY_GT, number, sender, kSeconds, &number);
    return call.returned(status, {{"number", number}});
  };
  // Most waits run out of time, or find their sender dead, which would fail every watched pool and leave no sums to
  // judge. So near one they are made as Python's are, and only now and then is a death asked about again in earnest.
  static const auto unwatched = reinterpret_cast<decltype(&ferry_wait_until)>(ferry_unwatched("wait_until"));
  const ferry_status status = wait(spares_pool ? unwatched : ferry_wait_until);
  if (status == FERRY_ERR_DEAD_RANK && worker.one_in(100)) wait(ferry_wait_until);
  if (status != FERRY_OK) return;
  if (std::optional<Json> letter = open_letter(worker, memory, sender, index)) {
    letter->update({{"sender", sender}, {"box", index}, {"number", number}});
    note("letter", *letter);
  }
}

}  // namespace check
