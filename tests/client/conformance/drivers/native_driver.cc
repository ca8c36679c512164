// The driver of the C++ and C clients. driver.py describes the protocol. Usage: native_driver cxx|c

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <iostream>
#include <latch>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "common/check.h"
#include "tests/client/conformance/drivers/native_interface.h"
#include "tests/client/conformance/drivers/request_parser.h"

namespace tandemkv {
namespace {

using Json = nlohmann::json;
using TimingClock = std::chrono::steady_clock;

Json format_bytes(const std::string& bytes) { return absl::BytesToHexString(bytes); }

Json format_list(const auto& elements, const auto& format_element) {
  Json list = Json::array();
  for (const auto& element : elements) {
    list.push_back(format_element(element));
  }
  return list;
}

Json format_result(const OperationResult& result) {
  const auto format_field = [](const Field& field) {
    return Json::array({format_bytes(field.name), field.type, format_bytes(field.value),
                        format_list(field.elements, format_bytes)});
  };
  const auto format_item = [](const CollectionItem& item) {
    return Json::array(
        {format_bytes(item.value), std::bit_cast<std::int64_t>(item.score), item.sequence_number});
  };
  return Json::array({result.value ? format_bytes(*result.value) : Json(), result.is_skipped,
                      format_list(result.elements, format_bytes),
                      format_list(result.fields, format_field),
                      format_list(result.items, format_item)});
}

Json format_outcome(const std::optional<Reply>& reply) {
  if (!reply) {
    return Json::array({"cancelled"});
  }
  if (reply->is_ok()) {
    return Json::array({"ok", reply->request_number, reply->is_repeat,
                        format_list(reply->results, format_result)});
  }
  return Json::array({"error", reply->status.code, format_bytes(reply->status.message),
                      reply->request_number, reply->is_repeat, reply->failed_operation_index,
                      reply->is_interruption(), reply->lost_writes});
}

Json format_notification(const std::optional<Notification>& next) {
  if (!next || !next->status.is_ok()) {
    return format_outcome(next ? std::optional(Reply{next->status}) : std::nullopt);
  }
  return Json::array({"notification", next->kind, format_bytes(next->key), next->index,
                      format_list(next->changes, [](const Change& change) {
                        return Json::array({change.kind, format_bytes(change.field),
                                            format_bytes(change.value), change.integer,
                                            std::bit_cast<std::int64_t>(change.score)});
                      })});
}

struct TimedSession {
  bool is_running() {
    start = TimingClock::now();
    return start < deadline;
  }
  [[nodiscard]] Request make_request() const {
    Request request(count % 20 == 19 ? Consistency::Strong : Consistency::Causal);
    if (count % 20 == 19) {
      request.increment_field(key, "coins", 1)
          .set_idempotency_key(key + std::to_string(count), std::chrono::seconds(10));
    } else {
      count % 2 == 0 ? request.set_field(key, "value", value) : request.get_field(key, "value");
    }
    return request;
  }
  void check_reply(const Reply& reply) {
    CHECK_INVARIANT(
        reply.is_ok() && (count % 20 == 19 || count % 2 == 0 || reply.results[0].value == value),
        "wrong reply: {}", reply.status.message);
    if (latencies != nullptr) {
      latencies->push_back((TimingClock::now() - start).count());
    }
    ++count;
  }
  void run_asynchronously(std::latch& completion) {
    if (!is_running()) {
      completion.count_down();
      return;
    }
    session->submit_request(make_request(), [this, &completion](const Reply& reply) {
      check_reply(reply);
      run_asynchronously(completion);
    });
  }

