#pragma once

#include <string>
#include <string_view>

#include "data/cells.h"
#include "data/effects.h"
#include "wire/idempotency_record.h"

namespace tandemkv {

// I5: appends part_outcomes to the outcome that the last of effects stores in the record of an
// idempotency key. Changes nothing if that effect stores none.
inline void add_part_outcomes(std::string& effects, std::string_view part_outcomes) {
  if (part_outcomes.empty()) {
    return;
  }
  Effect last;
  bool is_outcome = false;
  visit_effects(effects, [&](const Effect& effect, bool is_new_record) {
    is_outcome = is_idempotency_record(effect.key) &&
                 effect.cell_name.starts_with(field_cell_tag) &&
                 effect.value.starts_with(bytes_value_tag);
    last = {is_new_record ? effect.key : "", effect.cell_name, effect.value};
  });
  if (is_outcome) {
    const std::size_t size = encode_to_string(last).size();
    const std::string value = std::string(last.value).append(part_outcomes);
    last.value = value;
    effects.replace(effects.size() - size, size, encode_to_string(last));
  }
}

}  // namespace tandemkv
