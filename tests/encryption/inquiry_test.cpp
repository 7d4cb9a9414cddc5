// An observer whose calls all lead to a stranger.
#include "inspect/inquiry.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

#include "net/socket.h"

namespace ferry {
namespace {

std::string question_after(const Fd& call, const std::string& greeting) {
  send(call.get(), greeting.data(), greeting.size(), MSG_NOSIGNAL);
  std::string question(KiB, '\0');
  question.resize(std::max<ssize_t>(recv(call.get(), question.data(), question.size(), 0), 0));
  return question;
}

TEST(AnObserver, TakesNoQuestionOfItsOwnForAnAnswer) {
  const Fd port = listen_tcp({kLoopback, 0});
  fcntl(port.get(), F_SETFL, 0);
  const inspect::Contact contact{0, local_endpoint(port.get()), "key"};
  auto seen = std::async(std::launch::async, [&] { return inspect::inquire({{0, contact}, {1, contact}}); });
  {
    const Fd first(accept(port.get(), nullptr, nullptr)), second(accept(port.get(), nullptr, nullptr));
    shutdown(port.get(), SHUT_RDWR);
    const std::string box = question_after(second, question_after(first, std::string(sizeof(Nonce), 'n')));
    send(first.get(), box.data(), box.size(), MSG_NOSIGNAL);
  }
  EXPECT_TRUE(seen.get().nodes.empty());
}

}  // namespace
}  // namespace ferry
