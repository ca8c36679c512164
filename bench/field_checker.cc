#include "bench/field_checker.h"

#include <fmt/format.h>

#include "common/keys.h"

namespace tandemkv::bench {

FieldChecker::Content FieldChecker::check_field(const RecordReference& record,
                                                const FieldSpec& field,
                                                const std::optional<std::string>& value,
                                                const std::vector<std::string>& elements) {
  for (const std::string& element : elements) {
    check_value(record, field.name, element);
  }
  if (!value) {
    const bool was_loaded = field.initial_size || field.initial_integer != 0;
    if (was_loaded && !workload_.record_sets[record.set_index].can_expire) {
      report_violation(record, field.name, "was loaded, but is absent");
    }
    return {};
  }
  if (field.role == FieldRole::Value || field.role == FieldRole::Owner ||
      field.role == FieldRole::Bidder) {
    const ValueTag tag = check_value(record, field.name, *value);
    if (field.owned_index && tag.writer != record.record_index) {
      report_violation(record, field.name, fmt::format("holds a value of session {}", tag.writer));
    }
    return {.tag = tag};
  }
  const std::optional<std::int64_t> integer = parse_integer(*value);
  if (!integer || (field.role != FieldRole::Counter && *integer < 0)) {
    report_violation(record, field.name, "holds the invalid number " + quote_bytes(*value));
  }
  return {.integer = integer.value_or(0)};
}

ValueTag FieldChecker::check_value(const RecordReference& record, std::string_view field,
                                   std::string_view value) {
  const std::optional<ValueTag> tag = decode_value(hash_cell(record.key_hash, field), value);
  if (!tag) {
    report_violation(record, field, "holds the damaged or foreign value " + quote_bytes(value));
  }
  return tag.value_or(ValueTag{.writer = static_cast<std::uint32_t>(record.record_index)});
}

void FieldChecker::report_violation(const RecordReference& record, std::string_view field,
                                    std::string_view problem) {
  std::string key;
  key_space_.make_key(record.set_index, record.record_index, key);
  violations_.add_violation(
      fmt::format("field {} of {} {}", quote_bytes(field), quote_bytes(key), problem));
}

}  // namespace tandemkv::bench
