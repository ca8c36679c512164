#include "backup/record_exporter.h"

#include "data/additions.h"
#include "data/cells.h"
#include "data/effects.h"
#include "store/store_keys.h"

namespace tandemkv {

void RecordExporter::add_effects(std::string_view effects, std::string_view key_prefix) {
  visit_effects(effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (effect.is_slot_range() || !effect.key.starts_with(key_prefix)) {
      return;
    }
    Overrides& overrides = overrides_[std::string(effect.key)];
    if (effect.is_addition()) {
      overrides[field_cell_tag + std::string(effect.get_field())].amounts.emplace_back(
          effect.value);
    } else {
      overrides[std::string(effect.cell_name)].value = effect.value;
    }
  });
}

Status RecordExporter::add_pairs(std::string_view pairs) {
  for (Decoder decoder(pairs); !decoder.is_at_end() && status_.is_ok();) {
    StorePair pair;
    decoder(pair);
    const std::size_t prefix_size = get_record_prefix_size(pair.key);
    CHECK_INVARIANT(prefix_size > 0, "store key {} is not a cell", quote_bytes(pair.key));
    if (const auto prefix = pair.key.substr(0, prefix_size).substr(generation_prefix_bytes);
        prefix != store_prefix_) {
      store_prefix_ = prefix;
      start_record(get_record_key(pair.key));
    }
    if (const std::string_view name = pair.key.substr(prefix_size);
        !apply_overrides(name, pair.value)) {
      add_cell(name, pair.value);
    }
  }
  return status_;
}

Status RecordExporter::finish_shard() {
  start_record("");
  return status_;
}

void RecordExporter::start_record(std::string key) {
  finish_record();
  while (!overrides_.empty() && (key.empty() || overrides_.begin()->first < key)) {
    load_overrides(overrides_.begin()->first);
    finish_record();
  }
  load_overrides(std::move(key));
}

void RecordExporter::load_overrides(std::string key) {
  record_ = {std::move(key)};
  if (auto item = overrides_.extract(record_.key)) {
    record_.overrides = std::move(item.mapped());
  }
}

void RecordExporter::finish_record() {
  apply_overrides(cell_name_end);
  if (!record_.replacement.empty()) {
    add_effects(record_.replacement, "");
    load_overrides(record_.key);
    apply_overrides(cell_name_end);
  }
  while (!record_.collections.empty()) {
    finish_first_collection();
  }
  if (record_.deadline && record_.has_field) {  // X10.
    emit_operation(
        {.kind = OperationKind::ExpireAt, .key = record_.key, .integer = *record_.deadline});
  }
}

bool RecordExporter::apply_overrides(std::string_view name, std::string_view stored_value) {
  bool is_overridden = false;
  while (!record_.overrides.empty() && record_.overrides.begin()->first <= name) {
    const auto cell = record_.overrides.extract(record_.overrides.begin());
    is_overridden = cell.key() == name;
    const Override& change = cell.mapped();
    std::string value(change.amounts.empty() ? change.value : is_overridden ? stored_value : "");
    for (const std::string& amount : change.amounts) {
      value = apply_addition(value, amount);
    }
    add_cell(cell.key(), value);
  }
  return is_overridden;
}

void RecordExporter::add_cell(std::string_view name, std::string_view value) {
  if (value.empty() || is_internal_record(record_.key)) {
    return;
  }
  if (name == deadline_cell_name) {
    record_.deadline = parse_deadline(value);
  } else if (name == replacement_cell_name) {
    record_.replacement = value;
  } else if (record_.deadline == removal_deadline || !record_.replacement.empty() ||
             name.starts_with(node_cell_tag)) {
    return;
  } else if (name.starts_with(item_cell_tag)) {
    add_item(name, value);
  } else if (!name.starts_with(field_cell_tag)) {
    record_.elements.emplace_hint(record_.elements.end(), name, value);
  } else {
    if (!std::exchange(record_.has_field, true)) {
      emit_operation({OperationKind::DeleteRecord, record_.key});
    }
    if (is_list(value)) {
      export_list(name.substr(1), value);
    } else if (is_collection(value)) {
      std::string prefix;
      make_item_cell_name(prefix, {name.substr(1)});
      record_.collections[prefix] = {std::string(name.substr(1)), get_field_type(value),
                                     decode_collection_header(value)};
    } else {
      emit_operation({OperationKind::Set, record_.key, name.substr(1), value.substr(1)});
    }
  }
}

void RecordExporter::export_list(std::string_view field, std::string_view header_cell) {
  const ListHeader header = decode_list_header(header_cell);
  std::string name;
  for (std::uint32_t index = 0; index < header.length; ++index) {
    make_element_cell_name(name, field, header.get_slot(index));
    emit_operation({OperationKind::Append, record_.key, field,
                    std::string_view(record_.elements.at(name)).substr(1), header.capacity});
  }
}

void RecordExporter::add_item(std::string_view name, std::string_view value) {
  auto& collections = record_.collections;
  while (!collections.empty() && !name.starts_with(collections.begin()->first)) {
    if (name < collections.begin()->first) {
      return;
    }
    finish_first_collection();
  }
  if (collections.empty()) {
    return;
  }
  Collection& collection = collections.begin()->second;
  const std::string_view id = name.substr(collections.begin()->first.size());
  if (collection.type == FieldType::List) {
    push_ring_elements(collection, decode_sequence_number(id));
    push_element(collection, decode_sequence_number(id), value);
    return;
  }
  // The score of a sorted set precedes the member.
  ++collection.item_count;
  emit_operation(
      {collection.type == FieldType::Set ? OperationKind::AddMember : OperationKind::SetScore,
       record_.key, collection.field, std::string(value.substr(1)).append(id)});
}

void RecordExporter::push_element(Collection& list, std::int64_t number,
                                  std::string_view cell_value) {
  if (std::exchange(list.next_number, number + 1) != number) {
    emit_operation({OperationKind::SetNextSequenceNumber, record_.key, list.field, {}, number});
  }
  ++list.item_count;
  emit_operation({OperationKind::PushBack, record_.key, list.field, cell_value.substr(1)});
}

void RecordExporter::push_ring_elements(Collection& list, std::int64_t end_number) {
  const ListHeader& ring = list.header.ring;
  std::string name;
  for (std::uint32_t& number = list.next_ring_number; number <= ring.length && number < end_number;
       ++number) {
    make_element_cell_name(name, list.field, ring.get_slot(number - 1));
    if (const auto cell = record_.elements.find(name); cell != record_.elements.end()) {
      push_element(list, number, cell->second);
    }
  }
}

void RecordExporter::finish_first_collection() {
  Collection collection =
      std::move(record_.collections.extract(record_.collections.begin()).mapped());
  const CollectionHeader& header = collection.header;
  if (collection.type == FieldType::List) {
    push_ring_elements(collection, INT64_MAX);
    if (collection.item_count == 0 || collection.next_number != header.next_sequence_number) {
      emit_operation({OperationKind::SetNextSequenceNumber,
                      record_.key,
                      collection.field,
                      {},
                      header.next_sequence_number});
    }
  }
  if (collection.item_count != header.item_count && status_.is_ok()) {
    status_ = make_error(ErrorCode::IoError, "field {} of key {} has {} items, but item_count={}",
                         quote_bytes(collection.field), quote_bytes(record_.key),
                         collection.item_count, header.item_count);
  }
}

void RecordExporter::emit_operation(const Operation& operation) {
  if (status_.is_ok()) {
    status_ = handle_operation_(operation);
  }
}

}  // namespace tandemkv
