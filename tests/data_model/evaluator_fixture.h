#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "data/effects.h"
#include "data/evaluator.h"
#include "data/record_deletion.h"
#include "store/store_keys.h"
#include "tests/storage/storage_support.h"

namespace tandemkv {

// One shard's cache and pending versions, with a log that commits on request.
class EvaluatorTest : public testing::Test {
 protected:
  Reply run_request(const Request& request, ReadPoint point = {}) {
    const std::vector<Operation> operations = request.get_operations();
    std::vector<Record*> records;
    for (const Operation& operation : operations) {
      records.push_back(&cache_.get_record(operation.key));
      if (!cache_.is_loaded(*records.back(), deadline_cell_name)) {
        load_cells({{records.back()}});
      }
      remove_record(*records.back());
    }
    evaluator_.begin_request({.operations = operations,
                              .records = records,
                              .point = point,
                              .time_ms = 1000,
                              .is_replay = is_replay_},
                             versions_, step_cell_count_);
    for (SliceEnd end{}; (end = evaluator_.run_slice({max_slice_work_})) != SliceEnd::Complete;) {
      if (end == SliceEnd::MissingCells) {
        load_cells(evaluator_.list_missing_cells());
      }
    }
    const Evaluation evaluation = evaluator_.get_evaluation();
    last_write_index_ = evaluation.last_write_index;
    if (has_mutation(operations)) {
      const std::string& effects = log_.emplace_back(evaluation.effects);
      versions_.add_effects(effects, log_.size());
      if (evaluation.has_ineffective_mutation) {
        versions_.mark_mutations(operations, log_.size());
      }
    }
    Reply reply;
    reply.results.resize(operations.size());
    EXPECT_TRUE(decode_result(evaluation.outcome, evaluation.result, {}, reply));
    return reply;
  }

  void load_cells(const std::vector<CellLoad>& loads) {
    for (const CellLoad& load : loads) {
      cache_.load_cells(load, {}, [](bool is_loaded) { EXPECT_TRUE(is_loaded); });
    }
    tasks_.run_all_tasks();
  }

  // Runs the steps that remain of the record's deletion.
  void remove_record(Record& record) {
    Workspace workspace;
    std::string next_name;
    while (record.find_deadline() != nullptr &&
           parse_deadline(versions_.read_cell(*record.find_deadline(), {})) == removal_deadline) {
      workspace.begin_request(versions_, {});
      run_expiry_step(workspace, record, step_cell_count_, next_name);
      const std::string& effects = log_.emplace_back(workspace.get_effects());
      versions_.add_effects(effects, log_.size());
      if (workspace.get_slice_end() == SliceEnd::MissingCells) {
        load_cells({workspace.get_missing_cells()});
      }
    }
  }

  void commit_entries(LogIndex index) {
    for (; commit_index_ < index; ++commit_index_) {
      apply_effects(log_[commit_index_], cache_);
    }
    versions_.release_versions(index);
  }

  void write_back_and_evict() {
    StoreBatch batch;
    cache_.begin_write_back();
    while (!cache_.write_back_records(batch.pairs, 1)) {
    }
    store_->write_batch(std::move(batch), [this, number = account_.open_store_batch++] {
      account_.durable_store_batch = number;
    });
    tasks_.run_all_tasks();
    while (cache_.evict_records(100)) {
    }
  }

  std::size_t count_stored_cells() {
    std::size_t count = 0;
    store_->scan_range(get_key_prefix_range(cache_.get_generation_prefix(), ""), SIZE_MAX, nullptr,
                       [&](const Result<ScanResult>& result) {
                         for (Decoder decoder(result->pairs.get_view()); !decoder.is_at_end();
                              ++count) {
                           StorePair pair;
                           decoder(pair);
                         }
                       });
    tasks_.run_all_tasks();
    return count;
  }

  // Leaves the fields "0", "1" and so on in the store only.
  void store_fields(std::size_t field_count, std::string_view value) {
    Request request;
    for (std::size_t index = 0; index < field_count; ++index) {
      request.set_field("key", std::to_string(index), value);
    }
    run_request(request);
    commit_entries(log_.size());
    write_back_and_evict();
    ASSERT_EQ(account_.total_bytes, 0);
  }

  std::optional<std::string> read_field(std::string_view field, ReadPoint point = {}) {
    return run_request(Request().get_field("key", field), point).results[0].value;
  }

  TaskQueue tasks_;
  SimulatedStorage storage_{{.schedule = tasks_.get_schedule_function()}};
  std::unique_ptr<RecordStore> store_ = storage_.open_store();
  CacheAccount account_;
  CellCache cache_{*store_, account_, get_generation_prefix(ShardId{0}, 0), true};
  PendingVersions versions_{cache_};
  Evaluator evaluator_;
  std::size_t max_slice_work_ = 2048;
  std::size_t step_cell_count_ = 4096;
  bool is_replay_ = false;
  std::deque<std::string> log_;
  LogIndex commit_index_ = 0;
  LogIndex last_write_index_ = 0;
};

}  // namespace tandemkv
