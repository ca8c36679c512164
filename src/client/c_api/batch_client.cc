#include "client/c_api/batch_client.h"

#include <system_error>
#include <utility>

#include "common/check.h"

namespace tandemkv {
namespace {

ClientOptions add_callbacks(BatchOptions options, BatchOutput& output) {
  if (options.reports_lost_writes) {
    options.client.on_lost_writes = [&output](SessionId session, const auto& lost_writes) {
      output.add_report({TANDEMKV_EVENT_LOST_WRITES, 0, session, {.lost_writes = lost_writes}});
    };
  }
  if (options.reports_resolutions) {
    options.client.on_resolved = [&output](SessionId session, const Reply& reply) {
      output.add_report({TANDEMKV_EVENT_RESOLVED, 0, session, reply});
    };
  }
  if (options.reports_warnings) {
    options.client.on_warning = [&output](std::string_view message) {
      output.add_report({TANDEMKV_EVENT_WARNING, 0, 0, {{.message = std::string(message)}}});
    };
  }
  return std::move(options.client);
}

Result<Client> open_client(const std::string& config, ClientOptions options) {
  // The file system would use only the part before a zero byte.
  if ((config + options.credentials_directory.native()).find('\0') != std::string::npos) {
    return Status{ErrorCode::InvalidArgument, "config or credentials_directory has a zero byte"};
  }
  return Client::open_cluster(config, std::move(options));
}

}  // namespace

Status BatchClient::run_batch(std::string_view batch) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; !batch.empty(); ++index) {
    const std::optional<BatchCommand> command = take_command(batch);
    if (!command || !run_command(*command)) {
      return make_error(ErrorCode::InvalidArgument, "command {} of the batch is malformed", index);
    }
  }
  return {};
}

bool BatchClient::run_command(const BatchCommand& command) {
  const std::int64_t kind = command.kind;
  if (state_ == State::New) {
    return kind == TANDEMKV_COMMAND_OPEN_CLIENT && start_client(command);
  }
  if (kind == TANDEMKV_COMMAND_FINISH_REPORT) {
    output_.finish_report(command.data);
  } else if (kind == TANDEMKV_COMMAND_CLOSE_CLIENT) {
    state_ = State::Closing;
    state_change_.notify_all();
  } else if (state_ == State::Closing) {
    // A call fails at once, so that a callback which makes one does not delay the close.
    if (kind != TANDEMKV_COMMAND_ACKNOWLEDGE_REPLY && command.call_id != 0) {
      answer_call(command.call_id, {ErrorCode::Unavailable, "the client was closed"});
    }
  } else if (!client_) {
    return false;
  } else if (kind >= TANDEMKV_COMMAND_CAUSAL_REQUEST && kind <= TANDEMKV_COMMAND_EXPORT) {
    return submit_request(command);
  } else if (kind == TANDEMKV_COMMAND_OPEN_SESSION || kind == TANDEMKV_COMMAND_IMPORT_SESSION) {
    return open_session(command);
  } else if (kind == TANDEMKV_COMMAND_CLOSE_SESSION) {
    sessions_.erase(command.target_id);
  } else if (kind == TANDEMKV_COMMAND_ACKNOWLEDGE_REPLY) {
    if (const auto found = sessions_.find(command.target_id); found != sessions_.end()) {
      found->second.acknowledge_reply(command.call_id);
    }
  } else if (kind == TANDEMKV_COMMAND_SUBSCRIBE) {
    subscriptions_[command.target_id] = std::make_unique<BatchSubscription>(
        *client_, std::string(command.data), output_, notification_bytes_);
  } else if (kind == TANDEMKV_COMMAND_TAKE_NOTIFICATIONS) {
    return take_notifications(command);
  } else if (kind == TANDEMKV_COMMAND_CLOSE_SUBSCRIPTION) {
    subscriptions_.erase(command.target_id);
  } else if (kind == TANDEMKV_COMMAND_FORMAT_METRICS) {
    output_.add_event(
        {.call_id = command.call_id, .reply = {.results = {{client_->format_metrics()}}}});
  } else {
    return false;
  }
  return true;
}

