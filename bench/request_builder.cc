#include "bench/request_builder.h"

#include <algorithm>

#include "bench/values.h"
#include "common/keys.h"

namespace tandemkv::bench {

using enum OperationKind;

RequestBuilder::RequestBuilder(const Workload& workload, const KeySpace& key_space, Random& random)
    : workload_(workload), key_space_(key_space), random_(random) {
  for (const RecordSet& set : workload.record_sets) {
    record_distributions_.emplace_back(set.record_count, set.zipf_exponent);
  }
}

Request RequestBuilder::build_request(BoundStep& bound, double run_seconds,
                                      std::uint32_t& last_version) {
  request_ = Request(bound.step->consistency);
  operation_count_ = 0;
  has_shard_ = false;
  run_seconds_ = run_seconds;
  last_version_ = last_version;
  bound.operations.clear();
  bound.is_single_shard = false;
  for (const OperationSpec& operation : bound.step->operations) {
    BoundOperation choice{.record = draw_record(operation, bound),
                          .result_index = operation_count_};
    note_shard(bound,
               key_space_.make_key(choice.record.set_index, choice.record.record_index, key_));
    choice.record.key_hash = hash_bytes(key_);
    if (bound.step->names_decider && bound.operations.empty()) {
      request_.set_decider(key_);
    }
    add_operation(operation, choice, bound);
    bound.operations.push_back(choice);
  }
  if (bound.step->has_idempotency_key) {
    // It has no {tag}. The hash of key_ differs between runs with one seed.
    request_.set_idempotency_key(
        key_space_.make_idempotency_key(combine_hashes(hash_bytes(key_), random_.draw_bits())),
        std::chrono::milliseconds(bound.step->key_ttl_ms));
  }
  last_version = last_version_;
  return std::move(request_);
}

RecordReference RequestBuilder::draw_record(const OperationSpec& operation,
                                            const BoundStep& bound) {
  const RecordSet& set = workload_.record_sets[operation.set_index];
  std::uint64_t index = bound.own_record.record_index;
  if (set.window_size > 0) {
    const double progress =
        std::min(run_seconds_ / (workload_.warmup_seconds + workload_.duration_seconds), 1.0);
    const auto last_window_start = static_cast<double>(set.record_count - set.window_size);
    index = static_cast<std::uint64_t>(progress * last_window_start) +
            random_.draw_index(set.window_size);
  } else if (operation.set_index != player_set_index) {
    index = record_distributions_[operation.set_index].draw_index(random_);
  } else if (bound.group->uses_accounts) {
    while (!operation.is_own_record && index == bound.own_record.record_index) {
      index = bound.online_accounts[random_.draw_index(bound.online_accounts.size())].record_index;
    }
    return {bound.own_record.set_index, index};
  } else if (!operation.is_own_record) {
    const std::uint64_t other_index =
        bound.group->first_session + random_.draw_index(bound.group->session_count - 1);
    index = other_index < index ? other_index : other_index + 1;
  }
  return {operation.set_index, index};
}

void RequestBuilder::add_operation(const OperationSpec& operation, BoundOperation& choice,
                                   BoundStep& bound) {
  const std::uint64_t key_hash = choice.record.key_hash;
  switch (operation.type) {
    case OperationType::Set:
    case OperationType::Append: {
      const std::string& field = workload_.get_field(operation).name;
      if (operation.type == OperationType::Append &&
          operation.set_index == workload_.subscribed_set_index) {
        const ValueTag tag{static_cast<std::uint32_t>(bound.own_record.record_index),
                           make_message_version(run_seconds_)};
        encode_value(hash_cell(key_hash, field), tag, operation.size.draw_size(random_), value_);
        return append_operation({Append, key_, field, value_, operation.amount});
      }
      append_operation({operation.type == OperationType::Set ? Set : Append, key_, field,
                        make_value(key_hash, field, operation.size.draw_size(random_), bound),
                        operation.amount});
      choice.amount = last_version_;
      return;
    }
    case OperationType::Get:
      return append_operation({Get, key_, workload_.get_field(operation).name});
    case OperationType::GetRecord:
    case OperationType::LogIn:
      return append_operation({GetPrefix, key_});
    case OperationType::GetInventory:
      return append_operation({GetPrefix, key_, item_prefix});
    case OperationType::GetTail:
    case OperationType::Increment:
      return append_operation({operation.type == OperationType::GetTail ? GetListTail
                               : operation.is_addition                  ? AddToField
                                                                        : Increment,
                               key_,
                               workload_.get_field(operation).name,
                               {},
                               operation.amount});
    case OperationType::Expire:
      return append_operation({ExpireAfter, key_, {}, {}, operation.amount});
    case OperationType::Purchase:
      choice.amount = 1 + static_cast<std::int64_t>(random_.draw_index(operation.amount));
      return move_coins(key_, key_, spent_field, choice.amount);
    case OperationType::Trade:
      choice.amount = 1 + static_cast<std::int64_t>(random_.draw_index(operation.amount));
      use_own_record(bound);
      append_operation({RequireExists, own_key_, bound.item_field});
      move_coins(key_, own_key_, coins_field, choice.amount);
      append_operation({DeleteField, own_key_, bound.item_field});
      return append_operation({Set, key_, bound.item_field,
                               make_value(key_hash, bound.item_field, item_value_bytes, bound)});
    case OperationType::Claim: {
      use_own_record(bound);
      const std::string item =
          key_space_.make_drop_item_field(operation.set_index, choice.record.record_index);
      append_operation({RequireAbsent, key_, owner_field});
      append_operation(
          {Set, key_, owner_field, make_value(key_hash, owner_field, min_value_bytes, bound)});
      return append_operation(
          {Set, own_key_, item,
           make_value(bound.own_record.key_hash, item, item_value_bytes, bound)});
    }
    case OperationType::Bid:
      return add_bid(operation, choice, bound);
  }
}

// Bids rise by 1 per microsecond, plus a random spread, so that some win and most are outbid.
void RequestBuilder::add_bid(const OperationSpec& operation, BoundOperation& choice,
                             BoundStep& bound) {
  choice.amount = 1 + static_cast<std::int64_t>(run_seconds_ * 1e6) +
                  static_cast<std::int64_t>(random_.draw_index(operation.amount));
  append_operation({RequireAtMost, key_, price_field, {}, choice.amount - 1});
  append_operation({Set, key_, price_field, std::to_string(choice.amount)});
  append_operation({Set, key_, bidder_field,
                    make_value(choice.record.key_hash, bidder_field, min_value_bytes, bound)});
  if (operation.uses_escrow) {
    use_own_record(bound);
    move_coins(own_key_, own_key_, escrow_field, choice.amount);
    request_.set_decider(key_);
  }
}

std::string_view RequestBuilder::make_value(std::uint64_t key_hash, std::string_view field,
                                            std::size_t size, const BoundStep& bound) {
  const ValueTag tag{static_cast<std::uint32_t>(bound.own_record.record_index), ++last_version_};
  encode_value(hash_cell(key_hash, field), tag, size, value_);
  return value_;
}

void RequestBuilder::use_own_record(BoundStep& bound) {
  note_shard(bound, key_space_.make_key(bound.own_record.set_index, bound.own_record.record_index,
                                        own_key_));
  bound.own_record.key_hash = hash_bytes(own_key_);
}

void RequestBuilder::note_shard(BoundStep& bound, std::uint32_t shard) {
  if (!has_shard_) {
    has_shard_ = true;
    bound.shard = shard;
    bound.is_single_shard = true;
  }
  bound.is_single_shard &= shard == bound.shard;
}

void RequestBuilder::move_coins(std::string_view source_key, std::string_view target_key,
                                std::string_view target_field, std::int64_t amount) {
  append_operation({RequireAtLeast, source_key, coins_field, {}, amount});
  append_operation({Increment, source_key, coins_field, {}, -amount});
  append_operation({Increment, target_key, target_field, {}, amount});
}

void RequestBuilder::append_operation(const Operation& operation) {
  request_.add_operation(operation);
  ++operation_count_;
}

}  // namespace tandemkv::bench
