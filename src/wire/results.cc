#include "wire/results.h"

#include "common/check.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

bool add_item(const ResultItem& item, OperationResult& result) {
  switch (item.kind) {
    case ResultItemKind::Value:
      result.value = item.value;
      return true;
    case ResultItemKind::Element:
      result.elements.emplace_back(item.value);
      return true;
    case ResultItemKind::BytesField:
    case ResultItemKind::ListField:
      result.fields.push_back({std::string(item.name), item.kind == ResultItemKind::ListField,
                               std::string(item.value)});
      return true;
    case ResultItemKind::FieldElement:
      if (result.fields.empty()) {
        return false;
      }
      result.fields.back().elements.emplace_back(item.value);
      return true;
    case ResultItemKind::Skipped:
      result.is_skipped = true;
      return true;
    case ResultItemKind::Member:
      result.items.push_back({std::string(item.value)});
      return true;
    case ResultItemKind::ScoredMember:
    case ResultItemKind::NumberedElement:
      if (item.name.size() != sortable_number_bytes) {
        return false;
      }
      result.items.push_back(
          item.kind == ResultItemKind::ScoredMember
              ? CollectionItem{std::string(item.value), decode_score(item.name)}
              : CollectionItem{std::string(item.value), 0, decode_sequence_number(item.name)});
      return true;
    case ResultItemKind::SetField:
    case ResultItemKind::SortedSetField:
      result.fields.push_back(
          {.name = std::string(item.name),
           .value = std::string(item.value),
           .type = item.kind == ResultItemKind::SetField ? FieldType::Set : FieldType::SortedSet});
      return true;
    case ResultItemKind::Failure:
    case ResultItemKind::Omitted:
      break;
  }
  return false;
}

}  // namespace

std::optional<std::int64_t> OperationResult::get_integer() const {
  return value ? parse_integer(*value) : std::nullopt;
}

bool decode_result(ErrorCode outcome, std::string_view result,
                   std::span<const std::uint32_t> operation_indexes, Reply& reply) {
  if (outcome != ErrorCode::Ok) {
    reply.status = {outcome, std::string(get_error_name(outcome))};
  }
  const std::size_t operation_count =
      operation_indexes.empty() ? reply.results.size() : operation_indexes.size();
  for (Decoder decoder(result); !decoder.is_at_end();) {
    ResultItem item;
    decoder(item);
    if (!decoder.is_ok() || item.operation_index >= operation_count) {
      return false;
    }
    const std::size_t index =
        operation_indexes.empty() ? item.operation_index : operation_indexes[item.operation_index];
    if (index >= reply.results.size()) {
      return false;
    }
    if (item.kind == ResultItemKind::Failure) {
      reply.failed_operation_index = index;
      reply.status.message = fmt::format(
          "operation {}: {}", index, item.value.empty() ? "the condition is false" : item.value);
    } else if (item.kind == ResultItemKind::Omitted) {
      reply.status = {ErrorCode::Conflict, "a reply of the read-only transaction was lost"};
    } else if (!add_item(item, reply.results[index])) {
      return false;
    }
  }
  return true;
}

std::string encode_results(std::span<const OperationResult> results) {
  using enum ResultItemKind;
  ByteBuffer output;
  for (std::uint32_t index = 0; index < results.size(); ++index) {
    const auto encode_item = [&](ResultItemKind kind, std::string_view name,
                                 std::string_view value) {
      encode_fields(output, ResultItem{kind, index, name, value});
    };
    const OperationResult& result = results[index];
    if (result.is_skipped) {
      encode_item(Skipped, {}, {});
    }
    if (result.value) {
      encode_item(Value, {}, *result.value);
    }
    for (const std::string& element : result.elements) {
      encode_item(Element, {}, element);
    }
    for (const Field& field : result.fields) {
      const ResultItemKind set_kind = field.type == FieldType::Set ? SetField : SortedSetField;
      const ResultItemKind kind = field.type == FieldType::Bytes ? BytesField : set_kind;
      encode_item(field.is_list ? ListField : kind, field.name, field.value);
      for (const std::string& element : field.elements) {
        encode_item(FieldElement, {}, element);
      }
    }
    for (const CollectionItem& item : result.items) {
      if (item.sequence_number != 0) {
        encode_item(NumberedElement, encode_sequence_number(item.sequence_number), item.value);
      } else {
        encode_item(ScoredMember, encode_score(item.score), item.value);
      }
    }
  }
  return std::string(output.get_view());
}

std::size_t count_result_bytes(const OperationResult& result) {
  std::size_t byte_count = result.value ? result.value->size() : 0;
  const auto add_elements = [&](const std::vector<std::string>& elements) {
    for (const std::string& element : elements) {
      byte_count += sizeof(std::string) + element.size();
    }
  };
  add_elements(result.elements);
  for (const Field& field : result.fields) {
    byte_count += sizeof(Field) + field.name.size() + field.value.size();
    add_elements(field.elements);
  }
  for (const CollectionItem& item : result.items) {
    byte_count += sizeof(CollectionItem) + item.value.size();
  }
  return byte_count;
}

}  // namespace tandemkv
