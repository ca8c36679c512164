#include "simulator/request_generator.h"

#include <fmt/format.h>

#include "common/keys.h"
#include "wire/fast_path.h"
#include "wire/messages.h"

namespace tandemkv::simulator {
namespace {

constexpr std::string_view coins_field = "coins";
constexpr std::string_view counter_field = "counter";
constexpr std::string_view list_field = "list";
constexpr std::string_view value_prefix = "value:";
constexpr std::string_view item_prefix = "item:";
// The first account has the field "dropped:N" once item N exists.
constexpr std::string_view dropped_prefix = "dropped:";
constexpr std::size_t item_count = 4;
constexpr std::int64_t max_amount = 1'000'000;

}  // namespace

std::string make_shard_key(std::string_view prefix, ShardId shard, std::uint32_t shard_count) {
  for (int suffix = 0;; ++suffix) {
    std::string key = fmt::format("{}@{}.{}", prefix, shard, suffix);
    if (get_key_shard(key, shard_count) == shard) {
      return key;
    }
  }
}

template <typename Item>
std::vector<Item> RequestGenerator::draw_mix(std::initializer_list<Item> items) {
  std::vector<Item> mix(2, *items.begin());
  for (const Item item : items) {
    mix.insert(mix.end(), random_.draw_item({0, 0, 1, 1, 3}), item);
  }
  return mix;
}

RequestGenerator::RequestGenerator(Random& random, std::uint32_t shard_count)
    : random_(random),
      records_by_shard_(shard_count),
      strong_probability_(random.draw_item({0.05, 0.3, 0.5, 0.5, 0.9})),
      shard_change_probability_(random.draw_item({0.05, 0.3, 1.0})),
      large_value_probability_(random.draw_item({0.0, 0.0, 0.02, 0.3})),
      list_capacity_(random.draw_item({2, 8, 1000})) {
  const int account_count = random.draw_item({1, 1, 2, 4});
  const int transient_count = random.draw_item({0, 0, 1, 2});
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    for (int index = 0; index < account_count + transient_count; ++index) {
      const bool is_transient = index >= account_count;
      const std::string prefix = fmt::format("{}{}", is_transient ? "transient" : "account", index);
      records_by_shard_[shard].push_back(
          {make_shard_key(prefix, ShardId{shard}, shard_count), is_transient});
      audit_.get_record(records_by_shard_[shard].back().key);
      if (!is_transient) {
        account_keys_.push_back(records_by_shard_[shard].back().key);
      }
    }
  }
  for (int index = random.draw_item({1, 2, 4}); index > 0; --index) {
    value_fields_.push_back(fmt::format("{}{}", value_prefix, index));
  }
  using enum RequestType;
  request_types_ =
      draw_mix({Write, MultiShardRead, Transaction, Payment, Drop, Trade, Audit, Offer});
  const std::size_t weight = request_types_.size() * random.draw_item({1, 2, 8}) / 2;
  request_types_.insert(request_types_.end(), weight, Write);
  request_types_.insert(request_types_.end(), weight, Read);
  using enum OperationKind;
  read_kinds_ = draw_mix({Get, GetPrefix, GetListTail, GetSize, CountPrefix, GetExpiry});
  condition_kinds_ = draw_mix({RequireEqual, RequireExists, RequireAbsent, RequireAtLeast,
                               RequireAtMost, RequirePrefix, RequireNoPrefix});
  mutation_kinds_ = draw_mix(
      {Set, Increment, AddToField, Append, DeleteField, DeleteRecord, ExpireAfter, ExpireAt});
}

Request RequestGenerator::generate_request(ShardId preferred_shard) {
  const ShardId shard = random_.draw_boolean(shard_change_probability_)
                            ? static_cast<ShardId>(random_.draw_index(records_by_shard_.size()))
                            : preferred_shard;
  const RequestType type = random_.draw_item(request_types_);
  const bool is_strong =
      type == RequestType::Transaction || random_.draw_boolean(strong_probability_);
  Request request(is_strong ? Consistency::Strong : Consistency::Causal);
  switch (type) {
    case RequestType::Read:
      do {
        add_read(request, draw_record(shard));
      } while (random_.draw_boolean(0.4));
      return request;
    case RequestType::Write:
      do {
        add_write(request, draw_record(shard));
      } while (random_.draw_boolean(0.2));
      return request;
    case RequestType::MultiShardRead:
      for (auto count = random_.draw_integer(2, 4); count > 0; --count) {
        add_read(request, draw_any_record());
      }
      return request;
    case RequestType::Transaction:
      for (auto count = random_.draw_integer(2, 4); count > 0; --count) {
        if (random_.draw_boolean(0.25)) {
          add_read(request, draw_any_record());
        } else {
          add_write(request, draw_any_record());
        }
      }
      if (random_.draw_boolean(0.3)) {
        request.set_decider(random_.draw_item(request.get_operations()).key);
      }
      return request;
    case RequestType::Audit:
      return audit_;
    case RequestType::Offer:
      return generate_offer_request(shard, request.get_consistency());
    case RequestType::Payment:
    case RequestType::Drop:
    case RequestType::Trade:
      break;
  }
  return generate_transfer(type);
}

