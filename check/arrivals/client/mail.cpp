#include <algorithm>
#include <array>
#include <cstddef>
#include <random>
#include <thread>

#include "../../client/record.h"
#include "load.h"

namespace check::arrivals {
namespace {

constexpr double kWaitSeconds = 0.03;

// The signal and every word of the letter hold the sender's life's number and the letter's version.
struct Box {
  std::array<std::int64_t, 256> letter;
  std::int64_t signal;
};

}  // namespace

std::size_t Mail::bytes() { return ferry_size() * sizeof(Box); }

Mail::Mail(ferry_segment segment, Life life) : segment_(segment), life_(life), holders_(holders_of(segment)) {}

ferry_address Mail::box_of(int sender, std::size_t field) const {
  return {segment_, holders_[(sender + 1) % holders_.size()], sender * sizeof(Box) + field};
}

void Mail::send() {
  const std::int64_t stamp = (std::int64_t{life_.number} << 32) + ++version_;
  decltype(Box::letter) letter{};
  letter.fill(stamp);
  const ferry_address signal = box_of(life_.rank, offsetof(Box, signal));
  const ferry_status status = recorded("send", {{"stamp", stamp}}, [&] {
    return ferry_put_signal(box_of(life_.rank, 0), letter.data(), sizeof letter, signal, stamp, FERRY_SIGNAL_SET);
  });
  if (done(status) && version_ % 3 == 0) recorded("post", {{"stamp", stamp}}, [&] { return ferry_flush(signal.rank); });
}

std::int64_t Mail::receive(int sender, std::int64_t above) const {
  std::int64_t seen = 0;
  const Call wait("receive", {{"sender", sender}, {"above", above}});
  const ferry_status status = ferry_wait_until(box_of(sender, offsetof(Box, signal)), FERRY_INT64, FERRY_GT, above,
                                               sender, kWaitSeconds, &seen);
  if (!done(wait.returned(status, {{"seen", seen}}))) return above;
  decltype(Box::letter) letter{};
  const Call open("open", {{"sender", sender}, {"signal", seen}});
  const ferry_status got = ferry_get(letter.data(), box_of(sender, 0), sizeof letter, nullptr);
  open.returned(got, {{"oldest", std::ranges::min(letter)}});
  return seen;
}

void Mail::read_all() const {
  for (int sender = 0; sender < ferry_size(); ++sender) receive(sender, -1);
}

void Mail::exchange(const std::stop_token& stop, unsigned seed) {
  for (std::mt19937 dice(seed); !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    send();
    const int sender = static_cast<int>(dice() % ferry_size());
    receive(sender, receive(sender, -1));
  }
}

}  // namespace check::arrivals
