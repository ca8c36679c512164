#include "backup/rollback.h"

#include <algorithm>
#include <set>
#include <utility>

#include "backup/key_prefix_lease.h"
#include "backup/record_loader.h"
#include "backup/tool_requests.h"
#include "common/check.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/collection_arguments.h"
#include "wire/key_scan.h"

namespace tandemkv {
namespace {

std::string format_name(std::string_view bytes) { return quote_bytes(bytes, bytes.size()); }

// What a description shows of a field or a deadline, and enough to compare all of it.
struct ItemSummary {
  std::string text = "absent";
  std::uint64_t hash = 0;
  FieldType type = FieldType::Absent;               // Of a collection.
  std::multimap<std::uint64_t, std::string> items;  // The text of each, by its hash.
  std::int64_t next_number = 1;                     // Of a list.
  std::vector<std::int64_t> sequence_numbers;       // Of a list.

  void set_bytes(std::string_view bytes) { *this = {quote_bytes(bytes, 40), hash_bytes(bytes)}; }
  // The order of the calls counts only in a list, whose element gets next_number.
  void add_item(FieldType collection_type, std::string_view value, double score = 0) {
    type = collection_type;
    const std::string suffix = type == FieldType::SortedSet ? fmt::format(" {}", score) : "";
    items.emplace(hash_bytes(encode_to_string(value, suffix)), quote_bytes(value, 40) + suffix);
    if (type == FieldType::List) {
      hash += hash_bytes(encode_to_string(items.size(), value));
      sequence_numbers.push_back(next_number++);
    }
  }
  [[nodiscard]] std::string format_text() const {
    const std::string_view set_name = type == FieldType::Set ? "set" : "sorted set";
    if (type == FieldType::List && std::cmp_not_equal(next_number, items.size() + 1)) {
      return fmt::format("list of {} with next_sequence_number {}", items.size(), next_number);
    }
    return type == FieldType::Absent
               ? text
               : fmt::format("{} of {}", type == FieldType::List ? "list" : set_name, items.size());
  }
  bool operator==(const ItemSummary&) const = default;
};
using RecordSummary = std::map<std::string, ItemSummary>;  // By the name that a description shows.

const std::string deadline_name = "expires_at_ms";

// Prints the first few items that field has and other_field lacks.
void print_extra_items(const ItemSummary& field, const ItemSummary& other_field, char sign,
                       const std::function<void(std::string_view)>& print_line) {
  constexpr std::size_t max_line_count = 20;
  std::vector<std::pair<std::uint64_t, std::string>> items;
  std::ranges::set_difference(field.items, other_field.items, std::back_inserter(items));
  std::ranges::sort(items, {}, [](const auto& item) -> const std::string& { return item.second; });
  for (std::size_t index = 0; index < std::min(items.size(), max_line_count); ++index) {
    print_line(fmt::format("    {} {}", sign, items[index].second));
  }
  if (items.size() > max_line_count) {
    print_line(fmt::format("    {} {} more", sign, items.size() - max_line_count));
  }
}

// Prints the first element whose number differs, if the lists have the same elements.
void print_renumbering(const ItemSummary& old_list, const ItemSummary& list,
                       const std::function<void(std::string_view)>& print_line) {
  if (const auto [old_number, number] =
          std::ranges::mismatch(old_list.sequence_numbers, list.sequence_numbers);
      old_list.hash == list.hash && old_number != old_list.sequence_numbers.end() &&
      number != list.sequence_numbers.end()) {
    print_line(fmt::format("    sequence number at index {}: {} -> {}",
                           number - list.sequence_numbers.begin(), *old_number, *number));
  }
}

// Compares deadline_ms with the cluster time, from which the clock of this machine may differ.
Result<bool> has_deadline_passed(Session& session, std::string_view key, std::int64_t deadline_ms) {
  Request preview;
  preview.permit_reserved_keys()
      .add_operation({OperationKind::Preview, key})
      .set_field(key, "", "")
      .add_operation({.kind = OperationKind::ExpireAt, .key = key, .integer = deadline_ms});
  const Reply reply = execute_with_retries(session, preview.get_time_to_live(key));
  return reply.is_ok() ? Result(reply.results.back().get_integer() == 0) : reply.status;
}

Result<RecordSummary> summarize_operations(Session& session, const Request& record) {
  RecordSummary summary;
  for (const Operation& operation : record.get_operations()) {
    if (operation.kind == OperationKind::Set) {
      summary[format_name(operation.field)].set_bytes(operation.value);
    } else if (operation.kind == OperationKind::Append ||
               operation.kind == OperationKind::PushBack) {
      summary[format_name(operation.field)].add_item(FieldType::List, operation.value);
    } else if (operation.kind == OperationKind::SetNextSequenceNumber) {
      summary[format_name(operation.field)].type = FieldType::List;
      summary[format_name(operation.field)].next_number = operation.integer;
    } else if (operation.kind == OperationKind::AddMember) {
      summary[format_name(operation.field)].add_item(FieldType::Set, operation.value);
    } else if (operation.kind == OperationKind::SetScore) {
      summary[format_name(operation.field)].add_item(FieldType::SortedSet,
                                                     operation.value.substr(sortable_number_bytes),
                                                     decode_score(operation.value));
    } else if (operation.kind == OperationKind::DeleteField) {
      summary.erase(format_name(operation.field));
    } else if (operation.kind == OperationKind::ExpireAt) {
      summary[deadline_name].text = std::to_string(operation.integer);
      const Result<bool> has_expired =
          has_deadline_passed(session, operation.key, operation.integer);
      if (!has_expired.is_ok()) {
        return has_expired.get_status();
      }
      if (*has_expired) {
        return RecordSummary();
      }
    }
  }
  return summary;
}

Status read_members(Session& session, std::string_view key, const Field& field,
                    ItemSummary& summary) {
  constexpr std::int64_t page_size = 1000;
  for (Range range = Range::select_first(page_size);;) {
    const Reply reply = execute_with_retries(session, Request().get_range(key, field.name, range));
    if (!reply.is_ok()) {
      return reply.status;
    }
    for (const CollectionItem& item : reply.results[0].items) {
      if (field.type == FieldType::List) {
        summary.next_number = item.sequence_number;
      }
      summary.add_item(field.type, item.value, item.score);
    }
    if (range.set_cursor(reply.results[0].value.value_or("")).cursor.empty()) {
      return {};
    }
  }
}

// Only a push shows the next number, and numbers the elements of append_element. After Preview it
// has no effect.
Status read_list(Session& session, std::string_view key, const Field& field, ItemSummary& summary) {
  const Range first_element = Range::select_first(1);
  Request preview;
  preview.permit_reserved_keys()
      .add_operation({OperationKind::Preview, key})
      .get_range(key, field.name, first_element)
      .push_back(key, field.name, "")
      .get_range(key, field.name, first_element);
  const Reply reply = execute_with_retries(session, preview);
  if (!reply.is_ok() && reply.status.code != ErrorCode::InvalidArgument) {
    return reply.status;
  }
  summary.type = FieldType::List;
  const auto get_number = [&](std::size_t index) {
    return reply.results[index].items.at(0).sequence_number;
  };
  if (!reply.is_ok() &&
      reply.status.message.find("would get sequence_number") != std::string::npos) {
    Status status = read_members(session, key, field, summary);
    summary.next_number = max_assigned_sequence_number;
    return status;
  }
  if (!reply.is_ok() || (!reply.results[1].items.empty() && get_number(1) != get_number(3))) {
    for (const std::string& element : field.elements) {
      summary.add_item(FieldType::List, element);
    }
    return {};
  }
  Status status = read_members(session, key, field, summary);
  summary.next_number = get_number(2);
  return status;
}

Result<RecordSummary> read_summary(Session& session, std::string_view key) {
  const Reply reply = execute_with_retries(session, Request().get_record(key).get_expiry(key));
  if (reply.status.code == ErrorCode::InvalidArgument) {
    return RecordSummary{{"the present record", {"too large to compare"}}};
  }
  if (!reply.is_ok()) {
    return reply.status;
  }
  RecordSummary summary;
  for (const Field& field : reply.results[0].fields) {
    ItemSummary& item = summary[format_name(field.name)];
    if (field.type == FieldType::Bytes) {
      item.set_bytes(field.value);
    } else if (field.type == FieldType::List) {
      if (Status status = read_list(session, key, field, item); !status.is_ok()) {
        return status;
      }
    } else if (Status status = read_members(session, key, field, item); !status.is_ok()) {
      return status;
    }
  }
  if (const std::optional<std::string>& deadline = reply.results[1].value) {
    summary[deadline_name].text = *deadline;
  }
  return summary;
}

}  // namespace

Status KeySelection::check_names() const {
  for (const auto* names : {&keys, &key_prefixes}) {
    for (const std::string& name : *names) {
      if (Status status = check_deletion_target(name); !status.is_ok()) {
        return status;
      }
    }
  }
  return {};
}

Status Rollback::select_records(BackupReader& backup, const KeySelection& selection) {
  key_prefixes_ = selection.key_prefixes;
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

Status Rollback::select_keys(BackupReader& backup, const std::string& key_prefix,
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
  const std::uint32_t shard_count = backup.get_shard_count();
  const std::optional<ShardId> only_shard = is_whole_key
                                                ? get_key_shard(key_prefix, shard_count)
                                                : find_prefix_shard(key_prefix, shard_count);
  for (ShardId shard{}; to_integer(shard) < shard_count && status.is_ok();
       shard = get_successor(shard)) {
    if (shard == only_shard.value_or(shard)) {
      status = backup.read_shard(0, shard, key_prefix, select_operation);
    }
  }
  if (status.is_ok() && is_whole_key && !has_match) {
    return make_error(ErrorCode::InvalidArgument, "neither the backup nor the cluster has key {}",
                      quote_bytes(key_prefix));
  }
  return status;
}

Result<std::size_t> Rollback::describe_changes(
    const std::function<void(std::string_view)>& print_line) {
  std::size_t change_count = 0;
  for (const auto& [key, record] : records_) {
    Result<RecordSummary> present = read_summary(session_, key);
    if (!present.is_ok()) {
      return present.get_status();
    }
    Result<RecordSummary> saved_summary = summarize_operations(session_, record);
    if (!saved_summary.is_ok()) {
      return saved_summary.get_status();
    }
    RecordSummary& saved = *saved_summary;
    if (*present == saved) {
      continue;
    }
    ++change_count;
    const std::string_view action = present->empty() ? "create" : "replace";
    print_line(fmt::format("{} {}", saved.empty() ? "delete" : action, format_name(key)));
    for (const auto& [name, item] : *present) {
      saved.try_emplace(name);
    }
    for (const auto& [name, item] : saved) {
      if (const ItemSummary& old_item = (*present)[name]; old_item != item) {
        print_line(fmt::format("  {}: {} -> {}", name, old_item.format_text(), item.format_text()));
        print_extra_items(old_item, item, '-', print_line);
        print_extra_items(item, old_item, '+', print_line);
        print_renumbering(old_item, item, print_line);
      }
    }
  }
  return change_count;
}

Result<bool> Rollback::apply_changes(const std::function<void(std::string_view)>& print_line) {
  const auto new_keys = replace_selection(client_, key_prefixes_, records_);
  if (!new_keys.is_ok()) {
    return new_keys.get_status();
  }
  if (!*new_keys) {
    const Status status = load_records();
    return status.is_ok() ? Result(false) : status;
  }
  for (const std::string& key : **new_keys) {
    print_line(fmt::format("delete {}", format_name(key)));
    add_operation({OperationKind::DeleteRecord, key});
  }
  return true;
}

Status Rollback::load_records() {
  // A cluster that cannot lease the prefixes refuses that before any record changes.
  KeyPrefixLease lease(client_, key_prefixes_);
  if (Status status = lease.acquire_prefixes({}).get_status(); !status.is_ok()) {
    return status;
  }
  RecordLoader loader(client_);
  for (const auto& [key, record] : records_) {
    for (const Operation& operation : record.get_operations()) {
      if (Status status = loader.add_operation(operation); !status.is_ok()) {
        return status;
      }
    }
  }
  if (Status status = loader.finish_records(); !status.is_ok()) {
    return status;
  }
  // Without the lease, the scan could miss an item that keeps moving.
  if (Status status = lease.acquire_prefixes(tool_request_timeout).get_status(); !status.is_ok()) {
    return status;
  }
  const Result<std::set<std::string>> new_keys = find_other_keys(client_, key_prefixes_, records_);
  if (!new_keys.is_ok() || new_keys->empty()) {
    return new_keys.get_status();
  }
  return make_error(ErrorCode::Conflict,
                    "the selection is too large for one transaction, and another client has "
                    "created key {} meanwhile; stop the writes to the selection",
                    quote_bytes(*new_keys->begin()));
}

}  // namespace tandemkv
