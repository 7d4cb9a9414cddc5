#include <fmt/format.h>
#ifdef FERRY_HAS_HTTPLIB
#include <httplib.h>
#endif

#include <optional>

#include "cli/commands.h"
#include "inspect/prometheus.h"
#include "inspect/survey.h"

namespace ferry::cli {
namespace {

struct Options {
  std::string job, address = "127.0.0.1";
  std::optional<int> port;

  std::string metrics() const { return inspect::prometheus_text(inspect::survey({job}).jobs); }
};

#ifdef FERRY_HAS_HTTPLIB
int serve(const Options& options) {
  httplib::Server server;
  server.new_task_queue = [] { return new httplib::ThreadPool(4); };
  server.set_payload_max_length(0);
  // The library's default would let two servers share one port, and each answer half of the scrapes.
  server.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server.Get("/metrics", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(options.metrics(), "text/plain; version=0.0.4");
  });
  const int port = *options.port == 0                                    ? server.bind_to_any_port(options.address)
                   : server.bind_to_port(options.address, *options.port) ? *options.port
                                                                         : -1;
  if (port < 0) throw std::runtime_error(fmt::format("cannot listen on {}:{}", options.address, *options.port));
  fmt::print("serving http://{}:{}/metrics\n", options.address, port);
  std::fflush(stdout);
  return server.listen_after_bind() ? 0 : 1;
}
#else
int serve(const Options&) {
  throw std::invalid_argument("this ferry was built without cpp-httplib, so it can only print the metrics");
}
#endif

}  // namespace

Action define_metrics(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.add_option("job", options->job, "Only this job (default: all of yours on this machine)")->type_name("NAME");
  // Lets a monitor fetch the counters; there is no gain to measure. It is off because the command then listens, and
  // does not end. Set it for such a monitor. journal/counters.md has what is shown.
  auto* port = command.add_option("--port", options->port, "Serve them over HTTP, instead of printing them once");
  port->option_text("P")->check(CLI::Range(0, 65535));
  command.add_option("--address", options->address, "Where to listen (default: 127.0.0.1)")
      ->type_name("IP")
      ->needs(port);
  return [options] { return options->port ? serve(*options) : (fmt::print("{}", options->metrics()), 0); };
}

}  // namespace ferry::cli
