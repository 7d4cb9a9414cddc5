// A channel that carries the messages of agents and ranks.
#pragma once

#include "net/channel.h"
#include "wire/decoder.h"
#include "wire/frame.h"

namespace ferry {

class MessageChannel : public Channel {
 public:
  using Channel::Channel;

  Frame frame(Framer& framer, const Message& message, Bytes payload, bool is_shared, std::uint16_t mask = 0) const {
    return is_encrypted() ? framer.frame_for_tls(message, payload, is_shared)
                          : framer.frame(message, payload, is_shared, mask);
  }

  Reception receive(MutableBytes room, Decoder::Sink& sink) {
    if (is_encrypted()) decoder_.trust_payloads();
    Reader reader(decoder_, sink);
    return Channel::receive(room, reader);
  }
  bool found_damage() const { return decoder_.found_damage() || Channel::found_damage(); }

 private:
  struct Reader final : ByteReader {
    Reader(Decoder& decoder, Decoder::Sink& sink) : decoder(decoder), sink(sink) {}
    bool feed(Bytes bytes) override { return decoder.feed(bytes, sink); }
    MutableBytes window() override { return decoder.window(sink); }
    bool filled(std::size_t bytes) override { return decoder.filled(bytes, sink); }
    bool expects_windows() const override { return decoder.is_bulky(); }

    Decoder& decoder;
    Decoder::Sink& sink;
  };

  Decoder decoder_;
};

// What the channels of one lane share. A message may be sent while another is being delivered, so each has its room.
class LaneRoom {
 public:
  MutableBytes to_send() const { return {bytes_.get(), [] { static const bool on = std::getenv("X_HALVES"); return on; }() ? Channel::room_to_send(32 * KiB) : kToSend}; }
  MutableBytes to_receive() const { return {bytes_.get() + kToSend, kToReceive}; }

 private:
  static constexpr std::size_t kToSend = Channel::room_to_send(128 * KiB);
  static constexpr std::size_t kToReceive = Channel::room_to_receive(128 * KiB);

  std::unique_ptr<std::byte[]> bytes_ = std::make_unique_for_overwrite<std::byte[]>(kToSend + kToReceive);
};

}  // namespace ferry
