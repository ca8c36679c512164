// Loads that need more requests or clients than Python can drive. Prints "ready" once the load
// runs, and the count of each outcome at the end. Usage: native_load CONFIG MODE CLIENT_COUNT
// SESSION_COUNT SECONDS PAUSE_MS [KEY_COUNT KEY_SPACE]
//
// read       Each session causally reads KEY_COUNT random keys of KEY_SPACE absent ones per
// request. subscribe  Each client subscribes to the key "auction". bid        Each session causally
// increments the price of "auction".
//
// A session waits for a random time of up to twice PAUSE_MS before each request.

#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <deque>
#include <map>
#include <queue>
#include <random>

#include "tandemkv/client.h"

using namespace tandemkv;
using Clock = std::chrono::steady_clock;

int main(int argument_count, char** arguments) {
  const std::string mode = arguments[2];
  const long client_count = atol(arguments[3]), session_count = atol(arguments[4]);
  const std::chrono::seconds duration(atol(arguments[5]));
  const long pause_us = 1000 * atol(arguments[6]);
  const long key_count = argument_count > 8 ? atol(arguments[7]) : 0;
  const long key_space = argument_count > 8 ? atol(arguments[8]) : 1;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  ClientOptions options;
  options.use_io_thread = false;
  options.on_warning = [](std::string_view) {};
  std::deque<Client> clients;
  for (long index = 0; index < client_count; ++index) {
    Result<Client> client =
        index == 0 ? Client::open_cluster(arguments[1], options) : clients[0].open_sibling(options);
    if (!client.is_ok()) {
      fprintf(stderr, "%s\n", client.get_status().message.c_str());
      return 2;
    }
    clients.push_back(std::move(*client));
  }
  const auto poll_events = [&] { clients[0].poll_events(std::chrono::milliseconds(1)); };

  std::map<std::string, long> counts;
  std::vector<Subscription> subscriptions;
  for (long index = 0; mode == "subscribe" && index < client_count; ++index) {
    subscriptions.push_back(clients[index].subscribe_key("auction", [&](const Notification& item) {
      ++counts[std::string(get_notification_name(item.kind))];
    }));
    poll_events();
  }
  for (const auto deadline = Clock::now() + std::chrono::seconds(20);
       mode == "subscribe" && counts["subscribed"] < client_count && Clock::now() < deadline;) {
    poll_events();
  }
  puts("ready");
  fflush(stdout);

  std::mt19937_64 generator(std::random_device{}());
  using DueSession = std::pair<Clock::time_point, long>;
  std::priority_queue<DueSession, std::vector<DueSession>, std::greater<>> due_sessions;
  const auto schedule_request = [&](long index) {
    due_sessions.emplace(Clock::now() + std::chrono::microseconds(generator() % (2 * pause_us + 1)),
                         index);
  };
  std::deque<Session> sessions;
  for (long index = 0; index < session_count; ++index) {
    sessions.push_back(clients[index % client_count].open_session());
    schedule_request(index);
  }
  const auto make_request = [&] {
    Request request(Consistency::Causal);
    if (mode == "bid") {
      request.increment_field("auction", "price", 1);
    }
    for (long count = 0; count < key_count; ++count) {
      request.get_field("online:" + std::to_string(generator() % key_space), "server");
    }
    return request;
  };
  for (const auto end_time = Clock::now() + duration; Clock::now() < end_time; poll_events()) {
    for (const auto now = Clock::now(); !due_sessions.empty() && due_sessions.top().first <= now;) {
      const long index = due_sessions.top().second;
      due_sessions.pop();
      sessions[index].submit_request(make_request(), [&, index](const Reply& reply) {
        ++counts[std::string(get_error_name(reply.status.code))];
        schedule_request(index);
      });
    }
  }
  for (const auto& [name, count] : counts) {
    printf("%s=%ld ", name.c_str(), count);
  }
  puts("");
  fflush(stdout);
  _exit(0);
}
