#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "checker/checker.h"
#include "checker/recorder.h"

namespace tandemkv::checker {

inline Request make_causal() { return Request(Consistency::Causal); }
inline Request make_strong() { return Request(Consistency::Strong); }

// A successful reply with one value per operation; null stands for no value.
inline Reply make_values(const std::vector<const char*>& values) {
  Reply reply;
  for (const char* value : values) {
    reply.results.push_back(value != nullptr ? OperationResult{value} : OperationResult{});
  }
  return reply;
}
inline Reply make_value(const char* value) { return make_values({value}); }
inline Reply make_list(std::vector<std::string> elements) {
  return {.results = {{.elements = std::move(elements)}}};
}
inline Reply make_failure(ErrorCode code, std::vector<RequestNumber> lost_writes = {}) {
  return {.status = {code}, .lost_writes = std::move(lost_writes)};
}

// Records histories step by step. Sessions are numbers, and their requests count from 1.
class HistoryFixture : public testing::Test {
 protected:
  // Each request is invoked after the previous one completed, unless start_concurrency was called.
  void add_request(std::uint64_t session, const Request& request, Reply reply = {}) {
    reply.request_number = ++request_counts_[session];
    if (reply.is_ok() && reply.results.empty()) {
      reply.results.resize(request.get_operations().size());
    }
    recorder_.record_invocation(is_concurrent_ ? time_ : advance_time(), {1, session},
                                reply.request_number, request);
    recorder_.record_completion(is_concurrent_ ? time_ + Timestamp(100) : advance_time(),
                                {1, session}, reply);
  }
  void add_flush(std::uint64_t session, Reply reply = {}) {
    add_request(session, make_strong(), std::move(reply));
  }
  // The requests between these calls all overlap.
  void start_concurrency() {
    advance_time();
    is_concurrent_ = true;
  }
  void end_concurrency() {
    time_ += Timestamp(100);
    is_concurrent_ = false;
  }
  Timestamp advance_time(Timestamp duration = Timestamp(10)) { return time_ += duration; }

  void expect_no_violation() {
    const CheckReport report = check_history(recorder_.get_history());
    EXPECT_TRUE(report.violations.empty()) << format_report(report);
  }
  void expect_violation(ViolationKind expected_kind) {
    const CheckReport report = check_history(recorder_.get_history());
    ASSERT_FALSE(report.violations.empty());
    EXPECT_EQ(report.violations[0].kind, expected_kind) << format_report(report);
  }
  // The history so far is valid, and this request makes it invalid.
  void expect_violation_from(ViolationKind expected_kind, std::uint64_t session,
                             const Request& request, Reply reply = {}) {
    expect_no_violation();
    add_request(session, request, std::move(reply));
    expect_violation(expected_kind);
  }

  HistoryRecorder recorder_{{.shard_count = 1}};

 private:
  std::map<std::uint64_t, RequestNumber> request_counts_;
  Timestamp time_{0};
  bool is_concurrent_ = false;
};

}  // namespace tandemkv::checker
