#include "gateway/transaction.h"

#include <algorithm>
#include <exception>
#include <random>
#include <set>

#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/stored_reply.h"
#include "gateway/waiting_pops.h"
#include "wire/idempotency_record.h"
#include "wire/operations.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

// One conflict may be due to a single write, which a lease would not prevent.
constexpr int max_unleased_attempt_count = 2;
// After this many conflicts, a lease also covers the declared keys that no attempt has used.
constexpr int declared_key_conflict_count = 4;
constexpr Duration min_lease_duration = std::chrono::milliseconds(100);
constexpr Duration slow_attempt_duration = std::chrono::milliseconds(250);

// Such an operation cannot fail and has no result, whatever its record holds.
bool is_blind_write(const Operation& operation) {
  return operation.kind == Set || operation.kind == DeleteRecord || operation.kind == ExpireAfter;
}

// The rest of its copies, in the procedure and in the client, have the margin of the gateway's
// limits.
Reservation reserve_request(const ProcedureContext& context, const Request& request,
                            std::size_t reply_bytes = 0) {
  return context.reserve_bytes(2 * request.get_encoded_operations().size() + reply_bytes);
}

RespValue require_result(std::string_view reply) {
  RespValue value = parse_resp_value(reply);
  if (value.type == RespValue::Type::Error) {
    throw CommandError{value.text};
  }
  return value;
}

Task<std::optional<std::string>> run_and_commit(Transaction& transaction, const Plan& plan,
                                                const RecordLease& lease) {
  if (plan.procedure->watched_keys) {
    for (const auto& [key, version] : plan.procedure->watched_keys->versions) {
      transaction.require_version(key, version);
    }
  }
  ByteBuffer reply;
  RespWriter writer(reply, plan.protocol);
  bool has_failed = false;
  try {
    co_await plan.procedure->body(transaction, plan.procedure->arguments, writer);
    if (plan.has_idempotency_key && reply.get_size() > max_stored_outcome_bytes) {
      throw CommandError{"ERR " +
                         describe_outcome_limit(reply.get_size(), max_stored_outcome_bytes)};
    }
  } catch (const CommandError& error) {
    if (!error.is_final) {
      throw;
    }
    has_failed = true;
    transaction.discard_writes();
    reply.clear_contents();
    writer.write_error(plan.format_error(error.text));
  }
  Request claim = make_claim(plan, reply.get_view(), has_failed);
  const bool is_committed =
      co_await transaction.commit_writes(std::move(claim), lease, reply.get_size());
  co_return is_committed ? std::optional(std::string(reply.get_view())) : std::nullopt;
}

// Returns nothing if another send has used the idempotency key meanwhile.
Task<std::optional<std::string>> run_attempt(ProcedureContext& context, const Plan& plan,
                                             const RecordLease& lease) {
  Transaction transaction(context, plan);
  std::exception_ptr failure;
  try {
    co_return co_await run_and_commit(transaction, plan, lease);
  } catch (const CommandError&) {
    failure = std::current_exception();
  } catch (const RequestFailure& error) {
    if (error.status.code != ErrorCode::InvalidArgument) {
      throw;
    }
    failure = std::current_exception();
  }
  transaction.discard_writes();  // The failure may be the refusal of their reservation.
  // A state that never existed may have caused the failure, such as an exceeded limit.
  co_await transaction.validate_reads();
  std::rethrow_exception(failure);
}

}  // namespace

Transaction::Transaction(ProcedureContext& context, const Plan& plan)
    : context(context),
      plan_(plan),
      reservation_(context.environment.memory_budget.reserve_bytes(MemoryPool::Transactions, 0)) {}

