#include "gateway/committing_session.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "common/keys.h"

namespace tandemkv::gateway {
namespace {

// Above the sessions of connections, and below HistoryStore::first_session.
constexpr SessionId first_read_session = SessionId{1} << 61;

// Adds the results of reply to reservation, or else replaces reply with a refusal.
void reserve_results(const MemoryBudget& budget, Reservation& reservation, Reply& reply) {
  std::size_t byte_count = reservation.get_byte_count();
  const auto add_elements = [&](const std::vector<std::string>& elements) {
    for (const std::string& element : elements) {
      byte_count += sizeof(std::string) + element.size();
    }
  };
  for (const OperationResult& result : reply.results) {
    byte_count += result.value ? result.value->size() : 0;
    add_elements(result.elements);
    for (const Field& field : result.fields) {
      byte_count += sizeof(Field) + field.name.size() + field.value.size();
      add_elements(field.elements);
    }
  }
  if (reply.is_ok() && budget.is_full_for(MemoryPool::Transactions, byte_count)) {
    reply = {{ErrorCode::Overloaded, "the gateway's memory for reads of several shards is full"}};
  }
  reservation.set_byte_count(reply.is_ok() ? byte_count : 0);
}

}  // namespace

void CommittingSession::submit_request(Request request, bool has_mutation, ReplyCallback callback) {
  const bool is_causal = request.get_consistency() == Consistency::Causal;
  if (is_causal && !has_mutation) {
    // R5: the reads use other sessions, so they wait here for an indeterminate write.
    submit_flush(
        [this, request = std::move(request), callback = std::move(callback)](Reply reply) mutable {
          if (reply.is_ok()) {
            read_shards(request.get_operations(), std::move(callback));
          } else {
            callback(std::move(reply));
          }
        });
    return;
  }
  std::optional<Request> copy = has_unconfirmed_write_ ? std::optional(request) : std::nullopt;
  client_.submit_request(id_, ++last_request_number_, std::move(request),
                         [this, is_causal, has_mutation, copy = std::move(copy),
                          callback = std::move(callback)](Reply reply) mutable {
                           if (copy && reply.status.code == ErrorCode::RolledBack) {
                             has_unconfirmed_write_ = false;
                             submit_request(std::move(*copy), has_mutation, std::move(callback));
                           } else if (is_causal && !reply.is_interruption()) {
                             // A false condition can rest on pending writes too.
                             commit_write(std::move(reply), std::move(callback));
                           } else {
                             callback(std::move(reply));
                           }
                         });
}

// The client may have written through another gateway, under a leader that this one does not know
// of. A deposed leader would answer a causal read, but not a strong one. One strong read of several
// shards would take locks, so each shard gets its own.
void CommittingSession::read_shards(const std::vector<Operation>& operations,
                                    ReplyCallback callback) {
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
    Part& part = parts[get_key_shard(operations[index].key, shard_count_)];
    part.request.add_operation(operations[index]);
    part.operation_indexes.push_back(index);
  }
  const auto read = std::make_shared<PendingRead>(PendingRead{
      parts.size(), std::move(callback), budget_.reserve_bytes(MemoryPool::Transactions, 0)});
  read->reply.results.resize(operations.size());
  SessionId session = first_read_session + id_ * max_operation_count;
  for (auto& [shard, part] : parts) {
    client_.submit_request(
        session++, ++last_request_number_, std::move(part.request),
        [&budget = budget_, read, indexes = std::move(part.operation_indexes)](Reply reply) {
          if (read->part_count > 1 && read->reply.is_ok()) {
            reserve_results(budget, read->reservation, reply);
          }
          if (read->reply.is_ok() && reply.is_ok()) {
            for (std::size_t index = 0; index < indexes.size(); ++index) {
              read->reply.results[indexes[index]] = std::move(reply.results[index]);
            }
          } else if (read->reply.is_ok()) {
            reply.failed_operation_index = indexes.at(reply.failed_operation_index);
            read->reply = std::move(reply);
          }
          if (--read->part_count == 0) {
            read->callback(std::move(read->reply));
          }
        });
  }
}

void CommittingSession::commit_write(Reply write_reply, ReplyCallback callback) {
  client_.submit_flush(id_, ++last_request_number_,
                       [this, write_reply = std::move(write_reply),
                        callback = std::move(callback)](Reply reply) mutable {
                         has_unconfirmed_write_ =
                             !reply.is_ok() && reply.status.code != ErrorCode::RolledBack;
                         if (has_unconfirmed_write_) {
                           reply.status.code = ErrorCode::Indeterminate;
                         }
                         callback(std::move(reply.is_ok() ? write_reply : reply));
                       });
}

void CommittingSession::submit_flush(ReplyCallback callback) {
  client_.submit_flush(id_, ++last_request_number_, [callback = std::move(callback)](Reply reply) {
    // No acknowledged write was lost.
    callback(reply.status.code == ErrorCode::RolledBack ? Reply() : std::move(reply));
  });
}

}  // namespace tandemkv::gateway
