#include "backup/rollback.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "backup/record_comparison.h"
#include "backup/record_loader.h"
#include "backup/tool_requests.h"
#include "common/check.h"
#include "common/keys.h"
#include "wire/key_scan.h"

namespace tandemkv {
namespace {

// A transaction that has its locks before the lease starts still commits, and would fail the round.
Result<Request> acquire_stable_versions(SelectionLease& lease) {
  constexpr int max_pause_count = 5;
  Result<Request> conditions = lease.acquire_records(SelectionLease::max_duration);
  for (int pause_count = 0; conditions.is_ok() && pause_count < max_pause_count; ++pause_count) {
    std::this_thread::sleep_for(retry_interval);
    const Result<Request> earlier_conditions =
        std::exchange(conditions, lease.acquire_records(SelectionLease::max_duration));
    if (conditions.is_ok() &&
        conditions->get_encoded_operations() == earlier_conditions->get_encoded_operations()) {
      break;
    }
  }
  return conditions;
}

Status load_records(Client& client, const RecordWrites& records, const SelectionLease& lease) {
  RecordLoader loader(client);
  loader.set_lease(lease);
  for (const auto& [key, record] : records) {
    for (const Operation& operation : record.get_operations()) {
      if (Status status = loader.add_operation(operation); !status.is_ok()) {
        return status;
      }
    }
  }
  return loader.finish_records();
}

// Returns operations that make the present record equal to record, if it differs only in fields, in
// its deadline, and in the capacities of append_element.
Request make_update(std::string_view key, const Request& record, FieldNames fields,
                    bool may_expire) {
  using enum OperationKind;
  const std::vector<Operation> operations = record.get_operations();
  for (const Operation& operation : operations) {
    if (operation.kind == Append) {
      fields.emplace(operation.field);
    }
  }
  Request update;
  if (may_expire) {
    update.require_record(key);  // K3: an expiry changes no version of a prefix.
  }
  for (const std::string& field : fields) {
    update.delete_field(key, field);
  }
  Operation deadline{ExpireAt, key};
  for (const Operation& operation : operations) {
    if (operation.kind == ExpireAt) {
      deadline = operation;
    } else if (operation.kind != DeleteRecord && fields.contains(operation.field)) {
      update.add_operation(operation);
    }
  }
  update.add_operation(deadline);
  return update.get_encoded_operations().size() < record.get_encoded_operations().size() ? update
                                                                                         : record;
}

}  // namespace

Status check_selection(const KeySelection& selection) {
  for (const auto* names : {&selection.keys, &selection.key_prefixes}) {
    for (const std::string& name : *names) {
      if (Status status = check_deletion_target(name); !status.is_ok()) {
        return status;
      }
    }
  }
  return {};
}

Status Rollback::select_records(BackupSource& backup, const KeySelection& selection) {
  selection_ = selection;
  for (const auto* names : {&selection.keys, &selection.key_prefixes}) {
    for (const std::string& name : *names) {
      if (Status status = select_keys(backup, name, names == &selection.keys); !status.is_ok()) {
        return status;
      }
    }
  }
  return records_.empty() ? make_error(ErrorCode::InvalidArgument,
                                       "neither the backup nor the cluster has a selected key")
                          : Status();
}

void Rollback::add_operation(const Operation& operation) {
  if (operation.kind == OperationKind::DeleteRecord) {
    records_.insert_or_assign(std::string(operation.key), Request());
  }
  if (!is_published_message(operation)) {
    records_.find(operation.key)->second.add_operation(operation);
  }
}

Status Rollback::select_keys(BackupSource& backup, const std::string& key_prefix,
                             bool is_whole_key) {
  bool has_match = false;
  const auto select_operation = [&](const Operation& operation) {
    if (is_whole_key ? operation.key == key_prefix
                     : is_deleted_by_prefix(operation.key, key_prefix)) {
      has_match = true;
      add_operation(operation);
    }
    return Status();
  };
  const auto delete_records = [&](const std::vector<std::string>& keys) {
    return std::ranges::all_of(keys, [&](const std::string& key) {
      return select_operation({OperationKind::DeleteRecord, key}).is_ok();
    });
  };
  Status status;
  if (!is_whole_key) {
    status =
        scan_keys(client_, {.key_prefix = key_prefix, .lists_deadlines = true}, delete_records);
  } else if (const Reply reply = execute_with_retries(
                 session_, Request().require_no_record(key_prefix).get_expiry(key_prefix));
             reply.is_ok() ? reply.results[1].value.has_value()
                           : reply.status.code == ErrorCode::ConditionFailed) {
    status = select_operation({OperationKind::DeleteRecord, key_prefix});
  } else {
    status = reply.status;
  }
  const ShardTable& shards = backup.get_shard_table();
  for (const ShardId shard : is_whole_key ? std::vector{shards.get_key_shard(key_prefix)}
                                          : shards.list_prefix_shards(key_prefix)) {
    if (status.is_ok()) {
      status = backup.read_shard(0, shard, key_prefix, select_operation);
    }
  }
  if (status.is_ok() && is_whole_key && !has_match) {
    return make_error(ErrorCode::InvalidArgument, "neither the backup nor the cluster has key {}",
                      quote_bytes(key_prefix));
  }
  return status;
}

Result<std::size_t> Rollback::describe_changes(const LinePrinter& print_line) {
  std::size_t change_count = 0;
  const Status status = compare_records(client_, records_, [&](const RecordDifference& difference) {
    ++change_count;
    std::ranges::for_each(difference.lines, print_line);
  });
  return status.is_ok() ? Result(change_count) : status;
}

Result<bool> Rollback::apply_changes(bool are_clients_stopped, const LinePrinter& print_line) {
  const auto new_keys = replace_selection(client_, selection_, records_);
  if (!new_keys.is_ok()) {
    return new_keys.get_status();
  }
  if (!*new_keys) {
    return replace_differences(are_clients_stopped, print_line);
  }
  add_deletions(**new_keys, print_line);
  return true;
}

void Rollback::add_deletions(const std::set<std::string>& keys, const LinePrinter& print_line) {
  for (const std::string& key : keys) {
    print_line(fmt::format("delete {}", format_name(key)));
    add_operation({OperationKind::DeleteRecord, key});
  }
}

// An item that moves while the records are loaded can be duplicated or lost. So the only successful
// ends are a transaction that repairs all differences, and a comparison that finds none. Each
// counts only if no selected record has been written since the start of its round (K3).
Result<bool> Rollback::replace_differences(bool are_clients_stopped,
                                           const LinePrinter& print_line) {
  constexpr int max_round_count = 10;
  SelectionLease lease(client_, selection_);
  bool has_loaded = false;
  for (int round = 0; round < max_round_count; ++round) {
    const Result<Request> conditions = acquire_stable_versions(lease);
    const Result<Writes> writes =
        conditions.is_ok() ? find_writes(has_loaded, print_line) : conditions.get_status();
    if (!writes.is_ok()) {
      return writes.get_status();
    }
    if (!writes->records.empty()) {
      Status status = execute_writes(session_, *conditions, writes->records);
      if (status.code == ErrorCode::InvalidArgument) {
        status = execute_writes(session_, *conditions, writes->updates);
      }
      if (status.code == ErrorCode::ConditionFailed) {
        lease.release_records();
        continue;
      }
      if (status.code != ErrorCode::InvalidArgument) {
        return status.is_ok() ? Result(!has_loaded) : status;
      }
      // Nothing hides a load in several requests from clients, or completes it after a failure.
      if (!are_clients_stopped) {
        return make_error(status.code,
                          "one transaction cannot apply the differences of {} records ({}), so "
                          "clients could see or trade a part of them; no record was changed",
                          writes->records.size(), status.message);
      }
    }
    // Nothing is loaded while the lease fails to stop the other clients.
    const Result<Request> later_conditions = lease.acquire_records(SelectionLease::max_duration);
    if (!later_conditions.is_ok()) {
      return later_conditions.get_status();
    }
    if (later_conditions->get_encoded_operations() != conditions->get_encoded_operations()) {
      lease.release_records();  // The waiting writes would pass the lease in the next round.
      continue;
    }
    if (writes->records.empty()) {
      return !has_loaded;
    }
    if (Status status = load_records(client_, writes->records, lease); !status.is_ok()) {
      return status;
    }
    has_loaded = true;
  }
  return make_error(ErrorCode::Conflict,
                    "the selection is too large for one request, and other clients have written to "
                    "it in each of {} rounds; {}; stop those writes",
                    max_round_count,
                    has_loaded ? "it is partly restored" : "no record was changed");
}

Result<Rollback::Writes> Rollback::find_writes(bool has_loaded, const LinePrinter& print_line) {
  const Result<std::set<std::string>> new_keys =
      find_other_keys(client_, selection_.key_prefixes, records_);
  if (!new_keys.is_ok()) {
    return new_keys.get_status();
  }
  add_deletions(*new_keys, print_line);
  Writes writes;
  const auto add_write = [&](std::string_view key, const std::optional<FieldNames>& fields,
                             bool may_expire = false) {
    const auto& [owned_key, record] = *records_.find(key);
    writes.records.emplace(owned_key, record);
    writes.updates.insert_or_assign(
        owned_key, fields ? make_update(key, record, *fields, may_expire) : record);
  };
  // What cannot be compared is written once.
  for (const auto& [key, record] : records_) {
    const std::vector<Operation> operations = record.get_operations();
    if (new_keys->contains(key)) {
      add_write(key, std::nullopt);
    } else if (!has_loaded &&
               std::ranges::count(operations, OperationKind::Append, &Operation::kind) > 0) {
      add_write(key, FieldNames());
    }
  }
  const Status status = compare_records(client_, records_, [&](const RecordDifference& difference) {
    const Request& record = records_.find(difference.key)->second;
    if (!has_loaded || !difference.is_oversized ||
        record.get_encoded_operations().size() <= max_request_bytes) {
      add_write(difference.key, difference.fields, difference.may_expire);
    }
  });
  return status.is_ok() ? Result(std::move(writes)) : status;
}

}  // namespace tandemkv
