#include "tests/checker/reference_store.h"

#include <algorithm>
#include <map>
#include <random>

#include "checker/recorder.h"
#include "common/keys.h"
#include "tests/support/reference_record.h"

namespace tandemkv::checker {
namespace {

using State = std::map<std::string, ReferenceRecord, std::less<>>;

class ReferenceStore {
 public:
  ReferenceStore(std::uint64_t seed, const HistoryHeader& header, Defect defect)
      : random_(seed), recorder_(header), defect_(defect), shards_(header.shard_count) {}

  History generate_history() {
    const bool is_loaded = recorder_.get_history().header.initial_state != InitialState::Empty;
    for (int phase = is_loaded ? 0 : 1; phase < 2; ++phase) {
      std::ignore = recorder_.take_history();
      std::generate(sessions_.begin(), sessions_.end(), [&] { return Session{++session_count_}; });
      for (int step = 0; step < 500; ++step) {
        run_step(sessions_[draw_number(sessions_.size())], phase == 1);
      }
      for (Session& session : sessions_) {
        run_request(session, Request());
      }
      for (Shard& shard : shards_) {
        shard.commit_index = shard.log.size() - 1;
      }
    }
    for (std::size_t key = 0; key < key_count; ++key) {
      run_request(sessions_[0], Request().get_record(std::to_string(key)));
    }
    return recorder_.take_history();
  }

 private:
  static constexpr std::size_t key_count = 6;

  struct Shard {
    std::vector<State> log{{}};  // The state after each entry.
    std::size_t commit_index = 0;
  };
  struct Session {
    std::uint64_t id = 0;
    RequestNumber request_count = 0;
    std::size_t dependency_shard = 0;
    std::map<std::size_t, RequestNumber> pending_writes;  // By log index.
    std::vector<RequestNumber> lost_writes;
  };

  std::size_t draw_number(std::size_t limit) { return random_() % limit; }
  [[nodiscard]] std::size_t get_shard(std::string_view key) const {
    return static_cast<std::size_t>(get_key_shard(key, shards_.size()));
  }

  void run_step(Session& session, bool allows_expiry) {
    const std::size_t choice = draw_number(100);
    if (choice < 3) {
      fail_over(draw_number(shards_.size()));
    } else if (choice < 4) {
      session = {++session_count_};
    } else if (choice < 5 && has_deadline_) {
      append_state(get_shard("0"))["0"].clear();
      commit_shard(get_shard("0"));
      has_deadline_ = false;
    } else if (choice < 6 && allows_expiry) {
      has_deadline_ |= run_request(session, Request().set_expiry("0", std::chrono::seconds(1)));
    } else {
      run_request(session, draw_request());
    }
  }

  Request draw_request() {
    const bool is_strong = draw_number(4) == 0;
    const bool is_write = draw_number(2) == 0;
    Request request(is_strong ? Consistency::Strong : Consistency::Causal);
    std::string key = std::to_string(draw_number(key_count));
    for (std::size_t count = 1 + draw_number(3); count > 0; --count) {
      const bool is_unique =
          recorder_.get_history().header.initial_state != InitialState::Unknown ||
          draw_number(2) == 0;
      const std::string value = "v" + std::to_string(is_unique ? ++value_count_ : draw_number(3));
      const auto amount = static_cast<std::int64_t>(draw_number(20));
      const std::vector<Operation> choices{
          {OperationKind::Get, key, "f"},
          {OperationKind::Get, key, "coins"},
          {OperationKind::GetListTail, key, "list", "", 3},
          {OperationKind::GetPrefix, key},
          {OperationKind::RequireAtLeast, key, "coins", "", amount - 10},
          {amount < 10 ? OperationKind::RequireExists : OperationKind::RequireAbsent, key, "g"},
          {OperationKind::Set, key, "f", value},
          {OperationKind::Set, key, "g", value},
          {OperationKind::Increment, key, "count", "", 1},
          {OperationKind::Increment, key, "coins", "", amount - 9},
          {OperationKind::Append, key, "list", value, 4},
          {amount == 0 ? OperationKind::DeleteRecord : OperationKind::DeleteField, key, "g"}};
      request.add_operation(
          choices[is_write && draw_number(4) != 0 ? 6 + draw_number(6) : draw_number(6)]);
      if (is_strong || !is_write) {
        key = std::to_string(draw_number(key_count));
      }
    }
    return request;
  }

  State& append_state(std::size_t shard) {
    State state = shards_[shard].log.back();
    return shards_[shard].log.emplace_back(std::move(state));
  }

  void commit_shard(std::size_t shard) {
    shards_[shard].commit_index = shards_[shard].log.size() - 1;
  }

