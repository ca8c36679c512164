#include "bench/record_auditor.h"

#include <algorithm>

#include "common/keys.h"

namespace tandemkv::bench {

RecordAuditor::RecordAuditor(const Workload& workload, const KeySpace& key_space, Mode mode,
                             Ledger& ledger, Violations& violations)
    : workload_(workload),
      key_space_(key_space),
      mode_(mode),
      ledger_(ledger),
      checker_(workload, key_space, violations) {}

std::vector<std::uint32_t> RecordAuditor::audit_record(const RecordReference& record,
                                                       std::span<const Field> fields) {
  std::vector<std::uint32_t> owned_versions;
  for (const FieldSpec& spec : workload_.record_sets[record.set_index].fields) {
    const auto field = std::ranges::find(fields, spec.name, &Field::name);
    const ValueTag tag = audit_field(record, spec, field == fields.end() ? nullptr : &*field);
    if (spec.owned_index) {
      owned_versions.push_back(tag.version);
    }
  }
  if (workload_.holds_players(record.set_index)) {
    for (std::uint64_t index = 0; index < workload_.initial_item_count; ++index) {
      count_item(record, make_initial_item_field(record.record_index, index), 1);
    }
    for (const Field& field : fields) {
      if (field.name.starts_with(item_prefix)) {
        checker_.check_value(record, field.name, field.value);
        count_item(record, field.name, -1);
      }
    }
  }
  return owned_versions;
}

ValueTag RecordAuditor::audit_field(const RecordReference& record, const FieldSpec& spec,
                                    const Field* field) {
  const bool has_value = field != nullptr && !field->is_list;
  const auto [integer, tag] =
      checker_.check_field(record, spec, has_value ? std::optional(field->value) : std::nullopt,
                           field == nullptr ? std::vector<std::string>() : field->elements);
  const std::uint64_t cell_hash = hash_cell(record.key_hash, spec.name);
  if (spec.owned_index) {
    add_amount(Account::OwnValues, cell_hash, -std::int64_t{tag.version});
  } else if (spec.role == FieldRole::Counter) {
    add_amount(Account::Counters, cell_hash, -integer);
  } else if (spec.role == FieldRole::Coins) {
    add_amount(Account::CoinBalances, cell_hash, spec.initial_integer - integer);
    add_amount(Account::CoinTotal, 0, spec.initial_integer - integer);
  } else if (spec.role == FieldRole::Owner && has_value) {
    add_amount(Account::ItemOwners, cell_hash, -std::int64_t{tag.writer} - 1);
    add_amount(Account::ItemCopies,
               hash_bytes(key_space_.make_drop_item_field(record.set_index, record.record_index)),
               1);
  } else if (spec.role == FieldRole::Price && has_value) {
    get_auction(record).final_price = integer;
  } else if (spec.role == FieldRole::Bidder && has_value) {
    get_auction(record).final_winner = tag.writer;
  }
  return tag;
}

void RecordAuditor::count_item(const RecordReference& record, std::string_view item,
                               std::int64_t amount) {
  add_amount(Account::ItemOwners, hash_cell(record.key_hash, item), amount);
  add_amount(Account::ItemCopies, hash_bytes(item), amount);
}

void RecordAuditor::add_amount(Account account, std::uint64_t cell_hash, std::int64_t amount) {
  ledger_.add_entry({account, cell_hash, mode_ == Mode::Login ? -amount : amount});
}

Auction& RecordAuditor::get_auction(const RecordReference& record) {
  std::string key;
  key_space_.make_key(record.set_index, record.record_index, key);
  return ledger_.get_auction(key);
}

}  // namespace tandemkv::bench
