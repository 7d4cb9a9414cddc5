#include "lib/startup/new_agent.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>

namespace ferry {
namespace {

constexpr int kAgentStartMs = 60'000;

void require_agent(bool is_there) {
  if (!is_there) throw std::runtime_error("ferry-agent did not start");
}

// What follows `label`, which is at least so many letters.
const char* after(const std::string& answer, std::string_view label, std::size_t letters = 1) {
  const std::size_t at = answer.find(label);
  if (at == std::string::npos || answer.size() < at + label.size() + letters)
    throw std::runtime_error("ferry-agent is of another version: it said " + answer);
  return &answer[at + label.size()];
}

template <class Digits>
Digits digits_after(const std::string& answer, std::string_view label) {
  Digits digits{};
  std::copy_n(after(answer, label, digits.size()), digits.size(), digits.begin());
  return digits;
}

}  // namespace

PublicKey NewAgent::make_key() const { return digits_after<PublicKey>(ask(R"({"make_key":true})"), R"("key":")"); }

SealedSecret NewAgent::seal(const SecretText& secret, const PublicKey& key) const {
  const std::string answer = ask(R"({"seal":")" + text_of(secret) + R"(","for":")" + text_of(key) + R"("})");
  return digits_after<SealedSecret>(answer, R"("box":")");
}

Endpoint NewAgent::configure(std::string config) const {
  const std::string answer = ask(std::move(config));
  const auto number = [&](const char* label) -> std::uint32_t {
    return std::strtoul(after(answer, label), nullptr, 10);
  };
  return {.address = number(R"("address":)"), .port = number(R"("port":)")};
}

std::string NewAgent::ask(std::string line) const {
  line += '\n';
  for (std::string_view rest = line; !rest.empty();) {
    const ssize_t sent = send(lifeline_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    require_agent(sent >= 0 || errno == EINTR);
    rest.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  std::string answer;
  while (!answer.ends_with('\n')) {
    pollfd readable{.fd = lifeline_.get(), .events = POLLIN};
    const int ready = poll(&readable, 1, kAgentStartMs);
    if (ready < 0 && errno == EINTR) continue;
    std::array<char, 256> part{};
    const ssize_t received = ready > 0 ? recv(lifeline_.get(), part.data(), part.size(), 0) : 0;
    require_agent(received > 0);
    answer.append(part.data(), received);
  }
  return answer;
}

}  // namespace ferry
