#include <fmt/format.h>

#include <charconv>
#include <filesystem>

#include "base/config/other_launchers.h"
#include "base/config/profile_folder.h"
#include "base/job/zone.h"
#include "cli/commands.h"
#include "cli/etcd_options.h"
#include "cli/secret_file.h"
#include "decimal/parse.h"
#include "launcher/launcher.h"

namespace ferry::cli {
namespace {

// What the command line gives in another form than the plan needs.
struct Options {
  Plan plan;
  EtcdOptions etcd;
  std::string secret_file, start_timeout = "2min";
  std::optional<std::uint32_t> machine, port;
  std::optional<std::string> machines, interface, zone, output_dir;
  bool profile = false;
};

void require(bool condition, const std::string& complaint) {
  if (!condition) throw std::invalid_argument(complaint);
}

std::optional<std::uint32_t> from_slurm(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const std::string_view text = std::getenv(name) ? std::getenv(name) : "";
    if (std::uint32_t value; std::from_chars(text.begin(), text.end(), value).ec == std::errc{}) return value;
  }
  return {};
}

// "16" or "8..16".
void count_machines(const std::string& text, Plan& plan) try {
  const std::size_t dots = text.find("..");
  const auto least = decimal::parse_decimal<std::uint32_t>(text.substr(0, dots));
  plan.machines = dots == text.npos ? least : decimal::parse_decimal<std::uint32_t>(text.substr(dots + 2));
  plan.least_machines = dots == text.npos ? 0 : least;
  require(least >= 1 && least <= plan.machines && plan.machines <= kMaxRanks,
          fmt::format("expected a number from 1 to {}, or the least and the most, as in 8..16", kMaxRanks));
} catch (const std::invalid_argument& error) {
  throw std::invalid_argument(fmt::format("--machines {}: {}", text, error.what()));
}

void place_machine(Options& options) {
  Plan& plan = options.plan;
  const auto of_slurm = from_slurm({"SLURM_STEP_NUM_NODES", "SLURM_JOB_NUM_NODES", "SLURM_NNODES"});
  plan.machines = of_slurm.value_or(0);
  if (options.machines) count_machines(*options.machines, plan);
  if (const auto job = from_slurm({"SLURM_JOB_ID"}); job && plan.job.empty())
    plan.job = fmt::format("slurm-{}.{}", *job, from_slurm({"SLURM_STEP_ID"}).value_or(0));
  const bool may_be_whole_job = plan.machines == 1 && is_under_other_launcher_than_srun();
  if (!options.machine && (from_slurm({"SLURM_LOCALID"}) > 0u || may_be_whole_job))
    refuse_to_be_one_of_several(plan.settings, "For one job, start one on each machine, with srun --ntasks-per-node=1");
  // A job that grows may span several of Slurm's, which each count their machines from 0.
  if (!options.machine && !plan.may_grow()) options.machine = from_slurm({"SLURM_NODEID"});
  require(!plan.job.empty() && (options.machine || plan.may_grow()) && plan.machines > 0,
          "outside Slurm, a job on several machines needs --job, --machine and --machines, with or without --etcd");
  plan.machine = options.machine.value_or(0);
  plan.has_number = options.machine.has_value();
  require(plan.survive || !plan.may_grow(), "a job that may grow (--machines LEAST..MOST) needs --survive");
  require(plan.machine < plan.machines,
          fmt::format("--machine counts from 0, so it must be less than --machines {}", plan.machines));
  require(std::ranges::all_of(plan.job, [](char c) { return c > ' ' && c <= '~' && c != '/'; }),
          "a job's name is printable ASCII, without spaces or slashes");
}

void complete_for_etcd(Options& options) {
  Plan& plan = options.plan;
  plan.secret = read_safe_secret(options.secret_file);
  plan.etcd = options.etcd.access();
}

// A job under Slurm needs no option to say that it spans machines. They nearly always share the home folder.
void choose_meeting_place(Options& options) {
  Plan& plan = options.plan;
  if (options.etcd.is_given()) return complete_for_etcd(options);
  const bool names_machine = !plan.job.empty() || options.machine || options.machines || plan.rejoin;
  if (!plan.meet_in && (names_machine || (is_one_per_machine_of_srun() && !plan.settings.separate_jobs)))
    plan.meet_in = std::getenv("HOME") ? std::getenv("HOME") : ".";
  require(plan.meet_in != "", "--meet-in is empty. Is a variable not set?");
}

// The pid file takes the place of what has its name, and is removed at the end.
void check_pid_file(const std::string& path) {
  std::error_code is_absent;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, is_absent);
  require(!exists(status) || is_regular_file(status),
          "--pid-file " + path + " is a link, a device, a pipe or a folder, and must be a plain file");
}

int run(Options options) {
  Plan& plan = options.plan;
  check_pid_file(plan.pid_file);
  require(options.output_dir != "", "--output-dir is empty. Is a variable not set?");
  plan.output.folder = options.output_dir.value_or("");
  plan.settings = Settings::from_environment();
  plan.settings.interface = options.interface.value_or(plan.settings.interface);
  plan.settings.port = options.port.value_or(plan.settings.port);
  if (options.profile && plan.settings.profile.empty()) plan.settings.profile = profile::kUsualFolder;
  if (options.zone) plan.zone = Zone::named(*options.zone).name();
  try {
    plan.start_timeout = parse_duration(options.start_timeout);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("--start-timeout {}: {}", options.start_timeout, error.what()));
  }
  choose_meeting_place(options);
  if (plan.meets_others()) place_machine(options);
  const std::uint32_t ports = plan.ports();
  require(plan.rejoin || !plan.program.empty(), "which program? For example: ferry run --nodes 2 -- halcyon");
  require(1.0 * plan.machines * plan.nodes * plan.ranks_per_node <= kMaxRanks,
          fmt::format("a job has at most {} ranks", kMaxRanks));
  require(plan.settings.port == 0 || plan.settings.port + ports <= 65536,
          fmt::format("there are not {} ports from {} on", ports, plan.settings.port));
  return launch(std::move(plan));
}

