#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>
#include <vector>

#include "shard/state/entry.h"
#include "wire/subscriptions.h"

namespace tandemkv {

// Describes log entries in the user's terms. It keeps its memory between calls.
class EntryChangeReader {
 public:
  using KeyFilter = absl::FunctionRef<bool(std::string_view key)>;
  // May modify changes, whose views point into the entry.
  using Visitor = absl::FunctionRef<void(std::string_view key, std::vector<ChangeView>& changes)>;

  // Calls visit_record once for each record that entry changes and is_selected accepts.
  void visit_changes(const Entry& entry, KeyFilter is_selected, Visitor visit_record);

 private:
  std::vector<Effect> effects_;
  std::vector<ChangeView> changes_;
};

}  // namespace tandemkv
