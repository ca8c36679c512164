#pragma once

#include <string>
#include <string_view>

#include "data/cells.h"
#include "data/effects.h"
#include "wire/idempotency_record.h"

namespace tandemkv {

// I5: appends part_outcomes to the outcome that effects store in the record of an idempotency key,
// which is their last write to a field of such a record. Changes nothing if they store none.
inline void add_part_outcomes(std::string& effects, std::string_view part_outcomes) {
  if (part_outcomes.empty()) {
    return;
  }
  Effect outcome;
  visit_effects(effects, [&](const Effect& effect, bool is_new_record) {
    if (is_idempotency_record(effect.key) && effect.cell_name.starts_with(field_cell_tag) &&
        effect.value.starts_with(bytes_value_tag)) {
      outcome = {is_new_record ? effect.key : "", effect.cell_name, effect.value};
    }
  });
  if (!outcome.value.empty()) {
    const std::size_t size = encode_to_string(outcome).size();
    const auto end =
        static_cast<std::size_t>(outcome.value.data() - effects.data()) + outcome.value.size();
    const std::string value = std::string(outcome.value).append(part_outcomes);
    outcome.value = value;
    effects.replace(end - size, size, encode_to_string(outcome));
  }
}

}  // namespace tandemkv
