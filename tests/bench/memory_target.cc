#include "tests/bench/memory_target.h"

#include <algorithm>
#include <thread>

#include "common/keys.h"

namespace tandemkv::bench {

using enum OperationKind;

class MemoryTarget::MemoryBackend final : public Backend {
 public:
  MemoryBackend(MemoryTarget& target, BackendOptions options)
      : target_(target),
        options_(std::move(options.client_options)),
        last_numbers_(options.session_count) {}

  RequestNumber submit_request(std::size_t session_index, Request request,
                               ReplyCallback callback) override {
    const RequestNumber number = ++last_numbers_[session_index];
    tasks_.emplace_back([=, this] { execute_request(session_index, number, request, callback); });
    return number;
  }

  RequestNumber submit_flush(std::size_t session_index, ReplyCallback callback) override {
    return submit_request(session_index, Request(), std::move(callback));
  }

  void poll_events(std::chrono::microseconds timeout) override {
    if (tasks_.empty()) {
      std::this_thread::sleep_for(timeout);
    }
    for (const auto& task : std::exchange(tasks_, {})) {
      task();
    }
  }

 private:
  // Faults spare the loader, the audit and the coordinator, which do not ask for loss reports.
  bool inject_fault(Fault fault, bool is_eligible = true) {
    if (target_.fault_ != fault || !is_eligible || !options_.on_lost_writes ||
        ++target_.eligible_count_ % target_.fault_period_ != 0) {
      return false;
    }
    ++target_.injected_count;
    return true;
  }

  // Returns false if a condition fails.
  bool apply_with_faults(const Operation& operation, ReferenceRecord& record,
                         OperationResult& result) {
    const OperationKind kind = operation.kind;
    if (inject_fault(Fault::CoinsNotDebited, kind == Increment && operation.integer < 0) ||
        inject_fault(Fault::ItemNotRemoved, kind == DeleteField) ||
        inject_fault(Fault::DropClaimedTwice, kind == RequireAbsent && !record.empty()) ||
        inject_fault(Fault::LowerBidWins, kind == RequireAtMost)) {
      return true;
    }
    if (inject_fault(Fault::HighBidRefused, kind == RequireAtMost)) {
      return false;
    }
    if (inject_fault(Fault::DoubleIncrement, operation.field == "points")) {
      apply_operation(operation, record, result);
    }
    const bool holds = apply_operation(operation, record, result);
    if (inject_fault(Fault::DamagedValue,
                     kind == Get && result.value && result.value->size() > 30)) {
      result.value->back() ^= 1;
    }
    return holds;
  }

  void execute_request(std::size_t session_index, RequestNumber number, const Request& request,
                       const ReplyCallback& callback) {
    const std::lock_guard lock(target_.mutex_);
    Reply reply{.request_number = number};
    std::map<std::string, ReferenceRecord> changed_records;
    bool is_write = false;
    for (const Operation& operation : request.get_operations()) {
      const std::string key(operation.key);
      ReferenceRecord& record =
          changed_records.try_emplace(key, target_.records[key]).first->second;
      is_write |= operation.is_mutation();
      if (!apply_with_faults(operation, record, reply.results.emplace_back())) {
        reply = {{ErrorCode::ConditionFailed}, number, {}, reply.results.size() - 1};
        break;
      }
    }
    const bool is_strong = request.get_consistency() == Consistency::Strong;
    is_write &= reply.is_ok();
    if (deliver_reply(session_index, reply, is_write, is_strong, callback) && is_write) {
      for (auto& [key, record] : changed_records) {
        target_.records[key] = std::move(record);
      }
    }
  }

  // Returns whether the request takes effect.
  bool deliver_reply(std::size_t session_index, const Reply& reply, bool is_write, bool is_strong,
                     const ReplyCallback& callback) {
    const auto make_failure = [&](ErrorCode code) { return Reply{{code}, reply.request_number}; };
    const bool is_causal_write = is_write && !is_strong;
    if (inject_fault(Fault::Stall)) {
      std::this_thread::sleep_for(stall_duration);
    }
    if (inject_fault(Fault::Refusal) || inject_fault(Fault::RefusedWriteApplied, is_write)) {
      callback(make_failure(ErrorCode::Overloaded));
      return target_.fault_ == Fault::RefusedWriteApplied;
    }
    if (inject_fault(Fault::ResolvedTimeout, is_write) ||
        inject_fault(Fault::UnresolvableTimeout, is_write)) {
      const bool is_applied = target_.injected_count % 2 == 0;
      callback(make_failure(ErrorCode::Indeterminate));
      const Reply resolution = is_applied ? reply : make_failure(ErrorCode::Unavailable);
      options_.on_resolved(session_index, target_.fault_ == Fault::ResolvedTimeout
                                              ? resolution
                                              : make_failure(ErrorCode::Indeterminate));
      return is_applied;
    }
    callback(reply);
    if (inject_fault(Fault::ReportedLoss, is_causal_write) ||
        inject_fault(Fault::LostWriteSurvives, is_causal_write)) {
      options_.on_lost_writes(session_index, {reply.request_number});
      return target_.fault_ == Fault::LostWriteSurvives;
    }
    return !inject_fault(Fault::SilentLoss, is_causal_write) &&
           !inject_fault(Fault::StrongWriteLost, is_write && is_strong);
  }

  MemoryTarget& target_;
  ClientOptions options_;
  std::vector<RequestNumber> last_numbers_;
  std::vector<std::function<void()>> tasks_;
};

std::unique_ptr<Backend> MemoryTarget::open_backend(BackendOptions options) {
  return std::make_unique<MemoryBackend>(*this, std::move(options));
}

}  // namespace tandemkv::bench
