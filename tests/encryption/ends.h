// Sockets whose other end the test holds, and channels on them.
#pragma once

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "net/channel.h"

namespace ferry {

using Step = Tls::Step;
inline constexpr ConnectionKey kKey{std::byte{1}};

inline std::string text_of(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }
inline std::string behind_length(const std::string& bytes) {
  return text_of(bytes_of(CheckedLength::of(bytes.size()))) + bytes;
}

struct Text final : ByteReader {
  bool feed(Bytes bytes) override { return given += text_of(bytes), true; }
  std::string given;
};

struct Socket {
  Socket() {
    std::array<int, 2> ends{};
    or_throw(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    own = Fd(ends[0]), path = Fd(ends[1]);
  }
  std::string sent() const {
    std::string all, part(64 * KiB, '\0');
    for (ssize_t count = 0; (count = recv(path.get(), part.data(), part.size(), 0)) > 0;) all.append(part, 0, count);
    return all;
  }
  void bring(const std::string& bytes) const {
    ASSERT_EQ(send(path.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  Fd own, path;
};

struct End : Socket {
  static constexpr std::size_t kRoomToSend = Channel::room_to_send(2 * kRecordBytes);

  End(Tls::Side side, const ConnectionKey& key) : channel(std::move(own)) { channel.protect(side, key); }

  void offer(const std::string& text) {
    std::vector<std::byte> room(kRoomToSend);
    EXPECT_TRUE(channel.flush(room, std::as_bytes(std::span(text))));
  }
  std::string encrypt(const std::string& text) {
    offer(text);
    EXPECT_EQ(channel.unsent(), 0);
    return sent();
  }
  std::string decrypt(const std::string& records) {
    constexpr std::size_t kAtOnce = 5000;
    Text text;
    std::vector<std::byte> room(Channel::room_to_receive(kAtOnce));
    for (std::size_t at = 0; at < records.size(); at += kAtOnce) {
      bring(records.substr(at, kAtOnce));
      EXPECT_GT(channel.receive(room, text).bytes, 0);
    }
    return text.given;
  }

  Channel channel;
};

}  // namespace ferry
