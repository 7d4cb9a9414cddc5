// What arrives on two connections at once.
#include "wire/decoder.h"

#include <gtest/gtest.h>

#include "wire/frame.h"

namespace ferry {
namespace {

// Both holders of sealed bytes may answer one get, which has one buffer.
struct OneGet : Decoder::Sink {
  MutableBytes landing(const Message&) override { return buffer; }
  void deliver(const Message&, Payload payload) override {
    answers.emplace_back(payload.bytes().begin(), payload.bytes().end());
  }

  std::byte buffer[4 * KiB];
  std::vector<std::vector<std::byte>> answers;
};

TEST(Decoder, AMaskedReplyDoesNotDamageAnotherToTheSameGet) {
  const std::vector<std::byte> bytes(4 * KiB, std::byte{7});
  OneGet get;
  Framer framers[2];
  Decoder decoders[2];
  const Frame frames[] = {framers[0].frame(wire::Data{}, bytes, false),
                          framers[1].frame(wire::Data{}, bytes, false, 1)};
  for (const int i : {0, 1}) ASSERT_TRUE(decoders[i].feed(bytes_of(frames[i].header), get));
  for (const int i : {0, 1}) ASSERT_TRUE(decoders[i].feed(frames[i].payload.first(1 * KiB), get));
  for (const int i : {0, 1}) EXPECT_TRUE(decoders[i].feed(frames[i].payload.subspan(1 * KiB), get));
  EXPECT_EQ(get.answers, std::vector(2, bytes));
}

TEST(Decoder, AStoreIntoTheBufferOfAnEncryptedReplyDoesNotSpoilIt) {
  const std::vector<std::byte> bytes(4 * KiB, std::byte{7});
  OneGet get;
  Framer framer;
  Decoder decoder;
  decoder.trust_payloads();
  const Frame frame = framer.frame_for_tls(wire::Data{}, bytes, false);
  ASSERT_TRUE(decoder.feed(bytes_of(frame.header), get) && decoder.feed(frame.payload.first(1 * KiB), get));
  get.buffer[5] = std::byte{8};
  EXPECT_TRUE(decoder.feed(frame.payload.subspan(1 * KiB), get));
  EXPECT_EQ(get.answers, std::vector(1, bytes));
}

}  // namespace
}  // namespace ferry