Task<std::string> Transaction::run_plan(const Plan& plan) {
  ByteBuffer output;
  RespWriter writer(output, plan.protocol);
  if (plan.procedure) {
    const std::size_t operation_count = write_order_.size();
    try {
      co_await plan.procedure->body(*this, plan.procedure->arguments, writer);
    } catch (const CommandError& error) {
      if (!error.is_final) {
        throw;
      }
      discard_writes(operation_count);
      output.clear_contents();
      writer.write_error(error.text);
    }
  } else if (plan.action != Plan::Action::SubmitRequest) {
    plan.write_success({}, writer);
  } else {
    Deadlines deadlines;
    const Reply reply = co_await preview_request(plan.request, deadlines);
    if (reply.is_ok()) {
      add_writes(plan, reply.results);
      store_deadlines(deadlines);
      plan.write_success(reply.results, writer);
    } else {
      plan.write_failure(reply, writer);
    }
  }
  co_return std::string(output.get_view());
}

Task<std::string> Transaction::run_words(Words words, ConnectionState& state, bool is_read_only) {
  const std::vector<std::string_view> arguments(words.begin(), words.end());
  state.is_read_only = context.state.is_read_only;
  const Plan plan = translate_nested_command(arguments, state, context.environment, is_read_only);
  co_return co_await run_plan(plan);
}

Task<RespValue> Transaction::run_handler(Arguments arguments,
                                         const std::function<void(Command&)>& translate) {
  ConnectionState state;
  Command command(arguments, Consistency::Strong, state, context.environment);
  command.is_nested = true;
  translate(command);
  command.finish_plan();
  if (!command.get_error().empty()) {
    throw CommandError{command.get_error()};
  }
  const std::string reply = co_await run_plan(command.plan);
  co_return require_result(reply);
}

Task<RespValue> Transaction::run_command(Words words) {
  ConnectionState state;
  const std::string reply = co_await run_words(std::move(words), state);
  co_return require_result(reply);
}

void Transaction::throw_conflict(std::string_view key) const {
  VersionConflict conflict{std::string(key)};
  for (const auto& [used_key, access] : accesses_) {
    conflict.used_keys.push_back(used_key);
  }
  throw std::move(conflict);
}

void Transaction::require_version(const std::string& key, const std::string& version) {
  if (version.empty()) {
    throw_conflict(key);
  }
  accesses_[key].version = version;
  ++read_record_count_;
  is_validated_ = false;
}

// The sample is read with the version of the first key, so it follows that key's earlier commits.
Task<ClusterTime::UnixTime> Transaction::read_time() {
  ClusterTime& cluster_time = context.environment.cluster_time;
  if (!time_sample_) {
    const Words& keys = plan_.procedure->keys;
    const std::string key = keys.empty() || keys[0].size() > max_key_bytes ? "" : keys[0];
    time_sample_ = co_await cluster_time.read_sample(context, key);
    if (const auto access = accesses_.find(key);
        access != accesses_.end() && !access->second.version.empty()) {
      if (access->second.version != time_sample_->version) {
        throw_conflict(key);
      }
    } else if (!key.empty()) {
      require_version(key, time_sample_->version);
      is_validated_ = read_record_count_ == 1;
    }
  }
  last_time_read_ = context.get_time();
  co_return cluster_time.extrapolate_time(*time_sample_, last_time_read_);
}

std::vector<std::string_view> Transaction::add_version_conditions(Request& request,
                                                                  std::int64_t lease_id) const {
  request.permit_reserved_keys();
  std::vector<std::string_view> keys;
  for (const auto& [key, access] : accesses_) {
    if (!access.version.empty()) {
      request.add_operation({OperationKind::RequireVersion, key, {}, access.version, lease_id});
      keys.push_back(key);
    }
  }
  return keys;
}

// If no version has changed, all records were as read when the validation began.
Task<> Transaction::validate_reads() {
  if (is_validated_) {
    co_return;
  }
  Request request;
  const std::vector<std::string_view> keys = add_version_conditions(request, /*lease_id=*/0);
  const Reservation reservation = reserve_request(context, request);
  const Reply reply = co_await context.read_without_locks(std::move(request));
  if (reply.status.code == ErrorCode::InvalidArgument) {
    throw RequestFailure{reply.status};
  }
  if (!reply.is_ok()) {
    throw_conflict(keys[reply.failed_operation_index]);
  }
  is_validated_ = true;
}

