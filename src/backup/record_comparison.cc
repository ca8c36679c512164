#include "backup/record_comparison.h"

#include <algorithm>
#include <map>
#include <utility>

#include "backup/record_loader.h"
#include "backup/tool_requests.h"
#include "common/check.h"
#include "wire/codec.h"
#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

// What a description shows of a field or a deadline, and enough to compare all of it.
struct ItemSummary {
  std::string text = "absent";
  std::uint64_t hash = 0;
  FieldType type = FieldType::Absent;               // Of a collection.
  std::multimap<std::uint64_t, std::string> items;  // The text of each, by its hash.
  std::int64_t next_number = 1;                     // Of a list.
  std::vector<std::int64_t> sequence_numbers;       // Of a list.

  void set_bytes(std::string_view bytes) { *this = {quote_bytes(bytes, 40), hash_bytes(bytes)}; }
  // The order of the calls counts only in a list, whose element gets next_number.
  void add_item(FieldType collection_type, std::string_view value, double score = 0) {
    type = collection_type;
    const std::string suffix = type == FieldType::SortedSet ? fmt::format(" {}", score) : "";
    items.emplace(hash_bytes(encode_to_string(value, suffix)), quote_bytes(value, 40) + suffix);
    if (type == FieldType::List) {
      hash += hash_bytes(encode_to_string(items.size(), value));
      sequence_numbers.push_back(next_number++);
    }
  }
  [[nodiscard]] std::string format_text() const {
    const std::string_view set_name = type == FieldType::Set ? "set" : "sorted set";
    if (type == FieldType::List && std::cmp_not_equal(next_number, items.size() + 1)) {
      return fmt::format("list of {} with next_sequence_number {}", items.size(), next_number);
    }
    return type == FieldType::Absent
               ? text
               : fmt::format("{} of {}", type == FieldType::List ? "list" : set_name, items.size());
  }
  bool operator==(const ItemSummary&) const = default;
};

struct ItemName {
  bool is_label = false;  // Otherwise text is the name of a field.
  std::string text;

  auto operator<=>(const ItemName&) const = default;
};
using RecordSummary = std::map<ItemName, ItemSummary>;

ItemName make_field_name(std::string_view field) { return {false, std::string(field)}; }

const ItemName deadline_name{true, "expires_at_ms"};
const RecordSummary oversized_summary{{{true, "the present record"}, {"too large to compare"}}};

// Prints the first few items that field has and other_field lacks.
void print_extra_items(const ItemSummary& field, const ItemSummary& other_field, char sign,
                       const std::function<void(std::string_view)>& print_line) {
  constexpr std::size_t max_line_count = 20;
  std::vector<std::pair<std::uint64_t, std::string>> items;
  std::ranges::set_difference(field.items, other_field.items, std::back_inserter(items));
  std::ranges::sort(items, {}, [](const auto& item) -> const std::string& { return item.second; });
  for (std::size_t index = 0; index < std::min(items.size(), max_line_count); ++index) {
    print_line(fmt::format("    {} {}", sign, items[index].second));
  }
  if (items.size() > max_line_count) {
    print_line(fmt::format("    {} {} more", sign, items.size() - max_line_count));
  }
}

// Prints the first element whose number differs, if the lists have the same elements.
void print_renumbering(const ItemSummary& old_list, const ItemSummary& list,
                       const std::function<void(std::string_view)>& print_line) {
  if (const auto [old_number, number] =
          std::ranges::mismatch(old_list.sequence_numbers, list.sequence_numbers);
      old_list.hash == list.hash && old_number != old_list.sequence_numbers.end() &&
      number != list.sequence_numbers.end()) {
    print_line(fmt::format("    sequence number at index {}: {} -> {}",
                           number - list.sequence_numbers.begin(), *old_number, *number));
  }
}

// Compares deadline_ms with the cluster time, from which the clock of this machine may differ.
Result<bool> has_deadline_passed(Session& session, std::string_view key, std::int64_t deadline_ms) {
  // ExpireAt needs a record. A field of the application could hold a collection, whose replacement
  // would exceed max_removed_item_count.
  Request preview;
  preview.permit_reserved_keys()
      .add_operation({OperationKind::Preview, key})
      .set_field(key, loader_field_prefix, "")
      .add_operation({.kind = OperationKind::ExpireAt, .key = key, .integer = deadline_ms});
  const Reply reply = execute_with_retries(session, preview.get_time_to_live(key));
  return reply.is_ok() ? Result(reply.results.back().get_integer() == 0) : reply.status;
}

