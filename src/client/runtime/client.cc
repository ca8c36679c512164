#include "tandemkv/client.h"

#include <future>
#include <system_error>
#include <utility>

#include "client/client_context.h"
#include "client/runtime/client_runtime.h"
#include "client/session_token.h"
#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

// No timeout is shorter.
constexpr std::chrono::microseconds max_batch_interval(10000);

// Calls submit with a callback, and returns the reply that the callback receives.
Reply wait_for_callback(ClientRuntime& runtime, const auto& submit) {
  if (ClientRuntime::is_in_callback()) {
    return {{ErrorCode::InvalidArgument, "a blocking call was made in a callback"}};
  }
  if (runtime.has_io_thread()) {
    // Shared, because the I/O thread may still be inside set_value when the wait ends.
    const auto promise = std::make_shared<std::promise<Reply>>();
    std::future<Reply> future = promise->get_future();
    submit([promise](Reply reply) { promise->set_value(std::move(reply)); });
    return future.get();
  }
  std::optional<Reply> result;
  submit([&result](Reply reply) { result = std::move(reply); });
  while (!result) {
    runtime.poll_events(Duration::max());
  }
  return std::move(*result);
}

// The reply is delivered when the calling thread has it, which is later than the callback (L2).
Reply run_blocking_call(ClientRuntime& runtime, SessionId session, const auto& submit) {
  Reply reply = wait_for_callback(runtime, submit);
  if (reply.is_interruption()) {
    runtime.acknowledge_reply(session, reply.request_number);
  }
  return reply;
}

// Returns the callback of a flush that adds the session token to its reply.
ReplyCallback add_token(ClientRuntime* runtime, ReplyCallback callback) {
  return [runtime, callback = std::move(callback)](Reply reply) {
    if (reply.is_ok()) {
      reply.results = {{.value = encode_session_token(runtime->make_token())}};
    }
    callback(std::move(reply));
  };
}

Result<std::string> get_token(const Reply& reply) {
  if (!reply.is_ok()) {
    return reply.status;
  }
  return reply.results.front().value.value_or("");
}

Status validate_options(const ClientOptions& options) {
  if (options.default_timeout.count() <= 0 || options.default_timeout > max_request_timeout) {
    return make_error(ErrorCode::InvalidArgument, "default_timeout is {} ms; expected 1 to {}",
                      options.default_timeout.count(), max_request_timeout.count());
  }
  if (options.batch_interval.count() < 0 || options.batch_interval > max_batch_interval) {
    return make_error(ErrorCode::InvalidArgument, "batch_interval is {} us; expected 0 to {}",
                      options.batch_interval.count(), max_batch_interval.count());
  }
  if (options.max_pending_request_count == 0) {
    return {ErrorCode::InvalidArgument, "max_pending_request_count is 0; expected at least 1"};
  }
  return {};
}

}  // namespace

Session::Session(std::shared_ptr<ClientRuntime> runtime, SessionId id)
    : runtime_(std::move(runtime)), id_(id) {}

Session::Session(Session&& other) noexcept = default;

Session& Session::operator=(Session&& other) noexcept {
  Session previous(std::move(other));
  std::swap(runtime_, previous.runtime_);
  std::swap(id_, previous.id_);
  std::swap(last_request_number_, previous.last_request_number_);
  return *this;
}

Session::~Session() {
  if (runtime_) {
    runtime_->close_session(id_);
  }
}

RequestNumber Session::submit_request(Request request, ReplyCallback callback) {
  return runtime_->submit_request(id_, last_request_number_, std::move(request),
                                  std::move(callback), runtime_->get_callback_delivery());
}

RequestNumber Session::submit_flush(ReplyCallback callback) {
  return runtime_->submit_request(id_, last_request_number_, std::nullopt, std::move(callback),
                                  runtime_->get_callback_delivery());
}

RequestNumber Session::submit_export(TokenCallback callback) {
  return submit_export_request(
      [callback = std::move(callback)](const Reply& reply) { callback(get_token(reply)); });
}

RequestNumber Session::submit_export_request(ReplyCallback callback) {
  return submit_flush(add_token(runtime_.get(), std::move(callback)));
}

void Session::acknowledge_reply(RequestNumber number) { runtime_->acknowledge_reply(id_, number); }

Reply Session::execute_request(Request request) {
  return run_blocking_call(*runtime_, id_, [&](ReplyCallback callback) {
    runtime_->submit_request(id_, last_request_number_, std::move(request), std::move(callback),
                             Delivery::Deferred, /*is_blocking=*/true);
  });
}

Reply Session::flush_writes() {
  return run_blocking_call(*runtime_, id_, [&](ReplyCallback callback) {
    runtime_->submit_request(id_, last_request_number_, std::nullopt, std::move(callback),
                             Delivery::Deferred);
  });
}

Result<std::string> Session::export_token() { return get_token(execute_export_request()); }

