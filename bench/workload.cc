#include "bench/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "bench/values.h"
#include "bench/workload_table.h"
#include "common/keys.h"

namespace tandemkv::bench {
namespace {

constexpr std::int64_t max_count = 2'000'000'000;
constexpr double max_rate = 1e9;
constexpr double max_seconds = 86400;
constexpr double max_zipf_exponent = 5;
// Logins are random, so a run reserves more accounts than it expects to need.
constexpr double login_count_margin = 1.1;

// In the order of OperationType.
constexpr std::array<std::string_view, 13> operation_names = {
    "set",           "get",      "get_record", "append", "get_tail", "increment", "expire",
    "get_inventory", "purchase", "trade",      "claim",  "bid",      "log_in"};

template <typename Named>
std::optional<std::size_t> find_by_name(const std::vector<Named>& items, std::string_view name) {
  const auto item = std::find_if(items.begin(), items.end(),
                                 [&](const Named& candidate) { return candidate.name == name; });
  return item == items.end() ? std::nullopt : std::optional<std::size_t>(item - items.begin());
}

// Accepts a byte count, or an array of {min, max, weight} tables.
SizeDistribution parse_size(WorkloadTable& table, std::string_view key) {
  SizeDistribution size;
  const toml::node* node = table.find_node(key);
  if (node == nullptr || !node->is_array()) {
    const std::int64_t bytes = table.get_integer(key, min_value_bytes, max_value_bytes);
    size.add_range(bytes, bytes, 1);
    return size;
  }
  for (WorkloadTable& range : table.get_table_array(key)) {
    const std::int64_t min_bytes = range.get_integer("min", min_value_bytes, max_value_bytes);
    size.add_range(min_bytes, range.get_integer("max", min_bytes, max_value_bytes),
                   range.get_number("weight", 1e-9, 1e9, 1));
    range.reject_unknown_keys();
  }
  return size;
}

class WorkloadParser {
 public:
  Workload parse_document(WorkloadTable root, const WorkloadOverrides& overrides) {
    workload_.duration_seconds = root.get_number("duration_seconds", 0.1, max_seconds, 10);
    workload_.warmup_seconds = root.get_number("warmup_seconds", 0, max_seconds, 1);
    workload_.client_count = root.get_integer("client_count", 1, 1'000'000, 1);
    workload_.has_cold_clients = root.get_boolean("cold_clients");
    workload_.timeout = std::chrono::milliseconds(root.get_integer("timeout_ms", 1, 600'000, 2000));
    workload_.submit_interval =
        std::chrono::microseconds(root.get_integer("submit_interval_us", 0, 1'000'000, 0));
    workload_.ticks_per_second = root.get_number("ticks_per_second", 0, 1e6, 0);
    if (root.find_node("reserved_shard") != nullptr) {
      workload_.reserved_shard = root.get_integer("reserved_shard", 0, max_count);
    }
    parse_player(root.get_table("player"));
    WorkloadTable record_sets = root.get_table("records");
    for (const std::string& name : record_sets.get_keys()) {
      parse_record_set(record_sets, name);
    }
    WorkloadTable actions = root.get_table("actions");
    for (const std::string& name : actions.get_keys()) {
      parse_action(actions.get_table(name), name);
    }
    parse_groups(root);
    scale_groups(root, overrides);
    parse_phases(root);
    root.reject_unknown_keys();
    resolve_fields(record_sets);
    size_windowed_sets();
    add_account_set(root);
    return std::move(workload_);
  }

 private:
  struct Read {
    WorkloadTable table;
    std::size_t set_index;
    std::size_t field_index;
  };

  // Without a role, the field only has to exist; resolve_fields checks that something writes it.
  std::size_t declare_field(WorkloadTable& table, std::size_t set_index, std::string_view name,
                            std::optional<FieldRole> role, std::size_t max_bytes = 0) {
    if (name.empty() || name.size() > max_field_bytes || name.starts_with(item_prefix)) {
      table.reject_key("field", fmt::format("must have 1 to {} bytes, and not start with \"{}\"",
                                            max_field_bytes, item_prefix));
    }
    std::vector<FieldSpec>& fields = workload_.record_sets[set_index].fields;
    const std::size_t index = find_by_name(fields, name).value_or(fields.size());
    if (index == fields.size()) {
      fields.push_back({.name = std::string(name)});
    }
    if (!role) {
      reads_.push_back({table, set_index, index});
    } else if (typed_fields_.emplace(set_index, index).second) {
      fields[index].role = *role;
    } else if (fields[index].role != *role) {
      table.reject_key(
          "field", fmt::format("{} is already used as another type of field", quote_bytes(name)));
    }
    fields[index].max_bytes = std::max(fields[index].max_bytes, max_bytes);
    return index;
  }

  void parse_initial_fields(WorkloadTable& table, std::size_t set_index) {
    WorkloadTable fields = table.get_table("fields");
    for (const std::string& name : fields.get_keys()) {
      const SizeDistribution size = parse_size(fields, name);
      const std::size_t index =
          declare_field(fields, set_index, name, FieldRole::Value, size.get_max_bytes());
      workload_.record_sets[set_index].fields[index].initial_size = size;
    }
    table.reject_unknown_keys();
  }

  void parse_player(WorkloadTable table) {
    workload_.record_sets.push_back({.name = "player"});
    if (const std::int64_t coins = table.get_integer("coins", 0, 1'000'000'000'000, 0)) {
      const std::size_t index = declare_field(table, 0, coins_field, FieldRole::Coins);
      workload_.record_sets[player_set_index].fields[index].initial_integer = coins;
    }
    workload_.initial_item_count = table.get_integer("item_count", 0, 1000, 0);
    workload_.has_items = workload_.initial_item_count > 0;
    account_count_ = table.get_integer("account_count", 0, max_count, 0);
    parse_initial_fields(table, player_set_index);
  }

  bool parse_placement(WorkloadTable& table) const {
    const bool is_on_reserved_shard = table.get_boolean("on_reserved_shard");
    if (is_on_reserved_shard && !workload_.reserved_shard) {
      table.reject_key("on_reserved_shard", "requires the top-level key reserved_shard");
    }
    return is_on_reserved_shard;
  }

  void parse_record_set(WorkloadTable& record_sets, const std::string& name) {
    if (name == "player" || name == "self" || name == "other" || name.size() > 64 ||
        name.find_first_of("{}") != std::string::npos) {
      record_sets.reject_key(name, "is a reserved name, has a brace or exceeds 64 bytes");
    }
    WorkloadTable table = record_sets.get_table(name);
    RecordSet set{.name = name};
    set.window_size = table.get_integer("window_size", 0, max_count, 0);
    if (set.window_size > 0) {
      accesses_per_record_[name] = table.get_number("accesses_per_record", 1e-3, 1e9);
    } else {
      set.record_count = table.get_integer("count", 1, max_count);
      set.zipf_exponent = table.get_number("zipf", 0, max_zipf_exponent, 0);
    }
    set.is_on_reserved_shard = parse_placement(table);
    set.is_persistent = table.get_boolean("persistent");
    set.initial_time_to_live =
        std::chrono::milliseconds(table.get_integer("ttl_ms", 0, max_count, 0));
    set.can_expire = set.initial_time_to_live.count() > 0;
    if (set.is_persistent && set.can_expire) {
      table.reject_key("ttl_ms", "is not allowed in a persistent record set");
    }
    if (table.get_boolean("subscribed") &&
        std::exchange(workload_.subscribed_set_index, workload_.record_sets.size())) {
      table.reject_key("subscribed", "is allowed in only one record set");
    }
    workload_.record_sets.push_back(std::move(set));
    parse_initial_fields(table, workload_.record_sets.size() - 1);
  }

  void parse_target(WorkloadTable& table, OperationSpec& operation) const {
    using enum OperationType;
    if (operation.type == Purchase || operation.type == GetInventory || operation.type == LogIn) {
      operation.is_own_record = true;
      return;
    }
    if (operation.type == Trade) {
      return;
    }
    const std::string record = table.get_string("record", "self");
    operation.is_own_record = record == "self";
    if (record != "self" && record != "other") {
      operation.set_index = find_by_name(workload_.record_sets, record).value_or(0);
      if (operation.set_index == player_set_index) {
        table.reject_key("record", fmt::format("{} is not self, other or a name under [records]",
                                               quote_bytes(record)));
      }
    } else if (operation.type == Claim || operation.type == Bid || operation.type == Expire) {
      table.reject_key("record", "must be a name under [records] for this type of operation");
    }
  }

  void parse_parameters(WorkloadTable& table, OperationSpec& operation) {
    const auto declare_named_field = [&](std::optional<FieldRole> role, std::size_t max_bytes) {
      operation.field_index =
          declare_field(table, operation.set_index, table.get_string("field"), role, max_bytes);
    };
    const auto declare_coins = [&](std::string_view name) {
      declare_field(table, player_set_index, coins_field, FieldRole::Coins);
      declare_field(table, player_set_index, name, FieldRole::Coins);
    };
    switch (operation.type) {
      case OperationType::Set:
        operation.size = parse_size(table, "size");
        declare_named_field(FieldRole::Value, operation.size.get_max_bytes());
        if (!operation.is_own_record) {
          shared_fields_.emplace(operation.set_index, operation.field_index);
        }
        return;
      case OperationType::Get:
        return declare_named_field(std::nullopt, 0);
      case OperationType::Append:
        operation.size = parse_size(table, "size");
        operation.amount = table.get_integer("capacity", 1, max_list_capacity);
        return declare_named_field(FieldRole::List,
                                   operation.size.get_max_bytes() * operation.amount);
      case OperationType::GetTail:
        operation.amount = table.get_integer("length", 1, max_list_capacity);
        return declare_named_field(FieldRole::List, 0);
      case OperationType::Increment:
        operation.amount = table.get_integer("amount", -max_count, max_count, 1);
        operation.is_addition = table.get_boolean("addition");
        return declare_named_field(FieldRole::Counter, 0);
      case OperationType::Expire:
        operation.amount = table.get_integer("ttl_ms", 1, max_count);
        workload_.record_sets[operation.set_index].can_expire = true;
        return;
      case OperationType::Purchase:
      case OperationType::Trade:
        operation.amount = table.get_integer("max_price", 1, max_count);
        return declare_coins(operation.type == OperationType::Purchase ? spent_field : coins_field);
      case OperationType::Claim:
        workload_.has_items = true;
        declare_field(table, operation.set_index, owner_field, FieldRole::Owner);
        return;
      case OperationType::Bid:
        operation.amount = table.get_integer("spread", 1, max_count);
        operation.uses_escrow = table.get_boolean("escrow");
        declare_field(table, operation.set_index, price_field, FieldRole::Price);
        declare_field(table, operation.set_index, bidder_field, FieldRole::Bidder);
        if (operation.uses_escrow) {
          declare_coins(escrow_field);
        }
        return;
      case OperationType::GetRecord:
      case OperationType::GetInventory:
      case OperationType::LogIn:
        return;
    }
  }

  void parse_operation(WorkloadTable& table, Step& step, bool& has_inventory) {
    using enum OperationType;
    const std::string type = table.get_string("type");
    const auto* name = std::find(operation_names.begin(), operation_names.end(), type);
    if (name == operation_names.end()) {
      table.reject_key("type", fmt::format("{} is not one of: {}", quote_bytes(type),
                                           fmt::join(operation_names, ", ")));
    }
    OperationSpec operation{.type = static_cast<OperationType>(name - operation_names.begin())};
    parse_target(table, operation);
    parse_parameters(table, operation);
    if (operation.type >= Purchase && step.consistency != Consistency::Strong) {
      table.reject_key("type", fmt::format("{} requires a strong step", type));
    }
    if (operation.type == Trade && (!has_inventory || workload_.initial_item_count == 0)) {
      table.reject_key("type", "trade requires player.item_count and an earlier get_inventory");
    }
    has_inventory |= operation.type == GetInventory;
    step.is_login |= operation.type == LogIn;
    if (operation.type != Get && operation.type != GetRecord && operation.type != GetTail &&
        operation.type != GetInventory && operation.type != LogIn) {
      step.is_write = true;
      if (workload_.record_sets[operation.set_index].is_persistent) {
        table.reject_key("record", "is persistent, so it cannot be written");
      }
    }
    step.operations.insert(step.operations.end(), table.get_integer("repeat", 1, 256, 1),
                           operation);
    table.reject_unknown_keys();
  }

  void parse_action(WorkloadTable table, const std::string& name) {
    Action action{.name = name};
    bool has_inventory = false;
    for (WorkloadTable& step_table : table.get_table_array("steps")) {
      Step& step = action.steps.emplace_back();
      const bool is_flush = step_table.get_boolean("flush");
      std::vector<WorkloadTable> causal_operations = step_table.get_table_array("causal");
      std::vector<WorkloadTable> strong_operations = step_table.get_table_array("strong");
      step.has_idempotency_key = step_table.get_boolean("idempotency_key");
      step.key_ttl_ms = step_table.get_integer("key_ttl_ms", 1, INT64_MAX, 86'400'000);
      step.names_decider = step_table.get_boolean("decider");
      step_table.reject_unknown_keys();
      if (strong_operations.empty() && (step.has_idempotency_key || step.names_decider)) {
        step_table.reject_key(step.names_decider ? "decider" : "idempotency_key",
                              "requires a strong step");
      }
      if (int{is_flush} + int{!causal_operations.empty()} + int{!strong_operations.empty()} != 1) {
        table.reject_key("steps", "must each have exactly one of causal, strong and flush");
      }
      step.consistency = causal_operations.empty() ? Consistency::Strong : Consistency::Causal;
      for (WorkloadTable& operation :
           causal_operations.empty() ? strong_operations : causal_operations) {
        parse_operation(operation, step, has_inventory);
      }
      if (step.is_login && step.operations.size() > 1) {
        step_table.reject_key("strong", "has a log_in, which must be its only operation");
      }
      if (step.consistency == Consistency::Causal && step.is_write && step.operations.size() > 1 &&
          !std::all_of(step.operations.begin(), step.operations.end(),
                       [](const OperationSpec& operation) { return operation.is_own_record; })) {
        step_table.reject_key("causal", "writes, so several operations must all be on self");
      }
    }
    table.reject_unknown_keys();
    if (action.steps.empty()) {
      table.reject_key("steps", "is required");
    }
    workload_.actions.push_back(std::move(action));
  }

  // Returns the mean number of steps per action.
  double parse_action_weights(WorkloadTable& table, Group& group) {
    WorkloadTable weights = table.get_table("actions");
    double weighted_step_count = 0;
    for (const Action& action : workload_.actions) {
      const double weight = weights.get_number(action.name, 0, 1e9, 0);
      if (weight > 0 && !group.uses_accounts &&
          std::ranges::any_of(action.steps, &Step::is_login)) {
        weights.reject_key(action.name, "has a log_in, which requires sessions with uses_accounts");
      }
      group.action_choice.add_weight(weight);
      weighted_step_count += weight * static_cast<double>(action.steps.size());
    }
    weights.reject_unknown_keys();
    if (weighted_step_count == 0) {
      table.reject_key("actions", "must give a positive weight to an action");
    }
    return weighted_step_count / group.action_choice.get_total_weight();
  }

  void parse_sessions(WorkloadTable& groups, WorkloadTable& table, Group& group) {
    if (table.find_node("sessions") == nullptr) {
      group.owner_index = workload_.groups.size();
      group.session_count = table.get_integer("session_count", 2, max_count);
      workload_.session_count += group.session_count;
      group.is_on_reserved_shard = parse_placement(table);
      group.uses_accounts = table.get_boolean("uses_accounts");
      if (group.uses_accounts && (account_count_ == 0 || group.is_on_reserved_shard)) {
        table.reject_key("uses_accounts",
                         "requires player.account_count, and excludes on_reserved_shard");
      }
      return;
    }
    WorkloadTable sessions = table.get_table("sessions");
    const std::vector<std::string> names = groups.get_keys();
    const auto owner = std::ranges::find(names, sessions.get_string("group"));
    if (owner == names.end() || groups.get_table(*owner).find_node("sessions") != nullptr) {
      sessions.reject_key("group", "must name a group that has a session_count");
    }
    group.owner_index = owner - names.begin();
    group.uses_accounts = groups.get_table(*owner).get_boolean("uses_accounts");
    session_shares_[workload_.groups.size()] = sessions.get_number("share", 1e-9, 1, 1);
    sessions.reject_unknown_keys();
  }

  void parse_groups(WorkloadTable& root) {
    WorkloadTable groups = root.get_table("groups");
    for (const std::string& name : groups.get_keys()) {
      WorkloadTable table = groups.get_table(name);
      Group group{.name = name};
      parse_sessions(groups, table, group);
      const double rate = table.get_number("rate", 1e-9, max_rate);
      total_rate_ += rate;
      group.actions_per_second = rate / parse_action_weights(table, group);
      group.zipf_exponent = table.get_number("zipf", 0, max_zipf_exponent, 0);
      if (table.find_node("activity") != nullptr) {
        WorkloadTable activity = table.get_table("activity");
        group.active_session_count = rate / activity.get_number("rate", 1e-3, max_rate);
        group.active_seconds = activity.get_number("seconds", 1e-3, max_seconds);
        activity.reject_unknown_keys();
      }
      if (table.find_node("burst") != nullptr) {
        WorkloadTable burst = table.get_table("burst");
        group.burst_period_seconds = burst.get_number("period_seconds", 1e-3, max_seconds);
        group.burst_seconds = burst.get_number("seconds", 1e-4, group.burst_period_seconds);
        group.burst_factor = burst.get_number("factor", 0, 1000);
        burst.reject_unknown_keys();
      }
      table.reject_unknown_keys();
      workload_.groups.push_back(std::move(group));
    }
  }

  void scale_groups(const WorkloadTable& root, const WorkloadOverrides& overrides) {
    const std::uint64_t file_session_count = std::exchange(workload_.session_count, 0);
    for (Group& group : workload_.groups) {
      const double rate_factor =
          overrides.rate_factor * overrides.rate.value_or(total_rate_) / total_rate_;
      group.actions_per_second *= rate_factor;
      group.active_session_count *= rate_factor;
      if (!workload_.owns_sessions(group)) {
        continue;
      }
      group.session_count = std::max<std::uint64_t>(
          group.session_count * overrides.session_count.value_or(file_session_count) /
              file_session_count,
          2);
      group.first_session = workload_.session_count;
      workload_.session_count += group.session_count;
    }
    for (const auto& [index, share] : session_shares_) {
      Group& group = workload_.groups[index];
      const Group& owner = workload_.groups[group.owner_index];
      group.first_session = owner.first_session;
      group.session_count =
          std::llround(std::ceil(static_cast<double>(owner.session_count) * share));
    }
    if (workload_.groups.empty() || workload_.session_count > max_count) {
      root.reject_key("groups", fmt::format("must hold 2 to {} sessions in total", max_count));
    }
    workload_.record_sets[player_set_index].record_count = workload_.session_count;
  }

  void parse_phases(WorkloadTable& root) {
    double total_weight = 0;
    for (WorkloadTable& table : root.get_table_array("phases")) {
      Phase phase{.name = table.get_string("name"), .start_seconds = total_weight};
      total_weight += table.get_number("weight", 1e-3, 1e9);
      phase.end_seconds = total_weight;
      WorkloadTable rate_factors = table.get_table("rate_factors");
      for (const Group& group : workload_.groups) {
        phase.rate_factors.push_back(rate_factors.get_number(group.name, 0, 1000, 1));
      }
      rate_factors.reject_unknown_keys();
      if (table.find_node("throttle_entries_per_second") != nullptr) {
        if (!workload_.reserved_shard) {
          table.reject_key("throttle_entries_per_second",
                           "requires the top-level key reserved_shard");
        }
        phase.throttle_entries_per_second =
            table.get_integer("throttle_entries_per_second", 0, max_count);
      }
      table.reject_unknown_keys();
      workload_.phases.push_back(std::move(phase));
    }
    if (workload_.phases.empty()) {
      total_weight = 1;
      workload_.phases.push_back({"all", 0, 1, std::vector<double>(workload_.groups.size(), 1)});
    }
    for (Phase& phase : workload_.phases) {
      phase.start_seconds = phase.start_seconds / total_weight * workload_.duration_seconds;
      phase.end_seconds = phase.end_seconds / total_weight * workload_.duration_seconds;
    }
  }

  void resolve_fields(WorkloadTable& record_sets) {
    for (const Read& read : reads_) {
      if (!typed_fields_.contains({read.set_index, read.field_index})) {
        read.table.reject_key("field", "names a field that is neither loaded nor written");
      }
    }
    std::vector<FieldSpec>& player_fields = workload_.record_sets[player_set_index].fields;
    for (std::size_t index = 0; index < player_fields.size(); ++index) {
      if (player_fields[index].role == FieldRole::Value &&
          !shared_fields_.contains({player_set_index, index})) {
        player_fields[index].owned_index = workload_.owned_field_count++;
      }
    }
    for (const RecordSet& set : workload_.record_sets) {
      for (const FieldSpec& field : set.fields) {
        if (set.can_expire && field.role != FieldRole::Value && field.role != FieldRole::List) {
          record_sets.reject_key(set.name, fmt::format("expires, so its field {} cannot be audited",
                                                       quote_bytes(field.name)));
        }
      }
    }
  }

  // Gives each windowed set as many records as its expected accesses need.
  void size_windowed_sets() {
    std::vector<double> access_rates(workload_.record_sets.size());
    for (const Group& group : workload_.groups) {
      for (std::size_t index = 0; index < workload_.actions.size(); ++index) {
        for (const Step& step : workload_.actions[index].steps) {
          for (const OperationSpec& operation : step.operations) {
            access_rates[operation.set_index] +=
                group.actions_per_second * group.action_choice.get_probability(index);
          }
        }
      }
    }
    const double run_seconds = workload_.warmup_seconds + workload_.duration_seconds;
    for (const auto& [name, accesses_per_record] : accesses_per_record_) {
      const std::size_t index = find_by_name(workload_.record_sets, name).value();
      RecordSet& set = workload_.record_sets[index];
      set.record_count =
          set.window_size +
          static_cast<std::uint64_t>(access_rates[index] * run_seconds / accesses_per_record);
    }
  }

  [[nodiscard]] double estimate_login_count(std::size_t group_index) const {
    const Group& group = workload_.groups[group_index];
    double seconds = workload_.warmup_seconds * workload_.phases[0].rate_factors[group_index];
    for (const Phase& phase : workload_.phases) {
      seconds += (phase.end_seconds - phase.start_seconds) * phase.rate_factors[group_index];
    }
    double logins_per_action = 0;
    for (std::size_t index = 0; index < workload_.actions.size(); ++index) {
      for (const Step& step : workload_.actions[index].steps) {
        logins_per_action += step.is_login ? group.action_choice.get_probability(index) : 0;
      }
    }
    return logins_per_action * group.actions_per_second * std::max(group.burst_factor, 1.0) *
           seconds;
  }

  void add_account_set(WorkloadTable& root) {
    if (account_count_ == 0) {
      return;
    }
    for (std::size_t index = 0; index < workload_.groups.size(); ++index) {
      workload_.max_login_count += std::llround(estimate_login_count(index) * login_count_margin);
    }
    if (account_count_ < workload_.session_count + workload_.max_login_count) {
      root.get_table("player").reject_key(
          "account_count",
          fmt::format("is {}, but must cover {} sessions and up to {} logins", account_count_,
                      workload_.session_count, workload_.max_login_count));
    }
    RecordSet accounts = workload_.record_sets[player_set_index];
    accounts.record_count = account_count_;
    accounts.is_persistent = true;
    workload_.account_set_index = workload_.record_sets.size();
    workload_.record_sets.push_back(std::move(accounts));
  }

  Workload workload_;
  std::uint64_t account_count_ = 0;
  std::map<std::size_t, double> session_shares_;  // By the index of a group that owns no sessions.
  double total_rate_ = 0;
  std::vector<Read> reads_;
  // Pairs of a set index and a field index.
  std::set<std::pair<std::size_t, std::size_t>> typed_fields_;
  std::set<std::pair<std::size_t, std::size_t>> shared_fields_;
  std::map<std::string, double> accesses_per_record_;
};

}  // namespace

Workload load_workload(const std::filesystem::path& path, const WorkloadOverrides& overrides) {
  const toml::table document = read_workload_document(path, overrides.assignments);
  Workload workload = WorkloadParser().parse_document({document, ""}, overrides);
  workload.name = path.stem().string();
  return workload;
}

}  // namespace tandemkv::bench