std::vector<Request> RequestGenerator::generate_liveness_requests() {
  std::vector<Request> requests;
  Request transaction;
  for (const std::vector<RecordKey>& records : records_by_shard_) {
    const std::string& key = records.front().key;
    requests.push_back(Request(Consistency::Causal).increment_field(key, counter_field, 1));
    requests.push_back(Request(Consistency::Causal).get_record(key));
    requests.push_back(Request(Consistency::Strong).increment_field(key, counter_field, 1));
    transaction.set_field(records.back().key, value_fields_.front(), make_unique_value());
  }
  requests.push_back(transaction);
  requests.push_back(audit_);
  for (const std::vector<RecordKey>& records : records_by_shard_) {
    for (const RecordKey& record : records) {
      requests.push_back(Request().get_record(record.key));
    }
  }
  return requests;
}

std::optional<std::string> RequestGenerator::process_reply(const Request& request,
                                                           const Reply& reply) {
  if (!reply.is_ok()) {
    return std::nullopt;
  }
  const std::vector<Operation> operations = request.get_operations();
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    const std::optional<std::string>& value = reply.results.at(index).value;
    if (value &&
        (operation.kind == OperationKind::Get || operation.kind == OperationKind::Increment)) {
      recent_values_[{std::string(operation.key), std::string(operation.field)}] = *value;
    }
  }
  const bool is_audit = request.get_consistency() == Consistency::Strong &&
                        request.get_encoded_operations() == audit_.get_encoded_operations();
  return is_audit ? check_totals(reply) : std::nullopt;
}

std::vector<std::string> RequestGenerator::list_keys() const {
  std::vector<std::string> keys;
  for (const std::vector<RecordKey>& records : records_by_shard_) {
    for (const RecordKey& record : records) {
      keys.push_back(record.key);
    }
  }
  return keys;
}

const RequestGenerator::RecordKey& RequestGenerator::draw_record(ShardId shard) {
  const std::vector<RecordKey>& records = records_by_shard_[to_integer(shard)];
  return records[random_.draw_index(records.size())];
}

const RequestGenerator::RecordKey& RequestGenerator::draw_any_record() {
  return draw_record(static_cast<ShardId>(random_.draw_index(records_by_shard_.size())));
}

void RequestGenerator::add_read(Request& request, const RecordKey& record) {
  add_operation(request, random_.draw_item(read_kinds_), record);
}

void RequestGenerator::add_write(Request& request, const RecordKey& record) {
  if (random_.draw_boolean(0.2)) {
    add_read(request, record);
  }
  if (random_.draw_boolean(0.2)) {
    add_operation(request, random_.draw_item(condition_kinds_), record,
                  random_.draw_item({0U, 0U, 1U}));
  }
  OperationKind kind = random_.draw_item(mutation_kinds_);
  if (get_traits(kind).footprint == OperationTraits::Footprint::WholeRecord &&
      !record.is_transient) {
    kind = OperationKind::Set;
  }
  add_operation(request, kind, record);
}

void RequestGenerator::add_operation(Request& request, OperationKind kind, const RecordKey& record,
                                     std::uint32_t skip_count) {
  const std::string value_field = random_.draw_item(value_fields_);
  Operation operation{
      .kind = kind, .key = record.key, .field = value_field, .skip_count = skip_count};
  const auto get_recent_value = [&]() -> std::string& {
    return recent_values_[{record.key, std::string(operation.field)}];
  };
  std::string element;
  using enum OperationKind;
  switch (kind) {
    case Set:
      operation.value = get_recent_value() = make_unique_value();
      break;
    case RequireEqual:
      operation.value = get_recent_value();
      break;
    case Increment:
    case AddToField:
      operation.field = counter_field;
      operation.integer = random_.draw_integer(1, max_amount);
      break;
    case RequireAtLeast:
    case RequireAtMost:
      operation.field = counter_field;
      operation.integer =
          parse_integer(get_recent_value()).value_or(0) + random_.draw_integer(0, 1);
      break;
    case Append:
      operation.field = list_field;
      operation.value = element = make_unique_value();
      operation.integer = record.is_transient ? random_.draw_integer(1, 4) : list_capacity_;
      break;
    case GetListTail:
      operation.field = list_field;
      operation.integer = random_.draw_integer(1, 10);
      break;
    case Get:
    case GetSize:
      operation.field = random_.draw_item<std::string_view>(
          {value_field, value_field, value_field, counter_field, list_field});
      break;
    case DeleteField:
      operation.field = record.is_transient && random_.draw_boolean(0.3) ? list_field : value_field;
      break;
    case GetPrefix:
    case CountPrefix:
    case RequirePrefix:
    case RequireNoPrefix:
      operation.field = random_.draw_item<std::string_view>({"", value_prefix});
      break;
    case ExpireAfter:
      operation.integer = random_.draw_item({1, 5, 30, 300});
      [[fallthrough]];
    case ExpireAt:
    case DeleteRecord:
    case GetExpiry:
      operation.field = {};
      break;
    case RequireExists:
    case RequireAbsent:
    case RequireExpiryAtLeast:
    case RequireExpiryAtMost:
    case RequireSizeAtMost:
    case RequireTimeToLiveAtLeast:
    case RequireTimeToLiveAtMost:
    case RequireUnclaimed:
    case TrimList:
    case StoreOutcome:
    case ScanKeys:
    case GetVersion:
    case RequireVersion:
    case GetKeyPrefixVersion:
    case RequireKeyPrefixVersion:
    case Preview:
    case RequireType:
    case RequireMember:
    case RequireNoMember:
    case AddMember:
    case SetScore:
    case RemoveMember:
    case PushFront:
    case PushBack:
    case PushElements:
    case SetElement:
    case RemoveElements:
    case SetNextSequenceNumber:
    case RemoveRange:
    case PopRange:
    case KeepRange:
    case GetType:
    case GetMember:
    case GetRank:
    case GetRange:
    case CountRange:
    case GetFieldRange:
    case GetTimeToLive:
      break;
  }
  request.add_operation(operation);
}

