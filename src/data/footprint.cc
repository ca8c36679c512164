#include "data/footprint.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/check.h"
#include "common/keys.h"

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

bool has_write_to(Operations writer, Operations other) {
  constexpr std::size_t max_pairwise_count = 32;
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

bool is_matched_by(std::string_view field, std::string_view pattern) {
  return pattern.ends_with('*') ? field.starts_with(pattern.substr(0, pattern.size() - 1))
                                : field == pattern;
}

}  // namespace

bool reads_deadline(const Operation& operation) {
  return get_traits(operation.kind).footprint == OperationTraits::Footprint::Deadline;
}

bool has_time_to_live(Operations operations) {
  return std::any_of(operations.begin(), operations.end(), [](const Operation& operation) {
    return get_traits(operation.kind).has_flag(OperationTraits::UsesTime);
  });
}

bool has_conflict(Operations left, Operations right) {
  return has_write_to(left, right) || has_write_to(right, left);
}

Status check_strong_only_fields(Operations operations, std::span<const std::string> patterns) {
  for (const Operation& operation : operations) {
    if (!operation.is_mutation()) {
      continue;
    }
    for (const std::string& pattern : patterns) {
      if (is_record_mutation(operation) || is_matched_by(operation.field, pattern)) {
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
