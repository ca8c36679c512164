#include "bench/session_model.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemkv::bench {

SessionModel::SessionModel(const Workload& workload, const KeySpace& key_space,
                           std::size_t session_count, Random& random, Ledger& ledger,
                           Violations& violations)
    : workload_(workload),
      key_space_(key_space),
      random_(random),
      ledger_(ledger),
      violations_(violations),
      checker_(workload, key_space, violations),
      login_auditor_(workload, key_space, RecordAuditor::Mode::Login, ledger, violations),
      sessions_(session_count),
      owned_versions_(session_count * workload.owned_field_count) {}

void SessionModel::handle_reply(BoundStep& bound, const Reply& reply) {
  if (reply.status.code == ErrorCode::Indeterminate && bound.step->is_write) {
    ++sessions_[bound.session_index].unresolved_count;
    unresolved_steps_.emplace(std::pair(bound.session_index, reply.request_number), bound);
  } else {
    handle_outcome(bound, reply, bound.step->consistency == Consistency::Strong);
  }
}

std::uint32_t SessionModel::add_account(std::size_t session_index, const RecordReference& account,
                                        const std::vector<Field>& fields) {
  const std::size_t player_index =
      owned_versions_.size() / std::max<std::size_t>(workload_.owned_field_count, 1);
  for (const std::uint32_t version : login_auditor_.audit_record(account, fields)) {
    owned_versions_.push_back(version);
    // A new value must differ from the one that an earlier run left.
    get_last_version(session_index) = std::max(get_last_version(session_index), version);
  }
  return static_cast<std::uint32_t>(player_index);
}

void SessionModel::handle_resolution(std::size_t session_index, const Reply& reply) {
  auto node = unresolved_steps_.extract({session_index, reply.request_number});
  if (node.empty()) {
    violations_.add_violation(
        fmt::format("request {} was resolved, but was not indeterminate", reply.request_number));
    return;
  }
  if (reply.status.code == ErrorCode::Indeterminate) {
    mark_uncertain(node.mapped());
  } else {
    handle_outcome(node.mapped(), reply, true);
  }
  --sessions_[session_index].unresolved_count;
}

void SessionModel::handle_outcome(BoundStep& bound, const Reply& reply, bool is_committed) {
  if (reply.status.code == ErrorCode::ConditionFailed) {
    for (std::size_t index = 0; index < bound.operations.size(); ++index) {
      if (bound.operations[index].result_index == reply.failed_operation_index) {
        record_bid(bound, index, reply.status.code);
      }
    }
  }
  if (!reply.is_ok()) {
    return;
  }
  if (!bound.operations.empty() && reply.results.size() <= bound.operations.back().result_index) {
    violations_.add_violation(fmt::format("a reply has only {} results", reply.results.size()));
    return;
  }
  SessionState& session = sessions_[bound.session_index];
  if (is_committed || (bound.step->is_write && bound.shard != session.last_write_shard)) {
    session.unconfirmed_effects.clear();
    session.last_write_shard = bound.shard;
  }
  const auto number = static_cast<std::uint32_t>(reply.request_number);
  const std::size_t earlier_effect_count = session.unconfirmed_effects.size();
  for (std::size_t index = 0; index < bound.operations.size(); ++index) {
    check_result(bound, index, reply.results[bound.operations[index].result_index]);
    record_bid(bound, index, ErrorCode::Ok);
    visit_effects(bound, index, [&](const LedgerEntry& entry, std::int32_t owned_index) {
      ledger_.add_entry(entry);
      if (owned_index != no_owned_index) {
        owned_versions_[owned_index] += entry.amount;
      }
      if (!is_committed) {
        session.unconfirmed_effects.push_back({entry.cell_hash, entry.amount, number, owned_index});
      }
    });
  }
  if (!is_committed && bound.step->is_write &&
      session.unconfirmed_effects.size() == earlier_effect_count) {
    session.unconfirmed_effects.push_back({.request_number = number});
  }
}

void SessionModel::check_result(BoundStep& bound, std::size_t index,
                                const OperationResult& result) {
  const OperationSpec& operation = bound.step->operations[index];
  const RecordReference& record = bound.operations[index].record;
  if (operation.type == OperationType::Get || operation.type == OperationType::GetTail) {
    check_field(bound, record, workload_.get_field(operation), result.value, result.elements);
  } else if (operation.type == OperationType::GetRecord) {
    check_record(bound, record, result.fields);
  } else if (operation.type == OperationType::GetInventory) {
    for (const Field& item : result.fields) {
      checker_.check_value(record, item.name, item.value);
    }
    // A player without items offers one that was sold, and the trade's condition fails.
    bound.item_field = result.fields.empty()
                           ? make_initial_item_field(record.record_index, 0)
                           : result.fields[random_.draw_index(result.fields.size())].name;
  }
}

void SessionModel::check_field(const BoundStep& bound, const RecordReference& record,
                               const FieldSpec& field, const std::optional<std::string>& value,
                               const std::vector<std::string>& elements) {
  const ValueTag tag = checker_.check_field(record, field, value, elements).tag;
  if (field.owned_index && record.record_index == bound.own_record.record_index &&
      sessions_[bound.session_index].unresolved_count == 0) {
    const std::uint32_t expected_version = owned_versions_[get_owned_index(bound, field)];
    if (tag.version != expected_version && expected_version != unknown_version) {
      checker_.report_violation(record, field.name,
                                fmt::format("has version {}, but its session last wrote version {}",
                                            tag.version, expected_version));
    }
  }
}

