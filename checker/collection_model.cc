#include "checker/collection_model.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "wire/collection_arguments.h"

namespace tandemkv::checker {
namespace {

using enum OperationKind;
using ModelField = CollectionModel::ModelField;
using Items = std::vector<CollectionItem>;

bool is_one_of(auto value, auto... candidates) { return ((value == candidates) || ...); }

std::string make_cursor(FieldType type, const CollectionItem& item) {
  if (type == FieldType::List) {
    return "c" + encode_sequence_number(item.sequence_number);
  }
  return "c" + (type == FieldType::SortedSet ? encode_score(item.score) : "") + item.value;
}

std::partial_ordering compare_bound(const Items& items, std::int64_t index, const Range& range,
                                    const Range::Bound& bound) {
  const CollectionItem& item = items[index];
  const std::int64_t size = std::ssize(items);
  if (range.unit == Range::Unit::Index) {
    return (range.direction == Direction::Ascending ? index : size - 1 - index) <=>
           (bound.integer < 0 ? bound.integer + size : bound.integer);
  }
  if (range.unit == Range::Unit::Name) {
    return std::tie(item.score, item.value) <=> std::tie(items.front().score, bound.name);
  }
  if (range.unit == Range::Unit::Score) {
    return item.score <=> bound.score;
  }
  return item.sequence_number <=> bound.integer;
}

// Returns indexes in the direction of range, and sets next_cursor if its limit excludes any.
std::vector<std::int64_t> select_indexes(const ModelField& field, const Range& range,
                                         std::optional<std::string>& next_cursor) {
  const bool is_ascending = range.direction == Direction::Ascending;
  std::vector<std::int64_t> indexes;
  for (std::int64_t index = 0; index < std::ssize(field.items); ++index) {
    const auto is_within = [&](const std::optional<Range::Bound>& bound,
                               std::partial_ordering side) {
      const std::partial_ordering order =
          bound ? compare_bound(field.items, index, range, *bound) : side;
      return order == side || (std::is_eq(order) && !bound->is_exclusive);
    };
    const auto follows_cursor = [&] {
      const std::string cursor = make_cursor(field.type, field.items[index]);
      return is_ascending ? cursor > range.cursor : cursor < range.cursor;
    };
    if (is_within(range.minimum, std::partial_ordering::greater) &&
        is_within(range.maximum, std::partial_ordering::less) &&
        (range.cursor.empty() || follows_cursor())) {
      indexes.push_back(index);
    }
  }
  if (!is_ascending) {
    std::ranges::reverse(indexes);
  }
  indexes.erase(indexes.begin(), indexes.begin() + std::min(range.offset, std::ssize(indexes)));
  if (std::ssize(indexes) > range.limit) {
    indexes.resize(range.limit);
    if (!indexes.empty()) {
      next_cursor = make_cursor(field.type, field.items[indexes.back()]);
    }
  }
  return indexes;
}

std::vector<std::string> list_elements(const Items& items, std::int64_t max_count = INT64_MAX) {
  std::vector<std::string> elements;
  for (auto item = items.end() - std::min(max_count, std::ssize(items)); item != items.end();
       ++item) {
    elements.push_back(item->value);
  }
  return elements;
}

void number_elements(ModelField& field) {
  if (field.type == FieldType::List && !std::exchange(field.is_numbered, true)) {
    for (CollectionItem& item : field.items) {
      item.sequence_number = field.next_sequence_number++;
    }
  }
}

void read_fields(const CollectionModel::Fields& fields, const Operation& operation,
                 OperationResult& result) {
  ModelField names{FieldType::Set};
  for (const auto& [name, field] : fields) {
    if (name.starts_with(operation.field)) {
      names.items.push_back({name});
    }
  }
  const Range range = operation.kind == GetPrefix ? Range() : decode_range(operation.value).value();
  for (const std::int64_t index : select_indexes(names, range, result.value)) {
    const auto& [name, field] = *fields.find(names.items[index].value);
    if (field.type == FieldType::List) {
      result.fields.push_back({name, true, "", list_elements(field.items)});
    } else {
      result.fields.push_back(
          {name,
           false,
           field.type == FieldType::Bytes ? field.bytes : std::to_string(field.items.size()),
           {},
           field.type});
    }
  }
}

// This and the next three return false for InvalidArgument.
bool run_range_operation(ModelField& field, const Operation& operation, OperationResult& result) {
  const Range range = decode_range(operation.value).value();
  if (operation.is_mutation()) {
    number_elements(field);
  }
  const bool is_list = field.type == FieldType::List;
  const bool lacks_numbers = is_list && !field.is_numbered;
  if (field.type != FieldType::Absent &&
      (field.type == FieldType::Bytes || (lacks_numbers && !range.cursor.empty()) ||
       (range.unit == Range::Unit::SequenceNumber && !field.is_numbered) ||
       (range.unit == Range::Unit::Score && field.type != FieldType::SortedSet) ||
       (range.unit == Range::Unit::Name && is_list))) {
    return false;
  }
  const std::vector<std::int64_t> indexes = select_indexes(field, range, result.value);
  std::vector<bool> is_removed(field.items.size(), operation.kind == KeepRange);
  for (const std::int64_t index : indexes) {
    is_removed[index].flip();
    if (is_one_of(operation.kind, GetRange, PopRange)) {
      result.items.push_back(field.items[index]);
    }
  }
  if (operation.kind == CountRange) {
    result.value = std::to_string(indexes.size());
  } else if (operation.is_mutation()) {
    result.value = std::to_string(std::erase_if(field.items, [&](const CollectionItem& item) {
      return is_removed[&item - field.items.data()];
    }));
    if (field.items.empty() && (!is_list || range.deletes_empty_list)) {
      field = {};
    }
  } else if (result.value && lacks_numbers) {
    result.value = "c";
  }
  return true;
}

bool write_score(ModelField& field, const Operation& operation, OperationResult& result) {
  const std::string member(operation.value.substr(sortable_number_bytes));
  const auto item = std::ranges::find(field.items, member, &CollectionItem::value);
  const bool exists = item != field.items.end();
  const auto has_flag = [&](unsigned flag) { return (operation.integer & flag) != 0; };
  const double score =
      decode_score(operation.value) + (exists && has_flag(ScoreFlags::increment) ? item->score : 0);
  result.value = "0";
  if (exists ? has_flag(ScoreFlags::if_absent) ||
                   (has_flag(ScoreFlags::if_greater) && score <= item->score) ||
                   (has_flag(ScoreFlags::if_less) && score >= item->score)
             : has_flag(ScoreFlags::if_present)) {
    return true;
  }
  if (std::isnan(score)) {
    return false;
  }
  result.value = "1";
  if (exists) {
    result.value = item->score == score ? "0" : "2";
    field.items.erase(item);
  }
  field.type = FieldType::SortedSet;
  field.items.insert(std::ranges::find_if(field.items,
                                          [&](const CollectionItem& other) {
                                            return std::tie(other.score, other.value) >
                                                   std::tie(score, member);
                                          }),
                     {member, score});
  result.items = {{"", score}};
  return true;
}

bool run_member_operation(ModelField& field, const Operation& operation, OperationResult& result) {
  if (is_one_of(field.type, FieldType::Bytes, FieldType::List) ||
      (operation.kind == AddMember && field.type == FieldType::SortedSet)) {
    return false;
  }
  if (operation.kind == SetScore) {
    return field.type != FieldType::Set && write_score(field, operation, result);
  }
  Items& items = field.items;
  const auto item = std::ranges::find(items, operation.value, &CollectionItem::value);
  const bool exists = item != items.end();
  if (operation.kind == AddMember) {
    result.value = exists ? "0" : "1";
    field.type = FieldType::Set;
    items.insert(std::ranges::lower_bound(items, operation.value, {}, &CollectionItem::value),
                 exists ? 0 : 1, {std::string(operation.value)});
  } else if (operation.kind == RemoveMember) {
    result.value = exists ? "1" : "0";
    items.erase(item, item + (exists ? 1 : 0));
    field.type = items.empty() ? FieldType::Absent : field.type;
  } else if (operation.is_condition()) {
    result.is_skipped = exists != (operation.kind == RequireMember);
  } else if (exists) {
    result.items = {*item};
    if (operation.kind == GetRank) {
      result.value =
          std::to_string(operation.integer == 0 ? item - items.begin() : items.end() - item - 1);
    }
  }
  return true;
}

void push_element(ModelField& field, const Operation& operation, OperationResult& result) {
  Items& items = field.items;
  const bool is_front = operation.kind == PushFront;
  while (operation.integer > 0 && std::ssize(items) >= operation.integer) {
    items.erase(is_front ? items.end() - 1 : items.begin());
  }
  std::int64_t number = 0;
  if (field.is_numbered) {
    number = is_front && !items.empty() ? items.front().sequence_number - 1
                                        : field.next_sequence_number++;
  }
  items.insert(is_front ? items.begin() : items.end(), {std::string(operation.value), 0, number});
  result.value = std::to_string(items.size());
  result.items.assign(operation.kind == Append ? 0 : 1, {"", 0, number});
}

bool run_list_operation(ModelField& field, const Operation& operation, OperationResult& result) {
  if (!is_one_of(field.type, FieldType::Absent, FieldType::List)) {
    return false;
  }
  if (is_one_of(operation.kind, Append, PushFront, PushBack, SetNextSequenceNumber)) {
    field.type = FieldType::List;
  }
  if (!is_one_of(operation.kind, Append, TrimList, GetListTail)) {
    number_elements(field);
  }
  Items& items = field.items;
  const std::int64_t integer = operation.integer;
  if (operation.kind == GetListTail) {
    result.elements = list_elements(items, integer);
  } else if (operation.kind == TrimList) {
    items.erase(items.begin(), items.end() - std::min(integer, std::ssize(items)));
  } else if (operation.kind == SetNextSequenceNumber) {
    field.next_sequence_number = integer;
    return items.empty() || items.back().sequence_number < integer;
  } else if (operation.kind == SetElement) {
    const std::size_t index = integer + (integer < 0 ? std::ssize(items) : 0);
    result.value = index < items.size() ? "1" : "0";
    if (index < items.size()) {
      items[index].value = operation.value;
    }
  } else if (operation.kind == RemoveElements) {
    const std::int64_t match_count =
        std::ranges::count(items, operation.value, &CollectionItem::value);
    std::int64_t match_number = 0;
    result.value = std::to_string(std::erase_if(items, [&](const CollectionItem& item) {
      return item.value == operation.value &&
             (integer == 0 ||
              (integer > 0 ? ++match_number <= integer : ++match_number > match_count + integer));
    }));
  } else {
    push_element(field, operation, result);
  }
  return true;
}

// A false condition sets result.is_skipped.
bool run_field_operation(ModelField& field, const Operation& operation, OperationResult& result) {
  const OperationKind kind = operation.kind;
  if (is_one_of(kind, GetRange, CountRange, RemoveRange, PopRange, KeepRange)) {
    return run_range_operation(field, operation, result);
  }
  if (is_one_of(kind, RequireMember, RequireNoMember, AddMember, SetScore, RemoveMember, GetMember,
                GetRank)) {
    return run_member_operation(field, operation, result);
  }
  if (is_one_of(kind, Set, DeleteField)) {
    field = {kind == Set ? FieldType::Bytes : FieldType::Absent, std::string(operation.value)};
  } else if (kind == RequireType) {
    result.is_skipped = !is_one_of(static_cast<int>(field.type), 0, operation.integer);
  } else if (kind == GetType) {
    result.value = std::to_string(static_cast<int>(field.type));
  } else if (kind == GetSize) {
    if (field.type != FieldType::Absent) {
      result.value = std::to_string(field.bytes.size() + field.items.size());
    }
  } else if (kind != Get) {
    return run_list_operation(field, operation, result);
  } else if (field.type == FieldType::Bytes) {
    result.value = field.bytes;
  } else if (field.type == FieldType::List) {
    result.elements = list_elements(field.items);
  } else {
    result.items = field.items;
  }
  return true;
}

}  // namespace

Reply CollectionModel::run_request(const Request& request) {
  Fields fields = fields_;
  Reply reply;
  for (const Operation& operation : request.get_operations()) {
    OperationResult& result = reply.results.emplace_back();
    if (operation.kind == DeleteRecord) {
      fields.clear();
    } else if (is_one_of(operation.kind, GetPrefix, GetFieldRange)) {
      read_fields(fields, operation, result);
    } else if (!run_field_operation(fields[std::string(operation.field)], operation, result)) {
      return {{ErrorCode::InvalidArgument}};
    }
    if (result.is_skipped) {
      return {{ErrorCode::ConditionFailed}};
    }
    std::erase_if(fields, [](const auto& field) { return field.second.type == FieldType::Absent; });
  }
  fields_ = std::move(fields);
  return reply;
}

}  // namespace tandemkv::checker
