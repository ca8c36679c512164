// Times the C++ and C clients for time_interfaces.py, which describes the workload.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <chrono>
#include <string>
#include <thread>
#include <vector>

#include "common/check.h"
#include "tandemkv/client.h"
#include "tandemkv/tandemkv.h"

namespace tandemkv {
namespace {

struct Workload {
  std::string config_path;
  std::string value;
  std::vector<std::string> keys;  // One per session.
  std::chrono::steady_clock::time_point deadline;
  std::uint32_t item_count = 0;  // If not 0, every request instead reads this many items of a set.

  [[nodiscard]] bool is_running() const { return std::chrono::steady_clock::now() < deadline; }
};

// Odd request numbers write, and even ones read.
bool is_write(RequestNumber number) { return number % 2 == 1; }

std::uint64_t time_cpp(const Workload& workload, bool use_io_thread) {
  Result<Client> client = Client::open_cluster(workload.config_path, {use_io_thread});
  CHECK_INVARIANT(client.is_ok(), "{}", client.get_status().message);
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < workload.keys.size(); ++index) {
    sessions.push_back(client->open_session());
  }
  std::uint64_t reply_count = 0;
  const auto make_request = [&](std::size_t index, RequestNumber number) {
    Request request(Consistency::Causal);
    if (workload.item_count != 0) {
      request.get_range(workload.keys[index], "board", Range::select_first(workload.item_count));
      return request;
    }
    is_write(number) ? request.set_field(workload.keys[index], "value", workload.value)
                     : request.get_field(workload.keys[index], "value");
    return request;
  };
  const auto check_reply = [&](const Reply& reply) {
    CHECK_INVARIANT(reply.is_ok() && (workload.item_count != 0
                                          ? reply.results[0].items.size() == workload.item_count
                                          : is_write(reply.request_number) ||
                                                reply.results[0].value == workload.value),
                    "wrong reply: {}", reply.status.message);
    ++reply_count;
  };
  if (sessions.size() == 1) {
    while (workload.is_running()) {
      check_reply(sessions[0].execute_request(make_request(0, reply_count + 1)));
    }
    return reply_count;
  }
  std::atomic<std::size_t> active_count = sessions.size();
  std::function<void(std::size_t, RequestNumber)> submit = [&](std::size_t index, auto number) {
    sessions[index].submit_request(make_request(index, number), [&, index](const Reply& reply) {
      check_reply(reply);
      workload.is_running() ? submit(index, reply.request_number + 1) : void(--active_count);
    });
  };
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    submit(index, 1);
  }
  for (constexpr std::chrono::milliseconds interval(1); active_count != 0;) {
    use_io_thread ? std::this_thread::sleep_for(interval) : client->poll_events(interval);
  }
  return reply_count;
}

std::uint64_t time_c(const Workload& workload) {
  TandemkvClient* client = tandemkv_open_client(workload.config_path.c_str(), nullptr);
  CHECK_INVARIANT(client != nullptr, "{}", tandemkv_get_last_error_message());
  std::vector<TandemkvSession*> sessions;
  TandemkvEvent* event = nullptr;
  const auto submit = [&](std::size_t index, RequestNumber number) {
    TandemkvOperation operation{
        static_cast<std::uint8_t>(is_write(number) ? TANDEMKV_SET : TANDEMKV_GET),
        {workload.keys[index].data(), workload.keys[index].size()},
        {"value", 5},
        {workload.value.data(), is_write(number) ? workload.value.size() : 0}};
    std::array<char, 64> buffer{};
    if (const TandemkvRange range{.limit = workload.item_count}; range.limit != 0) {
      operation = {TANDEMKV_GET_RANGE,
                   operation.key,
                   {"board", 5},
                   {buffer.data(), tandemkv_encode_range(&range, buffer.data(), buffer.size())}};
    }
    const TandemkvRequest request{&operation, 1, true};
    if (workload.keys.size() == 1) {
      event = tandemkv_execute_request(sessions[index], &request);
    } else {
      tandemkv_submit_request(sessions[index], &request, index);
    }
  };
  for (std::size_t index = 0; index < workload.keys.size(); ++index) {
    sessions.push_back(tandemkv_open_session(client, nullptr));
    submit(index, 1);
  }
  std::uint64_t reply_count = 0;
  for (std::size_t active_count = sessions.size(); active_count != 0; ++reply_count) {
    TandemkvEvent* reply = sessions.size() == 1 ? event : tandemkv_take_event(client, -1);
    CHECK_INVARIANT(reply->code == TANDEMKV_OK &&
                        (workload.item_count != 0
                             ? reply->results->item_count == workload.item_count
                             : is_write(reply->request_number) ||
                                   workload.value == std::string_view(reply->results->value.data,
                                                                      reply->results->value.size)),
                    "wrong reply: {}", reply->message.data);
    workload.is_running() ? submit(reply->user_data, reply->request_number + 1)
                          : void(--active_count);
    tandemkv_free_event(reply);
  }
  for (TandemkvSession* session : sessions) {
    tandemkv_free_session(session);
  }
  tandemkv_free_client(client);
  return reply_count;
}

}  // namespace
}  // namespace tandemkv

int main(int argument_count, char** arguments) {
  tandemkv::Workload workload;
  std::string interface;
  std::size_t value_bytes = 0;
  std::size_t session_count = 0;
  int seconds = 0;
  CLI::App app("Prints the number of replies that one interface receives in the given time");
  app.add_option("config", workload.config_path)->required();
  app.add_option("interface", interface)->check(CLI::IsMember({"C++", "C++ polled", "C"}));
  app.add_option("value_bytes", value_bytes);
  app.add_option("session_count", session_count)->check(CLI::PositiveNumber);
  app.add_option("seconds", seconds)->required();
  app.add_option("item_count", workload.item_count);
  CLI11_PARSE(app, argument_count, arguments);
  workload.value.assign(value_bytes, 'x');
  for (std::size_t index = 0; index < session_count; ++index) {
    workload.keys.push_back(fmt::format("timing:{}", index));
  }
  workload.deadline = std::chrono::steady_clock::now() + std::chrono::seconds(seconds);
  fmt::print("{}\n", interface == "C" ? tandemkv::time_c(workload)
                                      : tandemkv::time_cpp(workload, interface == "C++"));
}
