#pragma once

#include <string_view>

#include "store/cell_cache.h"
#include "wire/codec.h"

namespace tandemkv {

// U4: this tag and a field, in place of a cell name, delete the SlotRange in the effect's value.
inline constexpr char slot_range_tag = 'r';
// T11: this tag and a field add the decimal amount in the effect's value. See data/additions.h.
inline constexpr char addition_tag = 'a';

// The new value of one cell. An empty key repeats the previous key; an empty value deletes.
struct Effect {
  std::string_view key;
  std::string_view cell_name;
  std::string_view value;

  [[nodiscard]] bool is_slot_range() const { return cell_name.starts_with(slot_range_tag); }
  [[nodiscard]] bool is_addition() const { return cell_name.starts_with(addition_tag); }
  [[nodiscard]] std::string_view get_field() const { return cell_name.substr(1); }  // Of those two.
  static void visit_fields(auto& self, auto& visit) { visit(self.key, self.cell_name, self.value); }
};

// Calls visit_effect(effect, is_new_record) for each effect, with its key filled in.
void visit_effects(std::string_view effects, const auto& visit_effect) {
  std::string_view key;
  for (Decoder decoder(effects); !decoder.is_at_end();) {
    Effect effect;
    decoder(effect);
    const bool is_new_record = !effect.key.empty();
    key = effect.key = is_new_record ? effect.key : key;
    CHECK_INVARIANT(decoder.is_ok() && !key.empty(), "{} bytes of effects", effects.size());
    visit_effect(effect, is_new_record);
  }
}

inline void apply_effect(const Effect& effect, Record& record, CellCache& cache) {
  if (effect.is_slot_range()) [[unlikely]] {
    cache.delete_slots(record, effect.cell_name.substr(1), decode_trusted<SlotRange>(effect.value));
  } else {
    cache.write_cell(record, effect.cell_name, effect.value);
  }
}

inline void apply_effects(std::string_view effects, CellCache& cache) {
  Record* record = nullptr;
  visit_effects(effects, [&](const Effect& effect, bool is_new_record) {
    record = is_new_record ? &cache.get_record(effect.key) : record;
    apply_effect(effect, *record, cache);
  });
}

}  // namespace tandemkv
