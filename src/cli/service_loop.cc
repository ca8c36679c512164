#include "cli/service_loop.h"

#include "common/logging.h"
#include "net/signal_watcher.h"
#include "server/http_endpoint.h"
#include "server/process_metrics.h"

namespace tandemkv {

void add_metrics_address_option(CLI::App& command, std::string& address) {
  command.add_option("--metrics-address", address, "Serve /metrics and /health over HTTP")
      ->type_name("HOST:PORT");
}

Status run_service(AdminClient& admin, const std::string& metrics_address,
                   const ServiceHooks& hooks) {
  ignore_nonfatal_signals();
  start_background_logging();
  EventLoop loop;
  HttpEndpoint endpoint(loop);
  endpoint.add_page("/health", [&] { return make_credentials_health_page(admin.get_security()); });
  endpoint.add_page("/metrics", [&] {
    MetricList list;
    add_process_metrics(list, admin.get_security());
    hooks.add_metrics(list);
    return HttpEndpoint::Page{.text = list.get_text()};
  });
  Status status = metrics_address.empty()
                      ? Status()
                      : endpoint.start_listening(metrics_address, admin.get_security());
  if (status = status.is_ok() ? hooks.start_threads() : status; !status.is_ok()) {
    return status;
  }
  while (true) {
    loop.run_iteration(std::chrono::milliseconds(100));
    admin.poll_connections();
    if (std::optional<Status> result = hooks.find_result()) {
      return *result;
    }
  }
}

}  // namespace tandemkv
