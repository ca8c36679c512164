#include "bench/bulk_passes.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <stdexcept>

#include "bench/field_checker.h"
#include "bench/values.h"
#include "common/keys.h"

namespace tandemkv::bench {
namespace {

constexpr std::size_t session_count = 32;
// A busy node paces requests with more.
constexpr std::size_t max_batch_operation_count = 512;
constexpr std::size_t max_write_batch_bytes = 256 << 10;
constexpr std::chrono::milliseconds request_timeout(10'000);
constexpr std::chrono::milliseconds poll_timeout(5);

// Sends idempotent operations on each record of a partition, batched by shard, with retries.
class BulkPass {
 public:
  using OperationAdder = std::function<void(const RecordReference&, const std::string&, Request&)>;
  // Gets the first of the record's results.
  using ResultHandler = std::function<void(const RecordReference&, const OperationResult*)>;

  BulkPass(const RunContext& context, Partition partition)
      : context_(context), partition_(partition), idle_sessions_(session_count) {
    std::iota(idle_sessions_.begin(), idle_sessions_.end(), 0);
    backend_ = context.open_backend(
        {1, session_count, {.default_timeout = request_timeout, .use_witnesses = false}});
  }

  void visit_set(std::size_t set_index, const OperationAdder& add_operations,
                 const ResultHandler& handle_results = {}) {
    const RecordSet& set = context_.workload.record_sets[set_index];
    const std::size_t batch_size = get_batch_size(set_index, static_cast<bool>(handle_results));
    handle_results_ = handle_results;
    std::vector<Batch> batches(context_.key_space.get_shard_count());
    std::string key;
    for (std::uint64_t index = partition_.index; index < set.record_count;
         index += partition_.count) {
      Batch& batch = batches[context_.key_space.make_key(set_index, index, key)];
      batch.records.push_back({set_index, index, hash_bytes(key)});
      add_operations(batch.records.back(), key, batch.request);
      if (batch.records.size() == batch_size ||
          batch.request.get_encoded_operations().size() >= max_write_batch_bytes) {
        queue_batch(batch);
      }
    }
    for (Batch& batch : batches) {
      queue_batch(batch);
    }
    drain_queue(session_count);
  }

 private:
  struct Batch {
    Request request{Consistency::Strong};
    std::vector<RecordReference> records;
    std::chrono::steady_clock::time_point deadline;
  };

  [[nodiscard]] std::size_t get_batch_size(std::size_t set_index, bool is_read) const {
    std::size_t operation_count = 1 + context_.workload.initial_item_count;
    std::size_t max_record_bytes = 1;
    for (const FieldSpec& field : context_.workload.record_sets[set_index].fields) {
      ++operation_count;
      max_record_bytes += is_read ? field.max_bytes : 0;
    }
    return std::max<std::size_t>(std::min(max_batch_operation_count / operation_count,
                                          max_reply_bytes / 2 / max_record_bytes),
                                 1);
  }

  void queue_batch(Batch& batch) {
    if (!batch.request.get_encoded_operations().empty()) {
      batch.deadline = std::chrono::steady_clock::now() + context_.recovery_timeout;
      queued_batches_.push_back(std::make_shared<Batch>(std::move(batch)));
      drain_queue(1);
    }
    batch = {};
  }

  // Returns when every queued batch is submitted and min_idle_count sessions are idle.
  void drain_queue(std::size_t min_idle_count) {
    while (true) {
      while (!queued_batches_.empty() && !idle_sessions_.empty()) {
        submit_batch(queued_batches_.back(), idle_sessions_.back());
        queued_batches_.pop_back();
        idle_sessions_.pop_back();
      }
      const bool is_drained = queued_batches_.empty() && idle_sessions_.size() >= min_idle_count;
      backend_->poll_events(is_drained ? std::chrono::milliseconds(0) : poll_timeout);
      if (!error_message_.empty()) {
        throw std::runtime_error(error_message_);
      }
      if (is_drained) {
        return;
      }
    }
  }

  void submit_batch(const std::shared_ptr<Batch>& batch, std::size_t session_index) {
    backend_->submit_request(session_index, batch->request, [=, this](const Reply& reply) {
      idle_sessions_.push_back(session_index);
      const ErrorCode code = reply.status.code;
      if (reply.is_ok()) {
        const std::size_t results_per_record = reply.results.size() / batch->records.size();
        for (std::size_t index = 0; handle_results_ && index < batch->records.size(); ++index) {
          handle_results_(batch->records[index], &reply.results[index * results_per_record]);
        }
      } else if (code == ErrorCode::InvalidArgument || code == ErrorCode::Unauthorized ||
                 std::chrono::steady_clock::now() > batch->deadline) {
        error_message_ = fmt::format("a bulk request failed with {}: {}", get_error_name(code),
                                     reply.status.message);
      } else {
        queued_batches_.push_back(batch);
      }
    });
  }

  const RunContext& context_;
  Partition partition_;
  ResultHandler handle_results_;
  std::vector<std::size_t> idle_sessions_;
  std::vector<std::shared_ptr<Batch>> queued_batches_;
  std::string error_message_;
  std::unique_ptr<Backend> backend_;  // Last: its destructor may run callbacks.
};

class RecordAuditor {
 public:
  RecordAuditor(const RunContext& context, RunResult& result)
      : context_(context),
        ledger_(result.ledger),
        checker_(context.workload, context.key_space, result.violations) {}

  [[nodiscard]] bool has_inventory(std::size_t set_index) const {
    return set_index == player_set_index && context_.workload.has_items;
  }

  // results holds one per field of the set, then the inventory.
  void audit_record(const RecordReference& record, const OperationResult* results) {
    for (const FieldSpec& field : context_.workload.record_sets[record.set_index].fields) {
      audit_field(record, field, *results++);
    }
    if (!has_inventory(record.set_index)) {
      return;
    }
    for (std::uint64_t index = 0; index < context_.workload.initial_item_count; ++index) {
      count_item(record, make_initial_item_field(record.record_index, index), 1);
    }
    for (const Field& item : results->fields) {
      checker_.check_value(record, item.name, item.value);
      count_item(record, item.name, -1);
    }
  }

 private:
  void count_item(const RecordReference& record, std::string_view item, std::int64_t amount) {
    ledger_.add_entry({Account::ItemOwners, hash_cell(record.key_hash, item), amount});
    ledger_.add_entry({Account::ItemCopies, hash_bytes(item), amount});
  }

  Auction& get_auction(const RecordReference& record) {
    std::string key;
    context_.key_space.make_key(record.set_index, record.record_index, key);
    return ledger_.get_auction(key);
  }

  void audit_field(const RecordReference& record, const FieldSpec& field,
                   const OperationResult& result) {
    const auto [integer, tag] = checker_.check_field(record, field, result.value, result.elements);
    const std::uint64_t cell_hash = hash_cell(record.key_hash, field.name);
    if (field.owned_index) {
      ledger_.subtract_entry({Account::OwnValues, cell_hash, tag.version});
    } else if (field.role == FieldRole::Counter) {
      ledger_.subtract_entry({Account::Counters, cell_hash, integer});
    } else if (field.role == FieldRole::Coins) {
      ledger_.add_entry({Account::CoinBalances, cell_hash, field.initial_integer - integer});
      ledger_.add_entry({Account::CoinTotal, 0, field.initial_integer - integer});
    } else if (field.role == FieldRole::Owner && result.value) {
      ledger_.subtract_entry({Account::ItemOwners, cell_hash, std::int64_t{tag.writer} + 1});
      ledger_.add_entry({Account::ItemCopies,
                         hash_bytes(make_drop_item_field(record.set_index, record.record_index)),
                         1});
    } else if (field.role == FieldRole::Price && result.value) {
      get_auction(record).final_price = integer;
    } else if (field.role == FieldRole::Bidder && result.value) {
      get_auction(record).final_winner = tag.writer;
    }
  }

  const RunContext& context_;
  Ledger& ledger_;
  FieldChecker checker_;
};

void add_initial_fields(const RunContext& context, const RecordReference& record,
                        const std::string& key, Request& request) {
  const RecordSet& set = context.workload.record_sets[record.set_index];
  Random random(record.record_index + record.set_index);
  std::string value;
  const auto set_value = [&](std::string_view field, std::size_t size) {
    encode_value(hash_cell(record.key_hash, field),
                 {.writer = static_cast<std::uint32_t>(record.record_index)}, size, value);
    request.set_field(key, field, value);
  };
  for (const FieldSpec& field : set.fields) {
    if (field.initial_size) {
      set_value(field.name, field.initial_size->draw_size(random));
    } else if (field.initial_integer != 0) {
      request.set_integer(key, field.name, field.initial_integer);
    }
  }
  if (record.set_index == player_set_index) {
    for (std::uint64_t index = 0; index < context.workload.initial_item_count; ++index) {
      set_value(make_initial_item_field(record.record_index, index), item_value_bytes);
    }
  }
  if (set.initial_time_to_live.count() > 0) {
    request.set_expiry(key, set.initial_time_to_live);
  }
}

std::vector<std::size_t> get_set_indexes(const Workload& workload, bool is_persistent) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < workload.record_sets.size(); ++index) {
    if (workload.record_sets[index].is_persistent == is_persistent) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace

void load_records(const RunContext& context, Partition partition, bool is_persistent) {
  BulkPass pass(context, partition);
  for (const std::size_t set_index : get_set_indexes(context.workload, is_persistent)) {
    pass.visit_set(set_index, std::bind_front(add_initial_fields, std::cref(context)));
  }
}

RunResult audit_records(const RunContext& context, Partition partition) {
  RunResult result;
  RecordAuditor auditor(context, result);
  BulkPass pass(context, partition);
  for (const std::size_t set_index : get_set_indexes(context.workload, false)) {
    pass.visit_set(
        set_index,
        [&](const RecordReference&, const std::string& key, Request& request) {
          for (const FieldSpec& field : context.workload.record_sets[set_index].fields) {
            request.get_field(key, field.name);
          }
          if (auditor.has_inventory(set_index)) {
            request.get_prefix(key, item_prefix);
          }
        },
        [&](const RecordReference& record, const OperationResult* results) {
          ++result.audited_record_count;
          auditor.audit_record(record, results);
        });
  }
  return result;
}

void delete_records(const RunContext& context, Partition partition) {
  BulkPass pass(context, partition);
  for (const std::size_t set_index : get_set_indexes(context.workload, false)) {
    pass.visit_set(set_index, [](const RecordReference&, const std::string& key, Request& request) {
      request.delete_record(key);
    });
  }
}

}  // namespace tandemkv::bench
