// The socket to whoever started this agent; config.h says what it carries.
#pragma once

#include <sys/socket.h>

#include <nlohmann/json.hpp>
#include <optional>

#include "base/sys/descriptors.h"
#include "base/sys/fd.h"

namespace ferry {

class Lifeline {
 public:
  explicit Lifeline(Fd socket) : socket_(std::move(socket)) {}
  int fd() const { return socket_.get(); }
  bool is_cut() const { return cut_; }

  // Nothing if it is cut or, without `wait`, if no whole line has come.
  std::optional<nlohmann::json> read(bool wait) {
    std::size_t end;
    while ((end = received_.find('\n')) == received_.npos) {
      char part[16384];
      const ssize_t count = recv(fd(), part, sizeof part, wait ? 0 : MSG_DONTWAIT);
      if (count < 0 && errno == EINTR) continue;
      cut_ = count == 0 || (count < 0 && errno != EAGAIN);
      if (count <= 0) return std::nullopt;
      received_.append(part, count);
    }
    auto line = nlohmann::json::parse(received_.begin(), received_.begin() + end, refuse_odd_numbers);
    received_.erase(0, end + 1);
    return line;
  }

  void write(const nlohmann::json& object) {
    const std::string line = object.dump() + '\n';
    or_throw(send(fd(), line.data(), line.size(), MSG_NOSIGNAL), "the lifeline");
  }

  void hand_over(const Fd& file) {
    const int descriptor = file.get();
    if (file) send_with_descriptors(fd(), bytes_of('\n'), {&descriptor, 1});
  }

 private:
  // Every number on a lifeline is unsigned, and converting another to such a type may be undefined.
  static bool refuse_odd_numbers(int, nlohmann::json::parse_event_t, const nlohmann::json& value) {
    if (value.is_number() && !value.is_number_unsigned()) throw std::runtime_error("a bad number on the lifeline");
    return true;
  }

  Fd socket_;
  std::string received_;
  bool cut_ = false;
};

}  // namespace ferry
