// The C interface: joining and leaving the job, and what can be asked about it.
#include <pthread.h>

#include <charconv>

#include "base/config/other_launchers.h"
#include "base/sys/programs.h"
#include "base/sys/standard_streams.h"
#include "lib/api/collective.h"
#include "lib/api/for_armci.h"
#include "lib/api/for_bindings.h"
#include "lib/api/for_python.h"
#include "lib/inputs/declared.h"
#include "lib/inputs/launcher_link.h"
#include "lib/node/profile_file.h"
#include "memory/pages/process_limits.h"

namespace ferry {

Client* the_client = nullptr;
std::atomic<bool> is_failing = false;

namespace {

std::mutex failing_mutex;  // While is_failing, the client stays for whoever holds this.

void leave_job() {
  ProfileFile::close();
  delete std::exchange(the_client, nullptr);
  report_end_to_launcher();
}

// A failing rank may still ask what it was, and which ranks had failed.
template <class Question>
int ask(Question question, int outside_a_job) {
  std::unique_lock lock(failing_mutex, std::defer_lock);
  if (is_failing) lock.lock();
  return the_client ? question(*the_client) : outside_a_job;
}

int ask_of_rank(int rank, auto question, int without_it) {
  return ask(
      [&](Client& client) { return std::uint32_t(rank) < client.attachment.ranks() ? question(client) : without_it; },
      without_it);
}

Ticket parse_ticket(const std::string& text) {
  std::uint32_t rank;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), rank);
  if (error != std::errc{} || *rest != '@') throw std::invalid_argument("FERRY_CONNECT is for the launcher to set");
  return greet_agent(Rank{rank}, rest + 1);
}

// Copies of a program that cannot find each other would each compute an answer alone, and succeed.
void check_launcher(const ferry_bootstrap* bootstrap, const Settings& settings) {
  if (bootstrap == nullptr && settings.connect.empty())
    refuse_to_be_one_of_several(settings, "Start it with ferry run, or have it call ferry_init_mpi");
  const bool follows_another = !settings.connect.empty() && !settings.connect.starts_with("0@");
  if (bootstrap != nullptr && bootstrap->ranks == 1 && follows_another && !settings.separate_jobs)
    throw std::invalid_argument(
        "ferry run started several copies of this program, and each would be a job of its own. Start it with mpirun, "
        "or have it call ferry_init");
}

int gather_alone(void*, const void* mine, void* all, size_t bytes) {
  std::memcpy(all, mine, bytes);
  return 0;
}

constexpr ferry_bootstrap kAlone{
    .size = sizeof(ferry_bootstrap), .ranks = 1, .allgather = gather_alone, .broadcast = [](void*, void*, size_t, int) {
      return 0;
    }};

Status join(const ferry_bootstrap* bootstrap) {
  if (the_client != nullptr) return explain(FERRY_ERR_STATE, "ferry is initialised already");
  fill_closed_standard_streams();
  // A rank can join only once, so a try that runs out of heap leaves its ticket for the next. The others have gone
  // ahead.
  static std::shared_ptr<Ticket> left;
  const Settings settings = bootstrap && !left ? read_settings_together(*bootstrap) : Settings::from_environment();
  check_launcher(bootstrap, settings);
  const bool launched = bootstrap == nullptr && !settings.connect.empty();
  if (launched) report_init_to_launcher();
  if (launched) declare_inputs_of_environment();
  std::shared_ptr<Ticket> ticket = std::move(left);
  try {
    if (!ticket && !launched) ticket = start_agents(bootstrap ? *bootstrap : kAlone, settings);
    if (!ticket) {
      auto room = std::make_shared<Ticket>();
      *room = parse_ticket(settings.connect);
      ticket = std::move(room);
    }
    the_client = new Client(ticket, settings);
  } catch (const std::bad_alloc&) {
    left = std::move(ticket);
    throw;
  } catch (const std::runtime_error& error) {
    // An agent that a limit has stopped cannot say so to its ranks, but they have the same limits.
    throw std::runtime_error(error.what() + limits_in_force());
  }
  ProfileFile::open(the_client->attachment);
  // A child shares the rank's ops but not its record of them, so any call of its own would damage them.
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] {
    the_client = nullptr;
    is_failing = false;
  });
  return FERRY_OK;
}

