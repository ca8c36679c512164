#pragma once

// T11. The prepare of an AddToField cannot store the field's new value, since other additions may
// commit first. It stores the amount, as an Effect with addition_tag, and the decision computes the
// value. Only prepared effects have that tag, so followers still apply nothing but values.

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "wire/operations.h"

namespace tandemkv {

// The amounts that undecided prepares add to each field of one shard.
class PendingAdditions {
 public:
  void add_prepare(std::string_view prepared_effects) { count_prepare(prepared_effects, 1); }
  void remove_prepare(std::string_view prepared_effects) { count_prepare(prepared_effects, -1); }

  // True if the field of operation has pending amounts, and one of their subsets takes sum beyond
  // 64 bits. Whether operation overflows, or makes one of them overflow, then depends on decisions.
  [[nodiscard]] bool may_overflow(const Operation& operation, absl::int128 sum) const;

 private:
  struct Amounts {
    std::int64_t count = 0;
    absl::int128 positive_sum = 0;
    absl::int128 negative_sum = 0;
  };

  void count_prepare(std::string_view prepared_effects, int sign);

  absl::flat_hash_map<std::string, Amounts> amounts_;  // By the encoded key and field.
};

// Appends the Effect that stands for the amount of addition.
void append_addition(ByteBuffer& additions, const Operation& addition);

// Returns effects, in which additions replace the values of each record whose only mutations in
// operations are commuting additions.
std::string defer_additions(Operations operations, std::string_view effects,
                            std::string_view additions);

// Returns a Get of the field of each addition in prepared_effects.
std::vector<Operation> list_added_fields(std::string_view prepared_effects);

// Returns the value of a field's cell after an addition, whose Effect has amount as its value.
std::string apply_addition(std::string_view cell_value, std::string_view amount);

// Returns prepared_effects with values in place of its additions. read_cell(key, cell name) returns
// the present value of a cell.
std::string resolve_additions(
    std::string_view prepared_effects,
    const std::function<std::string_view(std::string_view, std::string_view)>& read_cell);

}  // namespace tandemkv
