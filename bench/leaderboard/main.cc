// Times one operation on a large sorted set, in TandemKV or Valkey. Requests are sequential, and
// each latency counts from the scheduled arrival.

#include <fmt/format.h>
#include <hiredis/hiredis.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <random>

#include "tandemkv/client.h"

namespace tandemkv::bench {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::string_view board_key = "leaderboard";
constexpr std::string_view board_field = "scores";
constexpr std::int64_t top_count = 100;

void check_answer(bool is_correct, std::string_view message) {
  if (!is_correct) {
    throw std::runtime_error(std::string(message));
  }
}

class Leaderboard {
 public:
  virtual ~Leaderboard() = default;
  virtual void set_scores(const std::vector<CollectionItem>& items, Consistency consistency) = 0;
  virtual std::int64_t get_rank(const std::string& member) = 0;
  virtual std::vector<CollectionItem> get_top() = 0;
};

class TandemkvLeaderboard : public Leaderboard {
 public:
  explicit TandemkvLeaderboard(Client client) : client_(std::move(client)) {}

  void set_scores(const std::vector<CollectionItem>& items, Consistency consistency) override {
    Request request(consistency);
    for (const CollectionItem& item : items) {
      request.set_score(board_key, board_field, item.value, item.score);
    }
    execute_request(request);
  }
  std::int64_t get_rank(const std::string& member) override {
    return execute_request(Request(Consistency::Causal)
                               .get_rank(board_key, board_field, member, Direction::Descending))
        .get_integer()
        .value_or(-1);
  }
  std::vector<CollectionItem> get_top() override {
    return execute_request(Request(Consistency::Causal)
                               .get_range(board_key, board_field,
                                          Range::select_first(top_count, Direction::Descending)))
        .items;
  }

 private:
  OperationResult execute_request(const Request& request) {
    Reply reply = session_.execute_request(request);
    check_answer(reply.is_ok(), reply.status.message);
    return std::move(reply.results.front());
  }

  Client client_;
  Session session_ = client_.open_session();
};

class ValkeyLeaderboard : public Leaderboard {
 public:
  explicit ValkeyLeaderboard(int port) : context_(redisConnect("127.0.0.1", port), redisFree) {}

  void set_scores(const std::vector<CollectionItem>& items, Consistency /*consistency*/) override {
    std::vector<std::string> words = {"ZADD", std::string(board_key)};
    for (const CollectionItem& item : items) {
      words.insert(words.end(), {fmt::to_string(item.score), item.value});
    }
    run_command(words);
  }
  std::int64_t get_rank(const std::string& member) override {
    const auto reply = run_command({"ZREVRANK", std::string(board_key), member});
    return reply->type == REDIS_REPLY_INTEGER ? reply->integer : -1;
  }
  std::vector<CollectionItem> get_top() override {
    const auto reply = run_command(
        {"ZREVRANGE", std::string(board_key), "0", std::to_string(top_count - 1), "WITHSCORES"});
    std::vector<CollectionItem> items;
    for (std::size_t index = 0; index + 1 < reply->elements; index += 2) {
      items.push_back({reply->element[index]->str, std::stod(reply->element[index + 1]->str)});
    }
    return items;
  }

 private:
  std::shared_ptr<redisReply> run_command(const std::vector<std::string>& words) {
    std::vector<const char*> arguments(words.size());
    std::ranges::transform(words, arguments.begin(),
                           [](const std::string& word) { return word.c_str(); });
    const std::shared_ptr<redisReply> reply(
        static_cast<redisReply*>(redisCommandArgv(context_.get(), static_cast<int>(words.size()),
                                                  arguments.data(), nullptr)),
        freeReplyObject);
    check_answer(reply != nullptr, context_->errstr);
    check_answer(reply->type != REDIS_REPLY_ERROR, {reply->str, reply->len});
    return reply;
  }

