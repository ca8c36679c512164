#include <algorithm>
#include <random>
#include <set>

#include "gateway/collections.h"

namespace tandemkv::gateway {
namespace {

constexpr FieldType set_type = FieldType::Set;

enum class Combination : std::uint8_t { Union, Intersection, Difference };

void write_membership(const OperationResult& result, RespWriter& writer) {
  writer.write_integer(std::ssize(result.items));
}

void write_members(const auto& members, RespWriter& writer) {
  writer.write_set_header(members.size());
  for (const std::string& member : members) {
    writer.write_bulk(member);
  }
}

void translate_sadd(Command& command) {
  add_member_updates(command, set_type, OperationKind::AddMember);
  add_type_marker(command, "set");
}

void translate_smembers(Command& command) {
  require_collection(command, set_type);
  reply_with_result(command, add_range_operation(command, OperationKind::GetRange, {}),
                    [](const OperationResult& result, RespWriter& writer) {
                      writer.write_set_header(result.items.size());
                      write_item_values(result, writer);
                    });
}

Task<> update_members(Transaction& transaction, const char* name, const std::string& key,
                      Words members) {
  if (!members.empty()) {
    members.insert(members.begin(), key);
    members.insert(members.begin(), name);
    co_await transaction.run_command(std::move(members));
  }
}

// Selects count distinct indexes below size, or -count with repeats.
std::vector<Range> draw_indexes(std::int64_t size, std::int64_t count) {
  static std::mt19937_64 random(std::random_device{}());
  if (count >= size || size == 0) {
    return {Range()};
  }
  if (const auto limit = std::int64_t{max_operation_count}; count < -limit || count > limit) {
    throw CommandError{fmt::format("ERR count={} exceeds {} members", count, limit)};
  }
  std::vector<Range> ranges;
  for (std::set<std::int64_t> indexes; std::ssize(ranges) < std::abs(count);) {
    const std::int64_t index = std::uniform_int_distribution<std::int64_t>(0, size - 1)(random);
    if (count < 0 || indexes.insert(index).second) {
      ranges.push_back(Range::select_indexes(index, index));
    }
  }
  return ranges;
}

template <bool removes_members>
Task<> draw_members(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const bool has_count = arguments.size() > 2;
  if (arguments.size() > 3) {
    throw CommandError{std::string(syntax_error)};
  }
  const std::int64_t count = has_count ? require_integer(arguments[2]) : 1;
  const RespValue size = co_await transaction.run_command("scard", arguments[1]);
  const std::vector<Range> ranges = draw_indexes(size.get_integer(), count);
  // Each range also becomes an operation of the plan and of the preview.
  const Reservation reservation = transaction.context.reserve_bytes(
      ranges.capacity() * (sizeof(Range) + 4 * sizeof(Operation)));
  const auto results = co_await read_ranges(transaction, arguments[1], set_type, ranges);
  Words members;
  for (const OperationResult& result : results) {
    std::ranges::transform(result.items, std::back_inserter(members), &CollectionItem::value);
  }
  if (removes_members) {
    co_await update_members(transaction, "srem", arguments[1], members);
  }
  if (has_count) {
    removes_members ? write_members(members, writer) : writer.write_bulk_array(members);
  } else {
    members.empty() ? writer.write_null() : writer.write_bulk(members[0]);
  }
}

void translate_spop(Command& command) {
  parse_pop_count(command);
  translate_write_procedure<draw_members<true>>(command);
}

Task<> move_member(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const RespValue size = co_await transaction.run_command("scard", arguments[1]);
  if (size.get_integer() > 0) {
    co_await transaction.run_command("scard", arguments[2]);  // Checks the type.
  }
  const RespValue count = co_await transaction.run_command("sismember", arguments[1], arguments[3]);
  if (count.get_integer() > 0 && arguments[1] != arguments[2]) {
    co_await transaction.run_command("srem", arguments[1], arguments[3]);
    co_await transaction.run_command("sadd", arguments[2], arguments[3]);
  }
  writer.write_integer(count.get_integer());
}

template <Combination combination, bool stores_result>
Task<> combine_sets(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const std::size_t first_index = stores_result ? 2 : 1;
  Reservation reservation = transaction.context.reserve_bytes(0);
  Words members;
  for (std::size_t index = first_index; index < arguments.size(); ++index) {
    const RespValue reply = co_await transaction.run_command("smembers", arguments[index]);
    Words operand;  // Sorted, as stored.
    std::ranges::transform(reply.elements, std::back_inserter(operand), &RespValue::text);
    const Words earlier_members = std::exchange(members, {});
    if (combination == Combination::Union || index == first_index) {
      std::ranges::set_union(earlier_members, operand, std::back_inserter(members));
    } else if (combination == Combination::Intersection) {
      std::ranges::set_intersection(earlier_members, operand, std::back_inserter(members));
    } else {
      std::ranges::set_difference(earlier_members, operand, std::back_inserter(members));
    }
    std::size_t byte_count = 0;
    for (const std::string& member : members) {
      byte_count += sizeof(std::string) + member.size();
    }
    if (byte_count > max_reply_bytes) {
      throw CommandError{fmt::format("ERR the sets exceed {} bytes", max_reply_bytes)};
    }
    reservation.set_byte_count(0);
    reservation = transaction.context.reserve_bytes(byte_count);
  }
  if (stores_result) {
    co_await transaction.run_command("del", arguments[1]);
    co_await update_members(transaction, "sadd", arguments[1], members);
    writer.write_integer(std::ssize(members));
  } else {
    write_members(members, writer);
  }
}

}  // namespace

CommandDefinitions get_set_commands() {
  using enum CommandKind;
  using enum Combination;
  return {
      {"scard", 2, Read, first_key, translate_size<set_type>},
      {"smembers", 2, Read, first_key, translate_smembers},
      {"sismember", 3, Read, first_key, translate_member_lookup<set_type, write_membership, false>},
      {"smismember", -3, Read, first_key,
       translate_member_lookup<set_type, write_membership, true>},
      {"srandmember", -2, Read, first_key, translate_read_procedure<draw_members<false>>},
      {"sunion", -2, Read, all_keys, translate_read_procedure<combine_sets<Union, false>>},
      {"sinter", -2, Read, all_keys, translate_read_procedure<combine_sets<Intersection, false>>},
      {"sdiff", -2, Read, all_keys, translate_read_procedure<combine_sets<Difference, false>>},
      {"sadd", -3, Write, first_key, translate_sadd},
      {"srem", -3, Write, first_key, translate_member_removal<set_type>},
      {"spop", -2, Write, first_key, translate_spop},
      {"smove", 4, Write, two_keys, translate_write_procedure<move_member, 2>},
      {"sunionstore", -3, Write, all_keys, translate_write_procedure<combine_sets<Union, true>>},
      {"sinterstore", -3, Write, all_keys,
       translate_write_procedure<combine_sets<Intersection, true>>},
      {"sdiffstore", -3, Write, all_keys,
       translate_write_procedure<combine_sets<Difference, true>>},
  };
}

}  // namespace tandemkv::gateway