  std::string key;
  std::string_view value;
  TimingClock::time_point deadline;
  std::vector<std::int64_t>* latencies;
  std::unique_ptr<Session> session;
  TimingClock::time_point start;
  std::int64_t count = 0;
};

// One session uses the blocking calls. Several need the C++ API.
Json time_sessions(NativeInterface& interface, const std::vector<std::string>& words) {
  const std::string value(std::stoul(words[2]), 'x');
  const auto deadline = TimingClock::now() + std::chrono::milliseconds(std::stol(words[3]));
  std::vector<std::int64_t> latencies;
  std::deque<TimedSession> sessions;
  for (int index = 0; index < std::stoi(words[1]); ++index) {
    sessions.push_back({fmt::format("{{{}:{}}}", words[4], index), value, deadline,
                        index == 0 ? &latencies : nullptr});
  }
  if (sessions.size() == 1) {
    for (const SessionId id = *interface.open_session({}); sessions[0].is_running();) {
      sessions[0].check_reply(interface.execute_request(id, sessions[0].make_request()));
    }
  } else {
    std::latch completion(std::ssize(sessions));
    for (TimedSession& timed : sessions) {
      timed.session = std::make_unique<Session>(interface.get_client()->open_session());
      timed.run_asynchronously(completion);
    }
    completion.wait();
  }
  std::int64_t reply_count = 0;
  for (const TimedSession& timed : sessions) {
    reply_count += timed.count;
  }
  std::ranges::sort(latencies);
  return Json::array({reply_count, latencies.at(latencies.size() / 2)});
}

class NativeDriver {
 public:
  explicit NativeDriver(std::unique_ptr<NativeInterface> interface)
      : interface_(std::move(interface)) {}

  Json run_command(const std::vector<std::string>& words) {
    const std::string& name = words[0];
    const auto parse_timeout = [&] { return std::chrono::milliseconds(std::stol(words[2])); };
    if (name == "open") {
      return format_outcome(
          Reply{interface_->open_client(parse_text(words[1]), parse_options(words))});
    }
    if (name == "open_session" || name == "import_session") {
      const Result<SessionId> id = interface_->open_session(
          words.size() > 1 ? std::optional(parse_text(words[1])) : std::nullopt);
      return id.is_ok() ? Json(*id) : format_outcome(Reply{id.get_status()});
    }
    if (name == "submit") {
      const SessionId id = std::stoul(words[2]);
      calls_[words[1]] = {
          id, interface_->submit_request(id, parse_request(std::span(words).subspan(3)))};
      return calls_[words[1]].second;
    }
    if (name == "wait") {
      const auto [id, number] = calls_.at(words[1]);
      return format_outcome(interface_->wait_for_reply(id, number, parse_timeout()));
    }
    if (name == "execute") {
      return format_outcome(interface_->execute_request(
          std::stoul(words[1]), parse_request(std::span(words).subspan(3))));
    }
    if (name == "flush" || name == "export") {
      return format_outcome(interface_->flush_writes(std::stoul(words[1]), name == "export"));
    }
    if (name == "metrics") {
      return format_outcome(Reply{.results = {{interface_->format_metrics()}}});
    }
    if (name == "next") {
      return format_notification(interface_->take_notification(words[1], parse_timeout()));
    }
    if (name == "reports") {
      interface_->deliver_reports();
      const std::lock_guard lock(mutex_);
      return reports_;
    }
    if (name == "time") {
      return time_sessions(*interface_, words);
    }
    if (name == "subscribe") {
      interface_->subscribe_key(words[1], parse_text(words[2]));
    } else {
      CHECK_INVARIANT(name == "close", "the driver lacks the command {}", name);
      interface_->close_client();
    }
    return {};
  }

 private:
  ClientOptions parse_options(const std::vector<std::string>& words) {
    ClientOptions options{.default_timeout = std::chrono::milliseconds(std::stol(words[2])),
                          .max_pending_request_count = std::stoul(words[3]),
                          .credentials_directory = parse_text(words[4])};
    const auto add_report = [this](const auto&... members) {
      const std::lock_guard lock(mutex_);
      reports_.push_back(Json::array({members...}));
    };
    if (words[5] != "none") {
      options.on_lost_writes = [=](SessionId id, const auto& lost) {
        add_report("lost", id, lost);
      };
      options.on_resolved = [=](SessionId id, const Reply& reply) {
        add_report("resolved", id, format_outcome(reply));
      };
      options.on_warning = [=](std::string_view message) {
        add_report("warning", format_bytes(std::string(message)));
      };
    }
    return options;
  }

  std::mutex mutex_;
  Json reports_ = Json::array();
  std::map<std::string, std::pair<SessionId, RequestNumber>> calls_;
  std::unique_ptr<NativeInterface> interface_;  // Destroyed first, since it may still report.
};

}  // namespace
}  // namespace tandemkv

int main(int argument_count, char** arguments) {
  using namespace tandemkv;
  const bool uses_c = argument_count > 1 && std::string_view(arguments[1]) == "c";
  NativeDriver driver(uses_c ? make_c_interface() : make_cxx_interface());
  std::ios::sync_with_stdio(false);
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << driver.run_command(absl::StrSplit(line, ' ')) << '\n' << std::flush;
  }
}