Status finish_gets(Client& client) {
  const AmongRanks among_ranks;
  return client.rma.requests.wait_for_gets(std::nullopt, Timeout::usual(client.attachment));
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_init() {
  return guarded(__func__, [] { return join(nullptr); });
}

ferry_status ferry_init_with(const ferry_bootstrap* bootstrap) {
  return guarded(__func__, [&] {
    const bool whole = bootstrap && bootstrap->size >= sizeof *bootstrap && bootstrap->allgather &&
                       bootstrap->broadcast && bootstrap->rank >= 0 && bootstrap->rank < bootstrap->ranks &&
                       bootstrap->ranks <= int(kMaxRanks);
    return whole ? join(bootstrap) : explain(FERRY_ERR_ARGUMENT, "the bootstrap is incomplete");
  });
}

ferry_status ferry_finalize() {
  if (is_failing) {
    const std::lock_guard lock(failing_mutex);
    leave_job();
    is_failing = false;
    return guarded(__func__, [] { return FERRY_ERR_EXPELLED; });
  }
  const Status status = in_job(__func__, [](Client& client) {
    if (const Status status = finish_gets(client)) return status;
    const Status ended = collective(client, client.world, signature_of("finalize"), [&](Rounds& rounds) {
      rounds.put_inexact_first();
      // A rank may find a failed one's inexact sum alone, after the round that reports it. The next tells the others.
      Status status = rounds.run();
      for (std::uint32_t told = 0; status == FERRY_OK && rounds.warning() == FERRY_ERR_RANKS_FAILED &&
                                   std::exchange(told, rounds.failures()) != rounds.failures();)
        status = rounds.run();
      if (status == FERRY_OK) client.attachment.memory().local_rank(client.attachment.local_rank()).finalised = true;
      return status;
    });
    // The requests end here, so no later wait can tell.
    if (!is_done(ended) || !client.rma.requests.has_untold_loss()) return ended;
    return explain_if_possible(FERRY_ERR_LOST, [] { return "a request that this rank has not waited for"; });
  });
  if (status == FERRY_OK || status > FERRY_ERR_TIMEOUT) leave_job();
  return status;
}

void ferry_fail() {
  if (is_failing || the_client == nullptr) return;
  the_client->attachment.fail();
  is_failing = true;
}

void ferry_hear_ctrl_c(int (*would_raise)(), int (*take)(), void (*give_back)()) {
  CtrlC::set_for_thread({would_raise, take, give_back});
}

void ferry_before_exit(void (*flush)()) { Entrance::before_exit = flush; }

int ferry_own_rank() {
  return ask([](Client& client) { return int(client.attachment.rank()); }, -1);
}

int ferry_rank() {
  const auto rank = [](Client& client) {
    if (!client.history.was_asked_for_rank) client.history.was_asked_for_rank = true;
    return int(client.attachment.rank());
  };
  return ask(rank, -1);
}

int ferry_size() {
  return ask([](Client& client) { return int(client.attachment.ranks()); }, 0);
}

int ferry_node_of(int rank) {
  return ask_of_rank(
      rank, [=](Client& client) { return int(client.attachment.memory().entry(Rank(rank)).home); }, -1);
}

int ferry_rank_failed(int rank) {
  const auto show = [=](Client& client) {
    const std::uint32_t failures = client.history.absentees.count_for(Rank(rank));
    const bool has_failed = client.attachment.has_failed(Rank(rank), failures);
    if (has_failed) client.history.news.note_shown(Rank(rank), failures);
    return has_failed;
  };
  return ask_of_rank(rank, show, 0);
}

int ferry_went_without(int rank, int whole_job) {
  const auto was_absent = [=](Client& client) {
    const Absentees& absentees = client.history.absentees;
    return client.attachment.has_failed(Rank(rank), whole_job ? absentees.of_job() : absentees.count_for(Rank(rank)));
  };
  return ask_of_rank(rank, was_absent, 0);
}

int ferry_size_if_whole() {
  const auto size = [](Client& client) {
    const std::uint32_t failures = client.history.absentees.of_job();
    const auto was_absent = [&](Rank rank) { return client.attachment.has_failed(rank, failures); };
    return failures != 0 && client.world.find(was_absent) ? 0 : int(client.attachment.ranks());
  };
  return ask(size, 0);
}

int ferry_rank_dead(int rank) {
  return ask_of_rank(
      rank, [=](Client& client) { return client.attachment.is_dead(Rank(rank)); }, 0);
}

ferry_status ferry_pass_over(int while_away) {
  return in_job(__func__, [=](Client& client) {
    client.history.news.pass_over(while_away ? FailureNews::Due::while_away : FailureNews::Due::always);
    return FERRY_OK;
  });
}

ferry_status ferry_tell_of_failures() {
  return in_job(__func__, [](Client& client) {
    client.history.news.note_told(client.world);
    client.history.news.note_refused(client.world);  // No save need tell of them again.
    return FERRY_OK;
  });
}

int ferry_signs_and_news() {
  const auto bits = [](Client& client) {
    return int(client.history.news.is_due_in(client.world)) + 2 * int(client.history.was_asked_for_rank);
  };
  return ask(bits, 0);
}

ferry_status ferry_report_again() {
  return in_job(__func__, [](Client& client) {
    client.history.news.report_again();
    return FERRY_OK;
  });
}

int ferry_swap_wish(int wish) {
  const auto swap = [=](Client& client) {
    client.history.wish = wish;
    return int(std::exchange(client.history.some_wished, false));
  };
  return ask(swap, 0);
}

int ferry_place_at_entry() {
  return ask([](Client& client) { return client.entrance.is_behind() ? 2 : client.entrance.is_just_after_entry(); }, 0);
}

ferry_status ferry_stay_at_entry() {
  return in_job(__func__, [](Client& client) {
    client.entrance.pass_over_collectives();
    return FERRY_OK;
  });
}

int ferry_is_newcomer() {
  return ask([](Client& client) { return client.entrance.is_before_entry(); }, 0);
}

void ferry_want_standby(int on) { wants_standby = on != 0; }

void ferry_want_guesses(void) { Guesses::turn_on(); }

void ferry_profile_begin_wait(const char* call) {
  Profile::enter(call);
  Profile::begin_wait(Profile::Cause::ranks);
}

void ferry_profile_end_wait() { Profile::leave(); }

ferry_status ferry_node_counters(ferry_counters* counters) {
  return in_job(__func__, [&](Client& client) {
    if (const Status status = require(counters && counters->size >= sizeof(size_t), "counters->size is not set"))
      return status;
    const NodeMemory& memory = client.attachment.memory();
    const NodeHeader& header = memory.header();
    ferry_counters all{.size = counters->size,
                       .agent_cpu_ns = cpu_ns_of(header.agent_pid),
                       .failovers = header.failovers.get(),
                       .shards_at_risk = header.shards_at_risk.get()};
    for (const Inbox& inbox : header.inboxes) {
      all.requests_served += inbox.requests_served.get();
      all.bytes_sent += inbox.bytes_sent.get();
      all.bytes_received += inbox.bytes_received.get();
      all.merges += inbox.merges.get();
      all.retries += inbox.retries.get();
    }
    for (std::uint32_t local_rank = 0; local_rank < memory.shape().local_ranks; ++local_rank) {
      all.cache_hits += memory.local_rank(local_rank).cache_hits;
      all.cache_misses += memory.local_rank(local_rank).cache_misses;
    }
    std::memcpy(counters, &all, std::min(counters->size, sizeof all));
    return FERRY_OK;
  });
}
