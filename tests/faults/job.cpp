#include "faults/job.h"

#include <dlfcn.h>
#include <gtest/gtest-spi.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <utility>

#include "faults/steps.h"

namespace ferry::test {
namespace {

struct Command {
  intptr_t code;  // Relative to Job::serve, since each process has the program at another address.
  alignas(16) char step[512];
};

struct Reply {
  int64_t result;
  char failures[4096];
};

intptr_t origin_of_code() { return reinterpret_cast<intptr_t>(&Job::serve); }

// Each rank listens on a socket of its own.
int open_socket(const std::string& directory, int rank, decltype(&connect) attach) {
  sockaddr_un address = {AF_UNIX};
  (directory + "/" + std::to_string(rank)).copy(address.sun_path, sizeof address.sun_path - 1);
  const int socket = ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  if (attach(socket, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) return socket;
  close(socket);
  return -1;
}

bool is_readable(int socket, std::chrono::milliseconds within) {
  pollfd readable = {socket, POLLIN};
  return poll(&readable, 1, within.count()) > 0;
}

// With failing_heap.cpp, each try fails one allocation later, until one succeeds.
ferry_status join() {
  const auto fail_after = reinterpret_cast<long (*)(long, bool)>(dlsym(RTLD_DEFAULT, "fail_allocations_after"));
  if (std::getenv("FAULTS_JOIN_WITHOUT_HEAP") == nullptr) return ferry_init();
  for (long number = 0;; ++number) {
    fail_after(number, true);
    const ferry_status status = ferry_init();
    fail_after(-1, false);
    if (status != FERRY_ERR_NO_MEMORY) return status;
  }
}

}  // namespace

int Job::serve() {
  if (join() != FERRY_OK) return std::fprintf(stderr, "%s\n", ferry_last_error()), 1;
  const std::string directory = std::getenv(kDirectoryVariable);
  board = Board::map(directory);
  std::filesystem::remove(directory + "/" + std::to_string(ferry_rank()));  // That of an earlier process.
  const int listener = open_socket(directory, ferry_rank(), bind);
  listen(listener, 1);
  const int test = accept(listener, nullptr, nullptr);
  close(listener);  // Or the test could take this process for its successor, while its last threads die.

  for (Command command; recv(test, &command, sizeof command, 0) == sizeof command;) {
    Reply reply = {};
    testing::TestPartResultArray failures;
    {
      using Reporter = testing::ScopedFakeTestPartResultReporter;
      const Reporter intercept(Reporter::INTERCEPT_ALL_THREADS, &failures);
      reply.result = reinterpret_cast<Code>(origin_of_code() + command.code)(command.step);
    }
    std::ostringstream text;
    for (int i = 0; i < failures.size(); ++i) text << failures.GetTestPartResult(i);
    text.str().copy(reply.failures, sizeof reply.failures - 1);
    std::fputs(reply.failures, stderr);
    ::send(test, &reply, sizeof reply, MSG_NOSIGNAL);
  }
  return 0;
}

Job::Job(Shape shape) : Cluster(std::move(shape), {std::filesystem::read_symlink("/proc/self/exe"), "--be-a-rank"}) {
  sockets_.resize(ranks(), -1);
  for (int rank = 0; rank < ranks(); ++rank) await_newcomer(rank);
}

Job::~Job() {
  try {
    if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) {
      expect_no_other_deaths();
      if (!has_heirs_) on_all([] { EXPECT_PRED1(is_done, patiently(ferry_finalize)); });
      for (int rank = 0; rank < ranks(); ++rank) dismiss(rank);
      EXPECT_EQ(await_exit(), has_heirs_ ? 1 : 0);
    }
  } catch (const std::exception& error) {
    ADD_FAILURE() << "at the end of the job: " << error.what();
  }
  for (int rank = 0; rank < ranks(); ++rank) dismiss(rank);
}

void Job::send(int rank, Code code, const void* step, size_t bytes) {
  Command command = {reinterpret_cast<intptr_t>(code) - origin_of_code()};
  if (bytes > sizeof command.step) throw std::length_error("a step captures too much");
  std::memcpy(command.step, step, bytes);
  ::send(sockets_[rank], &command, sizeof command, MSG_NOSIGNAL);
}

int64_t Job::finish(int rank) {
  const std::string name = "rank " + std::to_string(rank);
  Reply reply;
  if (!is_readable(sockets_[rank], kPatience)) throw std::runtime_error(name + " hangs");
  if (recv(sockets_[rank], &reply, sizeof reply, 0) != sizeof reply) throw std::runtime_error(name + " died");
  if (reply.failures[0]) throw std::runtime_error("an expectation failed in " + name);  // It is in the job's output.
  return reply.result;
}

bool Job::has_finished(int rank) const { return is_readable(sockets_[rank], {}); }

void Job::finish_all() {
  for (auto running = survivors(); !running.empty();) {
    await("rank " + std::to_string(running[0]), [&] {
      return std::erase_if(running, [&](int rank) { return has_finished(rank) && (finish(rank), true); }) > 0;
    });
  }
}

std::vector<int> Job::survivors() const {
  std::vector<int> survivors;
  for (int rank = 0; rank < ranks(); ++rank)
    if (!was_killed(rank) && sockets_[rank] >= 0) survivors.push_back(rank);
  return survivors;
}

void Job::await_newcomer(int rank) {
  dismiss(rank);
  await("a rank to start", [&] { return (sockets_[rank] = open_socket(directory(), rank, connect)) >= 0; });
  note_return(rank);
}

void Job::dismiss(int rank) {
  if (sockets_[rank] >= 0) close(std::exchange(sockets_[rank], -1));
}

ferry_segment Job::allocate(size_t bytes, ferry_alloc_options options) {
  options.size = sizeof options;
  start_all([=] {
    ferry_segment segment = {};
    EXPECT_OK(patiently([&] { return ferry_alloc(bytes, &options, &segment); }));
    return segment.id;
  });
  ferry_segment segment = {};
  for (int rank : survivors()) segment.id = finish(rank);
  return segment;
}

uint32_t Job::dead_ranks() const {
  uint32_t dead = (1u << ranks()) - 1;
  for (int rank : survivors()) dead &= ~(1u << rank);
  return dead;
}

void Job::expect_failures_reported() {
  on_all([failed = dead_ranks()] {
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
    EXPECT_EQ(failed_ranks(), failed);
    EXPECT_OK(patiently(ferry_barrier));
  });
}

uint64_t Job::counter(int rank, uint64_t ferry_counters::*which) {
  return on(rank, [=] { return node_counters().*which; });
}

void Job::await_mirrors() {
  await("new mirrors", [&] { return counter(survivors()[0], &ferry_counters::shards_at_risk) == 0; });
}

void Job::await_home(ferry_address memory, int stranger) {
  await("a shard to come home", [&] {
    const uint64_t before = counter(memory.rank, &ferry_counters::requests_served);
    on(stranger, [=] { get(memory); });
    return counter(memory.rank, &ferry_counters::requests_served) > before;
  });
  await_mirrors();
}

void Job::await_rounds(uint64_t rounds, std::vector<int> except) {
  std::vector<uint64_t> goals;
  for (int rank = 0; rank < ranks(); ++rank) goals.push_back(board->rounds[rank] + rounds);
  for (int rank : survivors()) {
    if (std::ranges::count(except, rank) > 0) continue;
    await("progress on rank " + std::to_string(rank), [&] {
      for (int any : survivors())
        if (has_finished(any)) finish(any), throw std::runtime_error("a loop ended by itself");
      return board->rounds[rank] >= goals[rank];
    });
  }
}

}  // namespace ferry::test

int main(int argc, char** argv) {
  if (argc == 2 && argv[1] == std::string_view("--be-a-rank")) return ferry::test::Job::serve();
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