RecordSummary summarize_operations(const std::vector<Operation>& operations) {
  RecordSummary summary;
  for (const Operation& operation : operations) {
    if (operation.kind == OperationKind::Set) {
      summary[make_field_name(operation.field)].set_bytes(operation.value);
    } else if (operation.kind == OperationKind::Append ||
               operation.kind == OperationKind::PushBack) {
      summary[make_field_name(operation.field)].add_item(FieldType::List, operation.value);
    } else if (operation.kind == OperationKind::SetNextSequenceNumber) {
      summary[make_field_name(operation.field)].type = FieldType::List;
      summary[make_field_name(operation.field)].next_number = operation.integer;
    } else if (operation.kind == OperationKind::AddMember) {
      summary[make_field_name(operation.field)].add_item(FieldType::Set, operation.value);
    } else if (operation.kind == OperationKind::SetScore) {
      summary[make_field_name(operation.field)].add_item(
          FieldType::SortedSet, operation.value.substr(sortable_number_bytes),
          decode_score(operation.value));
    } else if (operation.kind == OperationKind::DeleteField) {
      summary.erase(make_field_name(operation.field));
    } else if (operation.kind == OperationKind::ExpireAt) {
      summary[deadline_name].text = std::to_string(operation.integer);
    }
  }
  // X10. A backup of release 0.4.0 can have the deadline of a record without a field.
  if (summary.size() == 1) {
    summary.erase(deadline_name);
  }
  return summary;
}

Status read_members(Session& session, std::string_view key, const Field& field,
                    ItemSummary& summary) {
  constexpr std::int64_t page_size = 1000;
  for (Range range = Range::select_first(page_size);;) {
    const Reply reply = execute_with_retries(session, Request().get_range(key, field.name, range));
    if (!reply.is_ok()) {
      return reply.status;
    }
    for (const CollectionItem& item : reply.results[0].items) {
      if (field.type == FieldType::List) {
        summary.next_number = item.sequence_number;
      }
      summary.add_item(field.type, item.value, item.score);
    }
    if (range.set_cursor(reply.results[0].value.value_or("")).cursor.empty()) {
      return {};
    }
  }
}

// Only a push shows the next number, and numbers the elements of append_element. After Preview it
// has no effect.
Status read_list(Session& session, std::string_view key, const Field& field, ItemSummary& summary) {
  const Range first_element = Range::select_first(1);
  Request preview;
  preview.permit_reserved_keys()
      .add_operation({OperationKind::Preview, key})
      .get_range(key, field.name, first_element)
      .push_back(key, field.name, "")
      .get_range(key, field.name, first_element);
  const Reply reply = execute_with_retries(session, preview);
  if (!reply.is_ok() && reply.status.code != ErrorCode::InvalidArgument) {
    return reply.status;
  }
  summary.type = FieldType::List;
  const auto get_number = [&](std::size_t index) {
    return reply.results[index].items.at(0).sequence_number;
  };
  if (!reply.is_ok() &&
      reply.status.message.find("would get sequence_number") != std::string::npos) {
    Status status = read_members(session, key, field, summary);
    summary.next_number = max_assigned_sequence_number;
    return status;
  }
  if (!reply.is_ok() || (!reply.results[1].items.empty() && get_number(1) != get_number(3))) {
    for (const std::string& element : field.elements) {
      summary.add_item(FieldType::List, element);
    }
    return {};
  }
  Status status = read_members(session, key, field, summary);
  summary.next_number = get_number(2);
  return status;
}

Request make_record_read(std::string_view key) { return Request().get_record(key).get_expiry(key); }

Status add_fields(Session& session, std::string_view key, const std::vector<Field>& fields,
                  RecordSummary& summary) {
  for (const Field& field : fields) {
    ItemSummary& item = summary[make_field_name(field.name)];
    if (field.type == FieldType::Bytes) {
      item.set_bytes(field.value);
    } else if (Status status = field.type == FieldType::List
                                   ? read_list(session, key, field, item)
                                   : read_members(session, key, field, item);
               !status.is_ok()) {
      return status;
    }
  }
  return {};
}

