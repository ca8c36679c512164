#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bench/distributions.h"
#include "bench/field_checker.h"
#include "bench/key_space.h"
#include "bench/workload.h"
#include "tandemkv/request.h"

namespace tandemkv::bench {

// The random choices behind one OperationSpec of a request.
struct BoundOperation {
  RecordReference record;
  std::int64_t amount = 0;       // The price or bid, or the version of the value that is set.
  std::size_t result_index = 0;  // Of its first operation in the request.
};

// The account that a session has logged in to.
struct OnlineAccount {
  std::uint32_t record_index = 0;
  std::uint32_t player_index = 0;
};

// What is needed to interpret the reply to a step.
struct BoundStep {
  const Step* step = nullptr;
  const Group* group = nullptr;
  std::size_t session_index = 0;  // Within the thread.
  RecordReference own_record;
  std::size_t player_index = 0;  // Identifies own_record in the SessionModel.
  // If the group uses accounts: those of its sessions in this thread.
  std::span<const OnlineAccount> online_accounts;
  absl::InlinedVector<BoundOperation, 4> operations;
  std::uint32_t shard = 0;  // Of the first key.
  bool is_single_shard = false;
  std::string item_field;  // Chosen by get_inventory for a later trade of the action.
};

// Turns steps into requests. Not thread-safe.
class RequestBuilder {
 public:
  RequestBuilder(const Workload& workload, const KeySpace& key_space, Random& random);

  // Completes bound, whose step, group, online_accounts and own_record are set. run_seconds counts
  // from the start of the warm-up. last_version is the session's counter for values.
  Request build_request(BoundStep& bound, double run_seconds, std::uint32_t& last_version);

 private:
  RecordReference draw_record(const OperationSpec& operation, const BoundStep& bound);
  void add_operation(const OperationSpec& operation, BoundOperation& choice, BoundStep& bound);
  void add_bid(const OperationSpec& operation, BoundOperation& choice, BoundStep& bound);
  // Returns a view that is valid until the next call.
  std::string_view make_value(std::uint64_t key_hash, std::string_view field, std::size_t size,
                              const BoundStep& bound);
  void use_own_record(BoundStep& bound);
  void note_shard(BoundStep& bound, std::uint32_t shard);
  void move_coins(std::string_view source_key, std::string_view target_key,
                  std::string_view target_field, std::int64_t amount);
  void append_operation(const Operation& operation);

  const Workload& workload_;
  const KeySpace& key_space_;
  Random& random_;
  std::vector<ZipfDistribution> record_distributions_;

  // The state of the current build_request call.
  Request request_;
  std::size_t operation_count_ = 0;
  bool has_shard_ = false;
  double run_seconds_ = 0;
  std::uint32_t last_version_ = 0;
  std::string key_;
  std::string own_key_;
  std::string value_;
};

}  // namespace tandemkv::bench
