#include "armci/job.h"

#include <armcix.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <string>

#include "armci/completion.h"
#include "armci/meeting.h"
#include "armci/memory.h"
#include "armci/slabs.h"
#include "armci/waiting.h"
#include "armci/watch.h"
#include "ferry_mpi.h"
#include "lib/api/for_armci.h"
#include "lib/api/for_bindings.h"

namespace ferry::armci {

Job job;

void fail(std::string_view message, int code) {
  int running = 0, finished = 0, main_thread = 0, rank = 0;
  MPI_Initialized(&running);
  MPI_Finalized(&finished);
  if (running && !finished) MPI_Is_thread_main(&main_thread);
  if (main_thread) MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (ferry_rank() >= 0) rank = ferry_rank();
  std::fprintf(stderr, "ferry: rank %d ends the job: %.*s\n", rank, static_cast<int>(message.size()), message.data());
  std::fflush(nullptr);
  if (code % 256 == 0) code = 1;
  // MPICH's launcher drops whatever it has not read when the job is aborted.
  for (int naps = 0, unread; naps < 1000 && ioctl(STDERR_FILENO, FIONREAD, &unread) == 0 && unread > 0; ++naps)
    usleep(1000);
  if (main_thread) MPI_Abort(MPI_COMM_WORLD, code);
  std::_Exit(code);  // Other threads may not call MPI, and leave the rest to the launcher.
}

namespace {

// Expelling a silent node would only lose its unmirrored memory, so unless told otherwise we give up first.
// A limit on processor time takes no promise away, since any death ends the job.
void start_ferry(MPI_Comm comm) {
  const bool choose_expel = !std::getenv("FERRY_EXPEL");
  const Duration expel = std::min<Duration>(job.settings.give_up + 3 * job.settings.timeout + 30s, 1000h);
  if (choose_expel) setenv("FERRY_EXPEL", (std::to_string(expel / 1ms) + "ms").c_str(), 0);
  ferry_await_expulsions(!choose_expel);
  const bool choose_limit = !std::getenv("FERRY_ACCEPT_CPU_LIMIT");
  if (choose_limit) setenv("FERRY_ACCEPT_CPU_LIMIT", "on", 0);
  ferry_want_guesses();
  ferry_want_standby(false);
  const ferry_status status = ferry_init_mpi(comm);
  ferry_set_progress([] { is_in_lock ? ARMCIX_Progress() : ferry_mpi_progress_(); });
  ferry_want_standby(true);
  if (choose_expel) unsetenv("FERRY_EXPEL");
  if (choose_limit) unsetenv("FERRY_ACCEPT_CPU_LIMIT");
  if (status != FERRY_OK) fail(ferry_last_error());
}

// Global Arrays breaks on domains that differ in size, or whose ranks are not consecutive.
int find_domain_size(int ranks) {
  int size = 1;
  while (size < ranks && ferry_node_of(size) == 0) ++size;
  for (int rank = 0; rank < ranks; ++rank)
    if (ferry_node_of(rank) != rank / size) return 1;
  return ranks % size == 0 ? size : 1;
}

ARMCI_Group split_world(int color) {
  MPI_Comm comm;
  MPI_Comm_split(job.world.comm, color, job.world.rank, &comm);
  return adopt_group(comm);
}

int start(MPI_Comm comm) {
  if (job.depth++ > 0) return 0;
  int running;
  MPI_Initialized(&running);
  if (!running) fail("call MPI_Init before ARMCI_Init");
  try {
    job.settings = Settings::from_environment();
  } catch (const std::invalid_argument& error) {
    fail(error.what());
  }
  MPI_Comm_dup(comm, &job.world.comm);
  MPI_Comm_set_errhandler(job.world.comm, MPI_ERRORS_ARE_FATAL);
  MPI_Comm_dup(job.world.comm, &job.silent);
  MPI_Comm_dup(job.world.comm, &job.founding);
  // Segments need one value, and mpirun may give a variable to its own machine only. So rank 0's counts.
  int is_relaxed = job.settings.sums == "relaxed";
  MPI_Bcast(&is_relaxed, 1, MPI_INT, 0, job.world.comm);
  job.settings.sums = is_relaxed ? "relaxed" : "serial";
  job.world = job.default_group = adopt_group(job.world.comm);
  start_ferry(job.world.comm);
  start_watching();
  job.domain_size = find_domain_size(job.world.size);
  job.domain = split_world(job.world.rank / job.domain_size);
  job.masters = split_world(job.domain.rank == 0 ? 0 : MPI_UNDEFINED);
  begin_collective(Collective::allocation);
  open_meeting_place();
  open_slabs();
  return 0;
}

void stop() {
  barrier(job.world);
  stop_watching();
  close_meeting_place();
  forget_memory();
  patiently(ferry_finalize);
  ferry_await_expulsions(true);
  MPI_Comm_free(&job.silent);
  MPI_Comm_free(&job.founding);
  for (ARMCI_Group* group : {&job.masters, &job.domain, &job.world}) drop_group(*group);
}

}  // namespace
}  // namespace ferry::armci

using namespace ferry::armci;

int ARMCI_Init() { return start(MPI_COMM_WORLD); }
int ARMCI_Init_args(int* argc, char*** argv) {
  armci_msg_init(argc, argv);
  return start(MPI_COMM_WORLD);
}
int ARMCI_Init_thread(int) { return start(MPI_COMM_WORLD); }
int ARMCI_Init_thread_comm(int, MPI_Comm world) { return start(world); }
int ARMCI_Init_mpi_comm(MPI_Comm world) { return start(world) == 0; }
int ARMCI_Initialized() { return job.depth > 0; }

int ARMCI_Finalize() {
  if (job.depth == 1) stop();
  if (job.depth > 0) --job.depth;
  return 0;
}

void armci_msg_init(int* argc, char*** argv) {
  int running;
  MPI_Initialized(&running);
  if (!running) MPI_Init(argc, argv);
}
void armci_msg_finalize() { MPI_Finalize(); }

void ARMCI_Cleanup() {}  // Nothing outlives the processes.
void ARMCI_Error(const char* message, int code) {
  fail(std::string(message) + " (" + std::to_string(code) + ')', code);
}
void armci_msg_abort(int code) { fail("the program aborted (" + std::to_string(code) + ')', code); }

int armci_domain_count(armci_domain_t) { return job.world.size / job.domain_size; }
int armci_domain_nprocs(armci_domain_t, int) { return job.domain_size; }
int armci_domain_id(armci_domain_t, int rank) { return rank / job.domain_size; }
int armci_domain_my_id(armci_domain_t) { return job.world.rank / job.domain_size; }
int armci_domain_glob_proc_id(armci_domain_t, int domain, int index) { return domain * job.domain_size + index; }
int armci_domain_same_id(armci_domain_t, int rank) { return ARMCI_Same_node(rank); }
int ARMCI_Same_node(int rank) { return rank / job.domain_size == job.world.rank / job.domain_size; }

FERRY_ARMCI_JOB_CALLS(FERRY_ARMCI_ALIAS)