Task<Reply> Transaction::preview_request(const Request& request, Deadlines& deadlines) {
  std::vector<Operation> operations;
  Reply reply{decode_operations(request.get_encoded_operations(), operations)};
  if (!reply.is_ok() || std::ranges::all_of(operations, is_blind_write)) {
    reply.results.resize(operations.size());
    reply.failed_operation_index = max_operation_count;
    co_return reply;
  }
  const std::uint32_t shard_count = context.environment.get_data_shard_count();
  std::map<std::string_view, Access*> accesses;
  std::set<ShardId> shards;
  for (const Operation& operation : operations) {
    Access*& access = accesses[operation.key];
    if (access == nullptr) {
      access = &accesses_[std::string(operation.key)];
      shards.insert(context.environment.get_key_shard(operation.key));
    }
    access->may_set_time_to_live |= operation.kind == ExpireAfter;
  }
  // A failure has no results, so unknown versions are then read alone, and the request runs again.
  for (bool reads_only_versions = false;;) {
    Request preview;
    std::vector<std::string_view> keys{operations[0].key};  // Of the operations before the writes.
    preview.permit_reserved_keys().add_operation({Preview, keys[0]});
    bool has_unknown_version = false;
    for (const auto& [key, access] : accesses) {
      keys.push_back(key);
      has_unknown_version |= access->version.empty();
      preview.add_operation(
          {access->version.empty() ? GetVersion : RequireVersion, key, {}, access->version});
    }
    std::size_t first_index = keys.size();
    deadlines.clear();
    if (!reads_only_versions) {
      for (const auto& [key, access] : accesses) {
        preview.add_operations(access->writes);
        first_index += access->operation_count;
      }
      preview.add_operations(request);
      for (const auto& [key, access] : accesses) {
        if (access->may_set_time_to_live) {
          preview.add_operation({GetExpiry, key});
          deadlines.emplace_back(access, std::nullopt);
        }
      }
    }
    const Reservation reservation = reserve_request(context, preview);
    reply = co_await context.read_without_locks(std::move(preview));
    if (reply.is_ok()) {
      for (std::size_t index = 1; index < keys.size(); ++index) {
        if (const std::optional<std::string>& version = reply.results[index].value) {
          require_version(std::string(keys[index]), *version);
        }
      }
      if (std::exchange(reads_only_versions, false)) {
        continue;
      }
      for (auto item = deadlines.rbegin(); item != deadlines.rend(); ++item) {
        item->second = reply.results.back().get_integer();
        reply.results.pop_back();
      }
      reply.results.erase(reply.results.begin(), reply.results.end() - std::ssize(operations));
    } else if (reply.status.code == ErrorCode::ConditionFailed &&
               reply.failed_operation_index < keys.size()) {
      throw_conflict(keys[reply.failed_operation_index]);
    } else if (reply.failed_operation_index < first_index) {
      throw CommandError{format_status(reply.status, /*has_mutation=*/false)};
    } else if (has_unknown_version) {
      reads_only_versions = true;
      continue;
    } else {
      reply.failed_operation_index -= first_index;
    }
    // A split can divide the preview into reads of different instants.
    is_validated_ = shards.size() == 1 &&
                    shard_count == context.environment.get_data_shard_count() &&
                    accesses.size() == read_record_count_;
    co_return reply;
  }
}

// A time to live would count anew in each preview and in the commit. So once a preview has
// evaluated it, its deadline replaces it.
void Transaction::store_deadlines(const Deadlines& deadlines) {
  for (const auto& [access, deadline_ms] : deadlines) {
    std::vector<Operation> operations = access->writes.get_operations();
    const auto last =
        std::find_if(operations.rbegin(), operations.rend(), [](const Operation& operation) {
          return operation.kind == ExpireAfter || operation.kind == ExpireAt;
        });
    if (deadline_ms && last != operations.rend() && last->kind == ExpireAfter) {
      *last = {ExpireAt, last->key, {}, {}, *deadline_ms};
      Request writes;
      for (const Operation& operation : operations) {
        writes.add_operation(operation);
      }
      access->writes = std::move(writes);
    }
  }
}

