#include "checker/recorder.h"

#include <algorithm>

namespace tandemkv::checker {
namespace {

std::vector<std::string> abbreviate_elements(const std::vector<std::string>& elements) {
  std::vector<std::string> abbreviated;
  abbreviated.reserve(elements.size());
  for (const std::string& element : elements) {
    abbreviated.push_back(abbreviate_value(element));
  }
  return abbreviated;
}

OperationResult abbreviate_result(const OperationResult& result) {
  OperationResult abbreviated{.elements = abbreviate_elements(result.elements),
                              .is_skipped = result.is_skipped};
  if (result.value) {
    abbreviated.value = abbreviate_value(*result.value);
  }
  for (const Field& field : result.fields) {
    abbreviated.fields.push_back({field.name, field.is_list, abbreviate_value(field.value),
                                  abbreviate_elements(field.elements)});
  }
  return abbreviated;
}

}  // namespace

void HistoryRecorder::record_invocation(Timestamp time, SessionKey session,
                                        RequestNumber request_number, const Request& request) {
  const std::vector<Operation> operations = request.get_operations();
  if (!operations.empty() &&
      std::none_of(operations.begin(), operations.end(), [&](const Operation& operation) {
        return history_.header.is_sampled(operation.key);
      })) {
    omitted_requests_[{session, request_number}] = {time, request.get_consistency()};
    return;
  }
  Invocation invocation{time, session, request_number, request.get_consistency()};
  invocation.operations.reserve(operations.size());
  for (const Operation& operation : operations) {
    invocation.operations.push_back({operation.kind, operation.skip_count, operation.integer,
                                     std::string(operation.key), std::string(operation.field),
                                     abbreviate_value(operation.value)});
  }
  history_.invocations.push_back(std::move(invocation));
}

void HistoryRecorder::record_flush(Timestamp time, SessionKey session,
                                   RequestNumber request_number) {
  history_.invocations.push_back({time, session, request_number});
}

void HistoryRecorder::record_completion(Timestamp time, SessionKey session, const Reply& reply) {
  record_reply(OutcomeKind::Completion, time, session, reply);
}

void HistoryRecorder::record_resolution(Timestamp time, SessionKey session, const Reply& reply) {
  record_reply(OutcomeKind::Resolution, time, session, reply);
}

void HistoryRecorder::record_reply(OutcomeKind kind, Timestamp time, SessionKey session,
                                   const Reply& reply) {
  Outcome outcome{
      .kind = kind,
      .code = reply.status.code,
      .failed_operation_index = static_cast<std::uint32_t>(reply.failed_operation_index),
      .time = time,
      .session = session,
      .request_number = reply.request_number,
      .lost_writes = reply.lost_writes};
  if (record_omitted_outcome(outcome)) {
    return;
  }
  outcome.results.reserve(reply.results.size());
  for (const OperationResult& result : reply.results) {
    outcome.results.push_back(abbreviate_result(result));
  }
  history_.outcomes.push_back(std::move(outcome));
}

bool HistoryRecorder::record_omitted_outcome(const Outcome& outcome) {
  const auto item = omitted_requests_.find({outcome.session, outcome.request_number});
  if (item == omitted_requests_.end()) {
    return false;
  }
  const bool is_resolution = outcome.kind == OutcomeKind::Resolution;
  if (outcome.code == ErrorCode::RolledBack) {
    history_.outcomes.push_back(outcome);
  } else if ((outcome.code == ErrorCode::Ok || outcome.code == ErrorCode::ConditionFailed) &&
             (is_resolution || item->second.consistency == Consistency::Strong)) {
    // P3: a committed answer confirms the session's earlier writes, as a flush does.
    record_flush(item->second.time, outcome.session, outcome.request_number);
    history_.outcomes.push_back({.kind = outcome.kind,
                                 .time = outcome.time,
                                 .session = outcome.session,
                                 .request_number = outcome.request_number});
  }
  if (is_resolution || outcome.code != ErrorCode::Indeterminate) {
    omitted_requests_.erase(item);
  }
  return true;
}

void HistoryRecorder::record_lost_writes(Timestamp time, SessionKey session,
                                         const std::vector<RequestNumber>& lost_writes) {
  history_.outcomes.push_back({.kind = OutcomeKind::LostWrites,
                               .time = time,
                               .session = session,
                               .lost_writes = lost_writes});
}

void HistoryRecorder::record_export(Timestamp time, SessionKey session,
                                    RequestNumber last_request_number, ErrorCode code,
                                    std::uint64_t handoff_id) {
  history_.outcomes.push_back({.kind = OutcomeKind::Export,
                               .code = code,
                               .time = time,
                               .session = session,
                               .request_number = last_request_number,
                               .handoff_id = handoff_id});
}

void HistoryRecorder::record_import(Timestamp time, SessionKey session, std::uint64_t handoff_id) {
  history_.outcomes.push_back(
      {.kind = OutcomeKind::Import, .time = time, .session = session, .handoff_id = handoff_id});
}

void HistoryRecorder::record_notification(Timestamp time, SessionKey subscription,
                                          const Notification& notification) {
  if (!history_.header.is_sampled(notification.key)) {
    return;
  }
  history_.notifications.push_back({time, subscription, notification.kind, notification.key,
                                    notification.index, notification.changes});
  for (Change& change : history_.notifications.back().changes) {
    change.value = abbreviate_value(change.value);
  }
}

void HistoryRecorder::record_client_crash(Timestamp time, std::uint64_t client) {
  history_.client_crashes.push_back({time, client});
}

void HistoryRecorder::record_majority_loss(Timestamp start_time, Timestamp end_time,
                                           std::optional<std::uint32_t> shard) {
  history_.majority_losses.push_back({start_time, end_time, shard});
}

History HistoryRecorder::take_history() {
  return std::exchange(history_, History{.header = history_.header});
}

}  // namespace tandemkv::checker
