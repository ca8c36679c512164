#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "common/types.h"
#include "execution/footprint_table.h"
#include "replication/counters.h"
#include "wire/messages.h"

namespace tandemkv {

struct WitnessRecord {
  std::string request;  // The encoded ClientRequest.
  std::size_t operations_offset = 0;
  std::size_t operations_size = 0;
  Position view;
  std::int64_t time_ms = 0;  // ClientRequest::witness_time_ms.
  Instant report_time;       // S4: when to report the record to the leader.
  LogIndex fast_index = 0;   // At the leader, the record's entry.

  [[nodiscard]] std::string_view get_operations() const {
    return std::string_view(request).substr(operations_offset, operations_size);
  }
};

// The unordered strong writes that one replica holds until they commit (S1, S4).
class Witness {
 public:
  using Records = FootprintTable<RequestId, WitnessRecord>;

  [[nodiscard]] const Records& get_records() const { return records_; }

  // Tests room and conflicts. Precondition: no record has the request's id.
  [[nodiscard]] SlowReason check_record(const ClientRequest& request, Operations operations,
                                        std::size_t max_record_count) const;
  // request is decoded from encoded_request.
  void add_record(const ClientRequest& request, std::string_view encoded_request,
                  Instant report_time, LogIndex fast_index);
  void drop_record(const RequestId& id);
  void drop_records_before(Position view);

 private:
  Records records_;
  std::size_t byte_count_ = 0;
};

}  // namespace tandemkv
