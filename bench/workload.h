#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bench/distributions.h"
#include "tandemkv/request.h"

// A parsed workload file. docs/workloads.md describes the format.
namespace tandemkv::bench {

// Decides how a field is checked and audited.
enum class FieldRole : std::uint8_t {
  Value,    // Self-describing bytes (values.h).
  List,     // A capped list of such values.
  Counter,  // Equals the sum of its surviving increments.
  Coins,    // A counter that is never negative, and whose sum over all records is constant.
  Price,    // The highest bid of an auction.
  Bidder,   // The player who made that bid.
  Owner,    // The player who claimed a unique drop.
};

struct FieldSpec {
  std::string name;
  FieldRole role = FieldRole::Value;
  std::optional<SizeDistribution> initial_size;  // Values only. Set if the loader writes the field.
  std::int64_t initial_integer = 0;              // Coins only.
  std::size_t max_bytes = 0;
  // Set if only the record's own session writes this value: its index among such fields.
  std::optional<std::size_t> owned_index;
};

struct RecordSet {
  std::string name;
  std::uint64_t record_count = 0;
  double zipf_exponent = 0;
  // If not 0, accesses go to this many records, which advance through the set during the run.
  std::uint64_t window_size = 0;
  bool is_on_reserved_shard = false;
  bool is_persistent = false;  // Loaded once, and shared by all runs.
  bool can_expire = false;
  std::chrono::milliseconds initial_time_to_live{0};
  std::vector<FieldSpec> fields;
};

// The record set with one record per session.
inline constexpr std::size_t player_set_index = 0;

enum class OperationType : std::uint8_t {
  Set,
  Get,
  GetRecord,
  Append,
  GetTail,
  Increment,
  Expire,
  GetInventory,
  Purchase,
  Trade,
  Claim,
  Bid,
  LogIn,
};

struct OperationSpec {
  OperationType type = OperationType::Get;
  std::size_t set_index = player_set_index;
  bool is_own_record = false;
  std::size_t field_index = 0;
  SizeDistribution size;
  // The list capacity, tail length, increment, time to live in ms, price or bid spread.
  std::int64_t amount = 0;
  bool uses_escrow = false;
  bool is_addition = false;  // An increment that uses add_to_field.
};

// One request, which is one operation in the reported rates. Without operations it is a flush.
struct Step {
  Consistency consistency = Consistency::Causal;
  std::vector<OperationSpec> operations;
  bool is_write = false;
  bool has_idempotency_key = false;
  std::int64_t key_ttl_ms = 0;
  bool names_decider = false;  // The record of the first operation.
  bool is_login = false;
};

struct Action {
  std::string name;
  std::vector<Step> steps;
};

// Sessions with one mix of actions and one arrival process.
struct Group {
  std::string name;
  std::uint64_t first_session = 0;
  std::uint64_t session_count = 0;
  // The group that has the sessions. If it is another one, this group uses the first of them.
  std::size_t owner_index = 0;
  bool uses_accounts = false;  // Its players are records of the account set.
  double actions_per_second = 0;
  // If not 0, the actions go to a sliding window of sessions. Each stays in it for active_seconds.
  double active_session_count = 0;
  double active_seconds = 0;
  double zipf_exponent = 0;
  bool is_on_reserved_shard = false;
  WeightedChoice action_choice;  // Has one weight per action of the workload.
  // For burst_seconds of every burst_period_seconds, the rate is multiplied by burst_factor.
  double burst_period_seconds = 0;
  double burst_seconds = 0;
  double burst_factor = 1;
};

struct Phase {
  std::string name;
  double start_seconds = 0;
  double end_seconds = 0;
  std::vector<double> rate_factors;  // One per group.
  // Limits the replication of the reserved shard during the phase.
  std::optional<std::uint64_t> throttle_entries_per_second;
};

struct Workload {
  std::string name;
  double duration_seconds = 0;
  double warmup_seconds = 0;
  std::uint64_t session_count = 0;
  std::uint64_t client_count = 0;
  bool has_cold_clients = false;  // The clients connect under load, not before the warm-up.
  std::chrono::milliseconds timeout{0};
  std::chrono::microseconds submit_interval{0};
  double ticks_per_second = 0;  // If not 0, a client's actions arrive only at its own ticks.
  // Only the groups and record sets that ask for it have keys on this shard.
  std::optional<std::uint32_t> reserved_shard;
  std::uint64_t initial_item_count = 0;  // Per player.
  bool has_items = false;
  // A persistent set with the fields of the player set. Runs change it.
  std::optional<std::size_t> account_set_index;
  std::optional<std::size_t> subscribed_set_index;  // Each session subscribes to one record of it.
  std::uint64_t max_login_count = 0;                // Without the first login of each session.
  std::size_t owned_field_count = 0;
  std::vector<RecordSet> record_sets;
  std::vector<Action> actions;
  std::vector<Group> groups;
  std::vector<Phase> phases;

  [[nodiscard]] bool holds_players(std::size_t set_index) const {
    return set_index == player_set_index || set_index == account_set_index;
  }
  [[nodiscard]] bool owns_sessions(const Group& group) const {
    return &group == &groups[group.owner_index];
  }
  [[nodiscard]] const FieldSpec& get_field(const OperationSpec& operation) const {
    return record_sets[operation.set_index].fields[operation.field_index];
  }
};

// The fields that the purchase, trade, claim and bid operations use.
inline constexpr std::string_view coins_field = "coins";
inline constexpr std::string_view spent_field = "spent";
inline constexpr std::string_view escrow_field = "escrow";
inline constexpr std::string_view item_prefix = "item:";
inline constexpr std::string_view owner_field = "owner";
inline constexpr std::string_view price_field = "price";
inline constexpr std::string_view bidder_field = "bidder";

struct WorkloadOverrides {
  std::vector<std::string> assignments;  // TOML, such as "groups.bidders.session_count=1000".
  // Totals, to which all groups are scaled in proportion.
  std::optional<double> rate;
  std::optional<std::uint64_t> session_count;
  double rate_factor = 1;  // Multiplies every group's rate, after rate is applied.
};

// Throws std::runtime_error with the location, the key and the reason.
Workload load_workload(const std::filesystem::path& path, const WorkloadOverrides& overrides);

}  // namespace tandemkv::bench
