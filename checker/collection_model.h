#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "tandemkv/reply.h"
#include "tandemkv/request.h"

namespace tandemkv::checker {

// One record with lists, sets and sorted sets, as sorted vectors. It shares no logic with the
// evaluator, and ignores keys, expiry, integers and the limits on sizes.
class CollectionModel {
 public:
  struct ModelField {
    FieldType type = FieldType::Absent;
    std::string bytes;
    std::vector<CollectionItem> items;
    bool is_numbered = false;
    std::int64_t next_sequence_number = 1;
  };
  using Fields = std::map<std::string, ModelField>;

  // Sets only the code of the status, and the results.
  Reply run_request(const Request& request);
  [[nodiscard]] const Fields& get_fields() const { return fields_; }

 private:
  Fields fields_;
};

}  // namespace tandemkv::checker
