// What an agent reads on its ranks' socket: greetings, requests to dial, stray bytes and descriptors.
// A local rank is given out once and left once, and only its holder may ask for anything.
#include "agent/rank_listener.h"

#include <spdlog/spdlog.h>
#include <sys/un.h>

#include <filesystem>

#include "base/debug/check.h"
#include "base/sys/descriptors.h"
#include "fuzz/caller.h"

namespace ferry::fuzz {
namespace {

struct LeakCheck {
  static std::ptrdiff_t count() { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); }
  ~LeakCheck() { FERRY_CHECK(count() == descriptors); }
  const std::ptrdiff_t descriptors = count();
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Victim victim;  // Only for its memory and layout.
  spdlog::set_level(spdlog::level::off);
  Input input(data, size);
  const LeakCheck leak_check;

  Fd listener(socket(AF_UNIX, SOCK_SEQPACKET, 0));
  sockaddr_un name{.sun_family = AF_UNIX};
  const auto address = reinterpret_cast<sockaddr*>(&name);
  socklen_t length = sizeof name;
  FERRY_CHECK(bind(listener.get(), address, sizeof name.sun_family) == 0 && listen(listener.get(), 1024) == 0 &&
              getsockname(listener.get(), address, &length) == 0);

  Poller poller;
  const Fd token(socket(AF_UNIX, SOCK_STREAM, 0)), none;
  const int descriptor = token.get();
  std::array<bool, 2> asked{}, left{}, welcomed{};
  std::vector<std::pair<Rank, DialRequest>> dials;
  RankListener reception(
      poller, std::move(listener), victim.memory, victim.view().layout(),
      [&](std::uint32_t local_rank) {
        asked.at(local_rank) = true;
        return left.at(local_rank) ? SeatAnswer::refused : SeatAnswer::come_in;
      },
      [&](std::uint32_t local_rank) {
        FERRY_CHECK(std::exchange(asked.at(local_rank), false) || !left.at(local_rank));
        left.at(local_rank) = true;
      },
      [&](Rank rank, DialRequest request) {
        FERRY_CHECK(!left.at(raw(rank)));
        dials.emplace_back(rank, request);
      });

  Fd ranks[4];
  for (bool open = false; input.remaining_bytes() > 0;) {
    Fd& rank = ranks[input.below(4)];
    const auto say = [&](Bytes bytes) {
      send_with_descriptors(rank.get(), bytes, {&descriptor, input.below(4) == 3 ? 1u : 0u});
    };
    const std::uint8_t choice = input.below(9);
    if (!rank || choice == 0) {
      rank = Fd(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0));
      FERRY_CHECK(connect(rank.get(), address, length) == 0);
    }
    if (choice == 1) say(bytes_of(Greeting{input.mostly(kProtocolVersion), input.number()}));
    if (choice == 2) say(bytes_of(DialRequest{NodeId(input.number()), std::uint32_t(input.number())}));
    if (choice == 3) say(input.ConsumeBytes<std::byte>(input.below(64)));
    if (choice == 4) shutdown(rank.get(), input.below(3));
    if (choice == 5) reception.report_exit(Rank(input.number()));
    if (choice == 6 && !std::exchange(open, true)) reception.open({descriptor});
    if (choice == 7)
      for (const auto& [asker, request] : std::exchange(dials, {}))
        reception.answer(asker, request, input.ConsumeBool() ? token : none);
    std::vector<Fd> descriptors;
    if (const auto welcome = choice == 8 ? receive_with_descriptors<Welcome>(rank.get(), descriptors) : std::nullopt)
      FERRY_CHECK(open && descriptors.size() == 1 && !std::exchange(welcomed.at(welcome->local_rank), true));
    if (input.ConsumeBool()) settle(poller);
    reception.tidy(Clock::now());
  }
  return 0;
}

}  // namespace ferry::fuzz
