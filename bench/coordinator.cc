#include "bench/coordinator.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <thread>

#include "common/keys.h"

namespace tandemkv::bench {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr milliseconds retry_interval(200);
constexpr milliseconds poll_interval_per_worker(10);
constexpr std::chrono::seconds late_worker_timeout(30);
constexpr std::size_t result_chunk_bytes = 1 << 20;
constexpr std::size_t max_listed_worker_count = 20;

}  // namespace

Coordinator::Coordinator(Target& target, Partition worker, std::chrono::seconds timeout)
    : worker_(worker),
      timeout_(timeout),
      backend_(target.open_backend(
          {1, 1, {.default_timeout = milliseconds(10'000), .use_witnesses = false}})) {}

std::string Coordinator::make_worker_name(std::uint64_t worker_index) const {
  return fmt::format("{}/{}", worker_index, worker_.count);
}

std::string Coordinator::make_count_field() const { return fmt::format("count/{}", worker_.count); }

// request must be idempotent. A false condition counts as success.
Reply Coordinator::execute_request(const Request& request) {
  const auto deadline = steady_clock::now() + timeout_;
  while (true) {
    Reply reply = backend_->execute_request(request, retry_interval);
    const ErrorCode code = reply.status.code;
    if (reply.is_ok() || code == ErrorCode::ConditionFailed) {
      return reply;
    }
    if (code == ErrorCode::InvalidArgument || code == ErrorCode::Unauthorized ||
        steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("a request between workers failed with {}: {}",
                                           get_error_name(code), reply.status.message));
    }
    std::this_thread::sleep_for(get_poll_interval());
  }
}

void Coordinator::join_barrier(const std::string& key) {
  const std::string name = make_worker_name(worker_.index);
  execute_request(Request()
                      .require_absent(key, name)
                      .set_field(key, name, "joined")
                      .increment_field(key, make_count_field(), 1));
  const Reply reply = execute_request(Request().get_field(key, make_count_field()));
  if (reply.results.at(0).value == std::to_string(worker_.count)) {
    execute_request(Request().set_field(key, "complete", "true"));
  }
}

bool Coordinator::has_joined_barrier(const std::string& key) {
  const Reply reply = execute_request(
      Request().get_field(key, make_worker_name(worker_.index)).get_field(key, "complete"));
  return reply.results.at(0).value || reply.results.at(1).value;
}

milliseconds Coordinator::get_poll_interval() const {
  return std::max<milliseconds>(retry_interval, poll_interval_per_worker * worker_.count);
}

std::vector<std::uint64_t> Coordinator::list_missing_workers(const std::string& key) {
  const Reply reply = execute_request(Request().get_record(key));
  const std::vector<Field>& fields = reply.results.at(0).fields;
  std::vector<std::uint64_t> missing_workers;
  for (std::uint64_t index = 0; index < worker_.count; ++index) {
    if (std::ranges::find(fields, make_worker_name(index), &Field::name) == fields.end()) {
      missing_workers.push_back(index);
    }
  }
  return missing_workers;
}

void Coordinator::wait_for_most_workers(const std::string& key) {
  wait_for_workers(key, (worker_.count + 15) / 20);  // One of 5, and then one more per 20.
}

void Coordinator::wait_for_workers(const std::string& key, std::uint64_t max_missing_count) {
  auto deadline = steady_clock::now() + timeout_;
  const Request request = Request().get_field(key, make_count_field()).get_field(key, "complete");
  while (steady_clock::now() < deadline) {
    const Reply reply = execute_request(request);
    const std::uint64_t missing_count =
        worker_.count - static_cast<std::uint64_t>(reply.results.at(0).get_integer().value_or(0));
    if (missing_count == 0 || reply.results.at(1).value) {
      return;
    }
    if (missing_count <= max_missing_count) {
      deadline = std::min(deadline, steady_clock::now() + late_worker_timeout);
    }
    std::this_thread::sleep_for(get_poll_interval());
  }
  std::vector<std::uint64_t> missing_workers = list_missing_workers(key);
  if (missing_workers.size() > max_missing_count) {
    missing_workers.resize(std::min(missing_workers.size(), max_listed_worker_count));
    throw std::runtime_error(
        fmt::format("barrier {} timed out after {} s; the first missing workers are {}",
                    quote_bytes(key), timeout_.count(), fmt::join(missing_workers, ", ")));
  }
  if (!missing_workers.empty()) {
    fmt::print(stderr, "warning: passing barrier {} without workers {}\n", quote_bytes(key),
               fmt::join(missing_workers, ", "));
  }
}

std::chrono::system_clock::time_point Coordinator::agree_on_time(
    const std::string& key, std::chrono::system_clock::time_point proposal) {
  const auto unix_time = std::chrono::ceil<milliseconds>(proposal.time_since_epoch());
  execute_request(
      Request().require_absent(key, "unix_ms").set_integer(key, "unix_ms", unix_time.count()));
  const Reply reply = execute_request(Request().get_field(key, "unix_ms"));
  return std::chrono::system_clock::time_point(
      milliseconds(reply.results.at(0).get_integer().value()));
}

void Coordinator::publish_result(const std::string& key, const RunResult& result) {
  const std::string result_key = fmt::format("{}:{}", key, make_worker_name(worker_.index));
  const std::string bytes = encode_result(result);
  execute_request(Request().delete_record(result_key));
  for (std::size_t offset = 0; offset < bytes.size(); offset += result_chunk_bytes) {
    execute_request(
        Request().set_field(result_key, fmt::format("{:012}", offset),
                            std::string_view(bytes).substr(offset, result_chunk_bytes)));
  }
  join_barrier(key);
}

void Coordinator::collect_results(const std::string& key, RunResult& total) {
  wait_for_most_workers(key);
  const std::vector<std::uint64_t> missing_workers = list_missing_workers(key);
  // Decoding takes longer than reading, so other threads do it.
  std::deque<std::future<RunResult>> results;
  const auto merge_results = [&](std::size_t remaining_count) {
    for (; results.size() > remaining_count; results.pop_front()) {
      total.merge_from(results.front().get());
    }
  };
  for (std::uint64_t index = 0; index < worker_.count; ++index) {
    if (std::ranges::binary_search(missing_workers, index)) {
      continue;
    }
    const std::string result_key = fmt::format("{}:{}", key, make_worker_name(index));
    const Reply reply = execute_request(Request().get_record(result_key));
    std::string bytes;
    for (const Field& chunk : reply.results.at(0).fields) {
      bytes += chunk.value;
    }
    results.push_back(
        std::async(std::launch::async, decode_result, std::move(bytes), quote_bytes(result_key)));
    merge_results(std::thread::hardware_concurrency());
  }
  merge_results(0);
}

}  // namespace tandemkv::bench