bool BatchClient::start_client(const BatchCommand& command) {
  std::optional<BatchOptions> options = decode_client_options(command);
  if (!options) {
    return false;
  }
  state_ = State::Started;
  try {
    thread_ = std::thread(&BatchClient::run_client, this, command.call_id,
                          std::string(command.data), std::move(*options));
  } catch (const std::system_error& error) {
    state_ = State::Closing;
    answer_call(command.call_id,
                make_error(ErrorCode::IoError, "cannot start the client: {}", error.what()));
    output_.add_event({TANDEMKV_EVENT_CLOSED});
  }
  return true;
}

void BatchClient::run_client(std::uint64_t call_id, const std::string& config,
                             BatchOptions options) {
  Result<Client> result = open_client(config, add_callbacks(std::move(options), output_));
  std::unique_lock lock(mutex_);
  if (result.is_ok()) {
    client_ = std::move(*result);
  } else {
    state_ = State::Closing;
  }
  answer_call(call_id, result.get_status());
  state_change_.wait(lock, [this] { return state_ == State::Closing; });
  std::optional<Client> client = std::exchange(client_, std::nullopt);
  lock.unlock();
  output_.wait_for_discarded_replies();
  client.reset();
  output_.drain_reports();
  output_.add_event({TANDEMKV_EVENT_CLOSED});
}

bool BatchClient::open_session(const BatchCommand& command) {
  if (command.target_id != last_session_id_ + 1) {
    return false;
  }
  ++last_session_id_;
  const bool is_import = command.kind == TANDEMKV_COMMAND_IMPORT_SESSION;
  Result<Session> session =
      is_import ? client_->import_session(command.data) : Result(client_->open_session());
  if (session.is_ok()) {
    // Reports and warnings name the session by the id that the Client has assigned. A failed import
    // uses one up, as in the binding.
    CHECK_INVARIANT(session->get_id() == command.target_id, "session_id={} differs from {}",
                    session->get_id(), command.target_id);
    sessions_.emplace(command.target_id, std::move(*session));
  }
  if (is_import) {
    answer_call(command.call_id, session.get_status());
  }
  return true;
}

bool BatchClient::submit_request(const BatchCommand& command) {
  const auto found = sessions_.find(command.target_id);
  if (found == sessions_.end()) {
    answer_call(command.call_id,
                make_error(ErrorCode::InvalidArgument, "session {} was closed", command.target_id));
    return true;
  }
  const bool is_flush = command.kind == TANDEMKV_COMMAND_FLUSH;
  const bool is_export = command.kind == TANDEMKV_COMMAND_EXPORT;
  std::optional<Request> request;
  if (!is_flush && !is_export) {
    request = decode_request(command);
    if (!request) {
      return false;
    }
  }
  Session& session = found->second;
  output_.expect_reply();
  // It is small enough for std::function to store without an allocation.
  const auto callback = [this, call_id = command.call_id](Reply reply) {
    output_.add_reply({.call_id = call_id, .reply = std::move(reply)});
  };
  if (request) {
    session.submit_request(std::move(*request), callback);
  } else if (is_flush) {
    session.submit_flush(callback);
  } else {
    session.submit_export_request(callback);
  }
  return true;
}

bool BatchClient::take_notifications(const BatchCommand& command) {
  const auto found = subscriptions_.find(command.target_id);
  if (found == subscriptions_.end()) {
    answer_call(command.call_id, BatchSubscription::make_closed_error());
    return true;
  }
  return found->second->start_call(command.call_id);
}

void BatchClient::answer_call(std::uint64_t call_id, Status status) {
  output_.add_event({.call_id = call_id, .reply = {std::move(status)}});
}

void BatchClient::close_detached() {
  output_.detach_binding();
  std::unique_lock lock(mutex_);
  state_ = State::Closing;
  state_change_.notify_all();
  lock.unlock();
  std::call_once(join_flag_, [this] {
    if (thread_.joinable()) {
      thread_.join();
    }
  });
}

}  // namespace tandemkv
