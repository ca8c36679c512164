#include "data/additions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "common/keys.h"
#include "data/effects.h"
#include "data/footprint.h"

namespace tandemkv {

void PendingAdditions::count_prepare(std::string_view prepared_effects, int sign) {
  visit_effects(prepared_effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (!effect.is_addition()) [[likely]] {
      return;
    }
    const auto item = amounts_.try_emplace(encode_to_string(effect.key, effect.get_field())).first;
    Amounts& amounts = item->second;
    const absl::int128 amount = parse_integer(effect.value).value_or(0);
    (amount > 0 ? amounts.positive_sum : amounts.negative_sum) += sign * amount;
    amounts.count += sign;
    if (amounts.count == 0) {
      amounts_.erase(item);
    }
  });
}

bool PendingAdditions::may_overflow(const Operation& operation, absl::int128 sum) const {
  const auto item = amounts_.find(encode_to_string(operation.key, operation.field));
  return item != amounts_.end() && (sum + item->second.positive_sum > INT64_MAX ||
                                    sum + item->second.negative_sum < INT64_MIN);
}

void append_addition(ByteBuffer& additions, const Operation& addition) {
  encode_fields(additions, Effect{addition.key, addition_tag + std::string(addition.field),
                                  std::to_string(addition.integer)});
}

std::string defer_additions(Operations operations, std::string_view effects,
                            std::string_view additions) {
  absl::flat_hash_set<std::string_view> exclusive_keys;
  for (const Operation& operation : operations) {
    if (operation.is_mutation() && !is_commuting_addition(operation, operations)) {
      exclusive_keys.insert(operation.key);
    }
  }
  ByteBuffer result;
  for (const std::string_view source : {effects, additions}) {
    visit_effects(source, [&](Effect effect, bool is_new_record) {
      // X10: the first addition to an empty record deletes its deadline.
      const bool is_deadline = effect.cell_name == deadline_cell_name;
      if (exclusive_keys.contains(effect.key) != effect.is_addition() || is_deadline) {
        effect.key = is_new_record || is_deadline ? effect.key : "";
        encode_fields(result, effect);
      }
    });
  }
  return std::string(result.get_view());
}

std::vector<Operation> list_added_fields(std::string_view prepared_effects) {
  std::vector<Operation> reads;
  visit_effects(prepared_effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (effect.is_addition()) {
      reads.push_back({OperationKind::Get, effect.key, effect.get_field()});
    }
  });
  return reads;
}

// The prepare has found an integer, and no overflow in any order. Only a damaged cell (D4) can
// differ from that, which must not end the process.
std::string apply_addition(std::string_view cell_value, std::string_view amount) {
  const std::int64_t value =
      cell_value.empty() ? 0 : parse_integer(cell_value.substr(1)).value_or(0);
  const absl::int128 sum = absl::int128(value) + parse_integer(amount).value_or(0);
  return bytes_value_tag + std::to_string(static_cast<std::int64_t>(sum));
}

std::string resolve_additions(
    std::string_view prepared_effects,
    const std::function<std::string_view(std::string_view, std::string_view)>& read_cell) {
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, std::string> values;
  ByteBuffer result;
  std::string name;
  visit_effects(prepared_effects, [&](Effect effect, bool is_new_record) {
    if (effect.is_addition()) {
      std::string& value = values[{effect.key, effect.get_field()}];
      effect.cell_name = make_field_cell_name(name, effect.get_field());
      effect.value = value =
          apply_addition(value.empty() ? read_cell(effect.key, name) : value, effect.value);
    }
    effect.key = is_new_record ? effect.key : "";
    encode_fields(result, effect);
  });
  return std::string(result.get_view());
}

}  // namespace tandemkv
