#include "simulator/collection_requests.h"

#include <cmath>

#include "wire/collection_arguments.h"

namespace tandemkv::simulator {

std::string CollectionRequests::draw_member() {
  return std::string(padding_bytes, 'p') + std::to_string(random.draw_integer(0, member_count));
}

double CollectionRequests::draw_score() {
  return random.draw_boolean(0.02)
             ? random.draw_item({-HUGE_VAL, HUGE_VAL, -0.0})
             : static_cast<double>(random.draw_integer(-member_count / 4, member_count / 4)) / 2;
}

std::string CollectionRequests::draw_field(std::initializer_list<const char*> fields) {
  return random.draw_boolean(0.005) ? random.draw_item({"list", "set", "scores"})
                                    : random.draw_item(fields);
}

Range CollectionRequests::draw_range(std::string_view field) {
  using enum Range::Unit;
  Range range{field.empty() ? Name
                            : random.draw_item({Index, field == "list" ? SequenceNumber : Name})};
  range.unit = field == "scores" && random.draw_boolean(0.5) ? Score : range.unit;
  const auto draw_integer = [&] {
    const std::int64_t maximum = random.draw_item<std::int64_t>({3, member_count});
    return random.draw_boolean(0.03) ? random.draw_item({INT64_MIN, INT64_MAX})
                                     : random.draw_integer(-maximum, maximum);
  };
  for (std::optional<Range::Bound>* bound : {&range.minimum, &range.maximum}) {
    if (random.draw_boolean(0.5)) {
      *bound = Range::Bound{draw_integer(), draw_score(), draw_member(), random.draw_boolean(0.3)};
    }
  }
  range.direction = random.draw_item({Direction::Ascending, Direction::Descending});
  if (random.draw_boolean(0.2)) {
    range.cursor = "c" + (field == "scores" ? encode_score(draw_score()) : "");
    range.cursor += field == "list" ? encode_sequence_number(draw_integer()) : draw_member();
  }
  range.offset = random.draw_item({0, 0, 0, 1, 5});
  range.limit = random.draw_item<std::int64_t>({0, 1, 2, 7, 40, Range::no_limit});
  range.deletes_empty_list = random.draw_boolean(0.5);
  return range;
}

void CollectionRequests::add_insertion(Request& request) {
  const std::string member = draw_member();
  const std::int64_t capacity =
      random.draw_boolean(0.01) ? random.draw_integer(1, member_count) : member_count;
  const double score = draw_score();
  const unsigned flags = random.draw_item({0U, 0U, 0U, 1U, 2U, 4U, 6U, 8U, 16U, 17U, 20U});
  switch (random.draw_index(8)) {
    case 0:
      request.append_element(key, draw_field({"list"}), member, capacity);
      break;
    case 1:
      request.push_front(key, draw_field({"list"}), member, capacity);
      break;
    case 2:
      request.push_back(key, draw_field({"list"}), member, capacity % member_count);
      break;
    case 3:
      request.set_field(key, member, "value");
      break;
    case 4:
    case 5:
      request.add_member(key, draw_field({"set"}), member);
      break;
    case 6:
    case 7:
      request.set_score(key, draw_field({"scores"}), member, score, flags);
  }
}

void CollectionRequests::add_mutation(Request& request) {
  const std::string field = draw_field({"list", "set", "scores"});
  const std::string member = draw_member();
  const std::int64_t integer = random.draw_integer(-3, 3);
  // The first cases remove much.
  switch (random.draw_integer(random.draw_boolean(0.15) ? 0 : 6, 24)) {
    case 0:
      request.delete_record(key);
      return;
    case 1:
      request.delete_field(key, field);
      return;
    case 2:
      request.set_field(key, field, member).get_type(key, field).delete_field(key, field);
      return;
    case 3:
      request.keep_range(key, field, draw_range(field));
      return;
    case 4:
      request.add_operation({OperationKind::TrimList, key, "list", {}, integer + 4});
      return;
    case 5:
      request.delete_field(key, "list");
      for (int index = 0; index < 8; ++index) {
        request.append_element(key, "list", std::to_string(index), random.draw_item({3, 5, 20}));
      }
      return;
    case 6:
      request.remove_range(key, field, draw_range(field));
      return;
    case 7:
      request.pop_range(key, field, draw_range(field));
      return;
    case 8:
      request.set_element(key, draw_field({"list"}), integer, member);
      return;
    case 9:
      request.remove_elements(key, draw_field({"list"}), member, integer / 2);
      return;
    case 10:
      request.set_next_sequence_number(key, "list", random.draw_integer(-3, member_count));
      return;
    case 11:
      request.delete_field(key, member);
      return;
    case 12:
    case 13:
      request.remove_member(key, draw_field({"set", "scores"}), member);
      return;
  }
  add_insertion(request);
}

void CollectionRequests::add_read(Request& request) {
  using enum OperationKind;
  const std::string field = draw_field({"list", "set", "scores"});
  const std::string member = draw_member();
  const std::int64_t integer = random.draw_integer(0, 4);
  switch (random.draw_integer(random.draw_boolean(0.1) ? 0 : 1, 7)) {
    case 0:
      request.add_operation({random.draw_item({RequireMember, RequireNoMember, RequireType}), key,
                             field, member, integer});
      break;
    case 1:
      request.add_operation({random.draw_item({Get, GetSize, GetType, GetPrefix}), key, field});
      break;
    case 2:
      request.add_operation({random.draw_item({GetMember, GetRank}), key,
                             draw_field({"set", "scores"}), member, integer % 2});
      break;
    case 3:
      request.get_list_tail(key, "list", integer);
      break;
    case 4:
      request.get_field_range(key, member.substr(0, integer == 0 ? padding_bytes + 1 : 0),
                              draw_range(""));
      break;
    case 5:
      request.count_range(key, field, draw_range(field));
      break;
    case 6:
    case 7:
      request.get_range(key, field, draw_range(field));
  }
}

}  // namespace tandemkv::simulator
