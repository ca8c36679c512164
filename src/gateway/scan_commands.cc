// The commands that visit all keys. They are not atomic.

#include "client/client_core.h"
#include "gateway/collections.h"
#include "gateway/database_prefix.h"
#include "gateway/glob_pattern.h"
#include "gateway/record_layout.h"
#include "gateway/scan_cursor.h"
#include "gateway/strong_only_guard.h"
#include "gateway/transaction.h"
#include "wire/collection_arguments.h"
#include "wire/results.h"

namespace tandemkv::gateway {
namespace {

constexpr std::int64_t page_key_count = 1000;

bool matches_key(std::string_view database_prefix, std::string_view pattern, std::string_view key) {
  return key.starts_with(database_prefix) &&
         !(database_prefix.empty() && key.starts_with(gateway_record_prefix)) &&
         matches_glob(pattern, key.substr(database_prefix.size()));
}

// Returns the record keys that match among the next key_count of one shard, and advances position.
// pattern applies to what follows database_prefix.
Task<Words> scan_page(ProcedureContext& context, std::string_view database_prefix,
                      std::string_view pattern, std::int64_t key_count,
                      std::optional<std::string>& position) {
  Request request;
  request.scan_keys(std::string(database_prefix).append(get_literal_prefix(pattern)),
                    position.value_or(""), key_count);
  Reply reply = co_await context.require_success(std::move(request));
  position = reply.results[0].value;
  std::erase_if(reply.results[0].elements,
                [&](std::string_view key) { return !matches_key(database_prefix, pattern, key); });
  co_return std::move(reply.results[0].elements);
}

Task<Words> select_type(ProcedureContext& context, Words keys, std::string_view type) {
  ConnectionState state;
  std::vector<Plan> plans;
  for (const std::string& key : keys) {
    const std::array<std::string_view, 2> words{"type", key};
    plans.push_back(translate_nested_command(words, state, context.environment, true));
  }
  const Plan plan = combine_transaction(std::move(plans));
  const Reply reply = co_await context.require_success(plan.request);
  ByteBuffer output;
  RespWriter writer(output, Protocol::Resp2);
  plan.write_success(reply.results, writer);
  const RespValue types = parse_resp_value(output.get_view());
  Words selected_keys;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (is_keyword(type, types.elements[index].text)) {
      selected_keys.push_back(keys[index]);
    }
  }
  co_return selected_keys;
}

// Like scan_page, but on top of the earlier writes of transaction, and only for keys of type if
// that is not empty. The first page also has the keys of those writes, which later pages may
// repeat.
Task<Words> scan_visible_page(Transaction& transaction, std::string_view database_prefix,
                              std::string_view pattern, std::string_view type,
                              std::int64_t key_count, std::optional<std::string>& position) {
  const bool is_first_page = !position;
  Words keys =
      co_await scan_page(transaction.context, database_prefix, pattern, key_count, position);
  Words written_keys = transaction.list_written_keys();
  std::erase_if(written_keys, [&](std::string_view key) {
    return is_first_page ? !matches_key(database_prefix, pattern, key)
                         : std::ranges::find(keys, key) == keys.end();
  });
  std::erase_if(
      keys, [&](const std::string& key) { return std::ranges::binary_search(written_keys, key); });
  if (!type.empty() && !keys.empty()) {
    keys = co_await select_type(transaction.context, std::move(keys), type);
  }
  for (const std::string& key : written_keys) {
    const RespValue key_type = co_await transaction.run_command("type", key);
    if (key_type.text != "none" && (type.empty() || is_keyword(type, key_type.text))) {
      keys.push_back(key);
    }
  }
  co_return keys;
}

Task<> run_scan(Transaction& transaction, const Words& arguments, RespWriter& writer,
                std::string database_prefix) {
  ProcedureContext& context = transaction.context;
  std::optional<std::string> position = co_await load_position(context, arguments[1]);
  const ScanOptions options = parse_scan_options(arguments, 2, /*has_type=*/true);
  // A stored position costs a write, so a call passes over shards without a match.
  const std::int64_t key_count = std::clamp(options.count, ScanOptions().count, page_key_count);
  Words keys;
  std::size_t byte_count = 0;
  Reservation reservation = context.reserve_bytes(0);
  std::uint32_t page_count = 0;
  do {
    const Words page = co_await scan_visible_page(transaction, database_prefix, options.pattern,
                                                  options.type, key_count, position);
    for (const std::string& key : page) {
      byte_count += sizeof(std::string) + keys.emplace_back(remove_database_prefix(key)).size();
    }
    reservation.set_byte_count(0);
    reservation = context.reserve_bytes(byte_count);
  } while (position && std::ssize(keys) < key_count &&
           ++page_count < context.environment.get_data_shard_count());
  const std::string cursor = co_await store_position(context, position);
  writer.write_array_header(2);
  writer.write_bulk(cursor);
  writer.write_bulk_array(keys);
}

template <FieldType type>
Task<> scan_items(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const auto position = co_await load_position(transaction.context, arguments[2]);
  const ScanOptions options = parse_scan_options(arguments, 3, /*has_type=*/false);
  const MemoryBudget& budget = transaction.context.environment.memory_budget;
  OperationResult page;
  // The page is held while its cursor is stored. COUNT is a hint, so it shrinks if memory is full.
  for (std::int64_t count = std::min(options.count, 10 * page_key_count);;
       count = std::max<std::int64_t>(count / 8, 1)) {
    page = OperationResult();
    Range range = Range::select_first(count);
    // In the order of the scores, a change would move a member behind the cursor.
    range.set_cursor(
        position.value_or(type == FieldType::SortedSet ? std::string(1, member_cursor_tag) : ""));
    auto results = co_await read_ranges(transaction, arguments[1], type, std::span(&range, 1));
    page = std::move(results[0]);
    if (count == 1 || !page.value ||
        !budget.is_full_for(MemoryPool::Transactions, count_result_bytes(page))) {
      break;
    }
  }
  const Reservation reservation =
      transaction.context.reserve_bytes(page.value ? count_result_bytes(page) : 0);
  std::erase_if(page.fields,
                [&](const Field& field) { return !matches_glob(options.pattern, field.name); });
  std::erase_if(page.items, [&](const CollectionItem& item) {
    return !matches_glob(options.pattern, item.value);
  });
  const std::string cursor = co_await store_position(transaction.context, page.value);
  writer.write_array_header(2);
  writer.write_bulk(cursor);
  writer.write_array_header((page.fields.size() + page.items.size()) *
                            (type == FieldType::Set ? 1 : 2));
  for (const Field& field : page.fields) {
    writer.write_bulk(field.name);
    write_field_value(field, writer);
  }
  for (const CollectionItem& item : page.items) {
    writer.write_bulk(item.value);
    if (type == FieldType::SortedSet) {
      writer.write_bulk(format_double(item.score));
    }
  }
}

// KEYS, or without a pattern, DBSIZE.
Task<> list_keys(Transaction& transaction, const Words& arguments, RespWriter& writer,
                 std::string database_prefix) {
  const bool has_pattern = arguments.size() > 1;
  const std::string pattern = has_pattern ? arguments[1] : "*";
  MemoryBudget& budget = transaction.context.environment.memory_budget;
  Reservation reservation = budget.reserve_bytes(MemoryPool::Transactions, 0);
  ByteBuffer encoded_keys;
  std::size_t key_count = 0;
  const Words written_keys = transaction.list_written_keys();
  std::optional<std::string> position;
  do {
    if (pattern.size() > max_key_bytes ||
        !check_transaction_size(budget, 0, encoded_keys.get_size()).empty()) {
      throw CommandError{"ERR the pattern or the reply of KEYS is too large; use SCAN"};
    }
    const bool is_first_page = !position;
    Words page = co_await scan_visible_page(transaction, database_prefix, pattern, "",
                                            page_key_count, position);
    std::erase_if(page, [&](const std::string& key) {
      return !is_first_page && std::ranges::binary_search(written_keys, key);
    });
    key_count += page.size();
    for (std::size_t index = 0; has_pattern && index < page.size(); ++index) {
      RespWriter(encoded_keys, Protocol::Resp2).write_bulk(remove_database_prefix(page[index]));
    }
    reservation.set_byte_count(encoded_keys.get_capacity());
  } while (position);
  has_pattern ? writer.write_array_header(key_count)
              : writer.write_integer(static_cast<std::int64_t>(key_count));
  writer.write_encoded(encoded_keys.get_view());
}

template <auto body>
void translate_scan(Command& command) {
  add_procedure(command).body = [prefix = get_database_prefix(command.state.database)](
                                    Transaction& transaction, const Words& arguments,
                                    RespWriter& writer) {
    return body(transaction, arguments, writer, prefix);
  };
}

struct FlushScope {
  Words database_prefixes;
  // Libraries clear a cache with FLUSHDB, and a hash cannot be told from a native client's record.
  bool refuses_hashes = false;
};

// Deletes one page of records, or if is_test, only tests the conditions for that.
Task<> delete_records(ProcedureContext& context, const Words& keys, bool refuses_hashes,
                      bool is_test) {
  Request request;
  for (const std::string& key : keys) {
    if (refuses_hashes) {
      request.add_operation({.kind = OperationKind::RequirePrefix, .key = key, .skip_count = 1});
      request.require_exists(key, content_field);
    }
    request.delete_record(key);
  }
  std::size_t guard_size = 0;
  if (is_test) {
    Request deletion = std::exchange(request, Request());
    guard_size = insert_strong_only_guard(
        deletion, context.environment.client.get_strong_only_fields().patterns);
    for (const Operation& operation : deletion.get_operations()) {
      if (operation.is_condition()) {
        request.add_operation(operation);
      }
    }
  }
  if (request.get_encoded_operations().empty()) {
    co_return;
  }
  const Reply reply = co_await context.execute_request(std::move(request), !is_test);
  if (reply.status.code == ErrorCode::InvalidArgument) {
    throw RequestFailure{reply.status};
  }
  if (!reply.is_ok()) {
    throw RequestFailure{
        {ErrorCode::InvalidArgument,
         reply.failed_operation_index < guard_size
             ? "a record has a strong-only field, which only a write with an idempotency key can "
               "delete"
             : "database 0 has hashes, which may be records of native clients; keep a cache in "
               "another database, such as redis://HOST:PORT/1, or delete all data with FLUSHALL"}};
  }
}

Task<> delete_all_records(ProcedureContext& context, const FlushScope& scope, bool is_test) {
  const StrongOnlyFields& fields = context.environment.client.get_strong_only_fields();
  for (const std::string& prefix : scope.database_prefixes) {
    std::optional<std::string> position;
    do {
      const std::int64_t key_count = page_key_count / 4 / (std::ssize(fields.patterns) + 1) + 1;
      const Words page = co_await scan_page(context, prefix, "*", key_count, position);
      co_await delete_records(context, page, scope.refuses_hashes, is_test);
    } while (position);
  }
}

Task<> run_flush(ProcedureContext& context, const FlushScope& scope, RespWriter& writer) {
  // The reply to a plain write brings the strong-only fields up to date.
  Request probe;
  probe.delete_record(gateway_record_prefix);
  co_await context.execute_request(std::move(probe), /*is_plain_write=*/true);
  if (scope.refuses_hashes ||
      !context.environment.client.get_strong_only_fields().patterns.empty()) {
    co_await delete_all_records(context, scope, /*is_test=*/true);
  }
  try {
    co_await delete_all_records(context, scope, /*is_test=*/false);
  } catch (RequestFailure& failure) {
    failure.status.code = ErrorCode::Indeterminate;  // Earlier pages are deleted.
    throw;
  }
  writer.write_status("OK");
}

template <bool has_all_databases>
void translate_flush(Command& command) {
  const Arguments options = command.arguments.subspan(1);
  if (options.size() > 1 ||
      (!options.empty() && !is_keyword(options[0], "sync") && !is_keyword(options[0], "async"))) {
    command.set_error(syntax_error);
  } else if (!command.environment.accepts_plain_writes) {
    command.set_error(
        "ERR a write needs an idempotency key, which this one cannot have, since it is not atomic; "
        "use `tandemkv delete-prefix`, or start the gateway with --at-least-once");
  }
  const int database = command.state.database;
  const FlushScope scope = has_all_databases
                               ? FlushScope{{"", std::string(database_record_prefix)}}
                               : FlushScope{{get_database_prefix(database)}, database == 0};
  add_procedure(command).run = [scope](ProcedureContext& context, const Words& /*arguments*/,
                                       RespWriter& writer) {
    return run_flush(context, scope, writer);
  };
  command.plan.has_mutation = true;
}

}  // namespace

CommandDefinitions get_scan_commands() {
  using enum CommandKind;
  return {
      {"scan", -2, Read, {}, translate_scan<run_scan>},
      {"hscan", -3, Read, first_key, translate_read_procedure<scan_items<FieldType::Bytes>>},
      {"sscan", -3, Read, first_key, translate_read_procedure<scan_items<FieldType::Set>>},
      {"zscan", -3, Read, first_key, translate_read_procedure<scan_items<FieldType::SortedSet>>},
      {"keys", 2, Read, {}, translate_scan<list_keys>},
      {"dbsize", 1, Read, {}, translate_scan<list_keys>},
      {"flushdb", -1, Standalone, {}, translate_flush<false>},
      {"flushall", -1, Standalone, {}, translate_flush<true>},
  };
}

}  // namespace tandemkv::gateway
