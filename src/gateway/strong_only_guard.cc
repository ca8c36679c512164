#include "gateway/strong_only_guard.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "common/strong_only_rule.h"
#include "gateway/database_prefix.h"
#include "wire/operations.h"

namespace tandemkv::gateway {

using enum OperationKind;

namespace {

// A Redis client names its keys without the prefix of their database.
bool matches_record(const StrongOnlyRule& rule, std::string_view record_key) {
  return rule.matches_key(record_key) || rule.matches_key(remove_database_prefix(record_key));
}

}  // namespace

std::size_t insert_strong_only_guard(Request& request, std::span<const std::string> patterns) {
  if (patterns.empty()) {
    return 0;
  }
  const std::vector<Operation> operations = request.get_operations();
  Request guarded;
  std::size_t condition_count = 0;
  // By key, the index before which an operation runs only if the record has no strong-only field.
  absl::flat_hash_map<std::string_view, std::size_t> safe_end_indexes;
  std::size_t skip_end_index = 0;  // A condition before it may be skipped, and then proves nothing.
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    const bool may_be_skipped = index < skip_end_index;
    skip_end_index = std::max(skip_end_index, index + 1 + operation.skip_count);
    if (operation.kind == RequireNoPrefix && operation.field.empty() && !may_be_skipped) {
      std::size_t& end_index = safe_end_indexes[operation.key];
      end_index = std::max(end_index, operation.skip_count == 0 ? operations.size()
                                                                : index + 1 + operation.skip_count);
    } else if (!operation.is_mutation()) {
      continue;
    } else if (get_traits(operation.kind).footprint != OperationTraits::Footprint::WholeRecord) {
      if (std::ranges::any_of(patterns, [&](std::string_view pattern) {
            const StrongOnlyRule rule(pattern);
            return matches_record(rule, operation.key) && rule.matches_field(operation.field);
          })) {
        // Even this request is sent, since only a node can confirm that patterns is current.
        guarded.require_exists(operation.key, "").require_absent(operation.key, "");
        condition_count += 2;
        break;
      }
    } else if (std::size_t& end_index = safe_end_indexes[operation.key]; index >= end_index) {
      end_index = operations.size();
      for (const std::string_view text : patterns) {
        if (const StrongOnlyRule rule(text); matches_record(rule, operation.key)) {
          guarded.add_operation(
              {rule.is_field_prefix ? RequireNoPrefix : RequireAbsent, operation.key, rule.field});
          ++condition_count;
        }
      }
    }
  }
  if (condition_count > 0) {
    guarded.set_conflict_retry(request.get_conflict_retry()).set_decider(request.get_decider());
    request = std::move(guarded.add_operations(request));
  }
  return condition_count;
}

}  // namespace tandemkv::gateway
