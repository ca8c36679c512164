// Loads, updates, deletes and verifies accounts of about 30 KB: 40 small fields and a save.
// Usage: account_load MODE config=FILE state=FILE [NAME=VALUE ...]. The last output line is JSON.
//
// load    Creates the accounts with indexes from first up to end.
// play    Keeps `online` random accounts logged in for `seconds`. A login reads and verifies the
// account, writes
//         single fields writes_per_login times, and then writes the save.
// login   Reads and verifies `count` random accounts.
// verify  Reads and verifies every account.
// delete  Deletes `percent` of the accounts, or gives them time_to_live_ms.
//
// Each value is a function of its account, field and version. The state file has the acknowledged
// versions. A failed write is repeated on its session until it succeeds, and a failed read up to
// read_attempts times.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <random>

#include "tandemkv/client.h"

using namespace tandemkv;
using namespace std::chrono_literals;

namespace {

constexpr int save_field = 40;
constexpr int field_count = 41;
constexpr std::size_t max_account_count = 4'000'000;

struct AccountState {
  std::uint32_t is_present;
  std::uint32_t versions[field_count];
};

enum class Step { Create, Read, WriteField, WriteSave, Delete };

struct Player {
  Session session;
  std::uint64_t account = 0;
  Step step = Step::Read;
  int field = 0;
  long remaining_write_count = 0;
  int attempt_count = 0;
  double first_attempt_time = 0;
  double retry_time = 0;
};

std::map<std::string, std::string> options;
volatile std::sig_atomic_t is_stop_requested = 0;

long get_option(const char* name, long default_value) {
  return options.contains(name) ? std::stol(options[name]) : default_value;
}

double get_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::uint64_t mix_bits(std::uint64_t value) {
  value += 0x9E3779B97F4A7C15;
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

std::string get_field_name(int field) {
  return field == save_field ? "save" : "item:" + std::to_string(100 + field).substr(1);
}

std::string make_value(std::uint64_t account, int field, std::uint32_t version) {
  const std::uint64_t seed = mix_bits(mix_bits(account * 64 + field) + version);
  const std::size_t size = field == save_field ? 8192 + seed % 15600 : 20 + seed % 661;
  std::string value(size + 8, '\0');
  for (std::size_t offset = 0; offset < size; offset += 8) {
    const std::uint64_t word = mix_bits(seed + offset);
    std::memcpy(&value[offset], &word, 8);
  }
  value.resize(size);
  return value;
}

double get_quantile_ms(std::vector<float>& seconds, double share) {
  std::ranges::sort(seconds);
  return seconds.empty() ? 0
                         : 1000 * seconds[static_cast<std::size_t>(share * (seconds.size() - 1))];
}

class LoadGenerator {
 public:
  LoadGenerator(std::string mode, Client& client, AccountState* accounts)
      : mode_(std::move(mode)), client_(client), accounts_(accounts) {}

  void run_load() {
    const long concurrency = get_option("concurrency", 64);
    const long rate = get_option("rate", 0);
    for (long count = mode_ == "play" ? get_option("online", end_ / 50) : concurrency; count > 0;
         --count) {
      start_account(players_.emplace_back(Player{client_.open_session()}));
    }
    double next_submission_time = start_time_;
    while (!has_timed_out_ && (pending_count_ > 0 || !ready_.empty() || !retries_.empty())) {
      const double now = get_seconds();
      is_ending_ = is_stop_requested || now > end_time_;
      for (; !retries_.empty() && retries_.front()->retry_time <= now; retries_.pop_front()) {
        submit_step(*retries_.front());
      }
      next_submission_time = std::max(next_submission_time, now - 0.05);
      for (; !ready_.empty() && pending_count_ + std::ssize(retries_) < concurrency &&
             (is_ending_ || next_submission_time <= now);
           ready_.pop_front()) {
        if (!is_ending_) {
          next_submission_time += rate > 0 ? 1.0 / rate : 0;
          submit_step(*ready_.front());
        }
      }
      client_.poll_events(500us);
    }
    print_summary();
  }

 private:
  std::string get_key(std::uint64_t account) const {
    char key[32];
    std::snprintf(key, sizeof key, "player:%016lx", has_sorted_keys_ ? account : mix_bits(account));
    return key;
  }

  void start_account(Player& player) {
    if (mode_ == "play" || mode_ == "login") {
      if (remaining_login_count_-- <= 0) {
        return;
      }
      do {
        player.account = first_ + random_() % (end_ - first_);
      } while (is_online_[player.account] ||
               (mode_ == "play" && !accounts_[player.account].is_present));
    } else {
      while (mode_ == "delete" && next_ < end_ &&
             long(mix_bits(~next_) % 100) >= deleted_percent_) {
        ++next_;
      }
      if (next_ >= end_) {
        return;
      }
      player.account = next_++;
    }
    is_online_[player.account] = true;
    player.step = mode_ == "load" ? Step::Create : mode_ == "delete" ? Step::Delete : Step::Read;
    player.remaining_write_count = random_() % (2 * writes_per_login_ + 1);
    ready_.push_back(&player);
  }

  void submit_step(Player& player) {
    const AccountState& state = accounts_[player.account];
    const std::string key = get_key(player.account);
    Request request(player.step == Step::WriteField && !is_all_strong_ ? Consistency::Causal
                                                                       : Consistency::Strong);
    std::size_t byte_count = 0;
    const auto add_write = [&](int field) {
      const std::string value = make_value(player.account, field, state.versions[field] + 1);
      byte_count += value.size();
      request.set_field(key, get_field_name(field), value);
    };
    if (player.step == Step::Read) {
      request.get_record(key);
    } else if (player.step == Step::Delete) {
      time_to_live_ > 0ms ? request.set_expiry(key, time_to_live_) : request.delete_record(key);
    } else if (player.step == Step::Create) {
      for (int field = 0; field < field_count; ++field) {
        add_write(field);
      }
    } else {
      add_write(player.field);
    }
    if (player.attempt_count++ == 0) {
      player.first_attempt_time = get_seconds();
    }
    ++pending_count_;
    player.session.submit_request(
        std::move(request), [this, &player, byte_count](const Reply& reply) {
          --pending_count_;
          reply.is_ok() ? complete_step(player, reply, byte_count) : handle_error(player, reply);
        });
  }

  void handle_error(Player& player, const Reply& reply) {
    if (error_counts_[std::string(get_error_name(reply.status.code))]++ == 0) {
      std::fprintf(stderr, "first error of its code: %s\n", reply.status.message.c_str());
    }
    if (player.step == Step::Read && player.attempt_count >= max_read_attempts_) {
      ++unreadable_count_;
      player.attempt_count = 0;
      is_online_[player.account] = false;
      start_account(player);
      return;
    }
    const bool is_expired = get_seconds() - player.first_attempt_time > retry_seconds_;
    if (is_expired && reply.status.code == ErrorCode::Overloaded) {
      is_stop_requested = 1;  // The write is not applied, so the state file stays exact.
      ++abandoned_count_;
      return;
    }
    has_timed_out_ |= is_expired;
    player.retry_time = get_seconds() + 0.02;
    retries_.push_back(&player);
  }

  void complete_step(Player& player, const Reply& reply, std::size_t byte_count) {
    AccountState& state = accounts_[player.account];
    (player.step == Step::Read ? read_latencies_ : write_latencies_)
        .push_back(get_seconds() - player.first_attempt_time);
    player.attempt_count = 0;
    written_bytes_ += byte_count;
    if (player.step == Step::Read) {
      verify_account(player.account, reply.results[0].fields);
    } else if (player.step == Step::Delete) {
      state.is_present = 0;
    } else if (player.step == Step::Create) {
      state.is_present = 1;
      std::ranges::for_each(state.versions, [](std::uint32_t& version) { ++version; });
    } else {
      ++state.versions[player.field];
    }
    if (mode_ != "play" || player.step == Step::WriteSave) {
      is_online_[player.account] = false;
      start_account(player);
      return;
    }
    player.step = player.remaining_write_count-- > 0 ? Step::WriteField : Step::WriteSave;
    player.field = player.step == Step::WriteSave ? save_field : random_() % save_field;
    ready_.push_back(&player);
  }

  void verify_account(std::uint64_t account, const std::vector<Field>& fields) {
    const AccountState& state = accounts_[account];
    const std::size_t expected_count = state.is_present ? field_count : 0;
    std::size_t index = 0;
    while (index < std::min(fields.size(), expected_count) &&
           fields[index].name == get_field_name(index) &&
           fields[index].value == make_value(account, index, state.versions[index])) {
      ++index;
    }
    if ((index != expected_count || fields.size() != expected_count) && wrong_count_++ < 5) {
      std::fprintf(stderr,
                   "%s has %zu fields, expected %zu; the first difference is at index %zu\n",
                   get_key(account).c_str(), fields.size(), expected_count, index);
    }
  }

  void print_summary() {
    std::string errors;
    for (const auto& [name, count] : error_counts_) {
      errors += (errors.empty() ? "\"" : ", \"") + name + "\": " + std::to_string(count);
    }
    std::printf(
        "{\"seconds\": %.1f, \"read_count\": %zu, \"write_count\": %zu, \"written_bytes\": %zu, "
        "\"wrong_count\": %ld, \"unreadable_count\": %ld, \"abandoned_count\": %ld, "
        "\"has_timed_out\": %d, "
        "\"read_p50_ms\": %.2f, \"read_p99_ms\": %.1f, \"read_max_ms\": %.0f, \"write_p99_ms\": "
        "%.1f, "
        "\"write_max_ms\": %.0f, \"errors\": {%s}}\n",
        get_seconds() - start_time_, read_latencies_.size(), write_latencies_.size(),
        written_bytes_, wrong_count_, unreadable_count_, abandoned_count_, has_timed_out_,
        get_quantile_ms(read_latencies_, 0.5), get_quantile_ms(read_latencies_, 0.99),
        get_quantile_ms(read_latencies_, 1), get_quantile_ms(write_latencies_, 0.99),
        get_quantile_ms(write_latencies_, 1), errors.c_str());
    std::fflush(stdout);
  }

  const std::string mode_;
  Client& client_;
  AccountState* const accounts_;
  const std::uint64_t first_ = get_option("first", 0);
  const std::uint64_t end_ = get_option("end", 0);
  const long writes_per_login_ = get_option("writes_per_login", 70);
  const long deleted_percent_ = get_option("percent", 100);
  const long max_read_attempts_ = get_option("read_attempts", 1'000'000);
  const long retry_seconds_ = get_option("retry_seconds", 90);
  const bool has_sorted_keys_ = get_option("sorted_keys", 0);
  const bool is_all_strong_ = get_option("all_strong", 0);
  const std::chrono::milliseconds time_to_live_{get_option("time_to_live_ms", 0)};
  const double start_time_ = get_seconds();
  const double end_time_ = start_time_ + get_option("seconds", 1'000'000);
  long remaining_login_count_ = get_option("count", INT64_MAX);
  std::uint64_t next_ = first_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<bool> is_online_ = std::vector<bool>(max_account_count);
  std::deque<Player> players_;
  std::deque<Player*> ready_, retries_;
  long pending_count_ = 0, wrong_count_ = 0, unreadable_count_ = 0, abandoned_count_ = 0;
  std::size_t written_bytes_ = 0;
  bool is_ending_ = false, has_timed_out_ = false;
  std::vector<float> read_latencies_, write_latencies_;
  std::map<std::string, long> error_counts_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  for (int index = 2; index < argument_count; ++index) {
    const std::string argument = arguments[index];
    options[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  }
  std::signal(SIGTERM, [](int) { is_stop_requested = 1; });
  constexpr std::size_t state_bytes = max_account_count * sizeof(AccountState);
  const int state_file = open(options["state"].c_str(), O_RDWR | O_CREAT, 0600);
  if (state_file < 0 || ftruncate(state_file, state_bytes) != 0) {
    std::perror("cannot open the state file");
    return 2;
  }
  void* const accounts =
      mmap(nullptr, state_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, state_file, 0);
  ClientOptions client_options;
  client_options.use_io_thread = false;
  client_options.default_timeout = std::chrono::milliseconds(get_option("timeout_ms", 2000));
  Result<Client> client = Client::open_cluster(options["config"], client_options);
  if (!client.is_ok()) {
    std::fprintf(stderr, "cannot open the cluster: %s\n", client.get_status().message.c_str());
    return 2;
  }
  LoadGenerator generator(arguments[1], *client, static_cast<AccountState*>(accounts));
  generator.run_load();
  _exit(0);  // Requests that are pending after a timeout refer to generator.
}
