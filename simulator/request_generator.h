#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "simulator/environment/random.h"
#include "tandemkv/reply.h"
#include "tandemkv/request.h"

namespace tandemkv::simulator {

// Returns a key that starts with prefix and belongs to shard.
std::string make_shard_key(std::string_view prefix, ShardId shard, std::uint32_t shard_count);

// Generates requests of every kind, with both consistencies, on a few keys. The mix depends on the
// seed, and omits some kinds altogether so that the others meet more often.
//
// Account records hold coins, items and general fields. Only strong requests move coins and items,
// so their totals are invariant. Transient records hold general fields, are deleted and expire.
class RequestGenerator {
 public:
  RequestGenerator(Random& random, std::uint32_t shard_count);

  // Prefers preferred_shard, since a session's dependency on its own shard takes a separate path.
  Request generate_request(ShardId preferred_shard);
  // Returns requests of every kind for every shard, and then a strong read of every record.
  std::vector<Request> generate_liveness_requests();
  // Returns a description of the violation if request is an audit and its totals are wrong.
  // Also remembers the values in reply, for later conditions.
  std::optional<std::string> process_reply(const Request& request, const Reply& reply);
  [[nodiscard]] std::vector<std::string> list_keys() const;

 private:
  enum class RequestType {
    Read,
    Write,
    MultiShardRead,
    Transaction,
    Payment,
    Drop,
    Trade,
    Audit,
    Offer
  };

  struct RecordKey {
    std::string key;
    bool is_transient = false;
  };

  template <typename Item>
  std::vector<Item> draw_mix(std::initializer_list<Item> items);
  const RecordKey& draw_record(ShardId shard);
  const RecordKey& draw_any_record();
  void add_read(Request& request, const RecordKey& record);
  void add_write(Request& request, const RecordKey& record);
  void add_operation(Request& request, OperationKind kind, const RecordKey& record,
                     std::uint32_t skip_count = 0);
  std::string make_unique_value();
  Request generate_offer_request(ShardId shard, Consistency consistency);
  Request generate_transfer(RequestType type);
  static std::optional<std::string> check_totals(const Reply& audit_reply);

  Random& random_;
  std::vector<std::vector<RecordKey>> records_by_shard_;
  std::vector<std::string> account_keys_;
  std::vector<std::string> offer_keys_;
  std::vector<std::string> value_fields_;
  Request audit_;
  // An item occurs in these as often as its weight.
  std::vector<RequestType> request_types_;
  std::vector<OperationKind> read_kinds_;
  std::vector<OperationKind> condition_kinds_;
  std::vector<OperationKind> mutation_kinds_;
  double strong_probability_;
  double shard_change_probability_;
  double large_value_probability_;
  std::int64_t list_capacity_;
  std::uint64_t value_count_ = 0;
  // The last value that any session has set or read, by key and field.
  std::map<std::pair<std::string, std::string>, std::string> recent_values_;
};

}  // namespace tandemkv::simulator
