#pragma once

#include <cstdint>
#include <string>

#include "simulator/environment/random.h"
#include "tandemkv/request.h"

namespace tandemkv::simulator {

// Draws the operations that checker::CollectionModel knows, for one record.
struct CollectionRequests {
  void add_insertion(Request& request);
  void add_mutation(Request& request);
  void add_read(Request& request);

  Random& random;
  std::string key;
  std::int64_t member_count = 0;  // Also bounds indexes, scores and sequence numbers.
  std::size_t padding_bytes = 0;  // Long members make a deep tree of few.

 private:
  std::string draw_member();
  double draw_score();
  // Rarely another field, which has another type.
  std::string draw_field(std::initializer_list<const char*> fields);
  Range draw_range(std::string_view field);
};

}  // namespace tandemkv::simulator