  std::unique_ptr<redisContext, void (*)(redisContext*)> context_;
};

struct Options {
  std::string config_path;
  int valkey_port = 0;
  std::string operation;
  std::int64_t member_count = 10'000'000;
  int rate = 1000;
  int seconds = 5;
};

CollectionItem make_item(std::uint64_t member_index, std::uint64_t score) {
  return {fmt::format("player:{}", member_index), static_cast<double>(score)};
}

// In the order of the scores, as from an export.
void load_members(Leaderboard& board, const Options& options) {
  const SteadyClock::time_point start_time = SteadyClock::now();
  std::vector<CollectionItem> items;
  for (std::int64_t index = 0; index < options.member_count; ++index) {
    items.push_back(make_item(index, index));
    if (items.size() == 500 || index + 1 == options.member_count) {
      board.set_scores(std::exchange(items, {}), Consistency::Causal);
    }
  }
  fmt::print("{:.1f} s\n", std::chrono::duration<double>(SteadyClock::now() - start_time).count());
}

void time_operation(Leaderboard& board, const Options& options, std::mt19937_64& random) {
  std::vector<std::int64_t> latencies_us;
  SteadyClock::time_point arrival_time = SteadyClock::now();
  for (int count = options.rate * options.seconds; count > 0; --count) {
    const CollectionItem item =
        make_item(random() % options.member_count, random() % options.member_count);
    arrival_time += std::chrono::nanoseconds(std::chrono::seconds(1)) / options.rate;
    while (SteadyClock::now() < arrival_time) {
    }
    if (options.operation == "rank") {
      const std::int64_t rank = board.get_rank(item.value);
      check_answer(rank >= 0 && rank < options.member_count, "a member has no valid rank");
    } else if (options.operation == "top") {
      const std::vector<CollectionItem> top = board.get_top();
      check_answer(top.size() == top_count &&
                       std::ranges::is_sorted(top, std::greater(), &CollectionItem::score),
                   "the top is incomplete or unsorted");
    } else {
      board.set_scores({item},
                       options.operation == "update" ? Consistency::Causal : Consistency::Strong);
    }
    latencies_us.push_back((SteadyClock::now() - arrival_time) / std::chrono::microseconds(1));
  }
  std::ranges::sort(latencies_us);
  fmt::print("p50 {} us, p99 {} us\n", latencies_us[latencies_us.size() / 2],
             latencies_us[latencies_us.size() * 99 / 100]);
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Times one operation on a large sorted set.");
  Options options;
  CLI::App* const target = app.add_option_group("Target")->require_option(1);
  target->add_option("--config", options.config_path, "The cluster's configuration file");
  target->add_option("--valkey-port", options.valkey_port, "On loopback");
  app.add_option("--operation", options.operation)
      ->required()
      ->check(CLI::IsMember({"load", "update", "strong-update", "rank", "top"}));
  app.add_option("--members", options.member_count)->check(CLI::Range(100, 1'000'000'000));
  app.add_option("--rate", options.rate, "Requests per second")->check(CLI::Range(1, 100'000));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 3600));
  CLI11_PARSE(app, argument_count, arguments);

  std::unique_ptr<Leaderboard> board;
  if (options.config_path.empty()) {
    board = std::make_unique<ValkeyLeaderboard>(options.valkey_port);
  } else {
    Result<Client> client = Client::open_cluster(
        options.config_path, {.use_io_thread = false, .default_timeout = std::chrono::seconds(60)});
    check_answer(client.is_ok(), client.get_status().message);
    board = std::make_unique<TandemkvLeaderboard>(std::move(*client));
  }
  std::mt19937_64 random(std::random_device{}());
  if (options.operation == "load") {
    load_members(*board, options);
  } else {
    check_answer(board->get_rank(board->get_top().at(top_count - 1).value) == top_count - 1,
                 "a rank contradicts the top");
    time_operation(*board, options, random);
  }
  return 0;
}

}  // namespace
}  // namespace tandemkv::bench

int main(int argument_count, char** arguments) {
  try {
    return tandemkv::bench::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
  }
}
