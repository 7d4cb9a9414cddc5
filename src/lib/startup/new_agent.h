// A rank's end of the lifeline to an agent that it has started. agent/config.h has the lines.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/job/endpoint.h"
#include "base/sys/fd.h"

namespace ferry {

// Hexadecimal digits, without an end mark.
using SecretText = std::array<char, 64>;
using PublicKey = std::array<char, 64>;
using SealedSecret = std::array<char, 224>;

template <std::size_t kSize>
std::string text_of(const std::array<char, kSize>& digits) {
  return {digits.data(), kSize};
}

// Each call waits for the agent's answer, and throws std::runtime_error if none comes.
class NewAgent {
 public:
  explicit NewAgent(Fd lifeline) : lifeline_(std::move(lifeline)) {}

  // After this, the agent takes the secret in its configuration for one that is sealed for this key.
  [[nodiscard]] PublicKey make_key() const;
  [[nodiscard]] SealedSecret seal(const SecretText& secret, const PublicKey& key) const;
  // Gives the job's store, once the agent has joined.
  [[nodiscard]] Endpoint configure(std::string config) const;

 private:
  [[nodiscard]] std::string ask(std::string line) const;

  Fd lifeline_;
};

}  // namespace ferry