std::string RequestGenerator::make_unique_value() {
  std::string value = fmt::format("v{}", ++value_count_);
  if (random_.draw_boolean(large_value_probability_)) {
    value.resize(random_.draw_item<std::size_t>({300, 3000, max_witness_request_bytes}), '.');
  }
  return value;
}

// An offer gets its time to live once, so the checker knows when it must and must not exist.
Request RequestGenerator::generate_offer_request(ShardId shard, Consistency consistency) {
  constexpr std::string_view price_field = "price";
  constexpr std::size_t max_offer_count = 3;
  if (offer_keys_.empty() || random_.draw_boolean(0.1)) {
    if (offer_keys_.size() == max_offer_count) {
      offer_keys_.erase(offer_keys_.begin());
    }
    const std::string& key = offer_keys_.emplace_back(
        make_shard_key(fmt::format("offer{}", ++value_count_), shard,
                       static_cast<std::uint32_t>(records_by_shard_.size())));
    const std::chrono::milliseconds time_to_live(random_.draw_item({5, 30, 300, 3'600'000}));
    return Request(consistency)
        .set_field(key, price_field, make_unique_value())
        .set_expiry(key, time_to_live);
  }
  const std::string key = random_.draw_item(offer_keys_);
  if (random_.draw_boolean(0.4)) {
    return Request(consistency).get_field(key, price_field);
  }
  return Request()
      .increment_field(random_.draw_item(account_keys_), counter_field,
                       random_.draw_integer(1, max_amount))
      .require_exists(key, price_field);
}

Request RequestGenerator::generate_transfer(RequestType type) {
  const std::string source = random_.draw_item(account_keys_);
  const std::string target = random_.draw_item(account_keys_);
  const std::size_t item = random_.draw_index(item_count);
  const std::string item_field = fmt::format("{}{}", item_prefix, item);
  const std::int64_t amount = random_.draw_integer(1, max_amount);
  const std::string value = make_unique_value();
  Request request;
  if (type == RequestType::Drop) {
    const std::string dropped_field = fmt::format("{}{}", dropped_prefix, item);
    return request.require_absent(account_keys_.front(), dropped_field)
        .set_field(account_keys_.front(), dropped_field, value)
        .set_field(target, item_field, value);
  }
  if (type == RequestType::Trade) {
    request.require_exists(target, item_field)
        .delete_field(target, item_field)
        .set_field(source, item_field, value);
  }
  // Balances start at 0, with a credit of max_amount. A third account may get a fee.
  const std::int64_t fee = random_.draw_boolean(0.3) ? amount / 3 : 0;
  request.require_at_least(source, coins_field, amount - max_amount)
      .increment_field(source, coins_field, -amount)
      .increment_field(target, coins_field, amount - fee);
  if (fee > 0) {
    request.add_to_field(random_.draw_item(account_keys_), coins_field, fee);
  }
  return random_.draw_boolean(0.3) ? request.set_decider(random_.draw_item({source, target}))
                                   : request;
}

std::optional<std::string> RequestGenerator::check_totals(const Reply& audit_reply) {
  std::int64_t coin_total = 0;
  std::map<std::string, int> surplus_by_item;
  for (const OperationResult& record : audit_reply.results) {
    for (const Field& field : record.fields) {
      if (field.name == coins_field) {
        const std::int64_t balance = parse_integer(field.value).value();
        if (balance < -max_amount) {
          return fmt::format("balance={} is below the credit of {}", balance, max_amount);
        }
        coin_total += balance;
      } else if (field.name.starts_with(item_prefix)) {
        ++surplus_by_item[field.name.substr(item_prefix.size())];
      } else if (field.name.starts_with(dropped_prefix)) {
        --surplus_by_item[field.name.substr(dropped_prefix.size())];
      }
    }
  }
  for (const auto& [item, surplus] : surplus_by_item) {
    if (surplus != 0) {
      return fmt::format("the owners of item {} differ from its drops by {}", item, surplus);
    }
  }
  if (coin_total != 0) {
    return fmt::format("coin_total={} differs from 0", coin_total);
  }
  return std::nullopt;
}

}  // namespace tandemkv::simulator