// reply is that of make_record_read. A record that it cannot hold is read in pages.
Result<RecordSummary> read_summary(Session& session, std::string_view key, Reply reply) {
  constexpr std::int64_t max_page_size = 16384;
  constexpr std::int64_t page_size_divisor = 4;
  if (is_refusal(reply.status.code)) {
    reply = execute_with_retries(session, make_record_read(key));
  }
  RecordSummary summary;
  for (Range page = Range::select_names("").set_limit(max_page_size * page_size_divisor);;
       reply = execute_with_retries(session,
                                    Request().get_field_range(key, "", page).get_expiry(key))) {
    if (reply.status.code == ErrorCode::InvalidArgument) {
      if (page.limit == 1) {
        return oversized_summary;
      }
      page.limit /= page_size_divisor;
      continue;
    }
    if (Status status = reply.is_ok() ? add_fields(session, key, reply.results[0].fields, summary)
                                      : reply.status;
        !status.is_ok()) {
      return status;
    }
    if (page.set_cursor(reply.results[0].value.value_or("")).cursor.empty()) {
      break;
    }
  }
  if (const std::optional<std::string>& deadline = reply.results[1].value) {
    summary[deadline_name].text = *deadline;
  }
  return summary;
}

std::vector<std::string> describe_difference(std::string_view key, RecordSummary present,
                                             RecordSummary saved) {
  const std::string_view action = present.empty() ? "create" : "replace";
  std::vector lines{fmt::format("{} {}", saved.empty() ? "delete" : action, format_name(key))};
  const auto add_line = [&](std::string_view line) { lines.emplace_back(line); };
  for (const auto& [name, item] : present) {
    saved.try_emplace(name);
  }
  for (const auto& [name, item] : saved) {
    if (const ItemSummary& old_item = present[name]; old_item != item) {
      add_line(fmt::format("  {}: {} -> {}", name.is_label ? name.text : format_name(name.text),
                           old_item.format_text(), item.format_text()));
      print_extra_items(old_item, item, '-', add_line);
      print_extra_items(item, old_item, '+', add_line);
      print_renumbering(old_item, item, add_line);
    }
  }
  return lines;
}

FieldNames list_different_fields(const RecordSummary& present, const RecordSummary& saved) {
  FieldNames fields;
  for (const auto& [summary, other] : {std::pair(&present, &saved), std::pair(&saved, &present)}) {
    for (const auto& [name, item] : *summary) {
      if (const auto found = other->find(name);
          !name.is_label && (found == other->end() || found->second != item)) {
        fields.insert(name.text);
      }
    }
  }
  return fields;
}

// reply is that of make_record_read. The result has no lines if the records are equal.
Result<RecordDifference> compare_record(Session& session, std::string_view key,
                                        const Request& record, Reply reply) {
  Result<RecordSummary> present = read_summary(session, key, std::move(reply));
  if (!present.is_ok()) {
    return present.get_status();
  }
  const std::vector<Operation> operations = record.get_operations();
  RecordSummary saved = summarize_operations(operations);
  if (const auto deadline =
          std::ranges::find(operations, OperationKind::ExpireAt, &Operation::kind);
      deadline != operations.end() && *present != saved) {
    const Result<bool> has_expired = has_deadline_passed(session, key, deadline->integer);
    if (!has_expired.is_ok()) {
      return has_expired.get_status();
    }
    if (*has_expired) {
      saved.clear();
    }
  }
  RecordDifference difference{key, *present == oversized_summary};
  if (*present != saved) {
    if (!difference.is_oversized && !present->empty() && !saved.empty()) {
      difference.fields = list_different_fields(*present, saved);
      difference.may_expire = present->contains(deadline_name);
    }
    difference.lines = describe_difference(key, std::move(*present), std::move(saved));
  }
  return difference;
}

}  // namespace

Status compare_records(Client& client, const RecordWrites& records,
                       const std::function<void(const RecordDifference&)>& handle_difference) {
  // Other clients' writes may wait during a comparison, so its reads overlap.
  constexpr std::size_t max_read_count = 32;
  std::vector<Session> sessions;
  while (sessions.size() < std::min(max_read_count, records.size())) {
    sessions.push_back(client.open_session());
  }
  std::vector<Reply> replies(sessions.size());
  for (auto record = records.begin(); record != records.end();) {
    std::size_t read_count = 0;
    std::size_t reply_count = 0;
    for (auto next = record; next != records.end() && read_count < sessions.size();
         ++next, ++read_count) {
      sessions[read_count].submit_request(make_record_read(next->first),
                                          [&, index = read_count](Reply reply) {
                                            replies[index] = std::move(reply);
                                            ++reply_count;
                                          });
    }
    while (reply_count < read_count) {
      client.poll_events(retry_interval);
    }
    for (std::size_t index = 0; index < read_count; ++index, ++record) {
      const Result<RecordDifference> difference =
          compare_record(sessions[index], record->first, record->second, std::move(replies[index]));
      if (!difference.is_ok()) {
        return difference.get_status();
      }
      if (!difference->lines.empty()) {
        handle_difference(*difference);
      }
    }
  }
  return {};
}

}  // namespace tandemkv
