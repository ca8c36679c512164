#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "net/certificate_authority.h"

namespace tandemkv {
namespace {

struct CredentialsArguments {
  std::filesystem::path output_directory;
  std::filesystem::path authority_directory;
  std::string role_name;
  CertificateOptions certificate;
};

void add_certificate_options(CLI::App& command, CredentialsArguments& arguments) {
  command.add_option("--output-directory", arguments.output_directory, "Must be absent or empty")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--gateway-host", arguments.certificate.gateway_hosts,
                  "Host name or IP address at which Redis clients reach a gateway (repeatable)")
      ->type_name("HOST");
  command
      .add_option("--validity-days", arguments.certificate.validity_days, "Certificate lifetime")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
}

void add_credentials_commands(CLI::App& program) {
  const auto arguments = std::make_shared<CredentialsArguments>();
  CLI::App* family = program.add_subcommand("credentials", "Create TLS certificates and keys");
  family->require_subcommand(1);

  CLI::App* create =
      family->add_subcommand("create", "Create an authority and one credential per role");
  add_certificate_options(*create, *arguments);
  set_action(*create, [arguments] {
    return create_credentials(arguments->output_directory, arguments->certificate);
  });

  CLI::App* issue = family->add_subcommand("issue", "Issue another credential, or a renewal");
  add_certificate_options(*issue, *arguments);
  issue
      ->add_option("--authority-directory", arguments->authority_directory,
                   "Directory with ca.crt and ca.key")
      ->type_name("DIR")
      ->required();
  issue->add_option("--role", arguments->role_name, "Rights of the credential")
      ->check(CLI::IsMember(std::vector<std::string>(role_names.begin(), role_names.end())))
      ->required();
  issue->add_option("--name", arguments->certificate.name,
                    "The holder, as the nodes' logs name it (at most 64 characters)");
  set_action(*issue, [arguments] {
    const auto* name = std::find(role_names.begin(), role_names.end(), arguments->role_name);
    return issue_credential(arguments->authority_directory,
                            static_cast<Role>(name - role_names.begin()),
                            arguments->output_directory, arguments->certificate);
  });
}

const CommandFamily credentials_family(add_credentials_commands);

}  // namespace
}  // namespace tandemkv
