#include "bench/cluster/cluster_target.h"
#include "bench/command_line.h"

int main(int argument_count, char** arguments) {
  CLI::App app("Drives a TandemKV cluster with synthetic players, and checks its answers");
  std::string config_path;
  app.add_option("--config", config_path, "Node addresses, or the configuration file")
      ->type_name("HOST:PORT,...|FILE");
  std::string credentials_directory;
  app.add_option("--credentials", credentials_directory,
                 "Directory with ca.crt, tls.crt and tls.key (default: from the file)")
      ->type_name("DIR");
  return tandemkv::bench::run_command_line(app, argument_count, arguments, [&] {
    if (config_path.empty()) {
      throw CLI::RequiredError("--config");
    }
    return tandemkv::bench::open_cluster_target(config_path, credentials_directory);
  });
}
