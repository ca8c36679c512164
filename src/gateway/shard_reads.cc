#include "gateway/shard_reads.h"

#include <map>
#include <memory>
#include <utility>

#include "common/keys.h"
#include "gateway/unresolved_writes.h"
#include "wire/results.h"

namespace tandemkv::gateway {
namespace {

// Above the sessions of connections.
constexpr SessionId first_read_session = SessionId{1} << 61;

// Adds the results of reply to reservation, or else replaces reply with a refusal.
void reserve_results(const MemoryBudget& budget, Reservation& reservation, Reply& reply) {
  std::size_t byte_count = reservation.get_byte_count();
  for (const OperationResult& result : reply.results) {
    byte_count += count_result_bytes(result);
  }
  if (reply.is_ok() && budget.is_full_for(MemoryPool::Transactions, byte_count)) {
    reply = {{ErrorCode::Overloaded, "the gateway's memory for reads of several shards is full"}};
  }
  reservation.set_byte_count(reply.is_ok() ? byte_count : 0);
}

// The failure with the lowest rank is reported. A part that was not evaluated may hide an earlier
// failed operation.
std::size_t rank_failure(const Reply& reply) {
  const bool is_evaluated = reply.status.code == ErrorCode::ConditionFailed ||
                            reply.status.code == ErrorCode::InvalidArgument;
  return is_evaluated ? reply.failed_operation_index + 1 : 0;
}

void submit_parts(const Environment& environment, SessionId session, const Request& request,
                  ReplyCallback callback) {
  const std::vector<Operation> operations = request.get_operations();
  struct Part {
    Request request{Consistency::Strong};
    std::vector<std::size_t> operation_indexes;
  };
  struct PendingRead {
    std::size_t part_count = 0;
    ReplyCallback callback;
    Reservation reservation;  // Of the results so far.
    Reply reply;
  };
  std::map<ShardId, Part> parts;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    Part& part = parts[environment.get_key_shard(operations[index].key)];
    part.request.add_operation(operations[index]);
    part.operation_indexes.push_back(index);
  }
  MemoryBudget& budget = environment.memory_budget;
  const auto read = std::make_shared<PendingRead>(PendingRead{
      parts.size(), std::move(callback), budget.reserve_bytes(MemoryPool::Transactions, 0)});
  read->reply.results.resize(operations.size());
  SessionId read_session = first_read_session + session * max_operation_count;
  for (auto& [shard, part] : parts) {
    if (request.permits_reserved_keys()) {
      part.request.permit_reserved_keys();
    }
    environment.client.submit_request(
        read_session++, 1, std::move(part.request),
        [&budget, read, indexes = std::move(part.operation_indexes)](Reply reply) {
          if (read->part_count > 1 && read->reply.is_ok()) {
            reserve_results(budget, read->reservation, reply);
          }
          if (read->reply.is_ok() && reply.is_ok()) {
            for (std::size_t index = 0; index < indexes.size(); ++index) {
              read->reply.results[indexes[index]] = std::move(reply.results[index]);
            }
          } else if (!reply.is_ok()) {
            reply.failed_operation_index = indexes.at(reply.failed_operation_index);
            if (read->reply.is_ok() || rank_failure(reply) < rank_failure(read->reply)) {
              read->reply = std::move(reply);
            }
          }
          if (--read->part_count == 0) {
            read->callback(std::move(read->reply));
          }
        });
  }
}

}  // namespace

// R5: the reads use other sessions, so they wait here for an indeterminate write.
void read_shards(const Environment& environment, const ConnectionState& state, RequestNumber number,
                 const Request& request, ReplyCallback callback) {
  const std::optional<SessionId> session =
      environment.unresolved_writes.find_conflict(state, request);
  environment.client.submit_flush(
      session.value_or(state.session), number,
      [&environment, &state, number, &request, has_conflict = session.has_value(),
       callback = std::move(callback)](const Reply& flush_reply) {
        if (!flush_reply.is_ok()) {
          callback(flush_reply);
        } else if (has_conflict) {
          read_shards(environment, state, number, request, callback);
        } else {
          submit_parts(environment, state.session, request, callback);
        }
      });
}

}  // namespace tandemkv::gateway
