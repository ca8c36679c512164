#pragma once

#include <string>
#include <string_view>

#include "data/cells.h"
#include "data/effects.h"
#include "wire/idempotency_record.h"

namespace tandemkv {

// Returns the write of the outcome to the record of an idempotency key, which is the last write of
// effects to a field of such a record. Its value is empty if there is none.
inline Effect find_outcome_effect(std::string_view effects) {
  Effect outcome;
  visit_effects(effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (is_idempotency_record(effect.key) && effect.cell_name.starts_with(field_cell_tag) &&
        effect.value.starts_with(bytes_value_tag)) {
      outcome = effect;
    }
  });
  return outcome;
}

// I5: appends part_outcomes to the outcome that effects store. Changes nothing if they store none.
inline void add_part_outcomes(std::string& effects, std::string_view part_outcomes) {
  const std::string_view value = part_outcomes.empty() ? "" : find_outcome_effect(effects).value;
  if (!value.empty()) {
    const std::size_t prefix_size = get_varint_size(value.size());
    effects.replace(static_cast<std::size_t>(value.data() - effects.data()) - prefix_size,
                    prefix_size + value.size(),
                    encode_to_string(std::string(value).append(part_outcomes)));
  }
}

// I7: returns the effects that store failure, an encoded PartOutcome, under the idempotency key of
// prepared_effects, with its deadline. They are empty if there is no failure or no such key.
inline std::string make_failure_effects(std::string_view prepared_effects,
                                        std::string_view failure) {
  const Effect outcome = failure.empty() ? Effect() : find_outcome_effect(prepared_effects);
  if (outcome.value.empty()) {
    return {};
  }
  std::uint64_t fingerprint = 0;
  Decoder{outcome.value.substr(1)}(fingerprint);
  const std::string value = bytes_value_tag + encode_to_string(fingerprint).append(failure);
  std::string effects = encode_to_string(Effect{outcome.key, outcome.cell_name, value});
  visit_effects(prepared_effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (effect.key == outcome.key && effect.cell_name == deadline_cell_name) {
      effects += encode_to_string(Effect{{}, effect.cell_name, effect.value});
    }
  });
  return effects;
}

}  // namespace tandemkv
