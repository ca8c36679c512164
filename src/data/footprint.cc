#include "data/footprint.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/check.h"
#include "common/keys.h"
#include "common/strong_only_rule.h"
#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

bool is_written_by(const Operation& operation, const Operation& mutation) {
  using enum OperationTraits::Footprint;
  if (operation.key != mutation.key) {
    return false;
  }
  if (is_record_mutation(mutation)) {
    return true;
  }
  switch (get_traits(operation.kind).footprint) {
    case Field:
      return operation.field == mutation.field;
    case Prefix:
      return mutation.field.starts_with(operation.field);
    case Deadline:
      return false;
    case WholeRecord:
      break;
  }
  return true;
}

constexpr bool has_only_field_and_record_mutations() {
  using enum OperationTraits::Footprint;
  for (unsigned value = 0; value <= UINT8_MAX; ++value) {
    if (const OperationTraits traits = get_traits(static_cast<OperationKind>(value));
        traits.role == OperationTraits::Role::Mutation && traits.footprint != Field &&
        traits.footprint != WholeRecord) {
      return false;
    }
  }
  return true;
}
static_assert(has_only_field_and_record_mutations(), "is_written_by lacks a write footprint");

// With the mutations sorted, each operation needs two comparisons: with the first mutation of its
// record, where record mutations sort, and with the first one at or after its field.
bool search_write_to(Operations writer, Operations other) {
  using SortKey = std::tuple<std::string_view, bool, std::string_view>;
  const auto get_sort_key = [](const Operation* mutation) {
    return SortKey(mutation->key, !is_record_mutation(*mutation), mutation->field);
  };
  std::vector<const Operation*> mutations;
  for (const Operation& operation : writer) {
    if (operation.is_mutation()) {
      mutations.push_back(&operation);
    }
  }
  std::sort(mutations.begin(), mutations.end(), [&](const Operation* left, const Operation* right) {
    return get_sort_key(left) < get_sort_key(right);
  });
  return std::any_of(other.begin(), other.end(), [&](const Operation& operation) {
    const auto is_written_at = [&](const SortKey& key) {
      const auto mutation =
          std::partition_point(mutations.begin(), mutations.end(),
                               [&](const Operation* other) { return get_sort_key(other) < key; });
      return mutation != mutations.end() && is_written_by(operation, **mutation);
    };
    return is_written_at({operation.key, false, ""}) ||
           is_written_at({operation.key, true, operation.field});
  });
}

// K4. The records need not exist, so the lock also keeps them from being created.
bool has_write_to_key_prefix(Operations writer, Operations other) {
  return std::ranges::any_of(other, [&](const Operation& operation) {
    return covers_key_prefix(operation) &&
           std::ranges::any_of(writer, [&](const Operation& mutation) {
             return mutation.is_mutation() && mutation.key.starts_with(operation.field);
           });
  });
}

bool has_write_to(Operations writer, Operations other) {
  constexpr std::size_t max_pairwise_count = 32;
  if (has_write_to_key_prefix(writer, other)) {
    return true;
  }
  if (std::min(writer.size(), other.size()) > max_pairwise_count) {
    return search_write_to(writer, other);
  }
  for (const Operation& mutation : writer) {
    if (!mutation.is_mutation()) {
      continue;
    }
    for (const Operation& operation : other) {
      if (is_written_by(operation, mutation)) {
        return true;
      }
    }
  }
  return false;
}

// True if whatever conflicts with operation also conflicts with other.
bool is_covered_by(const Operation& operation, const Operation& other) {
  return other.is_mutation() && operation.key == other.key && !covers_key_prefix(operation) &&
         (!is_addition(other) || is_addition(operation)) &&
         (is_record_mutation(other) ||
          (get_traits(operation.kind).footprint == OperationTraits::Footprint::Field &&
           operation.field == other.field));
}

// Returns a kind with the same footprint that is valid without a value.
OperationKind get_footprint_kind(const Operation& operation) {
  const OperationTraits traits = get_traits(operation.kind);
  if (operation.kind < OperationKind::RequireType || covers_key_prefix(operation)) [[likely]] {
    return operation.kind;
  }
  if (traits.footprint == OperationTraits::Footprint::Prefix) {
    return OperationKind::GetPrefix;
  }
  return operation.is_mutation() ? OperationKind::Set : OperationKind::Get;
}