void SessionModel::check_record(const BoundStep& bound, const RecordReference& record,
                                const std::vector<Field>& fields) {
  for (const FieldSpec& spec : workload_.record_sets[record.set_index].fields) {
    const auto field = std::find_if(fields.begin(), fields.end(),
                                    [&](const Field& other) { return other.name == spec.name; });
    if (field == fields.end()) {
      check_field(bound, record, spec, std::nullopt, {});
    } else {
      check_field(bound, record, spec, field->is_list ? std::nullopt : std::optional(field->value),
                  field->elements);
    }
  }
}

void SessionModel::visit_effects(const BoundStep& bound, std::size_t index, EffectVisitor visit) {
  const OperationSpec& operation = bound.step->operations[index];
  const BoundOperation& choice = bound.operations[index];
  const RecordReference& record = choice.record;
  const RecordReference& own_record = bound.own_record;
  const auto add_amount = [&](Account account, const RecordReference& target,
                              std::string_view field, std::int64_t amount) {
    visit({account, hash_cell(target.key_hash, field), amount}, no_owned_index);
  };
  const auto move_coins = [&](const RecordReference& source, const RecordReference& target,
                              std::string_view target_field) {
    add_amount(Account::CoinBalances, source, coins_field, -choice.amount);
    add_amount(Account::CoinBalances, target, target_field, choice.amount);
  };
  if (operation.type == OperationType::Set) {
    const FieldSpec& field = workload_.get_field(operation);
    if (field.owned_index) {
      const std::int32_t owned_index = get_owned_index(bound, field);
      visit({Account::OwnValues, hash_cell(record.key_hash, field.name),
             choice.amount - owned_versions_[owned_index]},
            owned_index);
    }
  } else if (operation.type == OperationType::Increment) {
    add_amount(Account::Counters, record, workload_.get_field(operation).name, operation.amount);
  } else if (operation.type == OperationType::Purchase) {
    move_coins(record, record, spent_field);
  } else if (operation.type == OperationType::Trade) {
    move_coins(record, own_record, coins_field);
    add_amount(Account::ItemOwners, own_record, bound.item_field, -1);
    add_amount(Account::ItemOwners, record, bound.item_field, 1);
  } else if (operation.type == OperationType::Claim) {
    add_amount(Account::ItemOwners, record, owner_field,
               static_cast<std::int64_t>(own_record.record_index) + 1);
    add_amount(Account::ItemOwners, own_record,
               key_space_.make_drop_item_field(record.set_index, record.record_index), 1);
  } else if (operation.uses_escrow) {
    move_coins(own_record, own_record, escrow_field);
  }
}

void SessionModel::record_bid(const BoundStep& bound, std::size_t index, ErrorCode outcome) {
  if (bound.step->operations[index].type != OperationType::Bid) {
    return;
  }
  const BoundOperation& bid = bound.operations[index];
  key_space_.make_key(bid.record.set_index, bid.record.record_index, key_);
  Auction& auction = ledger_.get_auction(key_);
  std::int64_t& maximum =
      outcome == ErrorCode::Indeterminate ? auction.highest_uncertain_bid : auction.highest_bid;
  maximum = std::max(maximum, bid.amount);
  if (outcome == ErrorCode::Ok && bid.amount > auction.highest_accepted_bid) {
    auction.highest_accepted_bid = bid.amount;
    auction.expected_winner = static_cast<std::uint32_t>(bound.own_record.record_index);
  }
}

void SessionModel::mark_uncertain(const BoundStep& bound) {
  ++unknown_outcome_count_;
  for (std::size_t index = 0; index < bound.operations.size(); ++index) {
    record_bid(bound, index, ErrorCode::Indeterminate);
    visit_effects(bound, index, [&](const LedgerEntry& entry, std::int32_t owned_index) {
      ledger_.mark_uncertain(entry);
      if (owned_index != no_owned_index) {
        owned_versions_[owned_index] = unknown_version;
      }
    });
  }
}

void SessionModel::handle_lost_writes(std::size_t session_index,
                                      const std::vector<RequestNumber>& numbers) {
  std::vector<UnconfirmedEffect>& effects = sessions_[session_index].unconfirmed_effects;
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    if (effects.empty() || effects.back().request_number != *number) {
      violations_.add_violation(
          fmt::format("lost writes {} are not a suffix of a session's unconfirmed writes",
                      fmt::join(numbers, ",")));
      return;
    }
    for (; !effects.empty() && effects.back().request_number == *number; effects.pop_back()) {
      ledger_.subtract_entry(effects.back().get_entry());
      if (effects.back().owned_index != no_owned_index) {
        owned_versions_[effects.back().owned_index] -= effects.back().amount;
      }
    }
  }
}

bool SessionModel::is_settled(std::size_t session_index) const {
  const SessionState& session = sessions_[session_index];
  return session.unconfirmed_effects.empty() && session.unresolved_count == 0;
}

std::uint64_t SessionModel::abandon_unsettled_writes() {
  for (const auto& [identity, bound] : unresolved_steps_) {
    mark_uncertain(bound);
  }
  for (const SessionState& session : sessions_) {
    std::uint32_t last_number = 0;
    for (const UnconfirmedEffect& effect : session.unconfirmed_effects) {
      ledger_.mark_uncertain(effect.get_entry());
      if (std::exchange(last_number, effect.request_number) != effect.request_number) {
        ++unknown_outcome_count_;
      }
    }
  }
  return unknown_outcome_count_;
}

}  // namespace tandemkv::bench
