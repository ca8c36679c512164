#include <absl/strings/escaping.h>

#include "backup/record_loader.h"
#include "backup/selection_transaction.h"
#include "backup/tool_requests.h"
#include "cli/transfer_support.h"
#include "common/check.h"

namespace tandemkv {
namespace {

struct KeyOptions : ScanOptions {
  ConnectionOptions connection;
  std::uint64_t max_key_count = UINT64_MAX;
  bool is_dry_run = false;
  bool is_deletion = false;
};

// Returns their number.
Result<std::uint64_t> print_keys(const ConnectionOptions& connection, const KeyOptions& options) {
  Result<Client> client = open_tool_client(connection);
  std::uint64_t key_count = 0;
  const auto print_page = [&](const std::vector<std::string>& keys) {
    return std::ranges::all_of(keys, [&](const std::string& key) {
      if (options.is_deletion && !is_deleted_by_prefix(key, options.key_prefix)) {
        return true;
      }
      // set_action reports an error.
      return std::puts(absl::CHexEscape(key).c_str()) != EOF && ++key_count < options.max_key_count;
    });
  };
  const Status status =
      client.is_ok() ? scan_keys(*client, options, print_page) : client.get_status();
  return status.is_ok() ? Result(key_count) : status;
}

// Deletes the records that one scan lists, and adds their number to key_count.
Status delete_listed_records(Client& client, const KeyOptions& options, std::uint64_t& key_count) {
  RecordLoader loader(client);
  ProgressPrinter report_progress;
  const auto delete_record = [&](const std::string& key) {
    if (!is_deleted_by_prefix(key, options.key_prefix)) {
      return true;
    }
    if (++key_count % max_scan_key_count == 0) {
      report_progress(fmt::format("{} records", key_count));
    }
    return loader.add_operation({OperationKind::DeleteRecord, key}).is_ok();
  };
  const Status status = scan_keys(client, options, [&](const std::vector<std::string>& keys) {
    return std::ranges::all_of(keys, delete_record);
  });
  return status.is_ok() ? loader.finish_records() : status;
}

// A scan misses an item that moves between records, so one transaction deletes the last ones.
Status delete_all_records(Client& client, const KeyOptions& options, std::uint64_t& key_count) {
  constexpr int max_round_count = 10;
  for (int round = 0; round < max_round_count; ++round) {
    // The transaction delays the writes to the prefix, so it is tried only if it may fit.
    const Result<std::set<std::string>> keys = find_other_keys(client, {options.key_prefix}, {});
    if (!keys.is_ok()) {
      return keys.get_status();
    }
    if (keys->size() <= max_operation_count) {
      const auto last_keys = replace_selection(client, {.key_prefixes = {options.key_prefix}}, {});
      if (!last_keys.is_ok()) {
        return last_keys.get_status();
      }
      if (*last_keys) {
        key_count += (*last_keys)->size();
        return {};
      }
    }
    if (Status status = delete_listed_records(client, options, key_count); !status.is_ok()) {
      return status;
    }
  }
  return make_error(ErrorCode::Conflict, "other clients have created records in each of {} rounds",
                    max_round_count);
}

Status run_deletion(const KeyOptions& options) {
  if (Status status = check_deletion_target(options.key_prefix); !status.is_ok()) {
    return status;
  }
  if (options.is_dry_run) {
    const Result<std::uint64_t> key_count = print_keys(options.connection, options);
    if (key_count.is_ok()) {
      fmt::print("Would delete {} records.\n", *key_count);
    }
    return key_count.get_status();
  }
  Result<Client> client = open_tool_client(options.connection);
  if (!client.is_ok()) {
    return client.get_status();
  }
  if (Status status = fence_ended_commands(*client, {options.key_prefix}); !status.is_ok()) {
    return status;
  }
  std::uint64_t key_count = 0;
  if (const Status status = delete_all_records(*client, options, key_count); !status.is_ok()) {
    return make_error(status.code, "{}; some records may remain, so repeat the command",
                      status.message);
  }
  fmt::print("Deleted {} records.\n", key_count);
  return {};
}

void add_key_commands(CLI::App& program) {
  auto options = std::make_shared<KeyOptions>();
  options->timeout = std::chrono::seconds(10);
  CLI::App& scan = *program.add_subcommand(
      "scan", "List the keys that start with a prefix, C-escaped, in no total order");
  add_connection_options(*scan.group("Data commands"), options->connection);
  scan.add_option("PREFIX", options->key_prefix, "Key prefix (default: all keys)");
  scan.add_option("--limit", options->max_key_count, "Stop after this many keys")
      ->check(CLI::Range(1U, UINT32_MAX));
  scan.add_option_function<std::string>(
          "--consistency",
          [options](const std::string& name) {
            options->consistency = name == "causal" ? Consistency::Causal : Consistency::Strong;
          })
      ->check(CLI::IsMember({"causal", "strong"}))
      ->default_str("strong");
  scan.add_option_function<int>(
          "--timeout-ms",
          [options](int timeout_ms) { options->timeout = std::chrono::milliseconds(timeout_ms); },
          "For each page of keys")
      ->check(CLI::Range(1, 3600000))
      ->default_str(std::to_string(options->timeout.count()));
  set_action(scan, [options] { return print_keys(options->connection, *options).get_status(); });

  CLI::App& deletion =
      *program.add_subcommand("delete-prefix", "Delete the records whose keys start with a prefix");
  add_connection_options(*deletion.group("Data commands"), options->connection);
  deletion.add_option("PREFIX", options->key_prefix, "Key prefix")
      ->required()
      ->check(make_nonempty_validator());
  deletion.add_flag("--dry-run", options->is_dry_run, "Only list the keys");
  set_action(deletion, [options] {
    options->lists_deadlines = true;
    options->is_deletion = true;
    return run_deletion(*options);
  });
}

const CommandFamily key_family(add_key_commands);

}  // namespace
}  // namespace tandemkv