Reply Session::execute_export_request() {
  return run_blocking_call(*runtime_, id_, [&](ReplyCallback callback) {
    runtime_->submit_request(id_, last_request_number_, std::nullopt,
                             add_token(runtime_.get(), std::move(callback)), Delivery::Deferred);
  });
}

Client::Client(std::shared_ptr<ClientRuntime> runtime) : runtime_(std::move(runtime)) {}

Result<Client> Client::open_cluster(const std::filesystem::path& config, ClientOptions options) {
  if (Status status = validate_options(options); !status.is_ok()) {
    return status;
  }
  try {
    const auto warning_handler = std::make_shared<WarningHandler>(get_warning_handler(options));
    Result<LocatedCluster> cluster =
        locate_cluster(config, {.credentials_directory = options.credentials_directory,
                                .timeout = options.default_timeout,
                                .warning_handler = [warning_handler](std::string_view message) {
                                  (*warning_handler)(message);
                                }});
    if (!cluster.is_ok()) {
      return cluster.get_status();
    }
    auto host = std::make_shared<ClientHost>(std::move(*cluster));
    *warning_handler = std::bind_front(&ClientHost::report_warning, host.get());
    return Client(std::make_shared<ClientRuntime>(std::move(host), std::move(options)));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::IoError, "cannot start the client: {}", error.what());
  }
}

Result<Client> Client::open_sibling(ClientOptions options) {
  if (runtime_->has_io_thread() || options.use_io_thread) {
    return Status{ErrorCode::InvalidArgument,
                  "open_sibling requires use_io_thread=false for both clients"};
  }
  if (Status status = validate_options(options); !status.is_ok()) {
    return status;
  }
  return Client(std::make_shared<ClientRuntime>(runtime_->get_host(), std::move(options)));
}

Client::Client(Client&& other) noexcept = default;

Client& Client::operator=(Client&& other) noexcept {
  Client previous(std::move(other));
  std::swap(runtime_, previous.runtime_);
  return *this;
}

Client::~Client() {
  if (runtime_) {
    runtime_->close_client();
  }
}

Session Client::open_session() { return {runtime_, runtime_->allocate_session_id()}; }

Result<Session> Client::import_session(std::string_view token) {
  const Result<SessionToken> decoded = decode_session_token(
      token,
      std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()));
  const SessionId id = runtime_->allocate_session_id();
  Session session{runtime_, id};
  Status status = decoded.is_ok() ? runtime_->import_token(id, *decoded) : decoded.get_status();
  if (!status.is_ok()) {
    return status;
  }
  return session;
}

Status Client::fence_shards(const std::vector<std::uint32_t>& shards,
                            std::chrono::milliseconds timeout) {
  if (timeout.count() <= 0 || timeout > max_request_timeout) {
    return make_error(ErrorCode::InvalidArgument, "timeout is {} ms; expected 1 to {}",
                      timeout.count(), max_request_timeout.count());
  }
  std::vector<ShardId> shard_ids;
  for (const std::uint32_t shard : shards) {
    if (shard >= get_shard_count()) {
      return make_error(ErrorCode::InvalidArgument, "shard={} is not below shard_count={}", shard,
                        get_shard_count());
    }
    if (shard == runtime_->get_host()->config.shard_count) {
      return make_error(ErrorCode::InvalidArgument, "shard={} is the metadata shard", shard);
    }
    shard_ids.push_back(ShardId{shard});
  }
  const auto submit = [&](const ReplyCallback& callback) {
    runtime_->fence_shards(shard_ids, timeout,
                           [callback](const FenceResult& result) { callback({result.status}); });
  };
  return shards.empty() ? Status() : wait_for_callback(*runtime_, submit).status;
}

void Client::poll_events(std::chrono::microseconds timeout) {
  // The callback of a sibling may destroy this Client.
  const std::shared_ptr<ClientRuntime> runtime = runtime_;
  runtime->poll_events(timeout);
  if (const std::exception_ptr exception =
          std::exchange(runtime->get_host()->callback_exception, nullptr)) {
    std::rethrow_exception(exception);
  }
}

std::string Client::format_metrics() const { return runtime_->format_metrics(); }

std::uint32_t Client::get_shard_count() const {
  std::uint32_t count = 0;
  runtime_->read_shard_table([&](const ShardTable& table) {
    count = table.get_split_count() == 0 ? table.get_data_shard_count() : table.get_id_count();
  });
  return count;
}

std::uint32_t Client::get_shard(std::string_view key) const {
  ShardId shard{};
  runtime_->read_shard_table([&](const ShardTable& table) { shard = table.get_key_shard(key); });
  return to_integer(shard);
}

ShardTable get_shard_table(const Client& client) {
  std::optional<ShardTable> copy;
  client.runtime_->read_shard_table([&](const ShardTable& table) { copy = table; });
  return std::move(*copy);
}

}  // namespace tandemkv