void Transaction::add_writes(const Plan& plan, Results results) {
  const std::vector<Operation> operations = plan.request.get_operations();
  std::size_t byte_count = reservation_.get_byte_count();
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    // While the versions hold, so do the conditions.
    if (!operation.is_mutation() || results[index].is_skipped) {
      continue;
    }
    if (!plan_.has_idempotency_key && !context.environment.accepts_plain_writes) {
      throw CommandError{std::string(missing_key_error), /*is_final=*/false};
    }
    if (const Status status = check_key_writable(operation.key); !status.is_ok()) {
      throw CommandError{"ERR " + status.message};
    }
    Access& access = accesses_[std::string(operation.key)];
    access.writes.add_operation(operation);
    ++access.operation_count;
    access.may_set_time_to_live |= operation.kind == ExpireAfter;
    write_order_.push_back(&access);
    byte_count += operation.key.size() + operation.field.size() + operation.value.size();
  }
  if (const std::string error = check_transaction_size(
          context.environment.memory_budget, write_order_.size() + read_record_count_, byte_count);
      !error.empty()) {
    throw CommandError{error, /*is_final=*/false,
                       /*is_transient=*/error == transaction_memory_error};
  }
  reservation_.set_byte_count(byte_count);
}

void Transaction::discard_writes(std::size_t kept_count) {
  std::set<Access*> accesses;
  for (; write_order_.size() > kept_count; write_order_.pop_back()) {
    --write_order_.back()->operation_count;
    accesses.insert(write_order_.back());
  }
  for (Access* access : accesses) {
    const Request writes = std::exchange(access->writes, Request());
    const std::vector<Operation> operations = writes.get_operations();
    for (const Operation& operation : std::span(operations).first(access->operation_count)) {
      access->writes.add_operation(operation);
    }
  }
}

Task<bool> Transaction::commit_writes(Request claim, const RecordLease& lease,
                                      std::size_t reply_bytes) {
  if (write_order_.empty() && claim.get_encoded_operations().empty()) {
    const Reservation reservation = context.reserve_bytes(is_validated_ ? 0 : reply_bytes);
    co_await validate_reads();
    co_return true;
  }
  Request request;
  const std::vector<std::string_view> read_keys = add_version_conditions(request, lease.get_id());
  std::set<ShardId> unread_shards = lease.list_shards();
  for (const std::string_view key : read_keys) {
    unread_shards.erase(context.environment.get_key_shard(key));
  }
  // A part with only blind writes must name the lease too.
  for (const auto& [key, access] : accesses_) {
    if (access.operation_count > 0 &&
        unread_shards.erase(context.environment.get_key_shard(key)) > 0) {
      request.add_operation({GetVersion, key, {}, {}, lease.get_id()});
    }
  }
  Request writes;
  for (const auto& [key, access] : accesses_) {
    writes.add_operations(access.writes);
  }
  WaitingPops& pops = context.environment.waiting_pops;
  WaitingPops::AffectedKeys affected = pops.find_affected_keys(writes);
  std::size_t guard_end_index = 0;
  if (affected.may_remove_items && context.pop_attempt == nullptr) {
    guard_end_index =
        request.add_operations(pops.make_item_guard(affected.keys)).get_operations().size();
  }
  request.add_operations(claim).add_operations(std::exchange(writes, Request()));
  reservation_.set_byte_count(0);
  const Reservation reservation = reserve_request(context, request, reply_bytes);
  // The next transaction's sample must exceed the times that this one has read.
  while (time_sample_ && context.get_time() < last_time_read_ + ClusterTime::resolution) {
    co_await context.wait_until(last_time_read_ + ClusterTime::resolution);
  }
  const Reply reply =
      co_await context.execute_request(std::move(request), !plan_.has_idempotency_key);
  if (reply.status.code == ErrorCode::InvalidArgument) {
    throw RequestFailure{reply.status};
  }
  if (!reply.is_ok() && reply.failed_operation_index < read_keys.size()) {
    throw_conflict(read_keys[reply.failed_operation_index]);
  }
  // The attempt does not wait for blocked pops here, since its lease would make them wait for it.
  if (!reply.is_ok() && reply.failed_operation_index < guard_end_index) {
    throw UnservedPops{std::move(affected.keys)};
  }
  context.affected_keys = std::move(affected.keys);
  co_return reply.is_ok();
}

