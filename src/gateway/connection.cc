#include "gateway/connection.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "client/client_core.h"
#include "gateway/command_table.h"
#include "gateway/pipeline_merge.h"

namespace tandemkv::gateway {
namespace {

// Beyond either limit, the connection is not read.
constexpr std::size_t max_queued_plan_count = 256;
constexpr std::size_t max_queued_plan_bytes = mebibyte;
constexpr std::size_t max_fingerprint_count = 256;
// After a merged transaction fails, a connection merges only within shards for this long.
constexpr Duration transaction_merge_pause = std::chrono::seconds(1);

constexpr std::string_view resent_error =
    "RESENT this command was not executed, because an identical one was sent on a connection that "
    "closed before its reply and may have been applied";

// The request was executed and had no effect.
bool is_rejected(const Reply& reply) {
  return reply.status.code == ErrorCode::ConditionFailed ||
         reply.status.code == ErrorCode::InvalidArgument;
}

// The request had no effect, and may succeed later.
bool is_transient(const Reply& reply) {
  return reply.status.code == ErrorCode::Conflict || reply.status.code == ErrorCode::Unavailable ||
         reply.status.code == ErrorCode::Overloaded;
}

std::string format_loss(std::uint64_t lost_count, std::string_view owner) {
  return fmt::format("ROLLEDBACK {} causal writes, the last ones of {}, were lost in a failover",
                     lost_count, owner);
}

std::string format_unexecuted(std::string_view error) {
  return fmt::format("{}; this command was not executed", error);
}

}  // namespace

Connection::Connection(ConnectionId id, std::uint64_t session_id, ConnectionServices& services)
    : id_(id),
      services_(services),
      client_(services.environment.client),
      peer_host_(services.streams.get_remote_host(id)),
      state_{.id = session_id} {}

std::size_t Connection::handle_input(std::string_view input) {
  std::size_t offset = 0;
  while (offset < input.size() && !is_closing_) {
    if (is_queue_full()) {
      run_plans();
    }
    if (is_queue_full()) {
      is_input_paused_ = true;
      services_.streams.set_input_paused(id_, true);
      return offset;
    }
    const Result<std::size_t> byte_count = services_.parser.parse_command(input.substr(offset));
    if (!byte_count.is_ok()) {
      Plan plan = make_error_plan("ERR Protocol error: " + byte_count.get_status().message);
      plan.action = Plan::Action::Close;
      queue_plan(std::move(plan));
    } else if (*byte_count == 0) {
      break;
    } else {
      offset += *byte_count;
      if (const Arguments arguments = services_.parser.get_arguments(); !arguments.empty()) {
        queue_plan(translate_command(arguments, state_, services_.environment));
      }
    }
  }
  run_plans();
  return is_closing_ ? input.size() : offset;
}

void Connection::handle_close() {
  is_closed_ = true;
  const ReconnectTracker::Identity identity = get_identity();
  if (!plans_.empty()) {
    for (const std::uint64_t fingerprint : fingerprints_) {
      services_.tracker.add_fingerprint(identity, fingerprint);
    }
  }
  discard_waiting_plans();
  if (has_unflushed_writes_ || running_count_ > 0) {
    own_flush_number_ = services_.tracker.begin_flush(identity);
  }
  run_plans();
}

void Connection::begin_shutdown() {
  if (is_closed_) {
    return;
  }
  discard_waiting_plans();
  Plan plan(Consistency::Strong);
  plan.action = Plan::Action::Close;
  queue_plan(std::move(plan));
  run_plans();
}

void Connection::resume_after_stall() {
  is_stalled_ = false;
  if (!is_closed_) {
    run_plans();
  }
}

bool Connection::is_stream_open() const { return services_.streams.get_output(id_) != nullptr; }

bool Connection::is_queue_full() const {
  return plans_.size() >= max_queued_plan_count || queued_bytes_ >= max_queued_plan_bytes;
}

ReconnectTracker::Identity Connection::get_identity() const {
  return absl::HashOf(peer_host_, state_.name);
}

void Connection::queue_plan(Plan plan) {
  is_closing_ |= plan.action == Plan::Action::Close;
  queued_bytes_ += plan.byte_count;
  plans_.push_back(std::move(plan));
}

void Connection::discard_waiting_plans() {
  while (plans_.size() > running_count_) {
    queued_bytes_ -= plans_.back().byte_count;
    plans_.pop_back();
  }
}

void Connection::run_plans() {
  if (is_closed_) {
    if (running_count_ == 0) {
      finish_session();
    }
    return;
  }
  while (running_count_ == 0 && !plans_.empty() && !is_stalled_) {
    if (!start_first_plan()) {
      is_stalled_ = true;
      services_.stalled_connections.push_back(id_);
    }
  }
  // Resuming at half the limit spreads its cost over many commands.
  if (is_input_paused_ && !is_queue_full() && plans_.size() <= max_queued_plan_count / 2) {
    is_input_paused_ = false;
    services_.streams.set_input_paused(id_, false);
  }
  if (plans_.empty() && !is_input_paused_) {
    fingerprints_.clear();
  }
}

bool Connection::start_first_plan() {
  const Plan& first = plans_.front();
  const bool is_close = first.action == Plan::Action::Close;
  // If the stream has failed, handle_close follows.
  if (!is_stream_open() ||
      services_.streams.get_queued_bytes(id_) > (is_close ? 0 : max_output_bytes)) {
    return false;
  }
  if (is_close || first.action == Plan::Action::WriteReply) {
    answer_first_plan([](const Plan& plan, RespWriter& writer) { plan.write_success({}, writer); });
    if (is_close) {
      services_.streams.fail_connection(id_, {});
    }
    return true;
  }
  if (!predecessor_flush_number_) {
    predecessor_flush_number_ = services_.tracker.get_last_flush_number();
  }
  const ReconnectTracker::Identity identity = get_identity();
  if (services_.tracker.has_flush(identity, *predecessor_flush_number_)) {
    return false;
  }
  std::optional<std::string> error = services_.tracker.take_notice(identity);
  if (first.is_unsafe_to_resend() && unmerged_count_ == 0 &&
      services_.tracker.take_fingerprint(identity, first.fingerprint)) {
    error = error ? *error + "; " + std::string(resent_error) : std::string(resent_error);
  }
  if (error) {
    answer_first_plan([&](const Plan&, RespWriter& writer) { writer.write_error(*error); });
  } else if (first.action == Plan::Action::FlushSession) {
    running_count_ = 1;
    client_.submit_flush(state_.id, causal_write_count_ + 1, [this](const Reply& reply) {
      has_unflushed_writes_ &= !reply.is_ok();
      handle_reply(reply);
    });
  } else {
    submit_plans();
  }
  return true;
}

void Connection::submit_plans() {
  const Clock& clock = services_.environment.clock;
  const Merge merge =
      unmerged_count_ > 0
          ? Merge()
          : select_merge(plans_,
                         {.permits_transaction = clock.get_time() >= transaction_merge_time_,
                          .permits_unsafe_plans = !services_.tracker.has_fingerprints()});
  running_count_ = merge.plan_count;
  Request request(plans_.front().request.get_consistency());
  request.set_conflict_retry(!merge.is_transaction);
  for (std::size_t index = 0; index < merge.plan_count; ++index) {
    Plan& plan = plans_[index];
    if (merge.plan_count == 1) {
      std::swap(request, plan.request);
    } else {
      append_operations(request, plan.request);
    }
    if (plan.is_unsafe_to_resend() && unmerged_count_ == 0) {
      if (fingerprints_.size() == max_fingerprint_count) {
        fingerprints_.pop_front();
      }
      fingerprints_.push_back(plan.fingerprint);
    }
  }
  submit_request(std::move(request), [this,
                                      is_transaction = merge.is_transaction](const Reply& reply) {
    if (is_transaction && is_transient(reply)) {
      transaction_merge_time_ = services_.environment.clock.get_time() + transaction_merge_pause;
      unmerge_plans();
    } else if (is_rejected(reply) && running_count_ > 1) {
      unmerge_plans();
    } else {
      handle_reply(reply);
    }
  });
}

void Connection::unmerge_plans() {
  unmerged_count_ = std::exchange(running_count_, 0);
  run_plans();
}

void Connection::submit_request(Request request, ReplyCallback callback) {
  client_.submit_request(state_.id, causal_write_count_ + 1, std::move(request),
                         std::move(callback));
}

void Connection::handle_reply(const Reply& reply) {
  if (reply.status.code == ErrorCode::RolledBack) {
    if (!is_stream_open()) {
      add_loss_notice(reply);
    }
    answer_first_plan([&](const Plan&, RespWriter& writer) {
      writer.write_error(
          format_unexecuted(format_loss(count_lost_writes(reply), "this connection")));
    });
    unmerged_count_ = std::max(unmerged_count_, running_count_ - 1);
  } else {
    answer_plans(reply);
  }
  running_count_ = 0;
  run_plans();
}

void Connection::answer_plans(const Reply& reply) {
  Results results = reply.results;
  for (std::size_t index = 0; index < running_count_; ++index) {
    if (const Plan& plan = plans_.front();
        plan.is_causal() && plan.has_mutation &&
        (reply.is_ok() || reply.status.code == ErrorCode::ConditionFailed)) {
      ++causal_write_count_;
      has_unflushed_writes_ = true;
    }
    answer_first_plan([&](const Plan& plan, RespWriter& writer) {
      if (reply.is_ok() && reply.is_repeat && plan.refuses_repeat) {
        plan.write_failure({{ErrorCode::Duplicate, "this command was already applied"}}, writer);
      } else if (reply.is_ok()) {
        plan.write_success(results.first(plan.operation_count), writer);
        results = results.subspan(plan.operation_count);
      } else {
        plan.write_failure(reply, writer);
      }
    });
  }
}

void Connection::answer_first_plan(const auto& write_reply) {
  const Plan& plan = plans_.front();
  if (ByteBuffer* output = services_.streams.get_output(id_)) {
    RespWriter writer(*output, plan.protocol);
    write_reply(plan, writer);
  }
  queued_bytes_ -= plan.byte_count;
  unmerged_count_ -= unmerged_count_ > 0 ? 1 : 0;
  plans_.pop_front();
}

std::uint64_t Connection::count_lost_writes(const Reply& reply) const {
  return reply.lost_writes.empty() ? 0 : causal_write_count_ + 1 - reply.lost_writes.front();
}

void Connection::add_loss_notice(const Reply& reply) {
  const std::string owner = fmt::format("closed connection {} of this client", state_.id);
  const std::string error =
      reply.status.code == ErrorCode::RolledBack
          ? format_loss(count_lost_writes(reply), owner)
          : fmt::format("UNCONFIRMED the last causal writes of {} may be lost", owner);
  spdlog::warn("client at {}: {}", peer_host_, error);
  services_.tracker.add_notice(get_identity(), format_unexecuted(error));
}

void Connection::finish_session() {
  if (std::exchange(has_unflushed_writes_, false)) {
    client_.submit_flush(state_.id, causal_write_count_ + 1, [this](const Reply& reply) {
      if (!reply.is_ok()) {
        add_loss_notice(reply);
      }
      finish_session();
    });
    return;
  }
  if (own_flush_number_) {
    services_.tracker.end_flush(get_identity(), *own_flush_number_);
  }
  client_.close_session(state_.id);
  services_.finished_connections.push_back(id_);
}

}  // namespace tandemkv::gateway
