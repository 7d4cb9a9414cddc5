// The agent's main thread: the shell around the Conductor. It also owns the port, the ranks' socket and the lanes.
#pragma once

#include "agent/absences.h"
#include "agent/config.h"
#include "agent/exit_watch.h"
#include "agent/lane_shell.h"
#include "agent/lifeline.h"
#include "agent/orphan_detector.h"
#include "agent/rank_listener.h"
#include "agent/round_polling.h"
#include "agent/slack.h"
#include "agent/standby.h"
#include "agent/stopped_ranks.h"
#include "core/conductor/conductor.h"
#include "memory/node/node_file.h"
#include "net/acceptor.h"
#include "net/datagrams.h"
#include "net/dialler.h"

namespace ferry {

class Agent final : public Worker {
 public:
  Agent(const AgentConfig& config, const Settings& settings, const Secret& secret, const View& view, NodeFile& file,
        Lifeline& lifeline, Fd rank_listener, const Standby* standby);
  ~Agent() override;

  int run();  // Returns the exit status.

 private:
  Event join_event() const;
  void sleep_until(Instant due);
  void on_events(const std::vector<Event>& events);
  void show_view();
  void on_confirmed(Instant asked);
  void start_lanes(const std::shared_ptr<const View>& view);
  void let_ranks_in(Instant now);
  void end_lanes(int status);
  void on_connection(Fd socket, const Hello& hello);
  SeatAnswer ask_for_seat(std::uint32_t local_rank);
  void on_rank_exit(std::uint32_t local_rank);
  void dial_for(Rank rank, DialRequest request);
  void read_lifeline();
  std::optional<int> exit_status(Instant now);
  void send(NodeId to, const Message& message, Bytes payload) override;
  void watch_for_exit(NodeId node) override { exit_watch_.watch(node, Clock::now()); }
  bool has_exited(NodeId node) override { return exit_watch_.has_exited(node); }
  EventLog& event_log() override { return *log_; }
  void on_message(NodeId from, const Message& message, Payload payload) override {
    conductor_.on_message(from, message, payload.bytes());
  }

  const AgentConfig& config_;
  const Settings& settings_;
  const Secret& secret_;
  NodeFile& file_;
  Lifeline& lifeline_;
  const Standby* const standby_;  // Or null.
  Slack slack_;
  Poller::Handler on_lifeline_ = [this](std::uint32_t) { read_lifeline(); };
  Acceptor acceptor_;
  Dialler dialler_{poller_, secret_};
  std::unique_ptr<EventLog> log_;
  Conductor conductor_;
  RoundPolling round_polling_{file_.memory().header(), poller_, settings_.spin};
  Datagrams datagrams_;
  RankListener rank_listener_;
  Absences absences_{conductor_, rank_listener_, file_.memory().header().agent, settings_.timeout};
  StoppedRanks stopped_ranks_{conductor_, rank_listener_, file_.memory()};
  Tethers tethers_{name_.node, conductor_.view(), dialler_};
  ExitWatch exit_watch_{name_.node, conductor_.view(), dialler_};
  OrphanDetector orphan_detector_;
  std::vector<std::unique_ptr<LaneShell>> lanes_;
  std::optional<Crew> crew_;
  std::vector<int> ranks_descriptors_;  // Until they are let in.
  std::uint64_t shown_version_ = 0;
  Instant leave_at_ = kNever;
  bool told_of_joining_ = false;
};

// Also loads what its connections will need. Throws std::runtime_error.
Secret prepare_secret(const AgentConfig& config, const Settings& settings);

// An agent's whole life, once its configuration has been read. Returns the exit status, or throws if it cannot run.
int run_agent(AgentConfig config, const Settings& settings, Lifeline& lifeline, Fd rank_listener,
              Standby* standby = nullptr);

}  // namespace ferry
