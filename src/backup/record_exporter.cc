#include "backup/record_exporter.h"

#include <algorithm>

#include "data/cells.h"
#include "data/effects.h"
#include "store/store_keys.h"

namespace tandemkv {

void RecordExporter::add_effects(std::string_view effects) {
  visit_effects(effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (!effect.is_slot_range()) {
      overrides_[std::string(effect.key)][std::string(effect.cell_name)] = effect.value;
    }
  });
}

void RecordExporter::add_pairs(std::string_view pairs) {
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    const std::size_t prefix_size = get_record_prefix_size(pair.key);
    CHECK_INVARIANT(prefix_size > 0, "store key {} is not a cell", quote_bytes(pair.key));
    if (std::string key = get_record_key(pair.key); key != key_) {
      export_record();
      key_ = std::move(key);
    }
    cells_.emplace_hint(cells_.end(), pair.key.substr(prefix_size), pair.value);
  }
}

void RecordExporter::finish_shard() {
  export_record();
  while (!overrides_.empty()) {
    key_ = overrides_.begin()->first;
    export_record();
  }
}

void RecordExporter::apply_overrides() {
  if (auto record = overrides_.extract(key_)) {
    record.mapped().merge(cells_);
    cells_ = std::move(record.mapped());
    std::erase_if(cells_, [](const auto& cell) { return cell.second.empty(); });
  }
}

void RecordExporter::export_record() {
  apply_overrides();
  // X4: a request has deleted the record and written it anew.
  if (const auto replacement = cells_.find(replacement_cell_name); replacement != cells_.end()) {
    add_effects(replacement->second);
    cells_.clear();
    apply_overrides();
  }
  if (is_internal_record(key_)) {
    cells_.clear();
  }
  const auto first_field = cells_.lower_bound(std::string_view(&field_cell_tag, 1));
  const auto deadline_cell = cells_.find(deadline_cell_name);
  const std::optional<std::int64_t> deadline =
      deadline_cell != cells_.end() ? parse_deadline(deadline_cell->second) : std::nullopt;
  if (first_field != cells_.end() && deadline != removal_deadline) {
    handle_operation_({OperationKind::DeleteRecord, key_});
    std::for_each(first_field, cells_.end(), [&](const auto& cell) {
      const std::string_view field = std::string_view(cell.first).substr(1);
      const std::string_view value = std::string_view(cell.second).substr(1);
      if (cell.second.front() == list_value_tag) {
        export_list(field, value);
      } else {
        handle_operation_({OperationKind::Set, key_, field, value});
      }
    });
    if (deadline) {
      handle_operation_({.kind = OperationKind::ExpireAt, .key = key_, .integer = *deadline});
    }
  }
  cells_.clear();
}

void RecordExporter::export_list(std::string_view field, std::string_view encoded_header) {
  const auto header = decode_trusted<ListHeader>(encoded_header);
  std::string name;
  for (std::uint32_t index = 0; index < header.length; ++index) {
    make_element_cell_name(name, field, header.get_slot(index));
    handle_operation_({OperationKind::Append, key_, field,
                       std::string_view(cells_.at(name)).substr(1), header.capacity});
  }
}

}  // namespace tandemkv
