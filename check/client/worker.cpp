#include "worker.h"

#include <thread>

#include "chatter.h"

namespace check {
namespace {

constexpr Word kPoison = 0x7ead'beef'dead'beef;
constexpr std::size_t kBuffersWatched = 16, kPageWords = 512, kReachableWords = 160'000;

ferry_type type_of(const Block& block) { return block.update == Update::add_int64 ? FERRY_INT64 : FERRY_DOUBLE; }

ferry_status end_access(void* pointer, const Json& arguments = Json::object()) {
  ferry_status status;
  do status = recorded("access_end", arguments, [&] { return ferry_access_end(pointer); });
  while (status == FERRY_ERR_UNREACHABLE);
  return status;
}

}  // namespace

Worker::~Worker() {
  while (!given_up_.empty()) retire_given_up();
}

void Worker::nap(std::size_t mean_us) {
  std::this_thread::sleep_for(std::chrono::microseconds(below(2 * mean_us + 1)));
}

void Worker::retire_given_up() {
  if (std::ranges::any_of(given_up_.front(), [](Word word) { return word != kPoison; })) note("late_reply");
  given_up_.pop_front();
}

ferry_status Worker::transfer(const Range& range, bool writing, std::span<Word> words, ferry_request* request) {
  const Block& block = *range.block;
  const ferry_address at = range.address();
  Word* const local = words.data();
  if (writing && block.update == Update::fill)
    return ferry_fill(at, words.size_bytes(), words.size() % 2 ? FERRY_INT64 : FERRY_COMPLEX_DOUBLE, local, request);
  if (block.rows == 1 && !one_in(6)) {
    if (!writing) return ferry_get(local, at, words.size_bytes(), request);
    if (!block.is_sum()) return ferry_put(at, local, words.size_bytes(), request);
    return ferry_accumulate(at, local, words.size_bytes(), type_of(block), nullptr, request);
  }

  const bool halve = block.rows == 1 && block.row_words % 2 == 0;
  const std::size_t rows = halve ? 2 : block.rows, row_bytes = words.size_bytes() / rows;
  const std::size_t stride = halve ? row_bytes : range.row_stride();
  if (!one_in(3)) {
    const ferry_shape shape{2, {row_bytes, rows}, {0, row_bytes}, {0, stride}};
    if (!writing) return ferry_get_strided(local, at, &shape, request);
    if (!block.is_sum()) return ferry_put_strided(at, local, &shape, request);
    return ferry_accumulate_strided(at, local, &shape, type_of(block), nullptr, request);
  }

  std::vector<ferry_piece> pieces;
  for (std::size_t row = 0; row < rows; ++row)
    pieces.push_back({local + row * row_bytes / sizeof(Word), row * stride, row_bytes});
  std::ranges::shuffle(pieces, random_);
  if (!writing) return ferry_get_vector(at, pieces.data(), rows, request);
  if (!block.is_sum()) return ferry_put_vector(at, pieces.data(), rows, request);
  return ferry_accumulate_vector(at, pieces.data(), rows, type_of(block), nullptr, request);
}

ferry_status Worker::write(const Block& block, int target, bool sealed) {
  Version& version = versions_[{&block, target}];
  if (version == kLastVersion) return FERRY_OK;
  give_way_to_chatter(block);
  const Range range{&block, target, ferry_rank()};
  std::vector<Word> words(block.words());
  range.fill(words, ++version);

  Json arguments = range.describe();
  arguments["version"] = version;
  if (sealed) arguments["expect"] = "STATE";
  ferry_request request{};
  const bool blocking = !one_in(4);
  const ferry_status status =
      recorded("write", arguments, [&] { return transfer(range, true, words, blocking ? nullptr : &request); });
  if (request.id != 0 && one_in(4))
    recorded("abandon", Json::object(), [&] { return ferry_abandon(&request); });
  else if (request.id != 0)
    finish(request);
  std::ranges::fill(words, kPoison);
  asm volatile("" : : "r"(words.data()) : "memory");  // Keeps the stores, which nothing here reads.

  // A refused put's version must never be seen. A refused accumulate is issued again, and must not count twice.
  if (refused(status) && block.is_sum()) --version;
  return status;
}

ferry_status Worker::read_into(const Range& range, std::span<Word> words) {
  ferry_request request{};
  const bool blocking = !one_in(4);
  Json arguments = range.describe();
  if (!blocking) arguments["waits"] = true;  // Two calls are recorded as one.
  const Call call("read", arguments);
  ferry_status status = transfer(range, false, words, blocking ? nullptr : &request);
  if (request.id != 0) status = ferry_wait(&request);
  if (done(status)) return call.returned(status, range.judge(words));
  call.returned(status);
  if (request.id != 0) recorded("abandon", Json::object(), [&] { return ferry_abandon(&request); });
  return status;
}

ferry_status Worker::read_into_reachable(const Range& range) {
  if (void* buffer = nullptr; reachable_.empty()) {
    const auto allocate = [&] { return ferry_buffer_alloc(kReachableWords * sizeof(Word), &buffer); };
    if (const ferry_status status = insist("buffer_alloc", Json::object(), allocate); !done(status)) return status;
    reachable_ = {static_cast<Word*>(buffer), kReachableWords};
    std::ranges::fill(reachable_, kPoison);
  }
  const std::span words = reachable_.first(range.block->words());
  if (std::ranges::any_of(words, [](Word word) { return word != kPoison; })) note("late_reply");
  const ferry_status status = read_into(range, words);
  std::ranges::fill(words, kPoison);
  return status;
}

ferry_status Worker::read(const Range& range) {
  give_way_to_chatter(*range.block);
  const std::size_t size = range.block->words();
  if (size >= kPageWords && size <= kReachableWords && one_in(4)) return read_into_reachable(range);
  std::vector<Word> words(size, kPoison);
  const ferry_status status = read_into(range, words);
  if (timed_out(status)) {
    std::ranges::fill(words, kPoison);
    given_up_.push_back(std::move(words));
    if (given_up_.size() > kBuffersWatched) retire_given_up();
  }
  return status;
}

void Worker::access(const Block& block, int target, ferry_access mode, const std::function<void()>& linger) {
  const Range range{&block, target, ferry_rank()};
  Version& version = versions_[{&block, target}];
  if (version == kLastVersion) mode = FERRY_READ;
  give_way_to_chatter(block);
  void* pointer = nullptr;
  const Call begin("read", range.describe());
  const ferry_status status = ferry_access_begin(range.address(), block.words() * sizeof(Word), mode, &pointer);
  if (!done(status)) {
    begin.returned(status);
    return;
  }
  const std::span words(static_cast<Word*>(pointer), block.words());
  // The naps let faults strike while the access is open.
  nap(500);
  begin.returned(status, range.judge(words));
  if (mode == FERRY_READ) {
    end_access(pointer);
    return;
  }

  Json arguments = range.describe();
  arguments["version"] = ++version;
  const Json which = arguments;
  arguments["steps"] = true;
  const Call store("write", arguments);
  range.fill(words.first(words.size() / 2), version);
  nap(2000);
  range.fill(words, version);
  linger();
  store.returned(end_access(pointer, which));
}

}  // namespace check