void define_machines(CLI::App& command, Options& options, CLI::Option* survive) {
  command.option_defaults()->group("Several machines (run the same command on each)");
  // Takes the log off the job's machines, so that the job can outlive any of them; no gain in speed was measured. It is
  // off because it needs an etcd that is running. Use it if the site has one, or if a machine of the job serves the
  // shared folder. See journal/view-store.md.
  auto* etcd = options.etcd.define_members(command, "Meet in this etcd, and not in a folder");
  const auto add = [&](const char* name, auto& value, const char* type, const char* meaning) {
    return command.add_option(name, value, meaning)->type_name(type);
  };
  add("--meet-in", options.plan.meet_in, "DIR", "A folder that all machines share (default: your home)")
      ->excludes(etcd);
  add("--job", options.plan.job, "NAME", "The job's name (default: from Slurm)");
  command.add_option("--machine", options.machine, "This machine's number, from 0 (default: from Slurm)")
      ->option_text("I")
      ->check(CLI::Range(0u, kMaxRanks - 1));
  command
      .add_option("--machines", options.machines,
                  "How many there are (default: from Slurm); with 8..16, the job starts on 8 and may grow")
      ->option_text("M");
  // Lets the job outlive a whole zone. It is off because only the user knows which machines fail together. Give it
  // whenever they are in three or more racks or zones. See journal/zones.md.
  add("--zone", options.zone, "NAME", "This machine's rack, zone or power feed; mirrors go to other ones");
  etcd->needs(add("--secret-file", options.secret_file, "FILE", "Holds the same secret on every machine")->needs(etcd));
  add("--interface", options.interface, "IF",
      "The agents' interface or IPv4 address (default: the way to etcd, or the default route)");
  command.add_option("--port", options.port, "The first agent's port; the others take the next ones")
      ->option_text("P")
      ->check(CLI::Range(0, 65535));
  // Gives the job back a machine's memory, and its ranks if the program admits newcomers. It is off because it needs a
  // job that is running. Use it for a machine that replaces another. See journal/machines-that-come-and-go.md.
  command.add_flag("--rejoin", options.plan.rejoin, "Take the place of a machine that has gone, in a running job")
      ->needs(survive);
  options.etcd.define_credentials(command);
}

}  // namespace

Action define_run(CLI::App& command, std::span<char*> words) {
  const auto options = std::make_shared<Options>();
  Plan& plan = options->plan;
  const CLI::Option* program =
      command.add_option("program", plan.program, "The program that every rank runs, and its arguments, after --");
  command.positionals_at_end();
  command.add_option("--nodes", plan.nodes, "Nodes on this machine, each with an agent (default: 1)")
      ->option_text("N")
      ->check(CLI::Range(1u, kMaxRanks));
  command.add_option("--ranks-per-node", plan.ranks_per_node, "Copies of the program on each node (default: 1)")
      ->option_text("R")
      ->check(CLI::Range(1u, 4096u));
  // A crash then costs a stall and not the job; journal/what-correctness-cost.md has the stalls, and the time saved was
  // not measured. It is off because a program that does not expect failed ranks would go on without their work. Turn it
  // on for one that does, or that takes its work from a pool. See journal/failover.md and journal/task-pools.md.
  auto* survive = command.add_flag("--survive", plan.survive, "Carry on when ranks or nodes die");
  // Gives the job back a dead agent's room for mirrors, and its ranks if the program admits newcomers; the gain was not
  // measured. It is off because it needs --survive, and an agent that has died may only die again. Turn it on for long
  // jobs, and on few or full nodes, where a crash leaves no room for a second copy. It has no journal entry of its own;
  // journal/bugs/fence_returns_with_one_copy.md has that lack of room.
  command.add_flag("--restart-agents", plan.restart_agents, "Start a node again if its agent dies")->needs(survive);
  // Lets a script find the job's processes; there is no gain to measure. It is off because it needs a path. Set it to
  // signal or watch a node. See journal/bugs/pid_file_follows_symlink.md.
  command.add_option("--pid-file", plan.pid_file, "Keep the job's process ids and ports here, as JSON, while it runs")
      ->type_name("FILE");
  // FERRY_PROFILE, in base/config/settings.cpp, says why it is off.
  command.add_flag("--profile", options->profile, "End with a table of where the time went, and write a timeline");
  // These keep the ranks' messages apart; there is no gain in speed. They are off because a rank then has no terminal:
  // prompts do not show and C's stdout is buffered. Use one when several ranks print. See journal/ranks-output.md.
  auto* label = command.add_flag("--label", plan.output.labels, "Print whole lines, each after its rank's number");
  command.add_option("--output-dir", options->output_dir, "Add each rank's output to the file rank-N.log there")
      ->type_name("DIR")
      ->excludes(label);
  command.add_option("--start-timeout", options->start_timeout, "How long to wait for every node (default: 2min)")
      ->type_name("TIME");
  define_machines(command, *options, survive);
  return [options, &command, program, words] {
    // CLI11 reads a word in square brackets as a list, so it is only asked how many words there are.
    const auto as_typed = words.last(std::ranges::count(command.parse_order(), program));
    options->plan.program.assign(as_typed.begin(), as_typed.end());
    return run(*options);
  };
}

}  // namespace ferry::cli