  void fail_over(std::size_t shard_index) {
    Shard& shard = shards_[shard_index];
    shard.commit_index += draw_number(shard.log.size() - shard.commit_index);
    shard.log.resize(shard.commit_index + 1);
    for (Session& session : sessions_) {
      if (session.dependency_shard != shard_index) {
        continue;
      }
      std::vector<RequestNumber> lost_writes;
      for (const auto& [index, request_number] : std::exchange(session.pending_writes, {})) {
        if (index > shard.commit_index) {
          lost_writes.push_back(request_number);
        }
      }
      if (!lost_writes.empty() && defect_ != Defect::UnreportedLoss) {
        session.lost_writes = lost_writes;
        recorder_.record_lost_writes(time_, {1, session.id}, lost_writes);
      }
    }
  }

  Reply execute_request(Session& session, const Request& request) {
    const std::vector<Operation> operations = request.get_operations();
    const bool is_strong = request.get_consistency() == Consistency::Strong;
    const bool is_write = std::any_of(operations.begin(), operations.end(),
                                      [](const Operation& item) { return item.is_mutation(); });
    if ((is_strong || (is_write && get_shard(operations[0].key) != session.dependency_shard)) &&
        !std::exchange(session.pending_writes, {}).empty() && defect_ != Defect::SkippedBarrier) {
      commit_shard(session.dependency_shard);
    }
    Reply reply;
    std::map<std::size_t, State> states;
    for (const Operation& operation : operations) {
      const std::size_t shard = get_shard(operation.key);
      std::size_t index = shards_[shard].commit_index;
      if (is_write || (is_strong && defect_ != Defect::StaleStrongRead)) {
        index = shards_[shard].log.size() - 1;
      } else if (shard == session.dependency_shard && !session.pending_writes.empty() &&
                 defect_ != Defect::IgnoredDependency) {
        index = std::max(index, session.pending_writes.rbegin()->first);
      }
      State& state = states.try_emplace(shard, shards_[shard].log[index]).first->second;
      if (!apply_operation(operation, state[std::string(operation.key)],
                           reply.results.emplace_back())) {
        reply = {.status = {ErrorCode::ConditionFailed},
                 .failed_operation_index = reply.results.size() - 1};
        break;
      }
    }
    for (const auto& [shard, state] : states) {
      if (is_write) {
        State& appended = append_state(shard);
        if (reply.is_ok() &&
            (shard == states.begin()->first || defect_ != Defect::PartialTransaction)) {
          appended = state;
        }
      }
      if (is_strong) {
        commit_shard(shard);
      } else if (is_write) {
        session.dependency_shard = shard;
        session.pending_writes[shards_[shard].log.size() - 1] = session.request_count;
      }
    }
    return reply;
  }

  // Returns true if the request was executed.
  bool run_request(Session& session, const Request& request) {
    const auto clock_error = recorder_.get_history().header.max_clock_error.count();
    const auto draw_delay = [&] { return Timestamp(draw_number(draw_number(10) == 0 ? 400 : 40)); };
    const Timestamp time = (time_ += Timestamp(10)) + Timestamp(session.id % 2 * clock_error);
    const SessionKey key{1, session.id};
    // The request can be submitted before the previous one of its session completes.
    recorder_.record_invocation(time - draw_delay(), key, ++session.request_count, request);
    const bool is_indeterminate = draw_number(25) == 0 && !request.get_operations().empty();
    Reply reply{.status = {ErrorCode::Unavailable}};
    if (!session.lost_writes.empty()) {
      reply = {.status = {ErrorCode::RolledBack},
               .lost_writes = std::exchange(session.lost_writes, {})};
    } else if (draw_number(is_indeterminate ? 2 : 30) != 0) {
      reply = execute_request(session, request);
      if (defect_ == Defect::DoubleExecution && session.pending_writes.empty()) {
        std::ignore = execute_request(session, request);
      }
    } else if (defect_ == Defect::AppliedRefusal) {
      std::ignore = execute_request(session, request);
    }
    reply.request_number = session.request_count;
    if (!is_indeterminate || !reply.lost_writes.empty()) {
      recorder_.record_completion(time + draw_delay(), key, reply);
      return reply.is_ok();
    }
    recorder_.record_completion(
        time, key, {.status = {ErrorCode::Indeterminate}, .request_number = reply.request_number});
    if (draw_number(2) == 0) {
      session = {++session_count_};
    } else {
      commit_shard(session.dependency_shard);
      recorder_.record_resolution(time + draw_delay(), key, reply);
    }
    return reply.is_ok();
  }

  std::mt19937_64 random_;
  HistoryRecorder recorder_;
  Defect defect_;
  std::vector<Shard> shards_;
  std::vector<Session> sessions_{6};
  Timestamp time_{1000};
  std::uint64_t session_count_ = 0;
  std::uint64_t value_count_ = 10;
  bool has_deadline_ = false;
};

}  // namespace

History generate_history(std::uint64_t seed, const HistoryHeader& header, Defect defect) {
  return ReferenceStore(seed, header, defect).generate_history();
}

}  // namespace tandemkv::checker
