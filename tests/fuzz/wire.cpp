// What an agent reads from a peer: bytes, cut anywhere, through the decoder and into the lane and the conductor.
#include "fuzz/victim.h"
#include "wire/decoder.h"
#include "wire/frame.h"

namespace ferry::fuzz {
namespace {

class Connection : Decoder::Sink {
 public:
  explicit Connection(NodeId from) : from_(from) {}

  // As the agent does: in place where the decoder offers a window, and otherwise through a buffer.
  void receive(Victim& victim, Input& input) {
    victim_ = &victim;
    const Bytes bytes = Bytes(unread).first(input.ConsumeBool() ? unread.size() : input.number() % (unread.size() + 1));
    const MutableBytes window = input.ConsumeBool() ? decoder_.window(*this) : MutableBytes();
    const std::size_t in_place = std::min(window.size(), bytes.size());
    if (in_place > 0) std::memcpy(window.data(), bytes.data(), in_place);
    const bool intact =
        (in_place == 0 || decoder_.filled(in_place, *this)) && decoder_.feed(bytes.subspan(in_place), *this);
    if (!intact) {
      decoder_ = {};
      victim.lane->on_reset(from_);
    }
    unread.erase(unread.begin(), unread.begin() + bytes.size());
  }

  std::vector<std::byte> unread;

 private:
  MutableBytes landing(const Message& message) override { return victim_->lane->landing(from_, message); }
  void deliver(const Message& message, Payload payload) override {
    victim_->deliver(from_, message, std::move(payload));
  }

  const NodeId from_;
  Victim* victim_ = nullptr;
  Decoder decoder_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Connection connections[] = {Connection(NodeId{1}), Connection(NodeId{2})};
  return run(data, size, [&](Victim& victim, Input& input) {
    Connection& connection = connections[input.below(2)];
    const auto append = [&](Bytes bytes) {
      connection.unread.insert(connection.unread.end(), bytes.begin(), bytes.end());
    };
    const std::uint8_t choice = input.below(4);
    if (choice == 0) append(input.ConsumeBytes<std::byte>(input.below(255)));
    if (choice == 1 && input.below(4) == 3) {  // Any header at all, which a fuzzer could not give its checksum.
      Message header;
      input.ConsumeData(&header, offsetof(Message, header_checksum));
      header.header_checksum = header_checksum_of(header);
      append(bytes_of(header));
    }
    if (choice >= 2) {
      std::vector<std::byte> payload;
      const Message message = input.message(payload);
      append(bytes_of(header_for(message, payload)));
      append(payload);
    }
    connection.receive(victim, input);
  });
}

}  // namespace ferry::fuzz
