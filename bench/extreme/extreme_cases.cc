#include "bench/extreme/extreme_cases.h"

#include <fmt/format.h>

#include <array>

namespace tandemkv::bench {
namespace {

using enum Consistency;
using Key = const std::string&;

constexpr auto max_element_count = static_cast<std::size_t>(max_list_capacity);

// Names sort like their indexes.
std::string make_name(std::size_t index, std::size_t name_bytes = 8) {
  return fmt::format("{:0{}}", index, name_bytes);
}

ReplyPredicate expect_integer(std::size_t expected) {
  return [=](const Reply& reply) { return reply.results.back().value == std::to_string(expected); };
}

ReplyPredicate expect_value(std::string expected) {
  return [expected = std::move(expected)](const Reply& reply) {
    return reply.results.back().value == expected;
  };
}

// Of fields or list elements.
ReplyPredicate expect_item_count(std::size_t expected) {
  return [=](const Reply& reply) {
    return reply.results.back().fields.size() + reply.results.back().elements.size() == expected;
  };
}

// Calls add_operation(request, index) operation_count times, with requests as large as permitted.
void execute_operations(CaseRunner& runner, std::size_t operation_count,
                        const std::function<void(Request&, std::size_t)>& add_operation) {
  for (std::size_t index = 0; index < operation_count;) {
    Request request;
    do {
      add_operation(request, index);
    } while (++index % max_operation_count != 0 && index < operation_count);
    runner.execute_request(request);
  }
}

void fill_record(CaseRunner& runner, Key key, std::size_t field_count, std::size_t name_bytes = 8) {
  execute_operations(runner, field_count, [&](Request& request, std::size_t index) {
    request.set_field(key, make_name(index, name_bytes), "value");
  });
}

void fill_list(CaseRunner& runner, Key key, std::string_view field, std::size_t element_count,
               std::int64_t capacity = max_list_capacity) {
  execute_operations(runner, element_count, [&](Request& request, std::size_t /*index*/) {
    request.append_element(key, field, "x", capacity);
  });
}

// The count waits until a large record has been removed.
void delete_record(CaseRunner& runner, Key key) {
  runner.execute_request(Request().delete_record(key));
  runner.execute_request(Request().count_prefix(key, ""), expect_integer(0));
}

void use_tenfold_accounts(CaseRunner& runner, Key key) {
  const std::string save(500'000, 's');
  execute_operations(runner, 1000, [&](Request& request, std::size_t index) {
    request.set_field(key, make_name(index), std::string(index % 100 == 0 ? 20'000 : 200, 'v'));
  });
  fill_list(runner, key, "chat", 1000, 1000);
  runner.execute_burst(Request(Causal).get_record(key), 100, expect_item_count(1001));
  runner.execute_burst(Request(Causal).get_list_tail(key, "chat", 500), 2000,
                       expect_item_count(500));
  for (int count = 0; count < 20; ++count) {
    runner.execute_request(Request().set_field(key, "save", save));
    runner.execute_request(Request().get_field(key, "save"), expect_value(save));
  }
  delete_record(runner, key);
}

// The limits of a key, a field, a value, a request and a reply.
void use_largest_values(CaseRunner& runner, Key key_prefix) {
  const std::string key = key_prefix + std::string(max_key_bytes - key_prefix.size(), 'k');
  const std::string field(max_field_bytes, 'f');
  const std::string value(max_value_bytes - 8192, 'v');
  runner.execute_request(Request()
                             .set_field(key, field, std::string(max_value_bytes, 'v'))
                             .set_field(key, "second", value));
  Request reads;
  for (std::size_t count = 0; count < max_reply_bytes / max_value_bytes; ++count) {
    reads.get_field(key, "second");
  }
  runner.execute_request(reads, expect_value(value));
  runner.execute_burst(Request(Causal).get_field(key, "second"), 10, expect_value(value));
  delete_record(runner, key);
}

void store_largest_outcome(CaseRunner& runner, Key key) {
  const std::string value(max_stored_outcome_bytes - 1024, 'v');
  runner.execute_request(Request().set_field(key, "field", value));
  Request request;
  request.get_field(key, "field")
      .increment_field(key, "count", 1)
      .set_idempotency_key(key + std::string(max_idempotency_key_bytes - key.size(), 'i'),
                           std::chrono::minutes(2));
  runner.execute_request(request, expect_integer(1));
  runner.execute_request(request, expect_integer(1));
  delete_record(runner, key);
}

// The most records that one request can use, on one shard and then on all.
void use_most_records(CaseRunner& runner, Key key) {
  for (const std::string& prefix : {key, key.substr(1)}) {
    Request writes;
    Request reads;
    Request deletions;
    for (std::size_t index = 0; index < max_operation_count; ++index) {
      writes.increment_field(prefix + make_name(index), "coins", 5);
      reads.get_record(prefix + make_name(index));
      deletions.delete_record(prefix + make_name(index));
    }
    runner.execute_request(writes, expect_integer(5));
    runner.execute_request(reads, expect_item_count(1));
    runner.execute_request(deletions);
  }
}

template <std::size_t ListCount, std::size_t NameBytes>
void delete_full_lists(CaseRunner& runner, Key key) {
  Request deletions;
  for (std::size_t index = 0; index < ListCount; ++index) {
    fill_list(runner, key, make_name(index, NameBytes), max_element_count);
    deletions.delete_field(key, make_name(index, NameBytes));
  }
  runner.execute_request(Request().get_field(key, make_name(0, NameBytes)),
                         expect_item_count(max_element_count));
  runner.execute_request(deletions.count_prefix(key, ""), expect_integer(0));
}

void change_list_capacity(CaseRunner& runner, Key key) {
  fill_list(runner, key, "list", max_element_count, 60'000);
  runner.execute_request(Request().append_element(key, "list", "x", max_list_capacity),
                         expect_integer(60'001));
  execute_operations(runner, 64, [&](Request& request, std::size_t index) {
    request.append_element(key, "list", "x", 50'063 - static_cast<std::int64_t>(index));
  });
  runner.execute_request(Request().get_field(key, "list"), expect_item_count(50'000));
  runner.execute_request(
      Request().add_operation({OperationKind::TrimList, key, "list", {}, 1}).get_size(key, "list"),
      expect_integer(1));
  delete_record(runner, key);
}

void count_in_burst(CaseRunner& runner, Key key) {
  fill_record(runner, key, 100'000);
  runner.execute_burst(Request(Causal).count_prefix(key, ""), 5000, expect_integer(100'000));
  delete_record(runner, key);
}

void read_largest_prefix(CaseRunner& runner, Key key) {
  fill_record(runner, key, max_scanned_field_count);
  runner.execute_request(Request().count_prefix(key, ""), expect_integer(max_scanned_field_count));
  for (int count = 0; count < 3; ++count) {
    runner.execute_request(Request(Causal).get_record(key),
                           expect_item_count(max_scanned_field_count));
  }
  delete_record(runner, key);
}

void read_prefix_repeatedly(CaseRunner& runner, Key key) {
  constexpr std::size_t field_count = 500'000;
  fill_record(runner, key, field_count);
  for (int count = 0; count < 50; ++count) {
    runner.execute_request(Request(Causal).get_prefix(key, "0"), expect_item_count(field_count));
    runner.wait_for(std::chrono::milliseconds(100));
  }
  delete_record(runner, key);
}

void replace_largest_record(CaseRunner& runner, Key key) {
  fill_record(runner, key, max_deleted_cell_count, 256);
  runner.execute_request(
      Request().delete_record(key).set_field(key, "new", "value").count_prefix(key, ""),
      expect_integer(1));
  runner.execute_request(Request().get_record(key), expect_item_count(1));
  delete_record(runner, key);
}

// On a small node, most of the record has left the cache when its first field is read.
void expire_huge_record(CaseRunner& runner, Key key) {
  fill_record(runner, key, 4'000'000);
  runner.execute_request(Request().get_field(key, make_name(0)), expect_value("value"));
  runner.execute_request(Request().add_operation({OperationKind::ExpireAfter, key}));
  runner.execute_request(Request().count_prefix(key, ""), expect_integer(0));
}

// 36,000 records a second, on all shards. Only the nodes' background expiry deletes them.
void create_expiring_records(CaseRunner& runner, Key key) {
  using namespace std::chrono_literals;
  constexpr std::size_t records_per_request = 72;
  constexpr std::chrono::milliseconds request_interval = 2ms;
  const auto make_key = [&](std::size_t request_index, std::size_t index) {
    return fmt::format("{{{}{}{}", request_index, key.substr(1), index);
  };
  const auto start_time = std::chrono::steady_clock::now();
  for (int request_index = 0; request_index < 10s / request_interval; ++request_index) {
    Request request(Causal);
    for (std::size_t index = 0; index < records_per_request; ++index) {
      const std::string record_key = make_key(request_index, index);
      request.set_field(record_key, "secret", std::string(64, 's')).set_expiry(record_key, 2s);
    }
    runner.wait_for(std::chrono::ceil<std::chrono::milliseconds>(
        start_time + request_index * request_interval - std::chrono::steady_clock::now()));
    runner.execute_request(request);
  }
  runner.execute_request(Request().count_prefix(make_key(0, 0), ""), expect_integer(0));
}

constexpr std::array extreme_cases = {
    ExtremeCase{"tenfold_accounts", use_tenfold_accounts},
    ExtremeCase{"largest_values", use_largest_values},
    ExtremeCase{"largest_outcome", store_largest_outcome},
    ExtremeCase{"most_records", use_most_records},
    ExtremeCase{"count_burst", count_in_burst},
    ExtremeCase{"list_capacity", change_list_capacity},
    ExtremeCase{"record_replacement", replace_largest_record},
    ExtremeCase{"largest_prefix", read_largest_prefix},
    ExtremeCase{"long_list_names", delete_full_lists<6, max_field_bytes>},
    ExtremeCase{"full_lists", delete_full_lists<50, 8>},
    ExtremeCase{"huge_record", expire_huge_record},
    ExtremeCase{"repeated_prefix", read_prefix_repeatedly},
    ExtremeCase{"expiring_records", create_expiring_records},
};

}  // namespace

std::span<const ExtremeCase> get_extreme_cases() { return extreme_cases; }

}  // namespace tandemkv::bench
