#include "data/changes.h"

#include <absl/container/inlined_vector.h>

#include <bit>
#include <optional>
#include <utility>

#include "data/collection_cells.h"
#include "wire/key_deadline.h"

namespace tandemkv {
namespace {

// The inverse of ListHeader::get_slot.
std::uint32_t get_element_index(const ListHeader& ring, std::uint32_t slot) {
  if (slot >= overflow_slot_base) {
    return ring.old_ring_length + (slot - ring.overflow_offset) % ListHeader::overflow_ring_size;
  }
  const std::uint32_t ring_size = ring.uses_overflow_ring() ? ring.old_ring_size : ring.capacity;
  return (slot + ring_size - ring.first_slot) % ring_size;
}

// Returns nothing unless effect is on an item of the collection `field`.
std::optional<ChangeView> describe_item(const Effect& effect, std::string_view field,
                                        std::string_view field_value) {
  using enum ChangeKind;
  const bool is_removed = effect.value.empty();
  const std::string_view value = effect.value.substr(is_removed ? 0 : 1);
  ChangeView element{is_removed ? RemoveElement : SetElement, field, value};
  if (const std::optional<ElementName> name = parse_element_cell_name(effect.cell_name)) {
    const ListHeader ring = decode_collection_header(field_value).ring;
    if (name->field != field || ring.length == 0) {
      return std::nullopt;
    }
    element.integer = get_element_index(ring, name->slot) + 1;
    return element;
  }
  const std::optional<ItemName> name = parse_item_cell_name(effect.cell_name);
  if (!name || name->field != field) {
    return std::nullopt;
  }
  if (field_value.starts_with(numbered_list_value_tag)) {
    if (name->id.size() != sortable_number_bytes) {
      return std::nullopt;
    }
    element.integer = decode_sequence_number(name->id);
    return element;
  }
  if (value.empty()) {
    return ChangeView{is_removed ? RemoveMember : AddMember, field, name->id};
  }
  return ChangeView{SetScore, field, name->id, std::bit_cast<std::int64_t>(decode_score(value))};
}

class EffectDescriber {
 public:
  explicit EffectDescriber(std::vector<ChangeView>& changes) : changes_(changes) {}

  void add_effect(const Effect& effect) {
    // The cells that the request itself wrote before a deletion are deleted after its marker.
    if (is_record_deleted() && item_effects_.empty() && effect.value.empty() &&
        effect.cell_name != replacement_cell_name && !awaits_deletion_deadline_) {
      return;
    }
    if (effect.cell_name.starts_with(field_cell_tag)) {
      add_field(effect.cell_name.substr(1), effect.value);
      item_effects_.clear();
    } else if (effect.cell_name == deadline_cell_name) {
      // X8: the assignment of an idempotency key's deadline is a change of its own.
      if (const std::optional<std::int64_t> deadline_ms = parse_deadline(effect.value);
          !find_unassigned_time_to_live(effect.key, deadline_ms)) {
        add_deadline(deadline_ms.value_or(0));
      }
    } else if (effect.cell_name == replacement_cell_name) {  // See delete_record.
      changes_ = {{ChangeKind::DeleteRecord}};
      awaits_deletion_deadline_ = true;
      item_effects_.clear();
    } else if (!effect.is_slot_range()) {
      item_effects_.push_back(effect);
    }
  }

  void finish_record() {
    // The steps that remove the record cannot tell this deadline from that of a deletion.
    if (has_removal_deadline_) {
      changes_.push_back({ChangeKind::ExpireRecord});
    }
  }

 private:
  [[nodiscard]] bool is_record_deleted() const {
    return !changes_.empty() && changes_.back().kind == ChangeKind::DeleteRecord;
  }

  void add_field(std::string_view field, std::string_view value) {
    if (is_list(value)) {
      const std::string_view element = item_effects_.empty() ? "" : item_effects_.back().value;
      changes_.push_back({element.empty() ? ChangeKind::TrimList : ChangeKind::Append, field,
                          element.substr(element.empty() ? 0 : 1),
                          decode_list_header(value).length});
    } else if (is_collection(value)) {
      const std::size_t previous_change_count = changes_.size();
      for (const Effect& effect : item_effects_) {
        if (const std::optional<ChangeView> change = describe_item(effect, field, value)) {
          changes_.push_back(*change);
        }
      }
      // A list was created empty, or only its sequence numbers have changed.
      if (changes_.size() == previous_change_count && value.starts_with(numbered_list_value_tag)) {
        changes_.push_back({ChangeKind::TrimList,
                            field,
                            {},
                            static_cast<std::int64_t>(decode_collection_header(value).item_count)});
      }
    } else if (!value.empty()) {
      changes_.push_back({ChangeKind::Set, field, value.substr(1)});
    } else {
      changes_.push_back({ChangeKind::DeleteField, field});
    }
  }

  void add_deadline(std::int64_t deadline_ms) {
    const bool is_deletion = std::exchange(awaits_deletion_deadline_, false);
    has_removal_deadline_ = !is_deletion && deadline_ms == removal_deadline;
    if (!is_deletion) {
      changes_.push_back({.kind = ChangeKind::SetExpiry, .integer = deadline_ms});
    }
  }

  std::vector<ChangeView>& changes_;
  absl::InlinedVector<Effect, 4> item_effects_;  // The header of their field follows them.
  bool awaits_deletion_deadline_ = false;
  bool has_removal_deadline_ = false;
};

}  // namespace

void describe_effects(std::span<const Effect> effects, std::vector<ChangeView>& changes) {
  EffectDescriber describer(changes);
  for (const Effect& effect : effects) {
    if (effect.cell_name == replacement_cell_name && !effect.value.empty()) {  // X4.
      visit_effects(effect.value, [&](const Effect& stored_effect, bool /*is_new_record*/) {
        describer.add_effect(stored_effect);
      });
    } else {
      describer.add_effect(effect);
    }
  }
  describer.finish_record();
}

}  // namespace tandemkv
