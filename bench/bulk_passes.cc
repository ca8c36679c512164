#include "bench/bulk_passes.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <stdexcept>

#include "bench/record_auditor.h"
#include "bench/values.h"
#include "common/keys.h"

namespace tandemkv::bench {
namespace {

constexpr std::size_t session_count = 32;
constexpr std::size_t max_batch_operation_count = 1024;
constexpr std::size_t max_write_batch_bytes = 256 << 10;
constexpr std::chrono::milliseconds request_timeout(10'000);
constexpr std::chrono::milliseconds poll_timeout(5);
// A client refuses at once, so without a delay the retries would take a whole core.
constexpr std::chrono::milliseconds retry_delay(20);

struct RecordRange {
  std::size_t set_index = 0;
  std::uint64_t first_index = 0;
  std::uint64_t record_count = 0;
  bool has_account_ordinals = false;  // The indexes are arguments of KeySpace::get_account.
};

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

  void visit_range(const RecordRange& range, const OperationAdder& add_operations,
                   const ResultHandler& handle_results = {}) {
    const std::size_t set_index = range.set_index;
    const std::size_t batch_size = get_batch_size(set_index, static_cast<bool>(handle_results));
    handle_results_ = handle_results;
    std::vector<Batch> batches(context_.key_space.get_shard_count());
    std::string key;
    for (std::uint64_t offset = partition_.index; offset < range.record_count;
         offset += partition_.count) {
      std::uint64_t index = range.first_index + offset;
      if (range.has_account_ordinals) {
        index = context_.key_space.get_account(index).record_index;
      }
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
      queued_batches_.push_back(std::make_shared<Batch>(std::move(batch)));
      drain_queue(1);
    }
    batch = {};
  }

  // Returns when every queued batch is submitted and min_idle_count sessions are idle.
  void drain_queue(std::size_t min_idle_count) {
    while (true) {
      while (!queued_batches_.empty() && !idle_sessions_.empty() &&
             std::chrono::steady_clock::now() >= retry_time_) {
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
      const auto now = std::chrono::steady_clock::now();
      if (reply.is_ok()) {
        progress_time_ = now;
        const std::size_t results_per_record = reply.results.size() / batch->records.size();
        for (std::size_t index = 0; handle_results_ && index < batch->records.size(); ++index) {
          handle_results_(batch->records[index], &reply.results[index * results_per_record]);
        }
      } else if (code == ErrorCode::InvalidArgument || code == ErrorCode::Unauthorized ||
                 now > progress_time_ + context_.recovery_timeout) {
        error_message_ = fmt::format("a bulk request failed with {}: {}", get_error_name(code),
                                     reply.status.message);
      } else {
        retry_time_ = now + retry_delay;
        queued_batches_.push_back(batch);
      }
    });
  }

  const RunContext& context_;
  Partition partition_;
  ResultHandler handle_results_;
  std::vector<std::size_t> idle_sessions_;
  std::vector<std::shared_ptr<Batch>> queued_batches_;
  // Of the last success. An unavailable shard's batches soon occupy every session.
  std::chrono::steady_clock::time_point progress_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point retry_time_;
  std::string error_message_;
  std::unique_ptr<Backend> backend_;  // Last: its destructor may run callbacks.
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
  if (context.workload.holds_players(record.set_index)) {
    for (std::uint64_t index = 0; index < context.workload.initial_item_count; ++index) {
      set_value(make_initial_item_field(record.record_index, index), item_value_bytes);
    }
  }
  if (set.initial_time_to_live.count() > 0) {
    request.set_expiry(key, set.initial_time_to_live);
  }
}

std::vector<RecordRange> get_ranges(const Workload& workload, bool is_persistent) {
  std::vector<RecordRange> ranges;
  for (const Group& group : workload.groups) {
    if (!is_persistent && workload.owns_sessions(group) && !group.uses_accounts) {
      ranges.push_back({player_set_index, group.first_session, group.session_count});
    }
  }
  for (std::size_t index = player_set_index + 1; index < workload.record_sets.size(); ++index) {
    if (workload.record_sets[index].is_persistent == is_persistent) {
      ranges.push_back({index, 0, workload.record_sets[index].record_count});
    }
  }
  return ranges;
}

std::vector<RecordRange> get_audited_ranges(const Workload& workload) {
  std::vector<RecordRange> ranges = get_ranges(workload, false);
  if (const std::optional<std::size_t> set_index = workload.account_set_index) {
    for (const Group& group : workload.groups) {
      if (workload.owns_sessions(group) && group.uses_accounts) {
        ranges.push_back({*set_index, group.first_session, group.session_count, true});
      }
    }
    ranges.push_back({*set_index, workload.session_count, workload.max_login_count, true});
  }
  return ranges;
}

}  // namespace

void load_records(const RunContext& context, Partition partition, bool is_persistent) {
  BulkPass pass(context, partition);
  for (const RecordRange& range : get_ranges(context.workload, is_persistent)) {
    pass.visit_range(range, std::bind_front(add_initial_fields, std::cref(context)));
  }
}

RunResult audit_records(const RunContext& context, Partition partition) {
  RunResult result;
  RecordAuditor auditor(context.workload, context.key_space, RecordAuditor::Mode::Audit,
                        result.ledger, result.violations);
  BulkPass pass(context, partition);
  for (const RecordRange& range : get_audited_ranges(context.workload)) {
    const std::vector<FieldSpec>& specs = context.workload.record_sets[range.set_index].fields;
    const bool has_inventory =
        context.workload.has_items && context.workload.holds_players(range.set_index);
    // It reads field by field, since Valkey and etcd have no records.
    pass.visit_range(
        range,
        [&](const RecordReference&, const std::string& key, Request& request) {
          for (const FieldSpec& spec : specs) {
            request.get_field(key, spec.name);
          }
          if (has_inventory) {
            request.get_prefix(key, item_prefix);
          }
        },
        [&](const RecordReference& record, const OperationResult* results) {
          std::vector<Field> fields =
              has_inventory ? results[specs.size()].fields : std::vector<Field>();
          for (const FieldSpec& spec : specs) {
            if (const OperationResult& field = *results++; field.value || !field.elements.empty()) {
              fields.push_back({.name = spec.name,
                                .is_list = !field.value,
                                .value = field.value.value_or(""),
                                .elements = field.elements});
            }
          }
          ++result.audited_record_count;
          auditor.audit_record(record, fields);
        });
  }
  return result;
}

void delete_records(const RunContext& context, Partition partition) {
  BulkPass pass(context, partition);
  for (const RecordRange& range : get_ranges(context.workload, false)) {
    pass.visit_range(range, [](const RecordReference&, const std::string& key, Request& request) {
      request.delete_record(key);
    });
  }
}

}  // namespace tandemkv::bench