Task<std::string> run_attempts(ProcedureContext& context, const Plan& plan, const Words& keys,
                               Instant deadline) {
  static std::minstd_rand random(std::random_device{}());
  bool has_watched_key_changed = false;
  ContendedRecords& contended_records = context.environment.contended_records;
  Words leased_keys = contended_records.select_records(keys, context.get_time());
  Duration lease_duration = min_lease_duration;
  int conflict_count = 0;
  do {
    const Instant start_time = context.get_time();
    Instant attempt_time = start_time;
    Words unserved_keys;
    try {
      std::optional<std::string> reply = co_await find_stored_reply(context, plan);
      if (!reply) {
        RecordLease lease(context);
        co_await lease.acquire_records(leased_keys, lease_duration);
        attempt_time = context.get_time();
        reply = co_await run_attempt(context, plan, lease);
      }
      if (reply) {
        co_return std::move(*reply);
      }
    } catch (const Transaction::VersionConflict& conflict) {
      if (plan.procedure->watched_keys &&
          plan.procedure->watched_keys->versions.contains(conflict.key)) {
        has_watched_key_changed = true;
        break;
      }
      const Duration duration = context.get_time() - attempt_time;
      if (++conflict_count >= max_unleased_attempt_count || !leased_keys.empty() ||
          duration >= slow_attempt_duration) {
        lease_duration = std::max(lease_duration, 4 * duration);
        leased_keys.insert(leased_keys.begin(), conflict.used_keys.begin(),
                           conflict.used_keys.end());
        if (conflict_count == declared_key_conflict_count) {
          leased_keys.insert(leased_keys.end(), keys.begin(), keys.end());
        }
        contended_records.add_records(leased_keys, context.get_time());
      }
    } catch (Transaction::UnservedPops& pops) {
      unserved_keys = std::move(pops.keys);
    }
    co_await context.environment.waiting_pops.require_served_pops(context, unserved_keys);
    // Without this delay, a gateway that has won once stays one round trip ahead of the others on a
    // leader that grants no leases.
    const Duration duration = std::min(context.get_time() - start_time, slow_attempt_duration);
    co_await context.wait_until(context.get_time() + duration * (random() % 100) / 100);
  } while (context.get_time() < deadline);
  if (!has_watched_key_changed) {
    throw RequestFailure{{ErrorCode::Conflict,
                          "other writes changed the command's keys in every attempt until "
                          "--script-timeout-ms"}};
  }
  // An earlier send of this block may be what has changed the watched key.
  const std::optional<std::string> stored_reply = co_await find_stored_reply(context, plan);
  ByteBuffer null_reply;
  RespWriter(null_reply, plan.protocol).write_null_array();
  co_return stored_reply.value_or(std::string(null_reply.get_view()));
}

Task<std::string> run_transaction(ProcedureContext& context, const Plan& plan) {
  WaitQueue::Waiter waiter(context, WaitQueue::ResourceKind::Record, plan.procedure->keys);
  co_await waiter.require_turn(context.deadline);
  const Instant start_time = context.get_time();
  try {
    co_return co_await run_attempts(
        context, plan, plan.procedure->keys,
        std::min(context.deadline, start_time + context.environment.script_timeout));
  } catch (const RequestFailure&) {
    if (context.get_time() - start_time >= slow_attempt_duration) {
      waiter.release_waiters();
    }
    throw;
  }
}

}  // namespace tandemkv::gateway