// Returns operations, and a read of each record that has an operation for which needs_read is true.
std::vector<Operation> add_reads_if(Operations operations, const auto& needs_read) {
  std::vector<Operation> result;
  result.reserve(operations.size() + 1);
  std::string_view last_read_key;
  for (const Operation& operation : operations) {
    result.push_back(operation);
    if (needs_read(operation) && operation.key != last_read_key) {
      last_read_key = operation.key;
      result.push_back({OperationKind::GetPrefix, operation.key});
    }
  }
  return result;
}

// The test of the size spares a large request one search per operation.
bool has_commuting_addition(Operations operations, std::string_view key) {
  return operations.size() <= max_unpaced_operation_count &&
         std::ranges::any_of(operations, [&](const Operation& operation) {
           return is_commuting_addition(operation, operations) && operation.key == key;
         });
}

struct SplitOperations {
  explicit SplitOperations(Operations operations) {
    for (const Operation& operation : operations) {
      (is_addition(operation) ? additions : others).push_back(operation);
    }
  }

  std::vector<Operation> additions;
  std::vector<Operation> others;
};

}  // namespace

std::ptrdiff_t count_times_to_live(Operations operations) {
  return std::count_if(operations.begin(), operations.end(), [](const Operation& operation) {
    return get_traits(operation.kind).has_flag(OperationTraits::UsesTime);
  });
}

bool has_conflict(Operations left, Operations right) {
  return has_write_to(left, right) || has_write_to(right, left);
}

bool has_lock_conflict(Operations left, Operations right) {
  if (!has_addition(left) && !has_addition(right)) [[likely]] {
    return has_conflict(left, right);
  }
  const SplitOperations first(left);
  const SplitOperations second(right);
  return has_conflict(first.others, second.others) ||
         has_conflict(first.additions, add_record_reads(second.others)) ||
         has_conflict(second.additions, add_record_reads(first.others));
}

// Comparing neighbors suffices for the usual case, a condition before a write of the same field.
std::string encode_footprint(Operations operations) {
  absl::InlinedVector<const Operation*, 8> needed_operations;
  for (const Operation& operation : operations) {
    while (!needed_operations.empty() && is_covered_by(*needed_operations.back(), operation)) {
      needed_operations.pop_back();
    }
    if (needed_operations.empty() || !is_covered_by(operation, *needed_operations.back())) {
      needed_operations.push_back(&operation);
    }
  }
  std::string footprint;
  for (const Operation* operation : needed_operations) {
    append_operation(
        footprint,
        {get_footprint_kind(*operation), operation->key, operation->field, {}, operation->integer});
  }
  return footprint;
}

std::vector<Operation> add_record_reads(Operations operations) {
  return add_reads_if(operations,
                      [](const Operation& operation) { return operation.is_mutation(); });
}

std::vector<Operation> make_lock_footprint(Operations operations, bool is_replay) {
  return add_reads_if(operations, [&](const Operation& operation) {
    if (operation.is_mutation()) {
      return !is_commuting_addition(operation, operations);
    }
    // The lock of an addition already excludes every deletion in its record.
    return reads_deadline(operation) && !is_replay &&
           !has_commuting_addition(operations, operation.key);
  });
}

std::string encode_lock_footprint(Operations operations, bool is_replay) {
  std::vector<Operation> footprint = make_lock_footprint(operations, is_replay);
  if (std::string encoded_footprint = encode_footprint(footprint);
      footprint.size() <= max_operation_count && encoded_footprint.size() <= max_request_bytes) {
    return encoded_footprint;
  }
  // The reads do not fit in a valid list, so the lock also excludes the readers of other fields.
  footprint.assign(operations.begin(), operations.end());
  for (Operation& operation : footprint) {
    if (operation.is_mutation()) {
      operation = {OperationKind::DeleteRecord, operation.key};
    } else if (reads_deadline(operation)) {
      operation = {OperationKind::GetPrefix, operation.key};
    }
  }
  return encode_footprint(footprint);
}

Status check_strong_only_fields(Operations operations, std::span<const std::string> patterns) {
  for (const Operation& operation : operations) {
    if (!operation.is_mutation()) {
      continue;
    }
    for (const std::string& pattern : patterns) {
      if (const StrongOnlyRule rule(pattern);
          rule.matches_key(operation.key) &&
          (is_record_mutation(operation) || rule.matches_field(operation.field))) {
        return make_error(ErrorCode::InvalidArgument,
                          "a causal write to key {} could touch strong-only field {}; use strong "
                          "consistency",
                          quote_bytes(operation.key), quote_bytes(pattern));
      }
    }
  }
  return {};
}

}  // namespace tandemkv
